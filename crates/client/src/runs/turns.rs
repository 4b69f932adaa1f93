//! Gives each recorded attempt its [`RowTurn`], from which a recovery learns that the earlier ones have failed.
//!
//! A number belongs to one row at a time. Its turn rises only when a revision retries that row, or gives the number of a
//! withdrawn row to a new one. Both happen only once the earlier attempt has failed for good.
//!
//! Turns follow from the revisions alone, and all callers must agree on them. So the rules that give them never change.
//!
//! A withdrawn row may come back after another has taken its number. So a payment also names the last withdrawn rows
//! that had its contents or its first ID. Such a turn is never a payment's own, so callers need not agree on those.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use indexmap::IndexMap;
use tollgate_ledger::{RowTurn, RunRow, Transfer, TransferId, with_encoding};

use super::{keys, plan::gist, records::first_id};

/// Bounds the memory of a run that has been amended very often.
const TRAITS_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Turns {
    /// By the first IDs of the rows.
    present: HashMap<TransferId, Present>,
    /// The withdrawn rows whose numbers no other has taken, the oldest first, each with its next turn.
    vacant: Vec<(Transfer, RowTurn)>,
    /// The rows that the revision adds, while that is being read.
    new: IndexMap<TransferId, RunRow>,
    /// The next turn of the last withdrawn row with each of the [`traits`].
    withdrawn: HashMap<u64, RowTurn>,
}

struct Present {
    turn: RowTurn,
    attempt: u32,
}

/// Hashes of a row's contents and of its first ID.
fn traits(row: &RunRow) -> [u64; 2] {
    fn hash(what: impl Hash) -> u64 {
        let mut hasher = DefaultHasher::new();
        what.hash(&mut hasher);
        hasher.finish()
    }
    [hash(gist(&row.payment)), hash(first_id(row))]
}

impl Turns {
    /// What the payment of a recorded row names.
    pub fn of(&self, row: &RunRow) -> Vec<RowTurn> {
        let mut turns = Vec::from_iter(self.present.get(&first_id(row)).map(|it| it.turn));
        if !turns.is_empty() && !self.withdrawn.is_empty() {
            for turn in traits(row).iter().filter_map(|it| self.withdrawn.get(it)) {
                if turns.iter().all(|it| it.row != turn.row || it.turn < turn.turn) {
                    turns.push(*turn);
                }
            }
        }
        turns
    }

    /// Notes the next row of a revision.
    pub fn note(&mut self, row: &RunRow) {
        let id = first_id(row);
        if row.is_withdrawn {
            let Some(Present { turn, .. }) = self.present.remove(&id) else { return };
            let next = RowTurn { turn: turn.turn.saturating_add(1), ..turn };
            self.vacant.push((row.payment.clone(), next));
            if self.withdrawn.len() >= TRAITS_MAX {
                self.withdrawn.clear();
            }
            self.withdrawn.extend(traits(row).map(|it| (it, next)));
        } else if let Some(Present { turn, attempt }) = self.present.get_mut(&id) {
            // The attempts in between may have had turns in revisions that a disaster has taken.
            turn.turn = turn.turn.saturating_add(row.attempt.saturating_sub(*attempt));
            *attempt = row.attempt.max(*attempt);
        } else {
            self.new.insert(id, row.clone());
        }
    }

    /// Each new row takes the number of the withdrawn row that is most like it, or else one from the `draft`'s.
    pub fn end_revision(&mut self, draft: u64) {
        self.succeed(gist);
        self.succeed(|it| it.kind);
        self.succeed(|it| (it.amount, it.reference().cloned()));
        self.succeed(|_| ());
        for (place, (id, new)) in (0_u64..).zip(std::mem::take(&mut self.new)) {
            let hash = with_encoding(&(draft, place), blake3::hash);
            let turn = RowTurn { row: u64::from_le_bytes(keys::start_of(hash.into())), turn: 1 };
            self.present.insert(id, Present { turn, attempt: new.attempt });
        }
    }

    /// Gives each new row the number of the last withdrawn row that has the same mark, if there is one.
    fn succeed<M: Hash + Eq>(&mut self, mark: impl Fn(&Transfer) -> M) {
        if self.new.is_empty() || self.vacant.is_empty() {
            return;
        }
        let mut places = HashMap::<_, Vec<_>>::new();
        for (place, (payment, _)) in self.vacant.iter().enumerate() {
            places.entry(mark(payment)).or_default().push(place);
        }
        let mut vacant = Vec::from_iter(self.vacant.drain(..).map(Some));
        self.new.retain(|id, new| {
            let place = places.get_mut(&mark(&new.payment)).and_then(Vec::pop);
            let Some((_, turn)) = place.and_then(|it| vacant[it].take()) else { return true };
            self.present.insert(id.clone(), Present { turn, attempt: new.attempt });
            false
        });
        self.vacant.extend(vacant.into_iter().flatten());
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Kind};

    use super::*;

    fn row(id: &str, to: &str, amount: u64) -> RunRow {
        let kind = Kind::Payment(to.parse().unwrap());
        let payment = Transfer::new(id.parse().unwrap(), kind, Amount(amount));
        RunRow { first_key: payment.id.key.clone(), payment, attempt: 1, is_withdrawn: false }
    }

    fn revise(turns: &mut Turns, withdrawn: &[RunRow], rows: &[RunRow]) -> Vec<(u64, u32)> {
        withdrawn.iter().for_each(|it| turns.note(&RunRow { is_withdrawn: true, ..it.clone() }));
        rows.iter().for_each(|it| turns.note(it));
        turns.end_revision(7 + withdrawn.len() as u64);
        rows.iter().map(|it| turns.of(it)[0]).map(|it| (it.row, it.turn)).collect()
    }

    #[test]
    fn a_new_row_follows_the_withdrawn_one_that_is_most_like_it_and_that_never_changes() {
        let mut turns = Turns::default();
        let old =
            [row("1:a", "5", 10), row("1:b", "5", 20), row("1:c", "6", 30), row("1:d", "7", 40)];
        let [a, b, c, d] = revise(&mut turns, &[], &old)[..] else { unreachable!() };
        assert_eq!([a, b], [(975_401_178_590_146_455, 1), (6_705_547_344_599_976_945, 1)]);
        assert_eq!(revise(&mut turns, &[], &[RunRow { attempt: 2, ..old[0].clone() }]), [(a.0, 2)]);

        let new = [("8", 1), ("9", 2), ("8", 30), ("5", 21), ("5", 10)];
        let new = new.map(|(to, amount)| row(&format!("2:k{amount}"), to, amount));
        let taken = revise(&mut turns, &old, &new);
        assert_eq!(taken, [(d.0, 2), (taken[1].0, 1), (c.0, 2), (b.0, 2), (a.0, 3)]);
        assert!(![a, b, c, d].contains(&taken[1]));

        let back = row("3:z", "7", 40);
        revise(&mut turns, &[], std::slice::from_ref(&back));
        assert_eq!(turns.of(&back)[1..], [RowTurn { row: d.0, turn: 2 }]);
    }
}
