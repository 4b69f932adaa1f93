//! Holds each message until what it promises is on disk.
//!
//! Nothing else waits, or a slow disk would look like a dead replica. Only a vote, an answer that
//! vouches for new entries, a report's word that a seat has changed hands, and the word to vacate a seat
//! are promises.
//!
//! Of the messages of one kind that wait for the same write and go to the same seat, only one is
//! kept. That saves packets, and bounds the queue by the writes in flight when a disk stalls.

use std::mem::discriminant;

use crate::Seat;
use crate::message::{Body, Outcome};
use crate::writer::Writer;

/// What must be durable before a message may leave.
#[derive(Clone, Copy)]
pub(crate) enum After {
    Nothing,
    /// Who holds our seat, and who holds the receiver's.
    Holders,
    Everything,
}

#[derive(Default)]
pub(crate) struct Outbox {
    fresh: Vec<(After, Seat, Body)>,
    parked: Vec<Parked>,
    /// Those about to leave. It is kept only for its buffer.
    free: Vec<Parked>,
}

struct Parked {
    write: u64,
    to: Seat,
    body: Body,
}

impl Outbox {
    pub fn send(&mut self, after: After, to: Seat, body: Body) {
        self.fresh.push((after, to, body));
    }

    /// Drops what was meant for the process that held `seat` until now.
    pub fn forget(&mut self, seat: Seat) {
        self.fresh.retain(|(_, to, _)| *to != seat);
        self.parked.retain(|parked| parked.to != seat);
    }

    /// Emits all that may leave. The writer must just have been flushed.
    pub fn release(&mut self, own: Seat, writer: &Writer, mut emit: impl FnMut(Seat, Body)) {
        for (after, to, body) in self.fresh.drain(..) {
            let write = match after {
                // Of the answers to several appends, one is enough.
                After::Nothing if matches!(body, Body::Ack(_)) => 0,
                After::Nothing => {
                    emit(to, body);
                    continue;
                }
                After::Holders => writer.holder_write(own).max(writer.holder_write(to)),
                After::Everything => writer.issued(),
            };
            park(&mut self.parked, Parked { write, to, body });
        }
        if self.parked.is_empty() {
            return;
        }
        for parked in self.parked.extract_if(.., |parked| parked.write <= writer.synced()) {
            park(&mut self.free, Parked { write: 0, ..parked });
        }
        for parked in self.free.drain(..) {
            emit(parked.to, parked.body);
        }
    }
}

fn park(queue: &mut Vec<Parked>, new: Parked) {
    let alike = |old: &&mut Parked| {
        (old.write, old.to) == (new.write, new.to) && is_same_kind(&old.body, &new.body)
    };
    match queue.iter_mut().rev().find(alike) {
        Some(old) => supersede(&mut old.body, new.body),
        None => queue.push(new),
    }
}

fn is_same_kind(a: &Body, b: &Body) -> bool {
    match (a, b) {
        (Body::Ack(a), Body::Ack(b)) => discriminant(&a.outcome) == discriminant(&b.outcome),
        _ => discriminant(a) == discriminant(b),
    }
}

fn supersede(old: &mut Body, mut new: Body) {
    match (&*old, &mut new) {
        (Body::Ack(old), Body::Ack(new)) if old.term == new.term => {
            new.round = new.round.max(old.round);
            if let (Outcome::Synced(old), Outcome::Synced(new)) = (old.outcome, &mut new.outcome) {
                *new = old.max(*new);
            }
        }
        (Body::Report(old), Body::Report(new)) => new.asking |= old.asking,
        _ => {}
    }
    *old = new;
}
