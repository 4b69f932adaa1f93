//! Keys for a cluster that has a retention, from clients whose clocks are not all right.

use tollgate_ledger::Key;
use uuid::Builder;

use crate::{
    agenda::{MS, Micros},
    dice::Dice,
    world::EPOCH_MS,
};

pub fn dated(dice: &mut Dice, now: Micros) -> Key {
    let skew_ms = match dice.below(20) {
        0..=2 => -(dice.scale(1..5_000) as i64),
        3 => dice.scale(1..500) as i64,
        4 => 1 << 40,
        _ => 0,
    };
    let date_ms = (EPOCH_MS + now / MS).saturating_add_signed(skew_ms);
    let random = *dice.bytes().first_chunk().expect("there are more than enough");
    Builder::from_unix_timestamp_millis(date_ms, &random).into_uuid().into()
}
