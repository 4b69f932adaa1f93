//! Stepping down without reverting anything.
//!
//! The leader stops speculating, serves the other tiers until all that it has acknowledged as
//! instant has committed, and only then lets consensus move. Whatever is uncommitted at that moment
//! has not been acknowledged, and its clients send it again to the successor.

use std::time::Instant;

use tollgate_wire::{Refusal, Seat};

use crate::Log;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Staying,
    /// To this seat, or to the best.
    Draining(Option<Seat>),
    Leaving,
}

pub(crate) struct Handover {
    seat: Seat,
    seats: u8,
    stage: Stage,
}

impl Handover {
    pub fn new(seat: Seat, seats: u8) -> Self {
        Self { seat, seats, stage: Stage::Staying }
    }

    pub fn check_seat(&self, to: Option<Seat>) -> Result<(), Refusal> {
        match to {
            Some(to) if to >= self.seats => Err(Refusal::Invalid(format!("there is no seat {to}"))),
            Some(_) | None => Ok(()),
        }
    }

    /// Says whether this has begun a handover.
    pub fn begin(&mut self, to: Option<Seat>) -> bool {
        let begins = self.stage == Stage::Staying && to != Some(self.seat);
        if begins {
            self.stage = Stage::Draining(to);
        }
        begins
    }

    pub fn has_begun(&self) -> bool {
        self.stage != Stage::Staying
    }

    pub fn allows_instant(&self) -> bool {
        !self.has_begun() || planted::bug("hand-over-while-speculating")
    }

    /// Goes on once no instant transfer is `uncommitted`. Says whether consensus has been given work.
    pub fn poll(&mut self, now: Instant, uncommitted: u32, log: &mut dyn Log) -> bool {
        match self.stage {
            Stage::Draining(to)
                if uncommitted == 0 || planted::bug("hand-over-without-draining") =>
            {
                log.hand_over(now, to);
                self.stage = Stage::Leaving;
                return true;
            }
            // Nobody took over.
            Stage::Leaving if !log.is_handing_over() => self.stage = Stage::Staying,
            Stage::Staying | Stage::Draining(_) | Stage::Leaving => {}
        }
        false
    }
}
