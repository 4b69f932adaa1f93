//! What a replica can say of its channel with a shard that is reconciling (see `witnesses`).
//!
//! Two shards' books fit if, in each direction, the receiver has applied only receipts that the sender has
//! written, and at least all that the sender has settled. Each receipt bears the hash of all before it, so
//! this compares the payments themselves, and no term or index that a second history could use again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tollgate_consensus::{Consensus, Position};
use tollgate_ledger::{Archive, Batch, Books, Channel, Head, Nonce, Op, ShardId, Stretch};
pub(crate) use tollgate_shard::Record;

use super::rehearsal;

/// A nonce takes four bytes of a cursor for each shard, and the largest cluster's must fit a header.
const NONCES: u64 = (1 << 28) - 1;

/// The nonce of a leader's entries, as the books keep it.
pub fn short_nonce(nonce: u64) -> Nonce {
    (nonce % NONCES + 1) as Nonce
}

/// Whether the `books` know of the leader whose entry was `applied` last. A term's first entry is empty, and
/// only the next tells them where the term before has ended. Until then they cannot show that a commit is lost.
pub(crate) fn has_begun_term(applied: Position, books: &Books) -> bool {
    applied.nonce == 0 || books.last_leader() == (applied.term, short_nonce(applied.nonce))
}

/// Whether a replica of the recorded shard has that commit, in its `books` or in the rest of its log.
pub(crate) fn is_held(
    record: &Record,
    (applied, books): (Position, &Books),
    consensus: &Consensus,
) -> bool {
    let (term, index) = record.commit;
    let is_its_leader =
        |it: Position| record.leader.0 != term || record.leader.1 == short_nonce(it.nonce);
    // Entries that it only relays are not its own.
    let positions = consensus.unapplied_after(applied).map(|entry| entry.position);
    let mut rest = positions.filter(|&it| consensus.can_continue(it));
    let is_applied = match has_begun_term(applied, books) {
        true => record.commit <= (applied.term, applied.index),
        false => {
            term < books.last_leader().0
                || (index <= applied.index && consensus.term_at(index) == Some(term))
        }
    };
    record.precedes_restore(consensus.last_position().term)
        || (is_applied && !record.contradicts(books))
        || rest.any(|it| it.term == term && it.index >= index && is_its_leader(it))
}

/// One replica's side of a channel, with all that it holds, committed or not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The last receipt that it has taken from the asker's shard.
    received: Head,
    /// The number of the last of its own that the asker's shard has reported.
    reported: u64,
    /// It has written the last receipt that the asker's shard has applied.
    has_written: bool,
    /// What it records of the asker's shard.
    pub recorded: Record,
    /// One of the two shards has gone on without a commit that the other has recorded. Money that was
    /// passed on through a third shard shows only in that.
    pub has_parted: bool,
    /// It lacks one of the commits that the question has put in doubt.
    pub lacks_doubted: bool,
}

impl Account {
    /// That of a leader which serves. It has sent only what is in its `books`.
    pub fn of_leader(
        books: &Books,
        (received, reported, proposed): (Head, u64, Record),
        (peer, theirs): (ShardId, Head),
    ) -> Self {
        Self {
            received,
            reported,
            has_written: books.channel(peer).may_have_delivered(theirs),
            recorded: Record::of(books, peer).followed_by(proposed),
            has_parted: false,
            lacks_doubted: false,
        }
    }

    /// Whether it fits the asker's end of the channel.
    pub fn fits(&self, ours: &Channel) -> bool {
        self.has_written && self.received.sequence >= ours.settled() && self.fits_or_lags(ours)
    }

    /// Whether it rests on nothing that the asker lacks.
    pub fn fits_or_lags(&self, ours: &Channel) -> bool {
        let lags = self.received.sequence < ours.settled();
        !self.has_parted
            && self.reported <= ours.received.sequence
            && (lags || ours.may_have_delivered(self.received))
    }
}

/// How much of its log a witness accounts for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Accounting {
    /// Nothing was asked, or it has yet to apply or to fetch what is committed.
    None,
    Whole(Account),
    /// From version 20, that of its books and of the end of its log. Any log that holds one of these
    /// entries has what lies between.
    Partial(Account, Vec<Position>),
}

impl Accounting {
    pub fn whole(&self) -> Option<Account> {
        match self {
            Self::Whole(account) => Some(*account),
            Self::None | Self::Partial(..) => None,
        }
    }

    pub fn account_mut(&mut self) -> Option<&mut Account> {
        match self {
            Self::Whole(account) | Self::Partial(account, _) => Some(account),
            Self::None => None,
        }
    }
}

/// What the entries that are not known to be committed would add to each channel.
#[derive(Default)]
pub(crate) struct Tail {
    /// The entries that it was read from and to. Many shards may ask at once, so it is kept.
    span: (Position, Position),
    channels: BTreeMap<ShardId, Additions>,
    /// The receipts that it would write, once some peer has needed that.
    rehearsed: Option<BTreeMap<ShardId, Vec<Head>>>,
}

