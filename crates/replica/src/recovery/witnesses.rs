//! Asking the other shards how far this one had got, before a disk is trusted.
//!
//! Every frame on a link names a position that its sender has committed, and a leader logs that
//! position with whatever it does on the frame's word. So any replica of another shard can tell,
//! from its books, its log or the frames that it has read, of a commit that must still exist here. Receipts also bring
//! along what their sender has recorded of third shards, whose money they may pass on. A witness is asked
//! only by a replica that is about to go on without some of its peers' word, or with too few marks.
//!
//! During a grace, whoever answers is heard and nobody is waited for. But at a first start, and under
//! `strict` when no majority has marks, the shard holds an *inquiry*, which every other shard must answer:
//!
//! - through all its replicas, whatever state they are in, so that shards which wait for each other return; or
//! - through its leader and a majority in that leader's term. That log holds all that can ever commit there.
//!
//! A mere majority would not do. Its disks may have gone back too, and an entry that only an absent
//! replica holds may yet commit. "Why the other shards' answers are enough", in `journal/recovery-argument.md`,
//! has the whole argument and its assumptions. Each field of a [`Testimony`] serves one step of it.
//!
//! An inquiry takes one connection for each pair of shards, and not one for each pair of replicas. The
//! askers share out the other shards and tell each other who has answered, and the replica that is asked
//! collects the answers of its peers, and through them that of a leader which it cannot reach itself.
//! While no answers come, each asker tries one other path at a time, and more as such paths succeed.
//! So a slow cluster gets few more connections, and a broken one is soon got round.
//! Once it has tried them all, it also asks for the answers to come back by other ways, one way at a time.
//! A replica that waits for nothing itself helps the peers that do, since it may be the only one with a path.
//!
//! Those answers cover only the disks that gave them, and any disk may be exchanged at a reboot. So before
//! the leader that is then elected serves, it holds a second inquiry, the *reconciliation*. In that, each
//! other shard must agree with its books on the receipts between them (see `accounts`). All the replicas are
//! enough for this only if their shard is bound to reconcile too, since a disk may yet return to it.
//! Their logs must then fit, or else all end on the way to a commit of theirs that our books record.
//! A leader answers whether or not it serves, so shards that have rebooted together do not wait for each other.
//!
//! Money can move on between two answers, and the shard that passed it on can then go back. So a reconciliation
//! is a double collect: it asks all the shards in *rounds*, until each has answered two in a row through the same
//! leader or the same processes.
//!
//! Two shards may also hold the same money from two histories of a third. So witnesses tell what they record of third
//! shards. A record that is not known to share a history with ours is *in doubt*, and a further round asks that shard for both.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use tollgate_consensus::{Consensus, Entry, Position, Role};
use tollgate_ledger::{Batch, Books, Op, ShardId, Term};
use tollgate_wire::{Cluster, Node, Seat, Trouble};

use super::{
    accounts::{Accounting, has_begun_term, short_nonce},
    floods::Flood,
    inquiry::{Inquiry, LostMachines, inquiry_pause, other_shards, replicas, summons},
    messages::{Progress, Round, Source, Speakers, Testimony},
};
use crate::{Output, message::Body};

/// How many times in a grace one seat of each shard is asked: enough to get round them all.
const ASKS_PER_GRACE: u32 = 8;
/// With more shards than this, a replica asks only its share of them during a grace, unless its disk may be
/// trusted after that. Otherwise every two processes of the cluster would connect after a power cut.
const SHARDS_ASKED_IN_FULL: ShardId = 8;
const PAUSE_MIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Witnesses {
    /// The seat to ask next in a grace, and when. The preferred leader's books are the freshest.
    next: Option<(Seat, Instant)>,
    /// Whether a mark or an operator has spoken for this disk.
    is_spoken_for: bool,
    /// Without `strict`, the replicas that have answered this process, and were sure of their term.
    reached: BTreeSet<Node>,
    inquiry: Option<Inquiry>,
    reconciliation: Option<Inquiry>,
    /// The latest commit of our own shard that any witness has told of.
    committed: Position,
    /// The latest term and index of each shard that its frames or our unapplied entries have named, and
    /// the last entry that was searched. Many replicas may ask at once, so no entry is decoded twice.
    told: foldhash::HashMap<ShardId, (Term, u64)>,
    searched: Position,
    lost: LostMachines,
}

