//! The wallets of a page, as columns of bit-packed numbers.
//!
//! A start on a slow disk takes as long as its snapshots take to read, so a wallet's bytes count. The
//! coding is frame of reference. Wallets go in the order of their numbers, in blocks of [`BLOCK`]. For
//! each column a block has a [`Frame`], and then each value's offset in that, lowest bit first.
//!
//! The section begins with the number of wallets, the first one's own number, and a list of their assets.

use serde::{Deserialize, Serialize};

use super::{BadPage, encode, sections::next};
use crate::{Amount, Asset, Wallet, WalletId};

/// One large balance widens its whole block, and each block costs about 20 bytes of frames.
const BLOCK: usize = 64;
/// The gap from the last wallet's number, the balance, the last event, whether it is closed, and the
/// place of its asset in the list.
const COLUMNS: usize = 5;

/// A value is `least + (offset << shift)`, and an offset has `bits` bits. The shift is for the gaps,
/// which are multiples of the number of shards.
#[derive(Serialize, Deserialize)]
struct Frame {
    least: u64,
    shift: u8,
    bits: u8,
}

/// `wallets` must be in the order of their numbers. None give no bytes.
pub(super) fn pack(wallets: &[(WalletId, &Wallet)]) -> Vec<u8> {
    let Some(&(mut last, _)) = wallets.first() else { return Vec::new() };
    let mut assets = Vec::new();
    for asset in wallets.iter().filter_map(|(_, it)| it.asset.named()) {
        if let Err(place) = place_of(asset, &assets) {
            assets.insert(place, asset);
        }
    }
    assets.retain(|_| !planted::bug("snapshot-forgets-assets"));
    let mut bytes = Vec::new();
    encode(&(wallets.len(), last, &assets), &mut bytes);
    let mut columns = [[0; BLOCK]; COLUMNS];
    for block in wallets.chunks(BLOCK) {
        for (place, &(id, wallet)) in block.iter().enumerate() {
            // Whether it is restrained follows from the holds and the frozen wallets.
            let Wallet { balance: _, last_event, closed, flags: _, asset } = *wallet;
            let balance = wallet.checked_balance();
            let asset = place_of(asset, &assets).map_or(0, |it| it as u64 + 1);
            let row = [id.get() - last.get(), balance.0, last_event, closed.into(), asset];
            (0..COLUMNS).for_each(|column| columns[column][place] = row[column]);
            last = id;
        }
        columns.iter().for_each(|column| pack_column(&column[..block.len()], &mut bytes));
    }
    bytes
}

#[inline]
fn place_of(asset: Asset, assets: &[Asset]) -> Result<usize, usize> {
    assets.binary_search_by(|it| it.number().cmp(&asset.number()))
}

fn pack_column(values: &[u64], bytes: &mut Vec<u8>) {
    let least = values.iter().copied().min().unwrap_or(0);
    let used = values.iter().fold(0, |used, value| used | (value - least));
    let shift = (used.trailing_zeros() % u64::BITS) as u8;
    let bits = (u64::BITS - (used >> shift).leading_zeros()) as u8;
    encode(&Frame { least, shift, bits }, bytes);
    let mut words = [0; BLOCK + 1];
    for (place, value) in values.iter().enumerate().take_while(|_| bits > 0) {
        let start = place * usize::from(bits);
        let offset = u128::from((value - least) >> shift) << (start % 64);
        words[start / 64] |= offset as u64;
        words[start / 64 + 1] = (offset >> 64) as u64;
    }
    let packed = words.map(u64::to_le_bytes);
    bytes.extend(&packed.as_flattened()[..(values.len() * usize::from(bits)).div_ceil(8)]);
}

pub(super) fn unpack(mut bytes: &[u8]) -> Result<Vec<(WalletId, Wallet)>, BadPage> {
    let (count, mut number, mut assets): (usize, u64, Vec<Asset>) = next(&mut bytes)?;
    assets.insert(0, Asset::DEFAULT);
    let mut wallets = Vec::with_capacity(count.min(bytes.len()));
    let mut columns = [[0; BLOCK]; COLUMNS];
    while wallets.len() < count {
        let rows = BLOCK.min(count - wallets.len());
        columns.iter_mut().try_for_each(|column| unpack_column(&mut bytes, &mut column[..rows]))?;
        for row in 0..rows {
            let [gap, balance, last_event, closed, asset] = columns.each_ref().map(|it| it[row]);
            let id = number.checked_add(gap).and_then(WalletId::new);
            let (Some(id), 0..=1, Some(&asset)) = (id, closed, assets.get(asset as usize)) else {
                return Err(BadPage::Malformed);
            };
            let (balance, closed) = (Amount(balance), closed == 1);
            wallets.push((
                id,
                Wallet { balance, last_event, closed, flags: 0, asset }.with_balance(balance),
            ));
            number = id.get();
        }
    }
    if bytes.is_empty() { Ok(wallets) } else { Err(BadPage::Malformed) }
}

fn unpack_column(bytes: &mut &[u8], values: &mut [u64]) -> Result<(), BadPage> {
    let Frame { least, shift, bits } = next(bytes)?;
    let (shift, bits) = (usize::from(shift), usize::from(bits));
    let packed = bytes.split_off(..(values.len() * bits).div_ceil(8));
    let packed = packed.filter(|_| shift + bits.max(1) <= 64).ok_or(BadPage::Malformed)?;
    if bits == 0 {
        values.fill(least);
        return Ok(());
    }
    // With room behind them, eight bytes can be loaded wherever an offset begins.
    let mut padded = [0; (BLOCK + 2) * size_of::<u64>()];
    padded[..packed.len()].copy_from_slice(packed);
    let load = |start: usize| {
        let word = padded[start / 8 % (BLOCK * 8)..].first_chunk().expect("it has room");
        u64::from_le_bytes(*word) >> (start % 8)
    };
    let mask = u64::MAX >> (64 - bits);
    for (place, value) in values.iter_mut().enumerate() {
        let start = place.wrapping_mul(bits);
        let offset = if bits <= 57 { load(start) } else { load(start) | load(start + 32) << 32 };
        *value = least.checked_add((offset & mask) << shift).ok_or(BadPage::Malformed)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::{collection::btree_map, prelude::*, sample::Index};

    use super::*;

    /// Numbers of every width.
    fn number() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..64).prop_map(|(number, shift)| number >> shift)
    }

    proptest! {
        #[test]
        fn wallets_come_back_as_they_were_and_changed_bytes_cause_no_panic(
            rows in btree_map(number().prop_map(|it| it.max(1)), (number(), number(), 0..6_usize), 1..200),
            shifts in (0..64, 0..64),
            (place, byte) in any::<(Index, u8)>(),
        ) {
            let assets = [Asset::DEFAULT, "EUR".parse().unwrap(), "ZZZZZZZZ".parse().unwrap()];
            let wallets = Vec::from_iter(rows.into_iter().map(|(id, (balance, last_event, kind))| {
                let (balance, asset) = (Amount(balance >> shifts.0 << shifts.1), assets[kind / 2]);
                let wallet = Wallet { balance, last_event, closed: kind % 2 == 1, flags: 0, asset }.with_balance(balance);
                (WalletId::new(id).unwrap(), wallet)
            }));
            let mut bytes = pack(&Vec::from_iter(wallets.iter().map(|(id, it)| (*id, it))));
            prop_assert_eq!(unpack(&bytes), Ok(wallets));
            prop_assert!(unpack(&bytes[..place.index(bytes.len())]).is_err());
            *place.get_mut(&mut bytes) = byte;
            _ = unpack(&bytes);
        }
    }
}
