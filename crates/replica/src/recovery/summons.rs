//! Taking the messages of an inquiry, and testifying for another shard.

use tollgate_ledger::{Archive, Head, ShardId, VERSION_20};
use tollgate_wire::{Node, Seat};

use super::{
    Recovery,
    accounts::{self, Account, Accounting, Record},
    messages::{Question, Source, Testimony},
};
use crate::{local::Local, message::Body, versioning::stage_of};

impl Recovery {
    pub(crate) fn handle(&mut self, own: &mut Local<impl Archive>, from: Node, body: Body) {
        match (body, from.shard == own.node.shard) {
            (Body::Summons { asker, inquiry, via }, _) => {
                self.handle_summons(own, from, asker, inquiry, via)
            }
            (Body::Testimony(testimony), false) if testimony.asker == own.node => {
                self.note_answer(own, from, testimony)
            }
            (Body::Flood(flood), _) => self.handle_flood(own, from, *flood),
            (Body::Testimony(testimony), true)
                if self.is_of_another_shard(own, testimony.asker) =>
            {
                self.pass_on_testimony(own, testimony)
            }
            (Body::Inquiry(progress), true) => {
                let place = (own.cluster(), own.node);
                self.witnesses.note_progress(&progress, place, own.consensus);
            }
            (Body::Witnessed(commit), true) => self.witnesses.note_commit(commit, own.consensus),
            _ => {}
        }
    }

    pub(super) fn note_answer(
        &mut self,
        own: &mut Local<impl Archive>,
        from: Node,
        testimony: Box<Testimony>,
    ) {
        self.note_confirmation(own, from, &testimony);
        let place = (own.cluster(), own.node);
        let applied = (own.applied, own.books);
        self.witnesses.note_answer(from, testimony, place, applied, own.consensus);
    }

    fn is_of_another_shard(&self, own: &mut Local<impl Archive>, node: Node) -> bool {
        node.shard != own.node.shard && own.cluster().placement(node).is_some()
    }

    fn pass_on_testimony(&mut self, own: &mut Local<impl Archive>, mut testimony: Box<Testimony>) {
        let to = match testimony.via.take() {
            Some(seat) => own.gossip.own_shard().find(|peer| peer.seat == seat),
            None => Some(testimony.asker),
        };
        own.out.peers.extend(to.map(|to| (to, Body::Testimony(testimony).into())));
    }

    fn handle_summons(
        &mut self,
        own: &mut Local<impl Archive>,
        from: Node,
        asker: Node,
        inquiry: Option<Question>,
        via: Option<Seat>,
    ) {
        let is_from_peer = from.shard == own.node.shard;
        if !self.is_of_another_shard(own, asker) || (from.shard != asker.shard && !is_from_peer) {
            return;
        }
        let inquiry = inquiry.as_ref();
        if let Some(inquiry) = inquiry.filter(|it| it.received.is_some() && from == asker) {
            self.witnesses.note_elected(asker, inquiry.name);
        }
        if from == asker && inquiry.is_some_and(|it| it.is_repeat) {
            self.witnesses.note_searcher(asker);
        }
        if let Some(testimony) = self.testify(own, asker, inquiry, via) {
            match is_from_peer {
                true => own.out.peers.push((from, Body::Testimony(testimony).into())),
                false => self.pass_on_testimony(own, testimony),
            }
        }
        let out = &mut own.out.peers;
        if !is_from_peer && inquiry.is_some() {
            let summons = || Body::Summons { asker, inquiry: inquiry.cloned(), via }.into();
            out.extend(own.gossip.own_shard().map(|peer| (peer, summons())));
        } else if is_from_peer && via.is_none() && inquiry.is_none_or(|it| it.is_repeat) {
            let is_leader =
                |peer: &Node| *peer != from && Some(peer.seat) == own.consensus.leader();
            let summons = Body::Summons { asker, inquiry: inquiry.cloned(), via: Some(from.seat) };
            out.extend(own.gossip.own_shard().find(is_leader).map(|peer| (peer, summons.into())));
        }
    }