impl Witnesses {
    /// There is no timer: a replica that is rejoining is polled at every heartbeat.
    pub fn poll(
        &mut self,
        now: Instant,
        place: (&Cluster, Node),
        consensus: &mut Consensus,
        out: &mut Output,
    ) {
        consensus.spare_superseded_log(|entry| !rests_on_another_shard(entry));
        self.open_inquiry(consensus.inquiry(), place);
        self.lost.note(place.0, place.1.shard, consensus.vacancies());
        let is_waiting = consensus.inquiry().is_some();
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.conclude(consensus);
            if is_waiting || inquiry.is_wanted {
                inquiry.ask(now, place, None, &self.lost, out);
            }
            inquiry.follow_up(now, place, None, out);
            inquiry.tell_progress(place, (false, is_waiting), self.committed, out);
        }
        if consensus.wants_witnesses() && !is_waiting && !consensus.is_founding() {
            self.ask_during_grace(now, place, out);
        } else {
            self.next = None;
        }
    }

    /// Holds a reconciliation if this replica `leads` and needs one, or else helps with its leader's.
    /// Says whether its own has just ended, with every other shard in agreement.
    pub fn reconcile(
        &mut self,
        now: Instant,
        place: (&Cluster, Node),
        (applied, books): (Position, &Books),
        leads: bool,
        out: &mut Output,
    ) -> bool {
        if !has_begun_term(applied, books) && !planted::bug("helper-compares-too-early") {
            return false;
        }
        let name = reconciliation_name(applied);
        if leads && self.reconciliation.as_ref().is_none_or(|old| old.name != name) {
            let inquiry = self.new_reconciliation(name, place);
            self.reconciliation = Some(Inquiry { owes_progress: true, ..inquiry });
        }
        let is_current = |it: &&mut Inquiry| it.name == name;
        let Some(inquiry) = self.reconciliation.as_mut().filter(is_current) else { return false };
        // Only a snapshot is sure to have raised every doubt, so one round of asking about them is enough.
        let is_complete = leads && inquiry.unheard.is_empty();
        let Round { asked, raised, .. } = &inquiry.round;
        let has_doubts =
            is_complete && inquiry.is_snapshot() && asked.0.is_empty() && !raised.0.is_empty();
        if has_doubts || (is_complete && !inquiry.is_snapshot()) {
            let Round { number, heard, asked, raised, .. } = std::mem::take(&mut inquiry.round);
            let asked = if has_doubts { raised } else { asked };
            let leaderless = heard.iter().filter(|(_, it)| {
                it.leader.is_none() && !planted::bug("no-fence-for-leaderless-shards")
            });
            let leaderless = leaderless.map(|(&shard, it)| (shard, it.processes)).collect();
            inquiry.begin_round(number + 1, leaderless, asked, place);
            (inquiry.heard_before, inquiry.owes_progress) = (heard, true);
        }
        if leads || inquiry.is_wanted {
            inquiry.ask(now, place, Some(books), &self.lost, out);
        }
        for node in std::mem::take(&mut inquiry.to_ask) {
            out.peers.push(summons(place.1, node, inquiry.question(node.shard, Some(books))));
        }
        inquiry.follow_up(now, place, Some(books), out);
        inquiry.tell_progress(place, (true, leads), self.committed, out);
        leads && (inquiry.unheard.is_empty() || planted::bug("no-reconciliation"))
    }

    /// It need not search again for the paths that the first inquiry has found.
    fn new_reconciliation(&self, name: u64, (cluster, own): (&Cluster, Node)) -> Inquiry {
        let mut reconciliation = Inquiry::new(name, other_shards(cluster, own));
        reconciliation.found.extend(self.inquiry.iter().flat_map(|it| &it.found));
        self.reconciliation.iter().for_each(|earlier| reconciliation.slow_down_after(earlier));
        reconciliation
    }

    /// Takes an answer to a reconciliation. The books do not change while their leader waits for that,
    /// so any replica whose books have begun the term can compare them.
    fn note_account(
        &mut self,
        from: Node,
        mut testimony: Box<Testimony>,
        place: (&Cluster, Node),
        (applied, books): (Position, &Books),
    ) {
        if !has_begun_term(applied, books) && !planted::bug("helper-compares-too-early") {
            return;
        }
        let name = reconciliation_name(applied);
        let is_current =
            |it: &&mut Inquiry| it.name == name && testimony.inquiry == Some(it.round_name());
        let Some(inquiry) = self.reconciliation.as_mut().filter(is_current) else { return };
        if let Some(account) = testimony.account.account_mut() {
            // No commit that we still have is of a later term than the one which asks.
            let is_of_later_term =
                account.recorded.commit.0 > applied.term && !planted::bug("asker-in-a-lower-term");
            account.has_parted |= is_of_later_term || account.recorded.contradicts(books);
            account.has_parted &= !planted::bug("only-receipts-are-compared");
        }
        let end = (!testimony.omits_sources()).then(|| Source::end(books.shard()));
        let sources = std::mem::replace(&mut testimony.sources, Vec::from_iter(end));
        let Some(witness) = inquiry.keep(from, testimony, place.0) else { return };
        let is_third = |it: &Source| it.shard < books.shards() && it.shard != books.shard();
        for source in sources.into_iter().filter(is_third) {
            inquiry.round.raised.compare(books, source);
        }
        let (cluster, shard, ours) = (place.0, from.shard, books.channel(from.shard));
        let testimony = inquiry.answer_of(witness);
        let answers = || inquiry.seated_answers(shard, testimony);
        if inquiry.answers_of(shard).count() <= usize::from(cluster.seat_count() / 2) {
            return;
        }
        // Whatever disk takes a vacant seat is doubted, and so is reconciled only by a leader that is.
        let will_reconcile = answers().filter(|it| it.will_reconcile).count()
            + testimony.vacancy_count()
            > usize::from(cluster.seat_count() / 2);
        // A disk that has no whole account counts as an empty one if it is doubted. Nor does it matter if a log
        // that has one holds all of its log, or all that its partial account leaves out.
        let is_covered =
            |log: &Testimony| answers().any(|it| it.account.whole().is_some() && it.covers(log));
        let rests_on_ours = |log: &Testimony| match &log.account {
            Accounting::Whole(account) => account.fits_or_lags(ours),
            _ if log.is_doubted || is_covered(log) => true,
            Accounting::Partial(account, _) => {
                account.fits_or_lags(ours) && answers().any(|it| it.completes(log))
            }
            Accounting::None => false,
        };
        // A log that has gone on in a term below the lost one shows no gap, but it ends too soon.
        let reaches_record =
            |it: &Testimony| (it.last.term, it.last.index) >= (ours.peer_term, ours.peer_index);
        let do_all_fit = answers().all(rests_on_ours)
            && answers().any(|it| it.account.whole().is_some_and(|it| it.fits(ours)))
            && answers().any(|it| it.account.whole().is_some() && reaches_record(it));
        // Such logs have gone back, and elect nobody. Had they gone on, they would end with another
        // leader, or a majority of them would reach beyond the end of a leader that was replaced.
        let stretch_of = |last: Position| {
            let leader = (last.term, short_nonce(last.nonce));
            books.lineage_of(shard).iter().find(|it| (it.term, it.nonce) == leader)
        };
        let has_gone_back = |it: &Testimony| {
            !reaches_record(it) && (it.last.index == 0 || stretch_of(it.last).is_some())
        };
        let is_within_lineage = |it: &&Testimony| {
            let end = stretch_of(it.last).and_then(|it| it.end);
            !it.is_doubted && end.is_none_or(|end| it.last.index <= end)
        };
        let lack_a_commit = answers().all(has_gone_back)
            && answers().filter(is_within_lineage).count() > usize::from(cluster.seat_count() / 2)
            && answers().filter_map(|it| it.account.whole()).all(|it| it.fits_or_lags(ours));
        let ends_doubts = |it: &Testimony| it.account.whole().is_some_and(|it| !it.lacks_doubted);
        let is_in_doubt = inquiry.round.asked.0.contains_key(&shard);
        // A shard that serves has been compared with every other that does.
        let is_beyond_doubt = |leader: &Testimony| leader.may_serve || ends_doubts(leader);
        let does_leader_fit = inquiry.leader(shard, cluster).and_then(|it| {
            Some(it.account.whole()?.fits(ours) && reaches_record(it) && is_beyond_doubt(it))
        });
        // That promise binds only later leaders. One that is in place may serve on, so it must fit.
        let is_bound =
            |it: &Testimony| !it.leads || it.account.whole().is_some_and(|it| it.fits(ours));
        // Nor does it undo what the shard has paid out, perhaps from another history of a third.
        let are_sources_named = |log: &Testimony| {
            let lists = || answers().filter(|it| !it.omits_sources());
            let is_whole = !matches!(log.account, Accounting::Partial(..));
            (!log.omits_sources() && (is_whole || lists().any(|it| it.completes(log))))
                || log.is_doubted
                || lists().any(|it| it.covers(log))
        };
        let is_enough = will_reconcile
            && (!inquiry.wants_sources() || answers().all(are_sources_named))
            && answers().all(is_bound)
            && (do_all_fit || lack_a_commit)
            && (!is_in_doubt || answers().any(ends_doubts))
            && inquiry.have_all_answered(shard, testimony, cluster);
        if does_leader_fit.unwrap_or(is_enough) {
            let leader = inquiry.leader(shard, cluster);
            let processes = leader.unwrap_or(testimony).incarnations.iter().fold(0, |a, b| a ^ b);
            let leader = leader.map(|it| (it.last.term, it.last.nonce));
            inquiry.round.heard.insert(shard, Speakers { processes, leader });
            inquiry.note_heard(from, place);
        } else if does_leader_fit.is_some() {
            inquiry.owes_progress |= inquiry.disagreeing.insert(shard);
        }
    }

    /// A repeated question has come straight from `asker`, so that path probably works.
    pub fn note_searcher(&mut self, asker: Node) {
        let inquiries = self.inquiry.iter_mut().chain(&mut self.reconciliation);
        inquiries.for_each(|it| it.note_searcher(asker));
    }

    /// `asker` has asked about a reconciliation of its own, so its shard can now answer ours.
    /// It is not asked while our first question may still be on its way.
    pub fn note_elected(&mut self, asker: Node, name: u64) {
        if let Some(inquiry) = &mut self.reconciliation
            && inquiry.unheard.contains(&asker.shard)
            && (inquiry.repeats > 0 || inquiry.answers.contains_key(&asker.shard))
            && inquiry.elections.insert(asker.shard, name) != Some(name)
        {
            inquiry.to_ask.retain(|node| node.shard != asker.shard);
            inquiry.to_ask.push(asker);
        }
    }

    /// What holds up the reconciliation of the term in which it has `applied` an entry.
    pub fn reconciliation_trouble(&self, applied: Position) -> Option<Trouble> {
        let name = reconciliation_name(applied);
        let inquiry = self.reconciliation.as_ref().filter(|it| it.name == name)?;
        let shards = Vec::from_iter(inquiry.disagreeing.intersection(&inquiry.unheard).copied());
        if !shards.is_empty() {
            return Some(Trouble::BooksDisagree { shards });
        }
        let shards = Vec::from_iter(inquiry.unheard.iter().copied());
        (!shards.is_empty()).then_some(Trouble::AwaitsShards { shards })
    }

    /// A mark or an operator has spoken for this disk. Only other shards can then show that it is old,
    /// so each must have had a whole grace to answer this very replica.
    pub fn note_word_for_disk(&mut self, cluster: &Cluster, consensus: &mut Consensus) {
        if !self.asks_in_full(cluster) {
            consensus.restart_grace();
        }
        self.is_spoken_for = true;
    }

    fn asks_in_full(&self, cluster: &Cluster) -> bool {
        self.is_spoken_for
            || !cluster.settings.strict
            || cluster.shard_count() <= SHARDS_ASKED_IN_FULL
    }

    fn ask_during_grace(
        &mut self,
        now: Instant,
        (cluster, own): (&Cluster, Node),
        out: &mut Output,
    ) {
        let pause = Duration::from_millis(cluster.settings.rejoin_grace_ms) / ASKS_PER_GRACE;
        let (seat, at) = *self.next.get_or_insert((0, now + pause));
        if now >= at {
            let summons = || Body::Summons { asker: own, inquiry: None, via: None }.into();
            let mut pause = pause.max(PAUSE_MIN);
            if self.asks_in_full(cluster) {
                let nodes = other_shards(cluster, own).map(|shard| Node { shard, seat });
                out.peers.extend(nodes.map(|node| (node, summons())));
            } else {
                let path = |shard| self.lost.first_path(shard, (cluster, own));
                out.peers
                    .extend(other_shards(cluster, own).filter_map(path).map(|it| (it, summons())));
                let peers = replicas(cluster, own.shard).filter(|&peer| peer != own);
                out.peers.extend(peers.map(|peer| (peer, Body::Witnessed(self.committed).into())));
                pause = pause.max(inquiry_pause(cluster));
            }
            self.next = Some(((seat + 1) % cluster.seat_count(), now + pause));
        }
    }

    /// Answers to one inquiry do not count for another.
    fn open_inquiry(&mut self, name: Option<u64>, (cluster, own): (&Cluster, Node)) {
        if let Some(name) =
            name.filter(|&it| self.inquiry.as_ref().is_none_or(|old| old.name != it))
        {
            self.inquiry = Some(Inquiry::new(name, other_shards(cluster, own)));
        }
    }

    /// Takes an answer to any of our questions.
    pub fn note_answer(
        &mut self,
        from: Node,
        testimony: Box<Testimony>,
        place: (&Cluster, Node),
        applied: (Position, &Books),
        consensus: &mut Consensus,
    ) {
        self.note_commit(testimony.committed, consensus);
        self.lost.note(place.0, from.shard, testimony.vacancies);
        let witness = Node { seat: testimony.seat, ..from };
        if !place.0.settings.strict && testimony.term.is_some() && self.reached.insert(witness) {
            // A minority may have missed whatever its shard has had from ours.
            let is_heard = |shard| {
                let reached = replicas(place.0, shard).filter(|it| self.reached.contains(it));
                reached.count() > usize::from(place.0.seat_count() / 2)
            };
            if other_shards(place.0, place.1).all(is_heard) {
                consensus.handle_witnesses_reached();
            }
        }
        let Some(inquiry) = self.inquiry.as_mut().filter(|it| Some(it.name) == testimony.inquiry)
        else {
            return self.note_account(from, testimony, place, applied);
        };
        if let Some(witness) = inquiry.keep(from, testimony, place.0)
            && (inquiry.leader(from.shard, place.0).is_some()
                || inquiry.have_all_answered(from.shard, inquiry.answer_of(witness), place.0))
        {
            inquiry.note_heard(from, place);
        }
        inquiry.conclude(consensus);
    }

    pub fn note_progress(
        &mut self,
        theirs: &Progress,
        place: (&Cluster, Node),
        consensus: &mut Consensus,
    ) {
        self.note_commit(theirs.committed, consensus);
        if theirs.is_reconciliation {
            let is_known = self.reconciliation.as_ref().is_some_and(|it| it.name == theirs.inquiry);
            // A deposed leader may still be asking, and must not undo what its successor has heard.
            if !is_known && theirs.is_waiting && consensus.role() != Role::Leader {
                self.reconciliation = Some(self.new_reconciliation(theirs.inquiry, place));
            }
            let inquiry = self.reconciliation.as_mut().filter(|it| it.name == theirs.inquiry);
            let Some(inquiry) = inquiry else { return };
            if theirs.round.number > inquiry.round.number {
                let Round { number, leaderless, asked, .. } = theirs.round.clone();
                inquiry.begin_round(number, leaderless, asked, place);
            }
            if theirs.round.number == inquiry.round.number {
                inquiry.note_progress(theirs, place);
            }
            return;
        }
        self.open_inquiry(consensus.inquiry().or(Some(theirs.inquiry)), place);
        if let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.name == theirs.inquiry) {
            inquiry.note_progress(theirs, place);
            inquiry.conclude(consensus);
        }
    }

    pub fn note_commit(&mut self, committed: Position, consensus: &mut Consensus) {
        self.committed = self.committed.max(committed);
        consensus.handle_testimony(committed);
    }

    pub fn take_flood(&mut self) -> Option<Flood> {
        self.inquiry.iter_mut().chain(&mut self.reconciliation).find_map(|it| it.flood.take())
    }

    /// The shards whose answer an inquiry still lacks.
    pub fn awaited(&self) -> Vec<ShardId> {
        self.inquiry.iter().flat_map(|inquiry| &inquiry.unheard).copied().collect()
    }

    /// The silent replicas of the first of those.
    pub fn silent(&self, cluster: &Cluster) -> Vec<Node> {
        let Some(inquiry) = &self.inquiry else { return Vec::new() };
        let nodes = inquiry.unheard.first().into_iter().flat_map(|&it| replicas(cluster, it));
        nodes.filter(|node| inquiry.answers_of(node.shard).all(|it| it.seat != node.seat)).collect()
    }

    /// A position that `shard` has committed, by the books, the log and the memory of a replica of another.
    ///
    /// A replica that has just restarted cannot apply its last entries until it has a leader. What they
    /// say of `shard` is true whether or not they commit here.
    pub fn testimony(&mut self, books: &Books, consensus: &Consensus, shard: ShardId) -> Position {
        for entry in consensus.unapplied_after(self.searched) {
            self.search(entry);
            self.searched = entry.position;
        }
        let (channel, told) = (books.channel(shard), self.told.get(&shard).copied());
        let (term, index) = told.unwrap_or_default().max((channel.peer_term, channel.peer_index));
        Position { term, index, nonce: 0 }
    }

    /// Takes note of what an unapplied entry says that other shards have committed.
    pub fn search(&mut self, entry: &Entry) {
        for op in Batch::decode(&entry.data).into_iter().flat_map(|batch| batch.ops) {
            for (peer, (term, index)) in op.witnessed() {
                self.note_word(peer, term, index);
            }
        }
    }

    /// The leader of `shard` in `term` has said that it had committed `index`. Most such frames are
    /// never logged, and the rest only after a while.
    pub fn note_word(&mut self, shard: ShardId, term: Term, index: u64) {
        let latest = self.told.entry(shard).or_default();
        *latest = (term, index).max(*latest);
    }
}

