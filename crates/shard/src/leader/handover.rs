//! Stepping down without reverting anything.
//!
//! The leader stops speculating, serves the other tiers until all that it has acknowledged as
//! instant has committed, and only then lets consensus move. Whatever is uncommitted at that moment
//! has not been acknowledged, and its clients send it again to the successor.

use std::time::Instant;

use tollgate_wire::Seat;

use super::Leader;
use crate::Log;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Staying,
    /// To this seat, or to the best.
    Draining(Option<Seat>),
    Leaving,
}

pub(super) struct Handover {
    seat: Seat,
    seats: u8,
    stage: Stage,
}

impl Handover {
    pub fn new(seat: Seat, seats: u8) -> Self {
        Self { seat, seats, stage: Stage::Staying }
    }

    pub fn has_seat(&self, seat: Seat) -> bool {
        seat < self.seats
    }
}

impl Leader {
    pub fn hand_over(&mut self, now: Instant, to: Option<Seat>) {
        let Handover { seat, stage, .. } = &mut self.handover;
        if *stage == Stage::Staying && to != Some(*seat) {
            *stage = Stage::Draining(to);
            if !planted::bug("hand-over-while-speculating") {
                self.speculation.set_willing(false);
            }
            self.rounds.mark_urgent();
            self.stirred = Some(now);
        }
    }

    /// Whether a handover has begun.
    pub fn is_leaving(&self) -> bool {
        self.handover.stage != Stage::Staying
    }

    /// Whether nothing that a client has asked for is uncommitted.
    pub fn is_at_rest(&self) -> bool {
        self.speculation.exposure().count == 0
            && self.waiting.is_empty()
            && self.rounds.is_idle(&self.speculation.effects.ops)
    }

    /// Says whether consensus has been given work.
    pub(super) fn poll_handover(&mut self, now: Instant, log: &mut dyn Log) -> bool {
        match self.handover.stage {
            Stage::Draining(to)
                if self.speculation.exposure().count == 0
                    || planted::bug("hand-over-without-draining") =>
            {
                log.hand_over(now, to);
                self.handover.stage = Stage::Leaving;
                true
            }
            // Nobody took over.
            Stage::Leaving if !log.is_handing_over() => {
                self.handover.stage = Stage::Staying;
                self.speculation.set_willing(true);
                false
            }
            _ => false,
        }
    }
}
