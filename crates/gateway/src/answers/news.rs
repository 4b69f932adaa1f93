//! Writes what serde would for an [`Outcome`], and quickly for the usual payment.
//!
//! Serde spends most of its time in looking for characters to escape, which no field's name, key or
//! ticket has. Whatever is unusual goes to serde, which remains the definition.

use std::io::Write;

use tollgate_client::News;
use tollgate_ledger::{Kind, Status};
use tollgate_wire::Answer;

use crate::{
    api::{Outcome, Positive, Sum},
    json,
};

pub fn append(json: &mut Vec<u8>, news: News<'_>) {
    if append_usual(json, &news).is_none() {
        json::append(json, &Outcome::from(tollgate_client::Outcome::from(news)));
    }
}

/// Writes all or nothing.
fn append_usual(json: &mut Vec<u8>, news: &News<'_>) -> Option<()> {
    macro_rules! text {
        ($($text:expr),+) => {{ $(json.extend_from_slice($text.as_bytes());)+ }};
    }
    macro_rules! field {
        ($name:literal, $value:expr) => {{
            text!(concat!(",\"", $name, "\":"));
            json::append(json, &$value);
        }};
    }
    let News { transfer, answer, shard, tier, .. } = news;
    let Answer { status, asset, downgraded, seal, depends_on, transfer: record, hold: _, legs: _ } =
        answer;
    let Kind::Payment(to) = transfer.kind else { return None };
    let is_part = transfer.refund_of().is_some() || transfer.leg().is_some();
    let (status, seal) = match status {
        _ if is_part || record.is_some() || transfer.version() > 0 || !depends_on.is_empty() => {
            return None;
        }
        Status::Tentative => ("tentative", seal.as_ref()),
        Status::Debited => ("debited", None),
        Status::Completed => ("completed", None),
        _ => return None,
    };

    text!(r#"{"id":""#);
    json::append(json, &transfer.id.wallet.get());
    text!(":");
    let start = json.len();
    _ = write!(json, "{}", transfer.id.key);
    let key = start..json.len();
    text!(r#"","key":""#);
    json.extend_from_within(key);
    text!(r#"","kind":"payment""#);
    field!("from", Positive::from(transfer.id.wallet));
    field!("to", Positive::from(to));
    field!("amount", Sum::from(transfer.amount));
    if let Some(asset) = asset.named().or(transfer.asset().named()) {
        _ = write!(json, r#","asset":"{asset}""#);
    }
    if let Some(reference) = transfer.reference() {
        field!("reference", reference.as_str());
    }
    if let Some((hold, capture)) = transfer.captured_hold().zip(transfer.capture()) {
        _ = write!(json, r#","hold":"{hold}""#);
        field!("keep", capture.keep);
    }
    text!(r#","status":""#, status, r#"","tier":""#, tier.name(), r#"","downgraded":"#);
    match downgraded {
        Some(cap) => text!("\"", cap.name(), "\""),
        None => text!("null"),
    }
    text!(r#","reason":null,"caused_by":null,"ticket":"#);
    if let Some(seal) = seal {
        text!("\"");
        seal.append_ticket(transfer, json);
        text!("\"");
        field!("term", seal.term);
        field!("shard", shard);
    } else {
        text!(r#"null,"term":null"#);
    }
    text!(r#","depends_on":[]}"#);
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::{option, prelude::*, sample::select};
    use tollgate_ledger::{Amount, Capture, Leg, Reason, Tier, Transfer, TransferId};
    use tollgate_wire::{Cap, Seal};

    use super::*;

    fn ids() -> impl Strategy<Value = TransferId> {
        let key = "[A-Za-z0-9_.-]{1,64}|01890a5d-ac96-774b-bcce-[0-9a-f]{12}";
        let parts = ("[1-9][0-9]{0,18}", key);
        parts.prop_map(|(wallet, key)| format!("{wallet}:{key}").parse().unwrap())
    }

    prop_compose! {
        fn transfers()(id in ids(), other in ids(), form in 0..9, reference in ".{0,30}", keep in any::<Option<bool>>()) -> Transfer {
            let (to, amount) = (other.wallet, Amount(other.wallet.get() / 2 + 1));
            let split = Transfer::split(id.clone(), vec![Leg { to, amount }; 2]);
            let payment = Transfer::new(id.clone(), Kind::Payment(to), amount);
            let transfer = match form {
                0 => Transfer::new(id, Kind::Issue, amount),
                1 => split,
                2 => split.part(1).into_owned(),
                3 => payment.with_refund_of(other.to_string().parse().ok()),
                _ => payment.with_capture(keep.map(|keep| Capture { hold: other.key, keep })),
            };
            transfer.with_reference(reference.parse().ok().filter(|_| form % 2 == 0))
        }
    }

    proptest! {
        #[test]
        fn an_outcome_is_written_as_serde_would_write_it(
            transfer in transfers(),
            status in select(vec![Status::Tentative, Status::Debited, Status::Completed, Status::Rejected(Reason::Cancelled)]),
            tier in select(Tier::ALL.to_vec()),
            downgraded in option::of(Just(Cap::Amount)),
            funder in option::of(ids()),
            dependency in option::weighted(0.1, ids()),
            asset in option::of("[A-Z0-9]{1,8}"),
            term: u64,
        ) {
            let seal = Some(Seal::new(&[7; 32], term, &transfer, funder.as_ref()));
            let asset = asset.map(|it| it.parse().unwrap()).unwrap_or_default();
            let answer = Answer { asset, downgraded, seal, depends_on: Vec::from_iter(dependency), ..status.into() };
            let news = || News { transfer: &transfer, answer: answer.clone(), shard: 3, tier, resent: false, is_first: true };
            let mut json = Vec::new();
            append(&mut json, news());
            let outcome = Outcome::from(tollgate_client::Outcome::from(news()));
            prop_assert_eq!(String::from_utf8(json)?, serde_json::to_string(&outcome)?);
        }
    }
}
