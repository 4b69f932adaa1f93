//! A made-up next version, so that `tests/test_upgrade.py` has two real releases to run side by side.
//!
//! Only `tests/released/build successor` turns this feature on. It follows `CONTRIBUTING.md`, and adds:
//!
//! - a form of op: a transfer that is not instant is posted as [`Acceptance::Awaited`];
//! - a form of receipt, which says when it was written;
//! - a rule that changes no bytes: the books keep their time in hundredths of a second.

use std::{env, sync::LazyLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Acceptance, Books, Op, Receipt, Return, Versions};

/// Whether `change` is in force. To show that the older release would notice each of them, a test
/// names one in `SUCCESSOR_HURRIES`, and that one then does not wait for its version.
fn is_active(change: &str, books: &Books) -> bool {
    static HURRIED: LazyLock<String> =
        LazyLock::new(|| env::var("SUCCESSOR_HURRIES").unwrap_or_default());
    books.version() >= Versions::OURS.newest || *HURRIED == change
}

/// What a leader proposes in place of `op`.
pub fn op(op: Op, books: &Books) -> Op {
    if let Op::Post(transfer, Acceptance::Durable) = &op
        && is_active("op", books)
    {
        return Op::Post(transfer.clone(), Acceptance::Awaited);
    }
    op
}

pub(crate) fn time(at_ms: u64, books: &Books) -> u64 {
    if is_active("rule", books) { at_ms / 10 * 10 } else { at_ms }
}

/// Dates the receipt that has just been written for `peer`.
pub(crate) fn date_receipt(books: &mut Books, peer: crate::ShardId) {
    if is_active("receipt", books)
        && let Some(last) = books.front.channels[usize::from(peer)].outbox.back_mut()
    {
        last.receipt.written_ms = Some(last.since_ms);
    }
}

/// A receipt ends with an `Option`, which is stored as two variants. This adds a third.
#[derive(Serialize, Deserialize)]
enum Ending {
    None,
    Returned(Return),
    Dated(u64),
}

impl Serialize for Receipt {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { head, transfer, attempt, returned, written_ms } = self;
        let ending = returned.map(Ending::Returned).or(written_ms.map(Ending::Dated));
        (head, transfer, attempt, ending.unwrap_or(Ending::None)).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Receipt {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (head, transfer, attempt, ending) = Deserialize::deserialize(from)?;
        let (returned, written_ms) = match ending {
            Ending::None => (None, None),
            Ending::Returned(it) => (Some(it), None),
            Ending::Dated(at_ms) => (None, Some(at_ms)),
        };
        Ok(Self { head, transfer, attempt, returned, written_ms })
    }
}