/// Whatever a leader does on a frame's word follows an [`Op::Witness`], though perhaps in a later entry.
/// The other two ops are those that a reconciliation compares.
fn rests_on_another_shard(entry: &Entry) -> bool {
    let mut ops = Batch::decode(&entry.data).into_iter().flat_map(|batch| batch.ops);
    ops.any(|op| op.is_witness() || matches!(op, Op::Credit { .. } | Op::Settle(..)))
}

/// It is named after the leader of the last entry that was applied, so no answer to it can be older than that leader's term.
fn reconciliation_name(applied: Position) -> u64 {
    applied.nonce.wrapping_add(applied.term)
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::Head;

    use super::{super::accounts::Account, *};
    use crate::routing::tests::cluster;

    /// Whether a second round hears shard 1, if its replicas all answer with these `sources`.
    fn is_heard(sources: &[Source], leader: Option<Seat>) -> bool {
        is_heard_if(sources, leader, |_| {})
    }

    fn is_heard_if(
        sources: &[Source],
        leader: Option<Seat>,
        change: impl Fn(&mut Testimony),
    ) -> bool {
        let (cluster, books, applied) = (cluster(3), Books::new(0, 3), Position::default());
        let place = (&cluster, Node { shard: 0, seat: 0 });
        let mut witnesses = Witnesses::default();
        let mut inquiry = witnesses.new_reconciliation(reconciliation_name(applied), place);
        inquiry.begin_round(1, Vec::new(), Default::default(), place);
        let name = witnesses.reconciliation.insert(inquiry).round_name();
        for from in replicas(&cluster, 1) {
            let mut testimony = Testimony {
                asker: place.1,
                inquiry: Some(name),
                via: None,
                seat: from.seat,
                holders: Default::default(),
                incarnations: Default::default(),
                vacancies: Default::default(),
                is_doubted: false,
                is_unclaimed_stand_in: false,
                committed: applied,
                term: Some(1),
                leads: leader == Some(from.seat),
                may_serve: false,
                will_reconcile: true,
                last: applied,
                account: Accounting::Whole(Account::of_leader(
                    &books,
                    Default::default(),
                    (1, Head::default()),
                )),
                sources: sources.to_vec(),
            };
            change(&mut testimony);
            witnesses.note_account(from, Box::new(testimony), place, (applied, &books));
        }
        !witnesses.reconciliation.unwrap().unheard.contains(&1)
    }

    /// Bug 438. A replica without an account may record more than it lists.
    #[test]
    fn an_empty_list_of_sources_is_believed_only_from_a_leader_or_with_its_end() {
        assert!(!is_heard(&[], None));
        assert!(is_heard(&[], Some(0)));
        assert!(is_heard(&[Source::end(0)], None));
    }

    /// Bug 255. The `partial` seats end with an entry of an earlier leader, and have taken so many receipts.
    fn are_partial_accounts_enough(partial: &[Seat], received: u64, covered_at: u64) -> bool {
        let at = |term, index| Position { term, index, nonce: term };
        is_heard_if(&[Source::end(0)], None, |it| {
            it.last = at(2, 9);
            if partial.contains(&it.seat) {
                let taken = (Head { sequence: received, hash: 0 }, 0, Default::default());
                let account = Account::of_leader(&Books::new(1, 3), taken, (0, Head::default()));
                it.account = Accounting::Partial(account, vec![at(2, covered_at), at(1, 5)]);
                it.last = at(1, 8);
            }
        })
    }

    #[test]
    fn a_partial_account_counts_only_if_it_fits_and_a_whole_one_has_the_rest() {
        assert!(are_partial_accounts_enough(&[1, 2], 0, 9));
        assert!(
            !are_partial_accounts_enough(&[2], 1, 9),
            "it has a credit that the asker never paid"
        );
        assert!(!are_partial_accounts_enough(&[1, 2], 0, 10), "only partial ones hold the rest");
    }

    /// A server of version 19 has an `Option` there.
    #[test]
    fn a_whole_account_and_none_keep_their_bytes() {
        let account =
            Account::of_leader(&Books::new(0, 3), Default::default(), (1, Head::default()));
        for (new, old) in [(Accounting::None, None), (Accounting::Whole(account), Some(account))] {
            assert_eq!(postcard::to_stdvec(&new).unwrap(), postcard::to_stdvec(&old).unwrap());
        }
    }

    #[test]
    fn a_large_cluster_asks_one_shard_at_a_time_after_a_reconciliation_was_cut_short() {
        let asked_at_once = |shards| {
            let (cluster, mut witnesses) = (cluster(shards), Witnesses::default());
            let place = (&cluster, Node { shard: 0, seat: 0 });
            [1, 2].map(|name| {
                let (mut inquiry, mut out) =
                    (witnesses.new_reconciliation(name, place), Output::default());
                inquiry.ask(Instant::now(), place, None, &witnesses.lost, &mut out);
                inquiry.ask_on(place.1, None, &mut out);
                witnesses.reconciliation = Some(inquiry);
                out.peers.len()
            })
        };
        assert_eq!([64, 100].map(asked_at_once), [[4, 4], [4, 1]]);
    }
}
