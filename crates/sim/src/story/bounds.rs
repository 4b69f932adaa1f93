//! The steps of a story that are about floors and ceilings.
//!
//! | step | what it does |
//! |---|---|
//! | `floor alice -50`, `ceiling alice 100` | gives her wallet afterwards |
//! | `force alice bob 80 safe` | pays whatever her floor and her freeze are |
//! | `sweep alice bob 80 safe` | pays up to that amount, and gives how much. Add `as 1` to reuse a key |
//!
//! With `begin to` in front, a step does not wait for its answer.

use tollgate_ledger::{Amount, Kind, Transfer};
use tollgate_wire::{BoundsChange, Request};

use super::{number, stage::Stage};

/// What the step gives, if it is one of these.
pub fn play(stage: &mut Stage, words: &[&str]) -> Option<String> {
    let step = words.strip_prefix(&["begin", "to"]).unwrap_or(words);
    let tag = match *step {
        [which @ ("floor" | "ceiling"), name, value] => {
            let change = match which {
                "floor" => BoundsChange { min: Some(value.parse().ok()?), max: None },
                _ => BoundsChange { min: None, max: Some(Some(Amount(number(value)))) },
            };
            let wallet = stage.wallet(name);
            stage.order(
                wallet,
                Request::Bound(wallet, change, stage.world.oracle.bounds_version(wallet)),
            )
        }
        [verb @ ("force" | "sweep"), payer, payee, amount, tier, ref options @ ..] => {
            let key = options.strip_prefix(&["as"]).map(|rest| rest[0]);
            let (id, kind) = (stage.name_transfer(payer, key), Kind::Payment(stage.wallet(payee)));
            let payment = Transfer::new(id, kind, Amount(number(amount)));
            let payment = payment.with_force(verb == "force").with_up_to(verb == "sweep");
            let wait_for_funds = !options.contains(&"now");
            let handling = tollgate_wire::Handling { wait_for_funds, ..Default::default() };
            stage.submit(payment, tier.parse().ok()?, handling, Vec::new())
        }
        _ => return None,
    };
    Some(if step == words { stage.answer(tag) } else { String::new() })
}
