//! An ordered stream to one other shard's leader, over a network that promises nothing.
//!
//! A link is named by its sender's term and a number, and is addressed to one term of the receiver.
//! Its frames are numbered, and the receiver takes them only in order. Nothing is ever sent again:
//! after a gap the sender opens a new link, whose first frame says all that still matters.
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

use super::exchange::Item;

/// The pause between hellos. It grows each time that all the seats have been tried in vain.
const HELLO_PAUSE: Duration = Duration::from_millis(40);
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
    pub(super) term: Term,
    pub(super) link: u64,
    pub(super) to_term: Term,
    /// The sender's fence, and the last that it has heard of from the receiver.
    #[serde(with = "postcard::fixint::le")]
    pub(super) fence: u32,
    #[serde(with = "postcard::fixint::le")]
    pub(super) to_fence: u32,
    pub(super) sequence: u64,
    /// An index that the sender has committed.
    pub(super) committed: u64,
    /// The last checkpoint that the sender has cut.
    pub(super) checkpoint: u64,
    pub(super) items: Vec<Item>,
}

/// What to do about a message.
#[derive(Default)]
pub(super) struct Reaction {
    /// The peer has a leader that we had not heard from.
    pub is_new_term: bool,
    /// Open a new link to the peer.
    pub open: bool,
    /// Show the peer that our link is there.
    pub probe: bool,
    pub reply: Option<(Seat, LinkMessage)>,
    /// The peer's next frame.
    pub frame: Option<Frame>,
}

/// Both directions between this leader and one other shard.
pub(super) struct Link {
    /// The peer's highest term known.
    peer_term: Term,
    /// Its leader or, while we look for that, where the next hello goes.
    pub seat: Seat,
    seats: u8,
    /// The number of our latest link.
    pub number: u64,
    state: State,
    /// The number of the peer's latest link, and of the frame that must come next.
    incoming: Option<(u64, u64)>,
    /// It changes with each of the peer's inquiries that we answer. With the last of those.
    pub fence: u32,
    inquiry: Option<u64>,
    /// The last processes of the peer for which it has changed on a third shard's word.
    processes: Option<u64>,
    peer_fence: u32,
}

enum State {
    Seeking { hello_at: Instant, hellos: u32 },
    Open { next_frame: u64 },
}

impl Link {
    pub fn new(now: Instant, peer_term: Term, seats: u8) -> Self {
        let state = State::Seeking { hello_at: now, hellos: 0 };
        Self {
            peer_term,
            seat: 0,
            seats,
            number: 0,
            state,
            incoming: None,
            fence: 0,
            inquiry: None,
            processes: None,
            peer_fence: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    pub fn peer_term(&self) -> Term {
        self.peer_term
    }

    /// The number of the peer's latest link.
    pub fn incoming(&self) -> Option<u64> {
        self.incoming.map(|(number, _)| number)
    }

    /// Gives our link up, and looks for the peer's leader, starting at the next seat.
    pub fn seek(&mut self, now: Instant) {
        if self.is_open() {
            self.state = State::Seeking { hello_at: now, hellos: 1 };
        }
    }

    /// Takes no more of the peer's present link.
    pub fn distrust(&mut self) {
        if let Some((_, next)) = &mut self.incoming {
            *next = u64::MAX;
        }
    }

    /// Takes no frame that was sent before now, unless this inquiry has been answered before.
    pub fn raise_fence(&mut self, inquiry: u64) {
        let is_new = self.inquiry.replace(inquiry) != Some(inquiry);
        self.fence = self.fence.wrapping_add(is_new.into());
    }

    /// Takes no frame that was sent before these processes of the peer had all started.
    pub fn fence_out_predecessors(&mut self, processes: u64) {
        let is_new = self.processes.replace(processes) != Some(processes);
        self.fence = self.fence.wrapping_add(is_new.into());
    }

    pub fn hello_at(&self) -> Option<Instant> {
        match self.state {
            State::Seeking { hello_at, .. } => Some(hello_at),
            State::Open { .. } => None,
        }
    }

    /// The seat to send a hello to, if it is time to.
    pub fn poll_hello(&mut self, now: Instant) -> Option<Seat> {
        let State::Seeking { hello_at, hellos } = &mut self.state else { return None };
        (now >= *hello_at).then(|| {
            if *hellos > 0 {
                self.seat = (self.seat + 1) % self.seats;
            }
            *hellos += 1;
            *hello_at =
                now + HELLO_PAUSE * hellos.div_ceil(self.seats.into()).min(HELLO_PAUSE_STEPS_MAX);
            self.seat
        })
    }

    /// Wraps items as the next frame of our link.
    pub fn frame(
        &mut self,
        (term, committed): (Term, u64),
        checkpoint: u64,
        items: Vec<Item>,
    ) -> Frame {
        let State::Open { next_frame } = &mut self.state else { unreachable!("no link is open") };
        let sequence = std::mem::replace(next_frame, *next_frame + 1);
        let (link, to_term) = (self.number, self.peer_term);
        let (fence, to_fence) = (self.fence, self.peer_fence);
        Frame { term, link, to_term, fence, to_fence, sequence, committed, checkpoint, items }
    }

    /// Takes a message from one of the peer's seats. `term` is our own.
    pub fn handle(
        &mut self,
        now: Instant,
        term: Term,
        from: Seat,
        message: LinkMessage,
    ) -> Reaction {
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
                    self.take(frame, &mut reaction);
                } else if frame.to_term == term {
                    reaction.probe = !reaction.open;
                }
            }
            LinkMessage::Hello(..) | LinkMessage::Frame(_) => {
                reaction.reply = Some((from, LinkMessage::Outdated(self.peer_term)));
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
                    reaction.reply = Some((leader, LinkMessage::Hello(term, Some(self.fence))));
                }
            }
            _ => {}
        }
        reaction.is_new_term = self.peer_term > known_term;
        if reaction.open {
            self.number += 1;
            self.state = State::Open { next_frame: 0 };
        }
        reaction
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

    fn take(&mut self, frame: Frame, reaction: &mut Reaction) {
        self.incoming.take_if(|(number, _)| {
            *number < frame.link || (planted::bug("no-fence-by-link") && *number > frame.link)
        });
        let (number, next) = self.incoming.get_or_insert((frame.link, 0));
        if (frame.link, frame.sequence) == (*number, *next) {
            *next = next.saturating_add(1);
            reaction.frame = Some(frame);
        } else if frame.link == *number && frame.sequence > *next {
            reaction.reply = Some((self.seat, LinkMessage::Broken(frame.term, frame.link)));
        }
    }
}
