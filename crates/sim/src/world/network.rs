//! When a frame arrives, if it does.
//!
//! Each path delivers in order, as a connection would. Between replicas, bad weather also loses,
//! repeats and overtakes frames, which is more than TCP does and no more than replicas must bear.

use std::ops::{BitOr, Not};

use super::{ServerIndex, Shape};
use crate::{
    agenda::{Micros, SECOND},
    dice::Dice,
    fuzz,
};

/// The clients share the last end, and servers have the others.
pub const CLIENTS: usize = 63;
const ENDS: usize = CLIENTS + 1;

/// The longest that a stray frame is on its way.
const STRAY_MAX: Micros = 2 * SECOND;

/// A set of servers, with or without the clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ends(u64);

impl Ends {
    pub const CLIENTS: Self = Self(1 << CLIENTS);
    /// How many servers a world has room for.
    pub const SERVERS_MAX: usize = CLIENTS;

    pub(super) fn of(servers: impl IntoIterator<Item = ServerIndex>) -> Self {
        Self(servers.into_iter().fold(0, |set, index| set | 1 << index))
    }

    pub(super) fn has(self, end: usize) -> bool {
        self.0 >> end & 1 == 1
    }
}

impl BitOr for Ends {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for Ends {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

/// The chance of each mishap, for each frame.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weather {
    pub loss: f64,
    pub repeat: f64,
    /// It leaves its path's order, and may be very late.
    pub stray: f64,
    /// It is late, and so is all that follows it.
    pub delay: f64,
    /// Its bytes are changed. No promise covers this, and only fuzzing does it.
    pub garble: f64,
}

/// Keeps frames from passing one way, for a time.
pub struct Obstacle {
    pub from: Ends,
    pub to: Ends,
    pub until: Micros,
    /// Whether they are held up until then, and not lost.
    pub stalls: bool,
}

pub struct Network {
    latency: Micros,
    loss: f64,
    dice: Dice,
    pub obstacles: Vec<Obstacle>,
    /// And until when.
    pub weather: (Weather, Micros),
    /// The longest that a frame which kept its order has been on its way between replicas.
    pub longest_delay: Micros,
    /// By sender and receiver: when the last frame arrives.
    last_arrival: Vec<Micros>,
}

impl Network {
    pub fn new(&Shape { latency, loss, .. }: &Shape, dice: Dice) -> Self {
        let last_arrival = vec![0; ENDS * ENDS];
        Self {
            latency,
            loss,
            dice,
            obstacles: Vec::new(),
            weather: Default::default(),
            longest_delay: 0,
            last_arrival,
        }
    }

    pub fn is_calm(&self, now: Micros) -> bool {
        self.weather.1 <= now && self.obstacles.iter().all(|obstacle| obstacle.until <= now)
    }

    pub fn is_open(&self, now: Micros, from: usize, to: usize) -> bool {
        !self.obstacles.iter().any(|it| now < it.until && it.from.has(from) && it.to.has(to))
    }

    /// When the last frame that is on its way between replicas arrives, leaving out strays.
    pub fn last_arrival(&self) -> Micros {
        self.last_arrival.iter().copied().max().unwrap_or(0)
    }

    /// When something sent now on a connection arrives, unless the path is cut.
    pub fn arrival(&mut self, now: Micros, from: usize, to: usize) -> Option<Micros> {
        self.obstacles.retain(|obstacle| now < obstacle.until);
        let mut leaves = now;
        for obstacle in self.obstacles.iter().filter(|it| it.from.has(from) && it.to.has(to)) {
            leaves = leaves.max(obstacle.stalls.then_some(obstacle.until)?);
        }
        if self.dice.chance(self.weather(now).delay) {
            leaves += self.dice.scale(self.latency..SECOND / 4);
        }
        Some(leaves + self.dice.within(self.latency..2 * self.latency))
    }

    /// When the copies of a frame between two servers arrive. There may be none, one or two.
    pub fn carry(
        &mut self,
        now: Micros,
        from: ServerIndex,
        to: ServerIndex,
        distance: Micros,
    ) -> [Option<Micros>; 2] {
        let weather = self.weather(now);
        let Some(arrival) = self.arrival(now, from, to) else { return [None, None] };
        let arrival = arrival + distance;
        let first = if self.dice.chance(weather.loss.max(self.loss)) {
            None
        } else if self.dice.chance(weather.stray) {
            Some(arrival + self.stray())
        } else {
            let last = &mut self.last_arrival[from * ENDS + to];
            *last = arrival.max(*last);
            self.longest_delay = self.longest_delay.max(*last - now);
            Some(*last)
        };
        [first, self.dice.chance(weather.repeat).then(|| arrival + self.stray())]
    }

    /// Garbles a frame, if the weather does.
    pub fn garble(&mut self, now: Micros, frame: &mut Vec<u8>) {
        if self.dice.chance(self.weather(now).garble) {
            fuzz::garble(frame, &mut self.dice);
        }
    }

    fn stray(&mut self) -> Micros {
        self.dice.scale(self.latency..STRAY_MAX)
    }

    fn weather(&self, now: Micros) -> Weather {
        if now < self.weather.1 { self.weather.0 } else { Weather::default() }
    }
}
