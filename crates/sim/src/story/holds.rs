//! The steps of a story that are about holds and freezes.
//!
//! | step | what it does |
//! |---|---|
//! | `authorise alice 60 for 500ms` | holds her money. The hold takes her next key, unless `as 1` follows |
//! | `capture alice:1 bob 40 instant` | pays from it. Add `keep` to keep the rest, or `after alice:1` |
//! | `void alice:1` | gives the hold as it has ended |
//! | `read alice:1 at seat 0` | a second client asks that seat about it. Only the oracle hears the answer |
//! | `freeze alice`, `unfreeze alice` | gives her wallet afterwards |
//!
//! With `begin to` in front, a step does not wait for its answer.

use tollgate_ledger::{Amount, Capture, Kind, Tier, Transfer};
use tollgate_wire::Request;

use super::{duration, number, stage::Stage};
use crate::agenda::MS;

/// What the step gives, if it is one of these.
pub fn play(stage: &mut Stage, words: &[&str]) -> Option<String> {
    let step = words.strip_prefix(&["begin", "to"]).unwrap_or(words);
    let tag = match *step {
        ["authorise", name, amount, "for", time, ref options @ ..] => {
            let key = options.strip_prefix(&["as"]).map(|rest| rest[0]);
            let kind = Kind::Hold { expires_in_ms: duration(time) / MS };
            let hold = Transfer::new(stage.name_transfer(name, key), kind, Amount(number(amount)));
            stage.submit(hold, Tier::Safe, false, Vec::new())
        }
        ["capture", hold, payee, amount, tier, ref options @ ..] => {
            let (payer, hold) = hold.split_once(':')?;
            let capture = Capture { hold: hold.parse().ok()?, keep: options == ["keep"] };
            let (id, kind) = (stage.name_transfer(payer, None), Kind::Payment(stage.wallet(payee)));
            let payment = Transfer::new(id, kind, Amount(number(amount)));
            let after = stage.named(options);
            stage.submit(payment.with_capture(Some(capture)), tier.parse().ok()?, true, after)
        }
        ["void", hold] => {
            let (name, key) = hold.split_once(':')?;
            let id = stage.name_transfer(name, Some(key));
            stage.order(id.wallet, Request::Void(id))
        }
        ["read", hold, "at", "seat", seat] => {
            let (name, key) = hold.split_once(':')?;
            let (id, holder) =
                (stage.name_transfer(name, Some(key)), stage.holders(name)[number(seat) as usize]);
            stage.world.operate(holder, Request::Lookup { id, ticket: None, wait: Tier::Instant });
            return Some(String::new());
        }
        [verb @ ("freeze" | "unfreeze"), name] => {
            let wallet = stage.wallet(name);
            stage.order(wallet, stage.world.freeze_request(wallet, verb == "freeze"))
        }
        _ => return None,
    };
    Some(if step == words { stage.answer(tag) } else { String::new() })
}
