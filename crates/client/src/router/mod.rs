//! A client's dealings with one shard, as a state machine with no sockets and no clock.
//!
//! Feed a [`Router`] with the `handle_*` methods, call [`poll`](Router::poll) after each batch of
//! them and at [`next_wake`](Router::next_wake), and carry out every [`Action`]. The same inputs
//! always give the same actions.
//!
//! It has one connection to each seat. A connection delivers in order until it is lost, and
//! nothing from a connection that was lost or hung up may be handled afterwards. Over real sockets
//! such a connection is a [stream](tollgate_wire::frame), which may share its socket with others.
//!
//! Why it is right:
//!
//! - Every request is safe to send again, so whatever a lost or replaced leader owed is asked of
//!   the next. A tentative transfer is the exception: it is asked about by its ticket.
//! - Once a sending is in doubt, only a committed status is reported, since that sending could
//!   still revive a tentative transfer that was lost.
//! - An error has [`Effect::None`](crate::Effect::None) only if it is a refusal, and every earlier
//!   sending was refused too, or if there was no room to take the order. A request that reached no
//!   leader is unknown, because its caller may have sent the same ID before.
//! - Only a status further along than the last is reported.
//! - Neither a deadline nor the circuit breaker ends a transfer that has been acknowledged.

mod breaker;
mod doubling;
mod job;
mod jobs;
mod scout;
#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

pub use job::{Order, Route};
use tollgate_ledger::{ShardId, Status, Tier};
use tollgate_wire::{
    Call, Cluster, Leadership, Node, Refusal, Reply, Request, Response, Seat, Token,
};

use self::{
    breaker::{Breaker, OPEN_AFTER, Probe},
    job::Job,
    jobs::{Jobs, Slot},
    scout::{Awaited, Scout},
};
use crate::{Error, ErrorKind, Listener, Progress, sightings::Sighting};

/// The number of the router's own requests, which are mostly pings. No order is sent under it.
const PING: u64 = 0;

/// How long a connection may be silent with a ping unanswered. After that it is made anew, since
/// a machine that lost power closes nothing.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(3);

/// How long a leader may stay out of reach before a follower that names it is asked for its
/// address, and the least time between two such questions to one follower.
const LOCATE_AFTER: Duration = Duration::from_secs(1);
/// That time doubles up to this. The answer is a whole cluster file, and at a start no leader serves for a while.
const LOCATE_GAP_MAX: Duration = Duration::from_secs(8);

/// The caller's name for an order.
pub type Tag = u64;

/// Something for the caller to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Send this to a seat, connecting first if there is no connection.
    Send(Seat, Call),
    /// Close the connection to a seat. There is no need to report it lost.
    HangUp(Seat),
    /// A follower reaches its leader, this seat, at the address in this cluster file. If the seat
    /// is being dialled elsewhere, report that connection lost and make the next one there.
    ///
    /// Merging the file is not enough, since the caller's own address for the seat may be a later
    /// one that the shard never accepted.
    Redirect(Seat, Box<Cluster>),
    /// News of a `Submit`. The tag is free once it [is the last](Progress::is_last_at).
    Progress(Tag, Progress),
    /// The end of any other order.
    Reply(Tag, Result<Reply, Error>),
}

impl Listener for VecDeque<Action> {
    fn progress(&mut self, tag: Tag, progress: Progress) {
        self.push_back(Action::Progress(tag, progress));
    }

    fn reply(&mut self, tag: Tag, result: Result<Reply, Error>) {
        self.push_back(Action::Reply(tag, result));
    }
}

/// Why a connection ended, or could not be made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The network or the process failed.
    Broken(String),
    /// The other end is of another version or cluster.
    Mismatch(String),
}

/// What is known of the connection to one seat.
#[derive(Clone, Debug, Default)]
struct Line {
    token: Option<Arc<Token>>,
    /// While a ping is unanswered: since when nothing has been heard.
    silent_since: Option<Instant>,
    /// How the last connection ended, until another is heard from.
    loss: Option<Loss>,
    /// For how long this seat has been without a leader, if that is its last word.
    leaderless_for: Option<Duration>,
    /// When this seat was last asked for its leader's address, and which leader it had named.
    asked_to_locate: Option<(Instant, Seat)>,
}

