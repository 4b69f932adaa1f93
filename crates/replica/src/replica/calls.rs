//! Requests from clients and operators: those that any replica answers, and the way to the leader for the rest.
//!
//! Tokens are checked against the replica's own books, which lack a revocation if it is cut off, or
//! was paused or wiped. So nothing is changed or read on the word of that check alone. A request
//! either goes through the log, or waits for a read index: see [`Gate`].

use std::{
    time::{Duration, Instant},
    vec,
};

use smallvec::SmallVec;
use tollgate_consensus::{self as consensus, Consensus, Objection, Recovering};
use tollgate_ledger::{Archive, Grant, Scope, TokenLimits};
use tollgate_shard::Leader;
use tollgate_wire::{
    Call, Cluster, Fault, Gate, LeaderStatus, Move, Needs, Node, Refusal, ReplicaStatus, Reply,
    Request, Role, RoomStatus, Trouble, frame::BLOCK_CALLS_MAX,
};

use crate::{
    Caller, Haste, Replica, Session, TokenId, doubling,
    moves::{self, Kept},
    trouble,
};

const HOLD_MAX_MS: u64 = 3_600_000;

type Calls = vec::IntoIter<Call>;

impl<A: Archive> Replica<A> {
    /// Takes a block of one.
    pub fn handle_call(&mut self, now: Instant, session: Session, call: Call) {
        self.handle_calls(now, session, vec![call]);
    }

    /// Takes a block of a client's calls, in order.
    pub fn handle_calls(&mut self, now: Instant, session: Session, calls: Vec<Call>) {
        self.access.advance_clock(now);
        let mut calls = calls.into_iter();
        while let Some(call) = calls.next() {
            self.take_call(now, session, call, &mut calls);
        }
    }

    fn take_call(&mut self, now: Instant, session: Session, call: Call, rest: &mut Calls) {
        match call {
            Call::Token(token) => self.access.set_token(session, token.as_ref()),
            // A stranger could otherwise have every offer sent in a packet of its own.
            Call::Hurry(_) if !self.access.is_known(self.books(), session) => {}
            Call::Hurry(to) => {
                self.leader.iter_mut().for_each(|leader| leader.peers_mut().hurry(now, to))
            }
            Call::Request(request, body) => {
                let caller = Caller { session, request, token: TokenId::default() };
                if let Some(result) = self.serve(now, caller, body, rest).transpose() {
                    self.state.out.answer(caller, result);
                }
            }
        }
    }