#[derive(Default)]
struct Additions {
    received: Option<Head>,
    reported: u64,
    recorded: Record,
    lineage: Option<Vec<Stretch>>,
}

impl Tail {
    /// The account of a replica that does not serve, for a `peer` which has applied our receipts up to
    /// `theirs`. There is none until the replica has applied all that it knows to be committed.
    pub fn account(
        &mut self,
        (applied, books): (Position, &Books),
        (consensus, archive): (&Consensus, &impl Archive),
        (peer, theirs): (ShardId, Head),
    ) -> Option<Account> {
        if consensus.commit_index() > applied.index {
            return None;
        }
        let account = self.account_after(applied, books, consensus, peer)?;
        let mut has_written = books.channel(peer).may_have_delivered(theirs);
        // A follower's log is often behind, and then its leader answers.
        let is_leader_enough = consensus.has_leader() && applied.term == consensus.term();
        if !has_written && !is_leader_enough && applied != consensus.last_position() {
            let batches =
                consensus.unapplied_after(applied).filter_map(|it| Batch::decode(&it.data));
            let written =
                self.rehearsed.get_or_insert_with(|| rehearsal::written(books, archive, batches));
            has_written = written.get(&peer).is_some_and(|it| it.contains(&theirs));
        }
        Some(Account { has_written, ..account })
    }

    /// What the `books` and the entries after `start` have taken from `peer`. It does not say what they have written.
    pub fn account_after(
        &mut self,
        start: Position,
        books: &Books,
        consensus: &Consensus,
        peer: ShardId,
    ) -> Option<Account> {
        let span = (start, consensus.last_position());
        if self.span != span {
            *self = Self::read(span, consensus)?;
        }
        let (channel, nothing) = (books.channel(peer), Additions::default());
        let added = self.channels.get(&peer).unwrap_or(&nothing);
        Some(Account {
            received: added.received.unwrap_or(channel.received),
            reported: added.reported.max(channel.settled()),
            has_written: false,
            recorded: Record::of(books, peer).followed_by(added.recorded),
            has_parted: false,
            lacks_doubted: false,
        })
    }

    /// What the entries behind the last account record of `peer`, and any lineage that they have of it.
    pub fn record_of(&self, peer: ShardId) -> (Record, Option<&[Stretch]>) {
        self.channels.get(&peer).map(|it| (it.recorded, it.lineage.as_deref())).unwrap_or_default()
    }

    /// Gives none unless all those entries are in memory.
    fn read(span: (Position, Position), consensus: &Consensus) -> Option<Self> {
        let (mut channels, mut index) = (BTreeMap::<_, Additions>::new(), span.0.index);
        for entry in consensus.unapplied_after(span.0) {
            index += 1;
            if entry.position.index != index {
                return None;
            }
            for op in Batch::decode(&entry.data).into_iter().flat_map(|batch| batch.ops) {
                if let Op::Credit { source, receipt, .. } = op {
                    channels.entry(source).or_default().received = Some(receipt.head);
                } else if let Op::Settle(peer, report) = op {
                    channels.entry(peer).or_default().reported = report.through.sequence;
                } else if op.is_witness() {
                    for (peer, commit) in op.witnessed() {
                        let recorded = &mut channels.entry(peer).or_default().recorded;
                        recorded.commit = recorded.commit.max(commit);
                    }
                } else if let Op::Lineage(peer, lineage) = &op
                    && let Some(latest) = lineage.first()
                {
                    let added = channels.entry(*peer).or_default();
                    let leader = (latest.term, latest.nonce);
                    added.recorded =
                        added.recorded.followed_by(Record { leader, ..added.recorded });
                    added.lineage = Some(lineage.clone());
                }
            }
        }
        (index == span.1.index).then_some(Self { span, channels, rehearsed: None })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tollgate_consensus::{self as consensus, Config, Disk, Entry, Recovered};
    use tollgate_ledger::MemoryArchive;

    use super::*;

    #[test]
    fn a_commit_beyond_the_end_of_a_term_is_not_held_before_the_next_has_begun() {
        let at = |term, index| Position { term, index, nonce: term };
        let mut recovered = Recovered::new(Disk::Founding, Position::default());
        for position in [at(1, 1), at(1, 2), at(2, 3)] {
            recovered.replay(consensus::Record::Entry(Entry { position, data: [][..].into() }));
        }
        let consensus = Consensus::new(Config::new(0, 3), recovered, 1, Instant::now());
        let (mut books, leader) = (Books::new(0, 2), (1, short_nonce(1)));
        books.apply(&Op::Begin(1, [7; 32], leader.1), 0, &mut MemoryArchive::default()).unwrap();
        let holds =
            |index| is_held(&Record { commit: (1, index), leader }, (at(2, 3), &books), &consensus);
        assert_eq!([2, 3, 9].map(holds), [true, false, false]);
    }
}