/// Routes orders to one shard's leader, and sees them through.
#[derive(Debug)]
pub struct Router {
    shard: ShardId,
    outstanding_max: usize,
    lines: Vec<Line>,
    scout: Scout,
    breaker: Option<Breaker>,
    follow_until: Tier,
    looks_up_debits: bool,
    /// The leader that orders were last sent to. No other owes an answer.
    served: Option<Seat>,
    jobs: Jobs,
    arrivals: u64,
    actions: VecDeque<Action>,
}

impl Router {
    /// A router for a shard of `seats` replicas. See
    /// [`Options::outstanding_max`](crate::Options::outstanding_max) for the limit.
    pub fn new(shard: ShardId, seats: u8, outstanding_max: usize) -> Self {
        Self {
            shard,
            outstanding_max,
            lines: vec![Line::default(); seats.into()],
            scout: Scout::default(),
            breaker: None,
            follow_until: Tier::Safe,
            looks_up_debits: false,
            served: None,
            jobs: Jobs::default(),
            arrivals: 0,
            actions: VecDeque::new(),
        }
    }

    /// See [`Options::circuit_breaker`](crate::Options::circuit_breaker).
    pub fn with_circuit_breaker(self, now: Instant) -> Self {
        Self { breaker: Some(Breaker::new(now)), ..self }
    }

    /// See [`Options::follow_until`](crate::Options::follow_until).
    pub fn following_until(self, follow_until: Tier) -> Self {
        Self { follow_until, ..self }
    }

    /// See [`Options::looks_up_debits`](crate::Options::looks_up_debits).
    pub fn looking_up_debits(self) -> Self {
        Self { looks_up_debits: true, ..self }
    }

    /// How many orders have not had their last report.
    #[cfg(test)]
    fn outstanding(&self) -> usize {
        self.jobs.len()
    }

    /// Takes an order.
    pub fn handle_order(&mut self, now: Instant, tag: Tag, order: Order) {
        self.arrivals += 1;
        let job = Job::new(tag, self.arrivals, order, now);
        if job.is_for_leader() && !self.is_reachable() {
            return self.fail(&job, Error::unknown(self.why_unreachable()));
        }
        if !self.jobs.admits(&job, self.outstanding_max) {
            return self.fail(&job, Error::backlog());
        }
        match job.order.route {
            Route::Seat(seat) if usize::from(seat) >= self.lines.len() => {
                self.fail(&job, Error::config(format!("there is no replica {}", self.node(seat))));
            }
            Route::Seat(seat) => {
                let slot = self.jobs.add(job);
                self.ping(now, seat);
                self.send(slot, seat, |_, call| Some(call));
            }
            Route::Leader | Route::LeaderPatiently | Route::LeaderAgain => _ = self.jobs.add(job),
        }
    }

    /// Takes a response from a seat.
    pub fn handle_response(&mut self, now: Instant, seat: Seat, response: Response) {
        let mut reports = VecDeque::new();
        self.pass_on(now, seat, response, &mut reports);
        self.actions.append(&mut reports);
    }

    /// A hint that this response is about to be handled.
    #[inline]
    pub(crate) fn anticipate(&self, response: &Response) {
        self.jobs.anticipate(response.request);
    }

    /// The order that awaits this response.
    #[inline]
    pub(crate) fn tag_of(&self, seat: Seat, response: &Response) -> Option<Tag> {
        Some(self.jobs[self.jobs.answered(seat, response.request)?].tag)
    }

    /// Whether this response is to an order that was meant for that very seat.
    pub(crate) fn is_for_seat(&self, seat: Seat, response: &Response) -> bool {
        let slot = self.jobs.answered(seat, response.request);
        slot.is_some_and(|slot| !self.jobs[slot].is_for_leader())
    }

