//! An ordered stream to one other shard's leader, over a network that promises nothing.
//!
//! A link is named by its sender's term and a number, and is addressed to one term of the receiver.
//! Its frames are numbered, and the receiver takes them only in order. Nothing is ever sent again:
//! after a gap the sender opens a new link, which begins with all that still matters.
//! If that is many receipts, they go a run at a time, and all else waits behind them.
//!
//! Terms fence. Once a peer's later term has been heard from, here or in the books, its earlier
//! ones are ignored, or a deposed leader's offer could show money that is already final.
//!
//! So do inquiries (see `witnesses`). The peer may go on without any commit that our answer left out, but a
//! frame from its lost history may still be on its way, in any term. So each inquiry raises a *fence*, which our
//! frames name. A frame is taken only if it names that fence too, and so was sent after our answer.
//! A leader's first fence is random. Our own disks may have gone back too, and the frame may have
//! been meant for an earlier leader of this very term.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tollgate_ledger::Term;
use tollgate_wire::{Leadership, Seat};

use super::message::Item;

/// The pause between hellos. It grows each time that all the seats have been tried in vain.
const HELLO_PAUSE: Duration = Duration::from_millis(40);
/// The most items that room is made for before they come.
const ITEMS_RESERVED_MAX: usize = 64;
const HELLO_PAUSE_STEPS_MAX: u32 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LinkMessage {
    /// The leader of this term is looking for yours. With its fence, unless a route stands for the hello.
    Hello(Term, Option<u32>),
    /// I am not the leader.
    Redirect(Leadership),
    /// Your link with this term and number has lost a frame.
    Broken(Term, u64),
    Frame(Frame),
    /// I do not listen to you, because your shard has had a leader in this later term.
    Outdated(Term),
    /// I lead in this term, and have halted our channel.
    Halted(Term),
}

impl LinkMessage {
    /// Whether a follower should point its sender to the leader.
    pub fn seeks_leader(&self) -> bool {
        matches!(self, Self::Hello(..) | Self::Frame(_))
    }

