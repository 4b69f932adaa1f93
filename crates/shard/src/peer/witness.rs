//! Recording how far another shard had committed, before our books come to rest on its word.
//!
//! If that shard's disks later go back, our record shows it. Money is passed on, so receipts also
//! name the third shards' commits that our own books record.

use tollgate_ledger::{Books, Commit, Nonce, Op, ShardId, Stretch, Term};

use super::record::Record;

/// What we have heard of one other shard's history.
pub(super) struct Witness {
    shard: ShardId,
    /// The lineage that its leader has told of, until that is logged with a commit of that leader.
    lineage: Option<Vec<Stretch>>,
    /// Our record must be renewed if it is from before this term. That lasts to the end of a frame.
    renew_before: Option<Term>,
    /// What we have proposed to record of it on its own word.
    heard: Record,
    /// Its latest leader on a third shard's word. The commits are in [`sources`](super::sources).
    relayed_leader: (Term, Nonce),
    /// Whether the op that records that leader has any earlier one.
    has_relayed_ancestors: bool,
    /// The lineage of the leader that a third shard is about to name.
    relayed_lineage: Option<Vec<Stretch>>,
}

impl Witness {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            lineage: None,
            renew_before: None,
            heard: Record::default(),
            relayed_leader: (0, 0),
            has_relayed_ancestors: false,
            relayed_lineage: None,
        }
    }

    /// What third shards have said of it, given the latest `commit` that they have named.
    pub fn relayed(&self, commit: Commit) -> Record {
        Record { commit, leader: self.relayed_leader }
    }

    /// What we have proposed to record, on anybody's word.
    pub fn proposed(&self, relayed: Commit) -> Record {
        self.relayed(relayed).followed_by(self.heard)
    }

    pub fn take_lineage(&mut self, lineage: Vec<Stretch>) {
        self.lineage = Some(lineage);
    }

    pub fn take_relayed_lineage(&mut self, lineage: Vec<Stretch>) {
        self.relayed_lineage = Some(lineage);
    }

    pub fn renew_before(&mut self, term: Term) {
        self.renew_before = Some(term);
    }

    /// The ops that record the `commit` which a frame has named, if the frame `is_relied_on`. A quiet
    /// channel renews its record too, long before the peer forgets that term.
    pub fn end_frame(
        &mut self,
        books: &Books,
        commit: Commit,
        is_relied_on: bool,
    ) -> [Option<Op>; 2] {
        let recorded_term = books.channel(self.shard).peer_term;
        let is_stale = self.renew_before.take().is_some_and(|term| recorded_term < term);
        if !is_relied_on && !is_stale {
            return [None, None];
        }
        let latest = self.lineage.iter().flatten().next();
        let leader = latest.map_or((0, 0), |it| (it.term, it.nonce));
        self.heard = self.heard.followed_by(Record { commit, leader });
        let lineage = self.lineage.take().map(|lineage| Op::Lineage(self.shard, lineage));
        [Some(self.op(commit)), lineage]
    }

    /// The op that records a leader which a third shard has named, if that or its lineage is news.
    pub fn take_relayed_leader(
        &mut self,
        books: &Books,
        (term, nonce): (Term, Nonce),
    ) -> Option<Op> {
        let latest = Stretch { term, nonce, end: None };
        let relayed = self.relayed_lineage.take().filter(|it| it.first() == Some(&latest));
        let is_later = term > self.relayed_leader.0.max(books.last_leader_of(self.shard).0);
        if !(is_later || (relayed.is_some() && self.lacks_ancestors(books, (term, nonce)))) {
            return None;
        }
        let lineage = self.lineage.take_if(|it| it.first() == Some(&latest)).or(relayed);
        let lineage = lineage.unwrap_or_else(|| vec![latest]);
        (self.relayed_leader, self.has_relayed_ancestors) = ((term, nonce), lineage.len() > 1);
        Some(Op::Lineage(self.shard, lineage))
    }

    /// Whether this is the last `leader` that we record, or have proposed to on a third shard's word, and the only one.
    pub fn lacks_ancestors(&self, books: &Books, leader: (Term, Nonce)) -> bool {
        let recorded = books.last_leader_of(self.shard);
        let is_last = leader
            == if self.relayed_leader.0 > recorded.0 { self.relayed_leader } else { recorded };
        is_last
            && !(leader == self.relayed_leader && self.has_relayed_ancestors)
            && !(leader == recorded && books.lineage_of(self.shard).len() > 1)
    }

    pub fn op(&self, (term, index): Commit) -> Op {
        Op::Witness(self.shard, term, index)
    }
}