    /// A hint that these calls are next, which makes them cheaper. See [`Books::anticipate`].
    ///
    /// [`Books::anticipate`]: tollgate_ledger::Books::anticipate
    pub fn anticipate<'a>(&self, calls: impl Iterator<Item = &'a Call> + Clone) {
        let transfers = calls.filter_map(|call| match call {
            Call::Request(_, Request::Submit { transfer, .. }) => Some(transfer),
            _ => None,
        });
        if let Some(leader) = &self.leader {
            leader.anticipate(
                self.books(),
                self.archive(),
                &SmallVec::<[_; BLOCK_CALLS_MAX]>::from_iter(transfers),
            );
        }
    }

    /// The token that a client has last shown, if it is valid.
    pub fn valid_token(&self, session: Session) -> Option<TokenId> {
        self.access.valid_token(self.books(), session)
    }

    /// Forgets a client. What it has asked for goes on, and the answers are dropped.
    pub fn handle_session_closed(&mut self, session: Session) {
        self.access.set_token(session, None);
    }

    /// The answer, unless it is given later. A transfer takes with it those at the front of `rest`
    /// that need the same scope and version, since no transfer changes anything that is checked here.
    fn serve(
        &mut self,
        now: Instant,
        caller: Caller,
        request: Request,
        rest: &mut Calls,
    ) -> Result<Option<Reply>, Refusal> {
        let has_lease = || self.leader.as_ref().is_some_and(|leader| leader.has_lease(now));
        let Needs { scope, second_scope, gate, version, .. } = request.needs();
        let has_tokens = self.access.has_tokens();
        let (for_any_replica, needs_read_index) = match gate {
            Gate::AnyReplica => (true, false),
            Gate::AnyReplicaOrConfirmed(_) => (!has_tokens, has_tokens),
            Gate::Log | Gate::ReadIndex(_) => (false, false),
            Gate::Lease(_) => (false, has_tokens && !has_lease()),
            Gate::Confirmed(_) => (false, has_tokens),
        };
        // Before rights: a follower's grants may be behind, and the client must look elsewhere.
        if !for_any_replica && self.leader.is_none() {
            return Err(Refusal::NotLeader(self.leadership()));
        }
        let scope = match request {
            // Monitoring shows the last checkpoint's equation, and should not need to be admin.
            Request::Checkpoint(number) if number <= self.books().checkpoint() => Some(Scope::Read),
            _ => scope,
        };
        let is_in_doubt = scope.is_some()
            && self.access.may_have_expired(self.books(), caller.session, self.token_doubt_ms());
        let check = |scope| self.access.check(self.books(), caller.session, scope);
        let token = check(scope).and_then(|token| check(second_scope).map(|_| token));
        // A leader will soon know, whereas the caller must pass any other replica by.
        let doubt = if self.is_leader() { Refusal::Overloaded } else { Refusal::Undecided };
        let token = token.and_then(|it| if is_in_doubt { Err(doubt) } else { Ok(it) });
        if token == Err(Refusal::Unauthenticated)
            && let Request::Lookup { ticket: Some(ticket), .. } = &request
            && let may_show = self.access.may_show(self.books(), caller.session, &request)
            && let Some(leader) = &mut self.leader
            && leader.settle_ticket(&mut self.state.at(now), ticket.clone(), may_show)
        {
            return Err(Refusal::Undecided);
        }
        if token.is_err() && self.may_lack_grant(now, caller.session) {
            return Err(Refusal::Undecided);
        }
        let token = token?;
        let caller = Caller { token, ..caller };
        self.access
            .limits(self.books(), caller.session)
            .map_or(Ok(()), |it| request.needs().reach.check(it))?;
        if self.books().version() < version {
            return Err(Refusal::needs_version(version));
        }
        if let Some(leader) = self.leader.as_mut().filter(|_| !for_any_replica) {
            leader.check_token(&self.state.at(now), caller)?;
            if needs_read_index {
                return leader.confirm(now, caller, request).map(|()| None);
            }
            if matches!(request, Request::Submit { .. } | Request::Group(_)) {
                let cx = &mut self.state.at(now);
                leader.release_payments(cx);
                leader.serve_or_refuse(cx, caller, request);
                let limits = self.access.limits(cx.books, caller.session);
                while let [Call::Request(_, Request::Submit { transfer, after, .. }), ..] =
                    rest.as_slice()
                    && let Needs { scope: its_scope, version: its_version, reach, .. } =
                        Needs::to_submit(transfer, after)
                    && (its_scope, its_version) == (scope, version)
                    && limits.is_none_or(|limits| reach.check(limits).is_ok())
                    && let Some(Call::Request(number, next)) = rest.next()
                {
                    leader.serve_or_refuse(cx, Caller { request: number, ..caller }, next);
                }
                return Ok(None);
            }
        }
        self.carry_out(now, caller, request)
    }

    /// Whether the session's token may have been granted by entries that this replica has yet to apply.
    fn may_lack_grant(&self, now: Instant, session: Session) -> bool {
        self.access.has_shown_token(session)
            && !self.access.is_listed(self.books(), session)
            && self.leader.as_ref().is_none_or(|leader| !leader.has_lease(now))
    }

    /// Serves the requests whose read indexes have passed.
    pub(crate) fn serve_confirmed(&mut self, now: Instant) {
        while let Some((caller, request)) = self.leader.as_mut().and_then(Leader::next_confirmed) {
            if let Some(result) = self.carry_out(now, caller, request).transpose() {
                self.state.out.answer(caller, result);
            }
        }
    }

    /// The answer to a request that is allowed, unless it is given later.
    fn carry_out(
        &mut self,
        now: Instant,
        caller: Caller,
        request: Request,
    ) -> Result<Option<Reply>, Refusal> {
        Ok(Some(match request {
            Request::Ping => Reply::Leadership(self.leadership()),
            Request::Authorize(_) => Reply::Done,
            Request::Status => {
                self.gossip.remind(now, &mut self.state.out);
                Reply::Status(Box::new(self.status(now)))
            }
            Request::Describe => Reply::Cluster(Box::new(Cluster::clone(self.cluster()))),
            Request::Reconfigure(mut cluster) => {
                if cluster.shards.is_empty() {
                    cluster.shards.clone_from(&self.cluster().shards);
                    cluster.doublings = self.cluster().doublings;
                }
                let before = self.cluster().clone();
                self.reconfigure(now, &cluster)?;
                if before != *self.cluster() {
                    let what =
                        format!("take revision {} of the cluster file", self.cluster().revision);
                    if let Some(leader) = &mut self.leader {
                        leader.record(now, caller, what);
                    }
                }
                self.state.out.respond(caller, Ok(Reply::Done), Haste::OnceClusterIsSaved);
                return Ok(None);
            }
            Request::Move(_) | Request::CopyAndMove(_) if self.succession.has_unsaved_move() => {
                return Err(Refusal::Invalid("another move on this shard is being saved".into()));
            }
            Request::Move(order) => {
                self.gossip.sponsors.ordered_at = Some(now);
                let secret = self.books().secret().expect("a leader has one");
                let timeout = Duration::from_millis(self.cluster().settings.election_timeout_ms);
                let is_up =
                    order.seat == self.node.seat || self.gossip.has_heard(now, order.seat, timeout);
                let kept = if is_up { Kept::Majority } else { Kept::One };
                let place = (&**self.cluster(), self.node);
                let kept = kept.unless_sponsored(&self.gossip, self.node);
                let next = moves::plan(&order, kept, place, self.as_leader(), secret)?;
                return self.propose_move(now, caller, &order, next);
            }
            Request::CopyAndMove(order) => {
                self.gossip.sponsors.ordered_at = Some(now);
                let kept = Kept::Majority.unless_sponsored(&self.gossip, self.node);
                let next =
                    moves::plan_copy(&order, kept, (self.cluster(), self.node), self.as_leader())?;
                if let (Some(_), Some(leader)) = (&next, &mut self.leader) {
                    leader.admit_change(caller, Request::CopyAndMove(order.clone()))?;
                }
                return self.propose_move(now, caller, &order, next);
            }
            Request::Serves(generation, _)
                if self.is_rejoining()
                    || self.cluster().generation(self.node) != Some(generation) =>
            {
                return Err(Refusal::Invalid(format!(
                    "generation {generation} does not serve here"
                )));
            }
            Request::Serves(_, end)
                if !self.succession.has_applied(end, self.applied, self.books()) =>
            {
                return Err(Refusal::Invalid(
                    "its shard may have lost that log's last entries".into(),
                ));
            }
            Request::Ready
                if self.trouble().is_some() || !self.consensus.would_outlast_a_restart() =>
            {
                let is_intact = self.consensus.has_intact_disk() && !self.is_joiner();
                return Err(Refusal::not_ready(is_intact));
            }
            Request::Serves(..) | Request::Ready => Reply::Done,
            Request::Fault(_) if !self.cluster().dev => {
                return Err(Refusal::Invalid("only a dev cluster takes faults".into()));
            }
            Request::Fault(fault) => {
                self.inject(now, fault);
                Reply::Done
            }
            Request::Reshard(order) => {
                return self.doubling.order(local!(self, now), caller, order);
            }
            Request::Grant(grant) => return self.grant(now, caller, (*grant, None)),
            Request::GrantWithin(both) => return self.grant(now, caller, (both.0, Some(both.1))),
            Request::Pages { checkpoint, from } => {
                self.leader.iter_mut().for_each(|leader| leader.hold_horizon(now));
                let pages = self.checkpoints.pages(now, checkpoint, from);
                pages.ok_or(Refusal::CheckpointGone(self.books().checkpoint()))?
            }
            request => {
                if let Request::Checkpoint(number) = request {
                    let next = self.books().checkpoint().saturating_add(1);
                    self.checkpoints.note_asked(number.min(next));
                } else if let Request::Upgrade(stage) = request {
                    self.versioning.check_upgrade(self.books(), self.machine(), stage)?;
                } else if let Request::Store(Some(target)) = &request
                    && let Some(flaw) = target.flaw(self.cluster().dev)
                {
                    return Err(Refusal::Invalid(flaw.into()));
                }
                let leader = self.leader.as_mut().expect("followers were turned away");
                return leader.serve(&mut self.state.at(now), caller, request).map(|()| None);
            }
        }))
    }

    fn grant(
        &mut self,
        now: Instant,
        caller: Caller,
        rights: (Grant, Option<TokenLimits>),
    ) -> Result<Option<Reply>, Refusal> {
        let root = self.cluster().root_token().unwrap_or_default();
        let leader = self.leader.as_mut().expect("followers were turned away");
        leader.grant(&self.state.at(now), caller, rights, root).map(|()| None)
    }

    fn as_leader(&self) -> (&Consensus, &Leader) {
        (&self.consensus, self.leader.as_ref().expect("followers were turned away"))
    }

    /// Proposes the cluster file `next`, or answers at once if there is nothing to change.
    fn propose_move(
        &mut self,
        now: Instant,
        caller: Caller,
        Move { seat, machine, .. }: &Move,
        next: Option<Cluster>,
    ) -> Result<Option<Reply>, Refusal> {
        let Some(next) = next else { return Ok(Some(Reply::Done)) };
        let leader = self.leader.as_mut().expect("followers were turned away");
        let what = format!("give seat {seat} to machine {machine}");
        leader.propose_move(Some((now, caller, what)), &next).map(|()| None)
    }

    fn inject(&mut self, now: Instant, fault: Fault) {
        match fault {
            Fault::HoldElections(ms) => {
                self.consensus.hold_elections(now + Duration::from_millis(ms.min(HOLD_MAX_MS)));
            }
            Fault::Heal => self.consensus.hold_elections(now),
            Fault::Isolate | Fault::SlowDisk(_) | Fault::CutOff(_) => {}
        }
        self.state.out.faults.push(fault);
    }

    /// What it would tell an operator.
    pub fn status(&self, now: Instant) -> ReplicaStatus {
        let books = self.books();
        // Consensus may have moved on to a later term since the last poll.
        let leader = self.leader.as_ref().filter(|leader| self.leads_in(leader.term()));
        let wallets_max = self.allowance.wallets_max;
        ReplicaStatus {
            node: self.node,
            role: match self.consensus.role() {
                _ if leader.is_some() => Role::Leader,
                _ if self.is_log_only() => Role::Rejoining,
                consensus::Role::Recovering => Role::Rejoining,
                consensus::Role::Follower => Role::Follower,
                consensus::Role::Candidate | consensus::Role::Leader => Role::Candidate,
            },
            trouble: self.trouble(),
            silent: self.gossip.silent(now),
            leadership: self.leadership(),
            last_index: self.consensus.last_index(),
            applied_index: self.applied.index,
            last_event: books.last_event(),
            last_event_leader: books.last_leader(),
            wallets: books.wallet_count(),
            holds: books.hold_count(),
            checkpoint: books.checkpoint(),
            // One that holds commits which its shard has lost stays recovering, and keeps its disk.
            diverged: self.checkpoints.dissent() > 0
                || self.consensus.recovering() == Some(Recovering::Diverged),
            keeps_mark: self.keeps_mark,
            is_disk_full: self.is_disk_full,
            vacant: self.consensus.vacant_seats().collect(),
            room: self.copy_room.disk.map(|disk| RoomStatus {
                disk: disk.with_books(books.page_bytes()),
                size_in_wallets: books.size_in_wallets(),
                wallets_max: (wallets_max < usize::MAX).then_some(wallets_max as u64),
                lack: self.lack(),
                forgotten: books.horizon().forgotten(),
            }),
            is_reconciled: self.consensus.would_outlast_a_restart(),
            predates_doubling: self.predates_doubling(),
            resharding: doubling::resharding(self.cluster(), books, self.leader.as_ref()),
            leader: leader.map(|leader| LeaderStatus {
                links_relayed: self.routes.relayed().collect(),
                ..leader.status(now, books)
            }),
            store: leader.and_then(|it| {
                Some(self.shipping.status(self.store()?, books, it.shelving_news()))
            }),
            unread_history: leader.and_then(|it| it.shelving_news().unread.clone()),
            unread_log: self.shipping.unread_log.clone(),
            settings: self.settings(),
            forks: books.forks().iter().map(|it| (it.shards, it.into())).collect(),
            overridden: books.overrides().keys().cloned().collect(),
            versions: self.versioning.status(books),
            counters: self.state.counters.clone(),
        }
    }

    /// Why it is not serving, if it is not.
    pub fn trouble(&self) -> Option<Trouble> {
        let unreadable = self.unreadable.map(|index| Trouble::UnreadableEntry { index });
        let newcomer = self.newcomers.doubted(self.cluster());
        let diagnosis = || trouble::diagnose(&self.consensus, self.cluster(), self.node, newcomer);
        let copying = || self.snapshots.trouble(&self.consensus, self.archive());
        let archive = || self.archive().is_behind().then_some(Trouble::ArchiveBehind);
        let storage = || {
            self.is_disk_full
                .then_some(Trouble::DiskFull)
                .or_else(archive)
                .or_else(|| self.snapshots.slow_save(self.now, self.books()))
        };
        let may_wait = self.is_reconciling() || !self.consensus.is_reconciled();
        let others = || self.recovery.reconciliation_trouble(self.applied).filter(|_| may_wait);
        match self.versioning.trouble().or(unreadable).or_else(diagnosis) {
            vague @ (None | Some(Trouble::CatchingUp | Trouble::NoLeader { .. })) => {
                let history = self.is_missing_history().then_some(Trouble::MissingHistory);
                copying().or(vague).or(history).or_else(others).or_else(storage)
            }
            Some(trouble) => {
                Some(self.recovery.name_awaited_shards(trouble, self.cluster(), &self.consensus))
            }
        }
    }

    /// Whether every disk of its shard is known to be from before a doubling.
    pub(super) fn predates_doubling(&self) -> bool {
        let is_hopeless = || self.trouble() == Some(Trouble::DoubtedMajority);
        self.leads_unhalvable_books()
            || self.eligibility.has_rejoined_barred(&self.consensus)
            || (self.would_trust_undoubled_disk() && is_hopeless())
    }

    /// Whether the [override](Self::trust_disk) would have its shard go on from before a doubling, which it cannot.
    pub fn would_trust_undoubled_disk(&self) -> bool {
        let books = (self.applied, self.books());
        self.consensus.waits_with_longest_log()
            && doubling::log_predates_doubling(self.cluster(), books, &self.consensus)
            && !self.is_joiner()
    }

    /// The word of a mark, or of an operator, that its disk has not gone back in time. Either may be
    /// wrong, since a mark also keeps an operator's word for later starts.
    pub fn vouch_for_disk(&mut self) {
        self.recovery.note_word_for_disk(&self.gossip.cluster, &mut self.consensus);
        self.consensus.vouch_for_disk();
    }

    /// Whether its disk holds all that it has promised, so that a mark may vouch for its next start.
    pub fn is_vouched_for(&self) -> bool {
        self.consensus.is_vouched_for()
    }

    /// The operator's word that it may go by its disk, whatever speaks against that. Returns whether
    /// it was waiting to rejoin, since the word means nothing otherwise.
    pub fn trust_disk(&mut self) -> bool {
        let is_rejoining = self.consensus.recovering().is_some() && !self.consensus.is_halted();
        let awaits_others = self.consensus.awaits_founders() || !self.consensus.is_reconciled();
        let waits = (is_rejoining || awaits_others) && !self.is_joiner();
        if waits {
            self.recovery.note_word_for_disk(&self.gossip.cluster, &mut self.consensus);
            self.consensus.trust_disk();
        }
        waits
    }

    /// The operator's word that these machines will not return. Their seats then count as empty disks.
    pub fn declare_lost(&mut self, machines: &[String]) -> Result<(), Objection> {
        let cluster = self.cluster();
        let is_lost = |&seat: &_| {
            machines.iter().any(|machine| cluster.is_on(Node { seat, ..self.node }, machine))
        };
        let seats = Vec::from_iter((0..cluster.seat_count()).filter(is_lost));
        if self.is_joiner() {
            Err(Objection::NotWaiting)
        } else {
            self.consensus.declare_lost(&seats)
        }
    }
}