    /// Raises the fences that a question calls for, and gives the answer if one is due.
    pub(super) fn testify(
        &mut self,
        own: &mut Local<impl Archive>,
        asker: Node,
        inquiry: Option<&Question>,
        via: Option<Seat>,
    ) -> Option<Box<Testimony>> {
        if let Some((leader, inquiry)) = own.leader.as_mut().zip(inquiry.as_ref()) {
            leader.peers_mut().raise_fence(asker.shard, inquiry.name);
            leader.peers_mut().fence_out_predecessors(&inquiry.leaderless);
        }
        let received = inquiry.and_then(|it| it.received);
        if let Some(channel) = own.fetched_books.map(|it| it.channel(asker.shard)) {
            self.witnesses.note_word(asker.shard, channel.peer_term, channel.peer_index);
        }
        let whole = received.and_then(|it| self.account(own, asker.shard, it));
        let lacks_account = received.is_some() && whole.is_none();
        let covering = own.consensus.covering_position().filter(|_| lacks_account);
        let mut account = whole.map_or(Accounting::None, Accounting::Whole);
        if lacks_account && covering.is_none() {
            account = self.partial_account(own, asker.shard).unwrap_or(Accounting::None);
        }
        if let Some((account, inquiry)) = account.account_mut().zip(inquiry) {
            account.has_parted = inquiry.recorded.contradicts(own.books);
            let is_held =
                |it: &Record| accounts::is_held(it, (own.applied, own.books), &*own.consensus);
            account.lacks_doubted = !inquiry.doubted.iter().all(is_held);
        }
        let has_account = !matches!(account, Accounting::None);
        let sources = inquiry.map(|it| self.sources(own, asker.shard, it, has_account));
        let testimony = Box::new(Testimony {
            asker,
            inquiry: inquiry.map(|it| it.name),
            via,
            seat: own.node.seat,
            holders: own.consensus.holders(),
            incarnations: own.consensus.incarnations(),
            vacancies: own.consensus.vacancies(),
            is_doubted: own.consensus.may_be_doubted(),
            is_unclaimed_stand_in: own.consensus.is_unclaimed_stand_in(),
            committed: self.testimony(own.books, &*own.consensus, asker.shard),
            term: own.consensus.sure_term(),
            leads: own.consensus.leads_with_commit(),
            may_serve: own.consensus.may_serve(),
            will_reconcile: own.consensus.will_reconcile(),
            last: covering.unwrap_or(own.consensus.last_position()),
            account,
            sources: sources.unwrap_or_default(),
        });
        // A leader that needs no reconciliation must not pass for a follower, so it answers one only after a commit.
        (received.is_none() || testimony.leads || !own.consensus.may_serve()).then_some(testimony)
    }

    /// What it records of third shards, if the `asker` reconciles. Unless it `has_account`, it can read only its books.
    fn sources(
        &self,
        own: &mut Local<impl Archive>,
        asker: ShardId,
        question: &Question,
        has_account: bool,
    ) -> Vec<Source> {
        let consensus = &*own.consensus;
        let follows = consensus.leader().is_some_and(|it| it != own.node.seat);
        // Its leader names the same, and the bytes of these lists grow with the cube of the shards.
        let is_covered = follows && Some(consensus.last_position().term) == consensus.sure_term();
        if !question.wants_sources || is_covered {
            return Vec::new();
        }
        let books = own.books;
        let source = |shard| {
            let (added, lineage) = match &*own.leader {
                Some(leader) => (leader.peers().proposed_record(shard), None),
                None if has_account => self.tail.record_of(shard),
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

    /// A later leader may have replaced the end of its log, which is then in no other. It can read that without the history.
    fn partial_account(&mut self, own: &Local<impl Archive>, peer: ShardId) -> Option<Accounting> {
        let is_readable = stage_of(own.books, own.cluster()).active >= VERSION_20;
        let (prefix, entries) = own.consensus.covered_prefix().filter(|_| is_readable)?;
        let account = self.tail.account_after(prefix, own.books, &*own.consensus, peer)?;
        Some(Accounting::Partial(account, entries))
    }

    /// Its side of the channel with `peer`, which has applied our receipts up to `theirs`.
    fn account(
        &mut self,
        own: &mut Local<impl Archive>,
        peer: ShardId,
        theirs: Head,
    ) -> Option<Account> {
        let books = own.books;
        let Some(leader) = &*own.leader else {
            return self.tail.account(
                (own.applied, books),
                (&*own.consensus, own.archive),
                (peer, theirs),
            );
        };
        let account = Account::of_leader(books, leader.peers().taken_from(peer), (peer, theirs));
        own.leads_in(leader.term()).then_some(account)
    }
}