    /// Takes a response, and reports on its order to `listener`, which spares an [`Action`].
    #[inline]
    pub(crate) fn pass_on(
        &mut self,
        now: Instant,
        seat: Seat,
        response: Response,
        listener: &mut impl Listener,
    ) {
        let line = &mut self.lines[usize::from(seat)];
        line.loss = None;
        line.silent_since = line.silent_since.filter(|_| response.request != PING).map(|_| now);
        match (self.jobs.answered(seat, response.request), response.result) {
            (Some(slot), Ok(reply)) => match disclaimer(seat, &reply) {
                Some(opinion) if self.jobs[slot].is_for_leader() => {
                    self.handle_refusal(now, seat, slot, Refusal::NotLeader(opinion), listener);
                }
                _ => self.handle_reply(now, slot, reply, listener),
            },
            (Some(slot), Err(refusal)) => self.handle_refusal(now, seat, slot, refusal, listener),
            (None, Ok(Reply::Leadership(opinion))) => self.hear(now, seat, opinion),
            (None, Ok(Reply::Cluster(cluster))) => self.redirect(seat, cluster),
            (None, _) => {}
        }
        if let Some(breaker) = &mut self.breaker
            && self.scout.leader() == Some(seat)
        {
            breaker.note_leader(now);
        }
    }

    /// Takes the news that the connection to a seat has ended, or could not be made.
    pub fn handle_lost(&mut self, now: Instant, seat: Seat, loss: Loss) {
        self.actions.retain(|action| !matches!(action, Action::Send(to, _) if *to == seat));
        self.scout.lose(now, seat);
        if self.served == Some(seat) {
            self.jobs.recall();
        }
        let error = Error::unknown(self.describe(seat, &loss));
        if self.jobs.any_for_seats() {
            self.fail_all(&error, |job| job.order.route == Route::Seat(seat));
        }
        self.lines[usize::from(seat)] = Line { loss: Some(loss), ..Line::default() };

        // One stranger may have taken a dead replica's port. A majority means that we are lost.
        let is_stranger = |line: &&Line| matches!(line.loss, Some(Loss::Mismatch(_)));
        if matches!(error.kind, ErrorKind::Mismatch(_))
            && self.lines.iter().filter(is_stranger).count() > self.lines.len() / 2
        {
            self.fail_unacknowledged(now, &error);
        }
    }

    /// Takes the news that another router has found a leader. Nothing more is sent to an earlier one.
    pub(crate) fn handle_sighting(&mut self, now: Instant, (term, seat): Sighting) {
        if self.scout.hear_of(term, seat) {
            self.ping(now, seat);
        }
    }

    /// Takes the time at which each seat's path was last busy with a large reply. The answer to a ping may be behind that.
    pub(crate) fn excuse_silence(&mut self, busy_at: impl Fn(Seat) -> Option<Instant>) {
        for (seat, line) in (0..).zip(&mut self.lines) {
            if line.silent_since.is_some() {
                line.silent_since = line.silent_since.max(busy_at(seat));
            }
        }
    }

    /// Does what is due, and sends what can be sent.
    pub fn poll(&mut self, now: Instant) {
        self.poll_sending(now, |_, call| Some(call));
    }

    /// The same, but a request that is behind no other action is offered to `send`, which may give it back.
    #[inline]
    pub(crate) fn poll_sending(
        &mut self,
        now: Instant,
        send: impl FnMut(Seat, Call) -> Option<Call>,
    ) {
        let expired = self.jobs.expire(now);
        for job in &expired {
            self.fail(job, Error::unknown(self.why_late(job)));
        }
        if expired.iter().any(Job::is_change) {
            self.abandon_change(now);
        }
        self.hang_up_on_silence(now);
        self.poll_breaker(now);
        self.jobs.resume(now);
        if !self.jobs.any_for_leader() {
            return self.scout.reassure(now, Awaited::Nothing);
        }
        if let Some(leader) = self.scout.leader() {
            self.serve(now, leader, send);
        } else if let Some(seat) = self.scout.search(now) {
            self.ping(now, seat);
        }
        if self.scout.poll_round(now) {
            self.seats().for_each(|seat| self.ping(now, seat));
        }
    }

    /// The seat that orders go to, if any has said that it leads.
    pub(crate) fn sighting(&self) -> Option<Sighting> {
        self.scout.sighting()
    }

    /// False while the circuit breaker is open.
    pub(crate) fn is_reachable(&self) -> bool {
        !self.breaker.as_ref().is_some_and(Breaker::is_open)
    }

    /// Tells the leader, if there is one, that money sent to shard `to` is being spent.
    pub fn hurry(&mut self, to: ShardId) {
        self.actions.extend(self.scout.leader().map(|seat| Action::Send(seat, Call::Hurry(to))));
    }

