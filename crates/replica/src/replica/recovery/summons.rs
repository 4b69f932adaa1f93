//! Taking the messages of an inquiry, and testifying for another shard.

use tollgate_ledger::{Archive, Head, ShardId};
use tollgate_wire::{Node, Seat};

use super::{
    Replica,
    accounts::{self, Account, Record},
    messages::{Question, Source, Testimony},
};
use crate::message::Body;

impl<A: Archive> Replica<A> {
    pub(crate) fn handle_recovery(&mut self, from: Node, body: Body) {
        match (body, from.shard == self.node.shard) {
            (Body::Summons { asker, inquiry, via }, _) => {
                self.handle_summons(from, asker, inquiry, via)
            }
            (Body::Testimony(testimony), false) if testimony.asker == self.node => {
                self.note_answer(from, testimony)
            }
            (Body::Flood(flood), _) => self.handle_flood(from, *flood),
            (Body::Testimony(testimony), true) if self.is_of_another_shard(testimony.asker) => {
                self.pass_on_testimony(testimony)
            }
            (Body::Inquiry(progress), true) => {
                let place = (&*self.gossip.cluster, self.node);
                self.recovery.witnesses.note_progress(&progress, place, &mut self.consensus);
            }
            (Body::Witnessed(commit), true) => {
                self.recovery.witnesses.note_commit(commit, &mut self.consensus)
            }
            _ => {}
        }
    }

    pub(super) fn note_answer(&mut self, from: Node, testimony: Box<Testimony>) {
        self.note_confirmation(from, &testimony);
        let place = (&*self.gossip.cluster, self.node);
        let applied = (self.applied, &self.state.books);
        self.recovery.witnesses.note_answer(from, testimony, place, applied, &mut self.consensus);
    }

    fn is_of_another_shard(&self, node: Node) -> bool {
        node.shard != self.node.shard && self.cluster().placement(node).is_some()
    }

    fn pass_on_testimony(&mut self, mut testimony: Box<Testimony>) {
        let to = match testimony.via.take() {
            Some(seat) => self.gossip.own_shard().find(|peer| peer.seat == seat),
            None => Some(testimony.asker),
        };
        self.state.out.peers.extend(to.map(|to| (to, Body::Testimony(testimony).into())));
    }

    fn handle_summons(
        &mut self,
        from: Node,
        asker: Node,
        inquiry: Option<Question>,
        via: Option<Seat>,
    ) {
        let is_from_peer = from.shard == self.node.shard;
        if !self.is_of_another_shard(asker) || (from.shard != asker.shard && !is_from_peer) {
            return;
        }
        let inquiry = inquiry.as_ref();
        if let Some(inquiry) = inquiry.filter(|it| it.received.is_some() && from == asker) {
            self.recovery.witnesses.note_elected(asker, inquiry.name);
        }
        if let Some(testimony) = self.testify(asker, inquiry, via) {
            match is_from_peer {
                true => self.state.out.peers.push((from, Body::Testimony(testimony).into())),
                false => self.pass_on_testimony(testimony),
            }
        }
        let out = &mut self.state.out.peers;
        if !is_from_peer && inquiry.is_some() {
            let summons = || Body::Summons { asker, inquiry: inquiry.cloned(), via }.into();
            out.extend(self.gossip.own_shard().map(|peer| (peer, summons())));
        } else if is_from_peer && via.is_none() && inquiry.is_none_or(|it| it.is_repeat) {
            let is_leader =
                |peer: &Node| *peer != from && Some(peer.seat) == self.consensus.leader();
            let summons = Body::Summons { asker, inquiry: inquiry.cloned(), via: Some(from.seat) };
            out.extend(self.gossip.own_shard().find(is_leader).map(|peer| (peer, summons.into())));
        }
    }