    /// The sender's term and an index that it has committed, if the message tells them.
    pub fn committed(&self) -> Option<(Term, u64)> {
        if let Self::Frame(frame) = self { Some((frame.term, frame.committed)) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub(crate) term: Term,
    pub(crate) link: u64,
    pub(crate) to_term: Term,
    /// The sender's fence, and the last that it has heard of from the receiver.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) fence: u32,
    #[serde(with = "postcard::fixint::le")]
    pub(crate) to_fence: u32,
    pub(crate) sequence: u64,
    /// An index that the sender has committed.
    pub(crate) committed: u64,
    /// The last checkpoint that the sender has cut.
    pub(crate) checkpoint: u64,
    pub(crate) items: Vec<Item>,
}

/// How soon a frame must leave. See [`pacer`](super::pacer).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// A client is waiting.
    Awaited,
    /// A payee will see it.
    Visible,
    /// A revert is spreading.
    Spreading,
    Bookkeeping,
}

/// How a link's place in the pacer's queues has changed.
pub(super) struct ScheduleChange {
    /// The priority of the frame that it was owed.
    pub from: Option<Priority>,
    /// That of the frame that it is owed now, and since when.
    pub to: Option<(Priority, Instant)>,
    pub hello_at: Option<Instant>,
}

/// What to do about a message.
#[derive(Default)]
pub(crate) struct Reaction {
    /// The peer has a leader that we had not heard from.
    pub is_new_term: bool,
    /// Open a new link to the peer.
    pub open: bool,
    /// Show the peer that our link is there.
    pub probe: bool,
    /// The peer's next frame.
    pub frame: Option<Frame>,
}

/// Both directions between this leader and one other shard.
pub(crate) struct Link {
    /// Our own term.
    term: Term,
    /// The peer's highest term known.
    peer_term: Term,
    /// Its leader or, while we look for that, where the next hello goes.
    seat: Seat,
    seats: u8,
    /// The number of our latest link, and of the latest that the peer has answered.
    number: u64,
    answered: u64,
    state: State,
    /// What our next frame will carry.
    items: Vec<Item>,
    /// Where among those the rest of the opening's receipts belong, until all have gone.
    backlog_at: Option<usize>,
    /// About how many the last frames have had.
    usual_items: usize,
    /// Set while a frame is owed: its priority, and since when.
    owed: Option<(Priority, Instant)>,
    /// Set while the pacer's picture is out of date: the priority under which it has this link.
    paced_as: Option<Option<Priority>>,
    /// The number of the peer's latest link, and of the frame that must come next.
    incoming: Option<(u64, u64)>,
    /// It changes with each of the peer's inquiries that we answer. With the last of those.
    fence: u32,
    inquiry: Option<u64>,
    /// The last processes of the peer for which it has changed on a third shard's word.
    processes: Option<u64>,
    peer_fence: u32,
    /// The term of the peer's latest hello.
    hello_in: Term,
    is_halted_here: bool,
    /// The last term whose leader has said that it has halted the channel. Its successor judges afresh.
    /// So does any other leader that answers, since one on the true disk may have an earlier term.
    halted_in: Option<Term>,
}

enum State {
    Seeking { hello_at: Instant, hellos: u32 },
    Open { next_frame: u64 },
}

impl Link {
    pub(super) fn new(now: Instant, term: Term, peer_term: Term, seats: u8) -> Self {
        let peer_term = if planted::bug("no-fence-by-term") { peer_term.min(1) } else { peer_term };
        let state = State::Seeking { hello_at: now, hellos: 0 };
        Self {
            term,
            peer_term,
            seat: 0,
            seats,
            number: 0,
            answered: 0,
            state,
            items: Vec::new(),
            backlog_at: None,
            usual_items: 0,
            owed: None,
            paced_as: None,
            incoming: None,
            fence: 0,
            inquiry: None,
            processes: None,
            peer_fence: 0,
            hello_in: 0,
            is_halted_here: false,
            halted_in: None,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    /// Whether our link is open, and has been answered.
    pub fn is_live(&self) -> bool {
        self.is_open() && self.answered == self.number
    }

    /// Whether the peer can be heard. A channel that has halted keeps its link, but takes nothing by it.
    pub fn can_answer(&self) -> bool {
        self.is_live() && !self.is_halted_here
    }

    pub fn is_halted_here(&self) -> bool {
        self.is_halted_here
    }

    /// Whether either end has halted the channel.
    pub fn is_halted(&self) -> bool {
        self.is_halted_here || self.halted_in >= Some(self.peer_term)
    }

    pub(super) fn halt(&mut self) {
        self.is_halted_here = true;
    }

    /// The peer's leader of this `term` has answered our link with this `number`. Says whether that
    /// is the present one.
    pub(super) fn take_answer(&mut self, term: Term, number: u64) -> bool {
        let is_present = number == self.number;
        if is_present {
            self.answered = number;
            self.halted_in.take_if(|halted_in| *halted_in != term);
        }
        is_present
    }

    pub(super) fn seat(&self) -> Seat {
        self.seat
    }

    pub fn peer_term(&self) -> Term {
        self.peer_term
    }

    /// The number of the peer's latest link.
    pub(super) fn incoming(&self) -> Option<u64> {
        self.incoming.map(|(number, _)| number)
    }

    /// Gives our link up, and looks for the peer's leader, starting at the next seat.
    pub(super) fn seek(&mut self, now: Instant) {
        if self.is_open() {
            self.state = State::Seeking { hello_at: now, hellos: 1 };
            self.drop_items();
        }
    }

    /// Takes no more of the peer's present link.
    pub fn distrust(&mut self) {
        if let Some((_, next)) = &mut self.incoming {
            *next = u64::MAX;
        }
    }

    pub(super) fn set_fence(&mut self, fence: u32) {
        self.fence = fence;
    }

    /// Takes no frame that was sent before now, unless this inquiry has been answered before.
    pub(super) fn raise_fence(&mut self, inquiry: u64) {
        let is_new = self.inquiry.replace(inquiry) != Some(inquiry);
        self.fence = self.fence.wrapping_add(is_new.into());
    }

    /// Takes no frame that was sent before these processes of the peer had all started.
    pub(super) fn fence_out_predecessors(&mut self, processes: u64) {
        let is_new = self.processes.replace(processes) != Some(processes);
        self.fence = self.fence.wrapping_add(is_new.into());
    }

    pub(super) fn hello_at(&self) -> Option<Instant> {
        match self.state {
            State::Seeking { hello_at, .. } => Some(hello_at),
            State::Open { .. } => None,
        }
    }

    /// The hello for the next seat, if it is time for one.
    pub(super) fn poll_hello(&mut self, now: Instant) -> Option<LinkMessage> {
        let State::Seeking { hello_at, hellos } = &mut self.state else { return None };
        if now < *hello_at {
            return None;
        }
        if *hellos > 0 {
            self.seat = (self.seat + 1) % self.seats;
        }
        *hellos += 1;
        *hello_at =
            now + HELLO_PAUSE * hellos.div_ceil(self.seats.into()).min(HELLO_PAUSE_STEPS_MAX);
        Some(self.hello())
    }

    fn hello(&self) -> LinkMessage {
        LinkMessage::Hello(self.term, Some(self.fence))
    }

    pub fn send(&mut self, now: Instant, priority: Priority, item: impl Into<Item>) {
        self.send_all(now, priority, [item]);
    }

    /// Owes the peer a frame with these items. Without a link there is nothing to do: the next one
    /// opens with all that matters.
    pub fn send_all(
        &mut self,
        now: Instant,
        priority: Priority,
        items: impl IntoIterator<Item: Into<Item>>,
    ) {
        if self.is_open() {
            if self.items.is_empty() {
                self.items.reserve(self.usual_items);
            }
            self.items.extend(items.into_iter().map(Into::into));
            self.owe_frame(now, priority);
        }
    }

    /// Has a frame leave with at least this priority, even if it has no items.
    pub fn owe_frame(&mut self, now: Instant, priority: Priority) {
        if self.is_open() && self.owed.is_none_or(|(owed, _)| priority < owed) {
            self.set_owed(Some((priority, now)));
        }
    }

    /// Keeps a place for the receipts that the link opens with. All that is sent from now on waits behind them.
    pub(super) fn begin_backlog(&mut self) {
        self.backlog_at = Some(self.items.len());
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.backlog_at.is_some()
    }

    /// Puts a run of them in that place, for the next frame.
    pub(super) fn fill_backlog(&mut self, run: impl Iterator<Item: Into<Item>>, is_last: bool) {
        let Some(at) = self.backlog_at else { return };
        let behind = self.items.len() - at;
        self.items.splice(at..at, run.map(Into::into));
        self.backlog_at = (!is_last).then_some(self.items.len() - behind);
    }

    /// Sends on what the last frame left behind, as far as that may go now.
    pub fn resume(&mut self, now: Instant) {
        if self.backlog_at.is_some() {
            self.owe_frame(now, Priority::Awaited);
        }
    }

    /// Lets whatever a payee would see leave at once.
    pub(super) fn hurry(&mut self, now: Instant) {
        if matches!(self.owed, Some((Priority::Visible, _))) {
            self.owe_frame(now, Priority::Awaited);
        }
    }

    /// What was queued for a link that has ended must not follow the next one's opening.
    fn drop_items(&mut self) {
        self.items.clear();
        self.backlog_at = None;
        self.set_owed(None);
    }

    fn set_owed(&mut self, owed: Option<(Priority, Instant)>) {
        self.paced_as.get_or_insert(self.owed.map(|(priority, _)| priority));
        self.owed = owed;
    }

    pub(super) fn take_schedule_change(&mut self) -> Option<ScheduleChange> {
        let from = self.paced_as.take()?;
        Some(ScheduleChange { from, to: self.owed, hello_at: self.hello_at() })
    }

    /// Makes the frame that is owed, once the pacer has said so. It ends where a backlog is to go on.
    pub(super) fn take_frame(&mut self, committed: u64, checkpoint: u64) -> Frame {
        let end = self.backlog_at.as_mut().map(std::mem::take);
        let State::Open { next_frame } = &mut self.state else { unreachable!("no link is open") };
        self.owed = None;
        self.usual_items = self.items.len().max(self.usual_items * 3 / 4).min(ITEMS_RESERVED_MAX);
        Frame {
            term: self.term,
            link: self.number,
            to_term: self.peer_term,
            fence: self.fence,
            to_fence: self.peer_fence,
            sequence: std::mem::replace(next_frame, *next_frame + 1),
            committed,
            checkpoint,
            items: match end {
                Some(end) => self.items.drain(..end).collect(),
                None => std::mem::take(&mut self.items),
            },
        }
    }

    /// Takes a message from one of the peer's seats, unless it is to be ignored.
    pub(super) fn handle(
        &mut self,
        now: Instant,
        from: Seat,
        message: LinkMessage,
        has_lease: bool,
        mut reply: impl FnMut(Seat, LinkMessage),
    ) -> Option<Reaction> {
        let term = self.term;
        if self.is_halted_here {
            if message.seeks_leader() {
                reply(from, LinkMessage::Halted(term));
            }
            return None;
        }
        if let LinkMessage::Hello(theirs, _) = message
            && self.should_ignore_hello(theirs, has_lease)
        {
            return None;
        }
        let (mut reaction, known_term) = (Reaction::default(), self.peer_term);
        match message {
            LinkMessage::Hello(theirs, fence) if theirs >= self.peer_term => {
                reaction.open = self.meet(from, theirs, fence.unwrap_or(self.peer_fence));
                reaction.probe = !reaction.open;
            }
            LinkMessage::Frame(frame) if frame.term >= self.peer_term => {
                reaction.open = self.meet(from, frame.term, frame.fence);
                // One that is addressed to another term lacks what this term must hear first.
                if frame.to_term == term && frame.to_fence == self.fence {
                    reaction.frame = self.take(frame, reply);
                } else if frame.to_term == term {
                    reaction.probe = !reaction.open;
                }
            }
            LinkMessage::Hello(..) | LinkMessage::Frame(_) => {
                reply(from, LinkMessage::Outdated(self.peer_term));
            }
            LinkMessage::Broken(of, number) => {
                reaction.open = self.is_open() && (of, number) == (term, self.number);
            }
            LinkMessage::Redirect(known) if from == self.seat => {
                self.seek(now);
                if let Some(leader) = known.leader.filter(|&seat| seat != from && seat < self.seats)
                    && known.term >= self.peer_term
                {
                    // `seat` stays, so a redirect from there is ignored: two followers that name
                    // each other cannot keep us busy.
                    reply(leader, self.hello());
                }
            }
            LinkMessage::Halted(theirs) => self.halted_in = self.halted_in.max(Some(theirs)),
            LinkMessage::Redirect(_) | LinkMessage::Outdated(_) => {}
        }
        reaction.is_new_term = self.peer_term > known_term;
        if reaction.open {
            self.number += 1;
            self.state = State::Open { next_frame: 0 };
            self.drop_items();
        }
        Some(reaction)
    }

    /// If our lease has expired, we may have been replaced. We then ignore a new leader's first hello,
    /// so that it tries the other seats. Otherwise it would not meet our successor until we stepped down.
    fn should_ignore_hello(&mut self, term: Term, has_lease: bool) -> bool {
        let is_first = std::mem::replace(&mut self.hello_in, term) < term;
        is_first && !has_lease
    }

    /// Takes note of the peer's leader. Says whether we need a new link to it.
    ///
    /// Fences have no order, so a late message brings an old one back. The peer then probes us.
    fn meet(&mut self, seat: Seat, term: Term, fence: u32) -> bool {
        if term > self.peer_term {
            self.incoming = None;
        }
        let is_new = (term, fence) != (self.peer_term, self.peer_fence);
        (self.seat, self.peer_term, self.peer_fence) = (seat, term, fence);
        is_new || !self.is_open()
    }

    /// Returns the frame if it is the next in order.
    fn take(&mut self, frame: Frame, mut reply: impl FnMut(Seat, LinkMessage)) -> Option<Frame> {
        self.incoming.take_if(|(number, _)| {
            *number < frame.link || (planted::bug("no-fence-by-link") && *number > frame.link)
        });
        let (number, next) = self.incoming.get_or_insert((frame.link, 0));
        if (frame.link, frame.sequence) == (*number, *next) {
            *next = next.saturating_add(1);
            return Some(frame);
        }
        if frame.link == *number && frame.sequence > *next {
            reply(self.seat, LinkMessage::Broken(frame.term, frame.link));
        }
        None
    }
}
