//! The oracle's own account of what a split's legs are, and of what their statuses add up to. Any other
//! transfer is its own only part.

use tollgate_ledger::{Kind, LegPlace, Status, Transfer};
use tollgate_wire::Answer;

use super::{Check, Tick, ensure};

/// What has become of one part, whether or not its payer's shard knows it all.
#[derive(Debug)]
pub struct Part {
    pub transfer: Transfer,
    /// None until its first event, which the op that decides its ID must yield.
    pub status: Option<Status>,
    /// The entry that credited it, in the log of the payee's shard.
    pub credited_at: Option<u64>,
    /// When a client was first told of its end.
    told: Option<Tick>,
}

/// The payments that a transfer's events, offers and receipts must be about.
pub fn parts_of(whole: &Transfer) -> Vec<Transfer> {
    if whole.kind != Kind::Split {
        return vec![whole.clone()];
    }
    let count = whole.legs().len() as u8;
    Vec::from_iter((0..).zip(whole.legs()).map(|(index, leg)| {
        Transfer::new(whole.id.clone(), Kind::Payment(leg.to), leg.amount)
            .with_leg(Some(LegPlace { index, count }))
            .with_reference(whole.reference().cloned())
            .with_capture(whole.capture().cloned())
            .with_force(whole.is_forced())
    }))
}

impl Part {
    pub fn new(transfer: Transfer) -> Self {
        Self { transfer, status: None, credited_at: None, told: None }
    }
}

/// The status of the whole, unless the parts cannot belong together.
pub fn status_of(parts: &[Part]) -> Option<Status> {
    let all: Vec<&Status> = parts.iter().map(|part| part.status.as_ref()).collect::<Option<_>>()?;
    let count = |status| all.iter().filter(|it| ***it == status).count();
    let refunds = Vec::from_iter(all.iter().filter(|it| matches!(it, Status::Refunded(_))));
    if count(all[0].clone()) == all.len() || refunds.len() == all.len() {
        Some(all[0].clone())
    } else if count(Status::Debited) + count(Status::Completed) + refunds.len() < all.len() {
        None
    } else if count(Status::Debited) > 0 {
        Some(Status::Debited)
    } else {
        refunds[0].reason().map(Status::PartlyRefunded)
    }
}

/// What an answer says of each part must be committed, and no less than was told before it was `asked`.
pub(super) fn check_told(parts: &mut [Part], answer: &Answer, (asked, now): (Tick, Tick)) -> Check {
    let is_whole = answer.legs.is_empty() || answer.legs.len() == parts.len();
    ensure!(is_whole, "legs", "{answer:?} is not about {parts:?}");
    for (index, part) in parts.iter_mut().enumerate() {
        let said = answer.legs.get(index).unwrap_or(&answer.status);
        if *said == Status::Debited {
            let was_told = part.told.is_some_and(|told| told < asked);
            ensure!(!was_told, "linearizable", "{answer:?} says less of {part:?} than was known");
        } else {
            ensure!(part.status.as_ref() == Some(said), "legs", "{said} was said of {part:?}");
            part.told.get_or_insert(now);
        }
    }
    Ok(())
}
