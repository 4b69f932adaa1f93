//! Joins the histories of a replay's parts into one, so that the checker can judge the whole.
//!
//! Any wallet of a replay may be paid from several machines, so no part can check it alone. The
//! parts' clocks agree on `--start-at` only to within some skew. So every request is made earlier
//! and every answer later, by half of that. Whatever the cluster did still lies between the two.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::history::{Failed, Read, Record, Sent, Told};

/// The most skew that can be allowed for. A part waits twice this long before its last reads, so
/// those of the part that ends last follow every transfer, and must be right to the unit.
pub const CLOCK_SKEW_MAX: Duration = Duration::from_millis(500);

/// One part's history, with an opening balance for every wallet in it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartHistory {
    /// `--start-at`, on the clock of the records.
    pub start_us: u64,
    pub records: Vec<Record>,
}

/// One history, whose times count from a second before the start.
pub fn join(parts: Vec<PartHistory>, skew: Duration) -> impl Iterator<Item = Record> {
    let (count, margin_us) = (parts.len() as u64, (skew.as_micros() as u64).div_ceil(2));
    (0..).zip(parts).flat_map(move |(part, PartHistory { start_us, records })| {
        let early = move |at_us: u64| (at_us + 1_000_000 - margin_us).saturating_sub(start_us);
        let late = move |at_us: u64| (at_us + 1_000_000 + margin_us).saturating_sub(start_us);
        let call = move |call: u64| call * count + part;
        records.into_iter().filter_map(move |record| match record {
            Record::Header(_) => (part == 0).then_some(record),
            Record::Opening { .. } | Record::Earlier { .. } => Some(record),
            Record::Sent(it) => {
                Some(Record::Sent(Sent { at_us: early(it.at_us), call: call(it.call), ..it }))
            }
            Record::Told(it) => {
                Some(Record::Told(Told { at_us: late(it.at_us), call: call(it.call), ..it }))
            }
            Record::Failed(it) => {
                Some(Record::Failed(Failed { at_us: late(it.at_us), call: call(it.call), ..it }))
            }
            Record::Read(it) => Some(Record::Read(Read {
                asked_us: early(it.asked_us),
                at_us: late(it.at_us),
                ..it
            })),
            // Nothing is shared with anybody outside the whole, and each part has checked its own
            // audits. A replay makes no other records.
            Record::Shared { .. }
            | Record::Audit(_)
            | Record::Note { .. }
            | Record::Lookup(_)
            | Record::Following { .. }
            | Record::Event(_)
            | Record::CaughtUp { .. } => None,
        })
    })
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Kind, Tier, Transfer};
    use tollgate_wire::{Balance, Settings};

    use super::*;
    use crate::history::{Header, Stage};

    /// One part pays a wallet 5, and hears of it 101 ms after the start. The other reads it.
    fn violations(read_at_ms: u64, shown: u64) -> u64 {
        let [payer, payee] = ["1", "2"].map(|it| it.parse().unwrap());
        let header = Record::Header(Header::new(2, &Settings::default(), false));
        let (id, kind) = ("1:a".parse().unwrap(), Kind::Payment(payee));
        let (transfer, tier) = (Transfer::new(id, kind, Amount(5)), Tier::Safe);
        let paying = vec![
            header.clone(),
            Record::Opening { wallet: payer, balance: 5 },
            Record::Sent(Sent {
                at_us: 100_000,
                call: 1,
                transfer,
                tier,
                downgrade: true,
                no_wait_for_funds: false,
                after: vec![],
            }),
            Record::Told(Told {
                at_us: 101_000,
                call: 1,
                outcome: Stage::Completed.into(),
                downgraded: None,
                ticket_term: None,
                resent: false,
                depends_on: vec![],
            }),
        ];
        let (start_us, balance) =
            (7_000_000, Balance { r#final: Amount(shown), ..Balance::default() });
        let at_us = start_us + read_at_ms * 1_000;
        let reading = vec![header, Record::Read(Read::new(at_us, at_us, payee, &balance))];
        let parts = [(0, paying), (start_us, reading)];
        let parts = parts.map(|(start_us, records)| PartHistory { start_us, records });
        crate::check::check(join(parts.into(), Duration::from_millis(20))).count
    }

    #[test]
    fn a_read_is_held_against_what_another_part_was_told_give_or_take_the_skew() {
        assert_eq!([violations(79, 5), violations(81, 5)], [1, 0]);
        assert_eq!([violations(120, 0), violations(122, 0)], [0, 1]);
        assert_eq!([violations(79, 0), violations(122, 5)], [0, 0]);
    }
}
