//! Records packed into about a fifth of their size, for as long as they wait in memory.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tollgate_ledger::{
    Term, Tier, Transfer, TransferId, WalletId,
    plain::{Reader, append_ids},
};

use super::{Outcome, Read, Record, Sent, Stage, Told};

/// A page is full once it holds this much.
pub const PAGE_BYTES: usize = 64 << 10;

/// Room for the record that fills a page.
const SPARE_BYTES: usize = 8 << 10;

/// Some records, in order.
#[derive(Clone, Default)]
pub struct Page {
    packed: Vec<u8>,
    /// The records that are too rare to be worth packing.
    whole: Vec<Record>,
}

/// The records of a load, field by field. Their JSON forms leave out empty fields, which postcard
/// cannot do.
#[derive(Serialize, Deserialize)]
enum Packed {
    Opening(WalletId, u64),
    Sent(u64, u64, Transfer, Tier, bool, bool, Vec<TransferId>),
    Told(u64, u64, PackedOutcome, Option<SmolStr>, Option<Term>, Vec<TransferId>, bool),
    /// Its IDs follow it. A hot wallet's read has dozens, which are spelt a quicker way.
    Read(u64, u64, WalletId, u64, u64, u64),
    /// Stands for the next of [`Page::whole`].
    Whole,
}

#[derive(Serialize, Deserialize)]
struct PackedOutcome(Stage, Option<SmolStr>, Option<Box<TransferId>>, Vec<PackedOutcome>);

impl Page {
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.packed.len() + size_of_val(&self.whole[..]) >= PAGE_BYTES
    }

    #[inline]
    pub fn push(&mut self, record: Record) {
        let mut ids = None;
        let packed = match record {
            Record::Opening { wallet, balance } => Packed::Opening(wallet, balance),
            Record::Sent(it) => {
                let Sent { at_us, call, transfer, tier, downgrade, no_wait_for_funds, after } = it;
                Packed::Sent(at_us, call, transfer, tier, downgrade, no_wait_for_funds, after)
            }
            Record::Told(it) => {
                let Told { at_us, call, outcome, downgraded, ticket_term, depends_on, resent } = it;
                let outcome = outcome.into();
                Packed::Told(at_us, call, outcome, downgraded, ticket_term, depends_on, resent)
            }
            Record::Read(it) => {
                let Read { asked_us, at_us, wallet, r#final, reserved, pending, depends_on } = it;
                ids = Some(depends_on);
                Packed::Read(asked_us, at_us, wallet, r#final, reserved, pending)
            }
            rare => {
                self.whole.push(rare);
                Packed::Whole
            }
        };
        if self.is_empty() {
            self.packed.reserve(PAGE_BYTES + SPARE_BYTES);
        }
        postcard::to_io(&packed, &mut self.packed).expect("memory takes any record");
        ids.inspect(|ids| append_ids(ids, &mut self.packed));
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        let (mut rest, mut whole) = (Reader(&self.packed), self.whole.iter().cloned());
        std::iter::from_fn(move || {
            let bytes = Some(rest.0).filter(|it| !it.is_empty())?;
            let (packed, later) = postcard::take_from_bytes(bytes).expect("`push` wrote it");
            rest.0 = later;
            Some(unpack(packed, &mut rest).or_else(|| whole.next()).expect("`push` kept it"))
        })
    }
}

fn unpack(packed: Packed, rest: &mut Reader) -> Option<Record> {
    Some(match packed {
        Packed::Opening(wallet, balance) => Record::Opening { wallet, balance },
        Packed::Sent(at_us, call, transfer, tier, downgrade, no_wait_for_funds, after) => {
            Record::Sent(Sent { at_us, call, transfer, tier, downgrade, no_wait_for_funds, after })
        }
        Packed::Told(at_us, call, outcome, downgraded, ticket_term, depends_on, resent) => {
            let outcome = outcome.into();
            Record::Told(Told { at_us, call, outcome, downgraded, ticket_term, depends_on, resent })
        }
        Packed::Read(asked_us, at_us, wallet, r#final, reserved, pending) => {
            let depends_on = rest.ids().expect("`push` wrote them");
            Record::Read(Read { asked_us, at_us, wallet, r#final, reserved, pending, depends_on })
        }
        Packed::Whole => return None,
    })
}

impl From<Outcome> for PackedOutcome {
    fn from(Outcome { status, reason, cause, legs }: Outcome) -> Self {
        Self(status, reason, cause, legs.into_iter().map(Self::from).collect())
    }
}

impl From<PackedOutcome> for Outcome {
    fn from(PackedOutcome(status, reason, cause, legs): PackedOutcome) -> Self {
        Self { status, reason, cause, legs: legs.into_iter().map(Self::from).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_field_of_a_record_comes_back_as_it_was() {
        let lines = r#"
            {"opening":{"wallet":1,"balance":2}}
            {"note":{"at_us":1,"text":"first"}}
            {"sent":{"at_us":1,"call":2,"tier":"fast","downgrade":false,"no_wait_for_funds":true,
                "transfer":{"id":"1:a","to":3,"amount":4,"reference":"r"},"after":["5:b"]}}
            {"sent":{"at_us":1,"call":3,"tier":"safe","downgrade":true,
                "transfer":{"id":"1:c","to":null,"amount":3,"legs":[[2,1],[3,2]]}}}
            {"told":{"at_us":1,"call":2,"downgraded":"age","ticket_term":3,"depends_on":["5:b"],
                "resent":true,"outcome":{"status":"reverted","reason":"why","cause":"6:c",
                "legs":[{"status":"refunded","reason":"closed"}]}}}
            {"failed":{"at_us":1,"call":3,"code":"timeout","no_effect":false}}
            {"read":{"asked_us":1,"at_us":2,"wallet":3,"final":6,"reserved":4,"pending":5,
                "depends_on":["5:b"]}}"#;
        let records = serde_json::Deserializer::from_str(lines).into_iter();
        let records: Vec<Record> = records.map(Result::unwrap).collect();
        let mut page = Page::default();
        records.iter().cloned().for_each(|record| page.push(record));
        assert_eq!(Vec::from_iter(page.records()), records);
    }
}