    /// For how long it has been without a leader that it trusts, while it looks for one.
    pub(crate) fn doubted_for(&self, now: Instant) -> Duration {
        let probing = self.breaker.as_ref().map(|breaker| breaker.probing_for(now));
        self.scout.trouble(now).max(probing.unwrap_or_default())
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When to poll if nothing else happens. An idle router has no timer but its circuit breaker's.
    pub fn next_wake(&self) -> Option<Instant> {
        let breaker = self.breaker.as_ref().map(Breaker::next_wake);
        if self.jobs.len() == 0 {
            return breaker;
        }
        let hang_ups = self.lines.iter().filter_map(|line| Some(line.silent_since? + SILENCE_MAX));
        hang_ups.chain(self.jobs.next_wake()).chain(self.scout.next_round()).chain(breaker).min()
    }

    #[inline]
    fn handle_reply(
        &mut self,
        now: Instant,
        slot: Slot,
        reply: Reply,
        listener: &mut impl Listener,
    ) {
        let shows_majority = shows_majority(&self.jobs[slot], &reply, self.jobs.any_transfers());
        let job = &mut self.jobs[slot];
        let (tag, from_leader) = (job.tag, job.is_for_leader());
        match reply {
            Reply::Answer(answer) if job.is_transfer() => {
                let is_last = match job.news(self.shard, answer) {
                    None => false,
                    Some(Ok(news)) => {
                        let is_last = news.answer.status.satisfies(self.follow_until);
                        listener.news(tag, news);
                        is_last
                    }
                    Some(Err(error)) => {
                        listener.progress(tag, Progress::Failed(error));
                        true
                    }
                };
                if is_last {
                    self.jobs.remove(slot);
                } else if job.flight.is_some_and(|flight| flight.by_ticket) {
                    self.jobs.pause(now, slot);
                }
            }
            _ if job.is_transfer() => {
                let job = self.jobs.remove(slot);
                self.fail(&job, Error::wrong_reply());
            }
            reply => {
                self.jobs.remove(slot);
                listener.reply(tag, Ok(reply));
            }
        }
        if from_leader {
            self.note_answer(now, shows_majority);
        }
    }

    fn handle_refusal(
        &mut self,
        now: Instant,
        seat: Seat,
        slot: Slot,
        refusal: Refusal,
        listener: &mut impl Listener,
    ) {
        if refusal == Refusal::Overloaded && self.scout.leader() == Some(seat) {
            self.scout.note_overload();
        }
        let opinion = match refusal {
            Refusal::NotLeader(opinion) | Refusal::Deposed(opinion) => Some(opinion),
            _ => None,
        };
        if let Some(error) = self.jobs[slot].refused(refusal, self.breaker.is_some()) {
            report_failure(&self.jobs[slot], error, listener);
            self.jobs.remove(slot);
        } else if let Some(opinion) = opinion {
            self.jobs.requeue(slot);
            self.hear(now, seat, opinion);
            // It may name itself, if it is elected and not yet speaking.
            self.scout.lose(now, seat);
        } else {
            self.jobs.pause(now, slot);
        }
        self.note_answer(now, false);
    }

    fn note_answer(&mut self, now: Instant, shows_majority: bool) {
        let awaited = self.jobs.awaited();
        if self.scout.leader().is_some() && (shows_majority || awaited != Awaited::Answers) {
            self.scout.reassure(now, awaited);
        }
    }

    fn hear(&mut self, now: Instant, seat: Seat, opinion: Leadership) {
        let leader = opinion.leader.filter(|&leader| usize::from(leader) < self.lines.len());
        self.lines[usize::from(seat)].leaderless_for =
            opinion.leader.is_none().then(|| Duration::from_millis(opinion.leaderless_ms.into()));
        let before = self.scout.leader();
        if let Some(named) = self.scout.hear(now, seat, Leadership { leader, ..opinion }) {
            self.ping(now, named);
        } else if self.scout.leader().is_some_and(|leader| Some(leader) != before) {
            self.scout.reassure(now, self.jobs.awaited());
        }
        if let Some(named) = leader.filter(|&named| named != seat) {
            self.locate(now, seat, named);
        }
    }

    /// Asks a follower where its leader is, if that leader has been sought in vain for a while.
    fn locate(&mut self, now: Instant, follower: Seat, leader: Seat) {
        let doubted_for = self.doubted_for(now);
        let is_lost = self.scout.sought() == Some(leader) && doubted_for >= LOCATE_AFTER;
        let gap = |named| match named == leader {
            true => (doubted_for / 2).clamp(LOCATE_AFTER, LOCATE_GAP_MAX),
            false => LOCATE_AFTER,
        };
        let asked = &mut self.lines[usize::from(follower)].asked_to_locate;
        if is_lost && asked.is_none_or(|(at, named)| now >= at + gap(named)) {
            *asked = Some((now, leader));
            self.actions.push_back(Action::Send(follower, Call::Request(PING, Request::Describe)));
        }
    }

    fn redirect(&mut self, follower: Seat, cluster: Box<Cluster>) {
        if let Some((_, leader)) = self.lines[usize::from(follower)].asked_to_locate
            && self.scout.leader().is_none()
        {
            self.actions.push_back(Action::Redirect(leader, cluster));
        }
    }

    /// Sends the leader all that is ready, and all that an earlier one still owes.
    fn serve(
        &mut self,
        now: Instant,
        leader: Seat,
        mut send: impl FnMut(Seat, Call) -> Option<Call>,
    ) {
        if self.served != Some(leader) {
            if self.jobs.awaits_change() {
                self.abandon_change(now);
            }
            self.served = Some(leader);
            self.jobs.recall();
        }
        let mut sent = false;
        while let Some(slot) = self.jobs.pop_ready() {
            if self.jobs.awaits_equal_change(slot) {
                self.jobs.pause(now, slot);
            } else {
                self.send(slot, leader, &mut send);
                sent = true;
            }
        }
        if sent {
            self.scout.expect(now, self.jobs.awaited());
        }
    }

    #[inline]
    fn send(&mut self, slot: Slot, seat: Seat, send: impl FnOnce(Seat, Call) -> Option<Call>) {
        let number = self.jobs.launch(slot, seat);
        let (job, line) = (&self.jobs[slot], &mut self.lines[usize::from(seat)]);
        if line.token != job.order.token {
            line.token.clone_from(&job.order.token);
            self.actions.push_back(Action::Send(seat, Call::Token(line.token.as_deref().cloned())));
        }
        let call = Call::Request(number, job.request(self.looks_up_debits));
        if let Some(call) = if self.actions.is_empty() { send(seat, call) } else { Some(call) } {
            self.actions.push_back(Action::Send(seat, call));
        }
    }

    fn ping(&mut self, now: Instant, seat: Seat) {
        let line = &mut self.lines[usize::from(seat)];
        if line.silent_since.is_none() {
            line.silent_since = Some(now);
            self.actions.push_back(Action::Send(seat, Call::Request(PING, Request::Ping)));
        }
    }

    fn poll_breaker(&mut self, now: Instant) {
        let Some(breaker) = &mut self.breaker else { return };
        let probe = breaker.poll_probe(now);
        let has_opened = breaker.poll_open(now, || is_reported_down(&self.lines));
        match (probe, self.scout.leader()) {
            (None, _) => {}
            (Some(Probe::Leader), Some(leader)) => self.ping(now, leader),
            (Some(Probe::Leader), None) | (Some(Probe::EverySeat), _) => {
                self.seats().for_each(|seat| self.ping(now, seat));
            }
        }
        if has_opened {
            let error = Error::unknown(self.why_unreachable());
            self.fail_unacknowledged(now, &error);
        }
    }

    fn hang_up_on_silence(&mut self, now: Instant) {
        for seat in self.seats() {
            let silent_since = self.lines[usize::from(seat)].silent_since;
            if silent_since.is_some_and(|since| since + SILENCE_MAX <= now) {
                self.hang_up(now, seat);
            }
        }
    }

    /// Gives up the connection that a change was sent on. Were it sent there again, both sendings
    /// could be held up, and would pass for [asking twice](Request::is_asked_twice).
    fn abandon_change(&mut self, now: Instant) {
        if let Some(seat) = self.served {
            self.hang_up(now, seat);
        }
    }

    fn hang_up(&mut self, now: Instant, seat: Seat) {
        self.handle_lost(now, seat, Loss::Broken("it does not answer".into()));
        self.actions.push_back(Action::HangUp(seat));
    }

    fn fail(&mut self, job: &Job, error: Error) {
        report_failure(job, error, &mut self.actions);
    }

    fn fail_all(&mut self, error: &Error, doomed: impl Fn(&Job) -> bool) {
        for job in self.jobs.remove_all(doomed) {
            self.fail(&job, error.clone());
        }
    }

    fn fail_unacknowledged(&mut self, now: Instant, error: &Error) {
        if self.jobs.awaits_change() {
            self.abandon_change(now);
        }
        self.fail_all(error, |job| job.is_for_leader() && !job.is_acknowledged());
    }

    fn why_late(&self, job: &Job) -> ErrorKind {
        if let Some(shard) = job.awaited_shard {
            return ErrorKind::Unreachable(format!(
                "shard {shard}, which may be sending the money for this transfer, did not answer \
                 before the deadline; ask again under the same ID"
            ));
        }
        if self.scout.leader().is_some() || !job.is_for_leader() {
            return ErrorKind::Deadline;
        }
        self.unreachable(format!("no leader of shard {} was found before the deadline", self.shard))
    }

    fn why_unreachable(&self) -> ErrorKind {
        self.unreachable(format!("shard {} has no leader that answers", self.shard))
    }

    /// Adds to `why` how one of the connections was lost, if any was.
    fn unreachable(&self, mut why: String) -> ErrorKind {
        let losses = self.seats().zip(&self.lines);
        if let Some((seat, loss)) = losses.filter_map(|(s, l)| Some((s, l.loss.as_ref()?))).next() {
            why += &format!("; {}", self.describe(seat, loss));
        }
        ErrorKind::Unreachable(why)
    }

    fn describe(&self, seat: Seat, loss: &Loss) -> ErrorKind {
        let node = self.node(seat);
        match loss {
            Loss::Broken(why) => {
                ErrorKind::Unreachable(format!("replica {node} cannot be reached: {why}"))
            }
            Loss::Mismatch(why) => {
                ErrorKind::Mismatch(format!("replica {node} does not match this client: {why}"))
            }
        }
    }

    fn node(&self, seat: Seat) -> Node {
        Node { shard: self.shard, seat }
    }

    fn seats(&self) -> std::ops::Range<Seat> {
        0..self.lines.len() as Seat
    }
}

#[inline]
fn report_failure(job: &Job, error: Error, listener: &mut impl Listener) {
    match job.is_transfer() {
        true => listener.progress(job.tag, Progress::Failed(error)),
        false => listener.reply(job.tag, Err(error)),
    }
}

/// Whether a majority says that it has had no leader for as long as the circuit breaker waits. Every
/// other seat must have none either, or be lost: those of that majority may have been replaced.
fn is_reported_down(lines: &[Line]) -> bool {
    let has_waited = |line: &&Line| line.leaderless_for.is_some_and(|time| time >= OPEN_AFTER);
    lines.iter().filter(has_waited).count() > lines.len() / 2
        && lines.iter().all(|line| line.leaderless_for.is_some() || line.loss.is_some())
}

/// Whether a leader that is cut off from its followers would be unlikely to give this reply.
///
/// It can still tell what was decided earlier, and pass on another shard's report. So a lookup
/// counts only if there are no transfers to go by, and a transfer only until its debit is told.
fn shows_majority(job: &Job, reply: &Reply, any_transfers: bool) -> bool {
    match reply {
        Reply::Answer(_) if !job.is_transfer() => !any_transfers,
        Reply::Answer(answer) => answer.status != Status::Tentative && !job.is_debited(),
        Reply::Done => !matches!(job.order.request, Request::Authorize(_)),
        Reply::Opened { .. } | Reply::Balances(_) | Reply::Group(_) => true,
        _ => false,
    }
}

/// Whom a seat follows, if its reply shows that it does not lead. Any replica answers a ping or
/// gives its status, so a client that asks nothing else would never be told that it has moved on.
fn disclaimer(seat: Seat, reply: &Reply) -> Option<Leadership> {
    match reply {
        Reply::Leadership(opinion) => (opinion.leader != Some(seat)).then_some(*opinion),
        Reply::Status(status) => status.leader.is_none().then_some(status.leadership),
        _ => None,
    }
}
