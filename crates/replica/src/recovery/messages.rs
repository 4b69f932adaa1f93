//! The questions and answers by which shards tell each other what they have seen.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tollgate_consensus::{Holder, MAX_SEATS, Position};
use tollgate_ledger::{Books, Head, Nonce, ShardId, Stretch, Term};
use tollgate_wire::{Node, Seat};

use super::accounts::{Accounting, Record};

/// What an inquiry asks of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Question {
    pub name: u64,
    /// In a reconciliation, the last receipt from that shard which the asker's has applied.
    pub received: Option<Head>,
    /// With that, what the asker's books record of that shard.
    pub recorded: Record,
    /// The shards that answered the last round without a leader, each with the name of its processes.
    /// They may have gone back, and have yet to raise the fences against their lost histories.
    pub leaderless: Vec<(ShardId, u64)>,
    /// Records of that shard, of which one log must hold all.
    pub doubted: Vec<Record>,
    /// Whether it is to name its records of third shards. A first round's would only be thrown away.
    pub wants_sources: bool,
    /// Whether it has been asked in vain before. Only then is the leader also sought through its followers.
    pub is_repeat: bool,
}

/// What a witness records of a third shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Source {
    pub shard: ShardId,
    pub record: Record,
    /// It is left out unless that shard had no leader, and so may have gone back.
    pub lineage: Vec<Stretch>,
}

impl Source {
    /// Says that the log records no more than is listed. It names the asker's own shard, which no other does.
    pub(super) fn end(asker: ShardId) -> Self {
        Self { shard: asker, record: Record::default(), lineage: Vec::new() }
    }
}

/// The records that are in doubt, by shard. Of each term and leader it keeps the last index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Doubts(pub(super) BTreeMap<ShardId, LastIndexes>);

pub(super) type LastIndexes = BTreeMap<(Term, (Term, Nonce)), u64>;

impl Doubts {
    pub(super) fn add(&mut self, shard: ShardId, Record { commit, leader }: Record) {
        let index = self.0.entry(shard).or_default().entry((commit.0, leader)).or_default();
        *index = commit.1.max(*index);
    }

    pub(super) fn about(&self, shard: ShardId) -> impl Iterator<Item = Record> {
        let records = self.0.get(&shard).into_iter().flatten();
        records.map(|(&(term, leader), &index)| Record { commit: (term, index), leader })
    }

    /// Puts both records in doubt, unless one is known to lead to the other.
    pub(super) fn compare(
        &mut self,
        books: &Books,
        Source { shard, record: theirs, lineage }: Source,
    ) {
        let ours = Record::of(books, shard);
        if !ours.leads_to(&theirs, &lineage) && !theirs.leads_to(&ours, books.lineage_of(shard)) {
            self.add(shard, ours);
            self.add(shard, theirs);
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for &shard in other.0.keys() {
            other.about(shard).for_each(|record| self.add(shard, record));
        }
    }
}

/// Who has answered for a shard in one round of a reconciliation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Speakers {
    /// A name for its processes, which changes when any of them restarts.
    pub(super) processes: u64,
    /// The term and nonce of its leader, if that has answered with a majority.
    pub(super) leader: Option<(Term, u64)>,
}

/// One round of a reconciliation. Only the leader begins the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Round {
    pub(super) number: u64,
    /// See [`Question::leaderless`].
    pub(super) leaderless: Vec<(ShardId, u64)>,
    /// The doubts that it asks about, and those that its answers have raised.
    pub(super) asked: Doubts,
    pub(super) raised: Doubts,
    pub(super) heard: BTreeMap<ShardId, Speakers>,
}

/// What one replica knows of the asker's shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub asker: Node,
    pub inquiry: Option<u64>,
    /// The peer through which the receiver is to send it on.
    pub via: Option<Seat>,
    /// The seat of the witness, which may be a peer of the sender.
    pub seat: Seat,
    /// The disk of the witness, and the latest that it knows to hold each other seat.
    pub holders: [Holder; MAX_SEATS],
    /// The process of the witness, and those of its peers that it has met.
    pub incarnations: [u64; MAX_SEATS],
    /// The seats that count as empty disks, since their machines are lost. They need not answer.
    pub vacancies: [bool; MAX_SEATS],
    /// Its disk may be standing in for a better one.
    pub is_doubted: bool,
    /// If that one came back now, it might not be known for a superseded disk.
    pub is_unclaimed_stand_in: bool,
    /// The asker's shard had committed this.
    pub committed: Position,
    /// The term of the witness, if it is sure of that.
    pub term: Option<Term>,
    /// It leads that term, and has committed in it.
    pub leads: bool,
    /// If so, it has no reconciliation left to hold.
    pub may_serve: bool,
    /// If a majority says this, their shard will reconcile before a new leader serves.
    pub will_reconcile: bool,
    /// Where its log ends. For want of an account, it may name a peer's entry that all of its log leads to.
    pub last: Position,
    /// For a reconciliation.
    pub account: Accounting,
    /// For a reconciliation. A complete list has an [end](Source::end).
    pub sources: Vec<Source>,
}

impl Testimony {
    /// Whether its list may be incomplete. A leader's never is.
    pub(super) fn omits_sources(&self) -> bool {
        !self.leads && self.sources.last().is_none_or(|it| it.shard != self.asker.shard)
    }

    /// Whether it tells of all its log, and that is sure to hold all of the `other`'s.
    pub(super) fn covers(&self, other: &Self) -> bool {
        !matches!(self.account, Accounting::Partial(..)) && self.holds(other.last)
    }

    /// Whether it accounts for all that the `other`'s partial account leaves out.
    pub(super) fn completes(&self, other: &Self) -> bool {
        let Accounting::Partial(_, entries) = &other.account else { return false };
        self.account.whole().is_some() && entries.iter().any(|&it| self.holds(it))
    }

    fn holds(&self, entry: Position) -> bool {
        self.last.has_leader_of(entry) && self.last.index >= entry.index
    }

    pub(super) fn vacancy_count(&self) -> usize {
        self.vacancies.iter().filter(|&&is_vacant| is_vacant).count()
    }
}

/// How far a replica has got with an inquiry, for its peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(super) inquiry: u64,
    pub(super) is_reconciliation: bool,
    pub(super) round: Round,
    pub(super) unheard: BTreeSet<ShardId>,
    pub(super) disagreeing: BTreeSet<ShardId>,
    /// The latest commit that any witness has told of.
    pub(super) committed: Position,
    /// The sender cannot go on without those shards.
    pub(super) is_waiting: bool,
}
