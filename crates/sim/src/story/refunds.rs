//! The step of a story that refunds a payment.
//!
//! | step | what it does |
//! |---|---|
//! | `refund alice:1 by bob 40 safe` | pays it back. The refund takes his next key, unless `as 1` follows. Or add `by force` |
//!
//! With `begin to` in front, it does not wait for its answer.

use tollgate_ledger::{Amount, Kind, Transfer};

use super::{number, stage::Stage};

/// What the step gives, if it is this one.
pub fn play(stage: &mut Stage, words: &[&str]) -> Option<String> {
    let step = words.strip_prefix(&["begin", "to"]).unwrap_or(words);
    let ["refund", payment, "by", name, amount, tier, ref options @ ..] = *step else {
        return None;
    };
    let (payer, key) = payment.split_once(':')?;
    let payment = stage.name_transfer(payer, Some(key));
    let id = stage.name_transfer(name, options.strip_prefix(&["as"]).map(|rest| rest[0]));
    let refund = Transfer::new(id, Kind::Payment(payment.wallet), Amount(number(amount)));
    let refund = refund.with_refund_of(Some(payment.into())).with_force(options == ["by", "force"]);
    let tag = stage.submit(refund, tier.parse().ok()?, true, Vec::new());
    Some(if step == words { stage.answer(tag) } else { String::new() })
}