    /// Raises the fences that a question calls for, and gives the answer if one is due.
    pub(super) fn testify(
        &mut self,
        asker: Node,
        inquiry: Option<&Question>,
        via: Option<Seat>,
    ) -> Option<Box<Testimony>> {
        if let Some((leader, inquiry)) = self.leader.as_mut().zip(inquiry.as_ref()) {
            leader.peers_mut().raise_fence(asker.shard, inquiry.name);
            leader.peers_mut().fence_out_predecessors(&inquiry.leaderless);
        }
        let received = inquiry.and_then(|it| it.received);
        if let Some(channel) = self.snapshots.fetched_books().map(|it| it.channel(asker.shard)) {
            self.recovery.witnesses.note_word(asker.shard, channel.peer_term, channel.peer_index);
        }
        let mut account = received.and_then(|it| self.account(asker.shard, it));
        if let Some((account, inquiry)) = account.as_mut().zip(inquiry) {
            account.has_parted = inquiry.recorded.contradicts(self.books());
            let is_held =
                |it: &Record| accounts::is_held(it, (self.applied, self.books()), &self.consensus);
            account.lacks_doubted = !inquiry.doubted.iter().all(is_held);
        }
        let sources = inquiry.map(|it| self.sources(asker.shard, it, account.is_some()));
        let lacks_account = received.is_some() && account.is_none();
        let covering = self.consensus.covering_position().filter(|_| lacks_account);
        let testimony = Box::new(Testimony {
            asker,
            inquiry: inquiry.map(|it| it.name),
            via,
            seat: self.node.seat,
            holders: self.consensus.holders(),
            incarnations: self.consensus.incarnations(),
            vacancies: self.consensus.vacancies(),
            is_doubted: self.consensus.may_be_doubted(),
            is_unclaimed_stand_in: self.consensus.is_unclaimed_stand_in(),
            committed: self.recovery.testimony(&self.state.books, &self.consensus, asker.shard),
            term: self.consensus.sure_term(),
            leads: self.consensus.leads_with_commit(),
            may_serve: self.consensus.may_serve(),
            will_reconcile: self.consensus.will_reconcile(),
            last: covering.unwrap_or(self.consensus.last_position()),
            account,
            sources: sources.unwrap_or_default(),
        });
        // A leader that needs no reconciliation must not pass for a follower, so it answers one only after a commit.
        (received.is_none() || testimony.leads || !self.consensus.may_serve()).then_some(testimony)
    }

    /// What it records of third shards, if the `asker` reconciles. Unless it `has_account`, it can read only its books.
    fn sources(&self, asker: ShardId, question: &Question, has_account: bool) -> Vec<Source> {
        let consensus = &self.consensus;
        let follows = consensus.leader().is_some_and(|it| it != self.node.seat);
        // Its leader names the same, and the bytes of these lists grow with the cube of the shards.
        let is_covered = follows && Some(consensus.last_position().term) == consensus.sure_term();
        if !question.wants_sources || is_covered {
            return Vec::new();
        }
        let books = self.books();
        let source = |shard| {
            let (added, lineage) = match &self.leader {
                Some(leader) => (leader.peers().proposed_record(shard), None),
                None if has_account => self.recovery.tail.record_of(shard),
                None => (Record::default(), None),
            };
            let is_leaderless = question.leaderless.iter().any(|it| it.0 == shard);
            let lineage = lineage.unwrap_or(books.lineage_of(shard));
            let lineage = if is_leaderless { lineage.to_vec() } else { Vec::new() };
            Source { shard, record: Record::of(books, shard).followed_by(added), lineage }
        };
        let thirds = (0..books.shards()).filter(|&it| it != asker && it != books.shard());
        let end = has_account.then(|| Source::end(asker));
        thirds.map(source).filter(|it| it.record.commit.0 > 0).chain(end).collect()
    }

    /// Its side of the channel with `peer`, which has applied our receipts up to `theirs`.
    fn account(&mut self, peer: ShardId, theirs: Head) -> Option<Account> {
        let books = &self.state.books;
        let Some(leader) = &self.leader else {
            return self.recovery.tail.account(
                (self.applied, books),
                (&self.consensus, &self.state.archive),
                (peer, theirs),
            );
        };
        let account = Account::of_leader(books, leader.peers().taken_from(peer), (peer, theirs));
        self.leads_in(leader.term()).then_some(account)
    }
}
