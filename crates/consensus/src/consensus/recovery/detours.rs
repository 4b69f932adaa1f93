//! Two replicas that cannot reach each other exchange their reports through a third.
//!
//! Without a leader, a claim and a floor need every two replicas to have met. So one broken path would
//! hold up the shard after a reboot, and with it all the shards that wait for its answers.
//!
//! A meeting must keep out the seat's earlier processes. The server sees to that only for a direct one, since
//! it closes the earlier connection. So a process that is met through a third is known by *hearsay*, until it is
//! heard directly. Hearsay replaces a process, or is replaced, only by one that says it *succeeds* that very
//! process. Whoever gets a message that is meant for another in its own seat may say so, since that one ran earlier.
//!
//! If no third reaches both, the caller may find a longer route, which is a *tunnel*. The same rules hold for that.
//! It also carries copies of a log, since the longest may lie at its far end. It never carries a vote or an append.

use std::time::{Duration, Instant};

use super::Consensus;
use crate::entry::BySeat;
use crate::message::{Body, Incarnation, Route, STRANGER};
use crate::{Message, Output, Seat};

#[derive(Default)]
pub(super) struct Detours {
    peers: BySeat<Peer>,
    to_pass_on: Vec<(Seat, Message)>,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    is_hearsay: bool,
    /// The last of our predecessors that it has addressed.
    mistaken_for: Incarnation,
    /// When it last showed that it may need a detour, as by sending one.
    detoured_at: Option<Instant>,
    /// When an answer, and when a greeting, last went to it through others. Each copy may be answered,
    /// so without a pause, twins that keep mistaking each other would multiply them.
    relayed_at: [Option<Instant>; 2],
    /// When a third replica last brought its report.
    heard_through_third_at: Option<Instant>,
}

/// How a message has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    Direct,
    /// Through a third replica of the shard.
    Relayed,
    /// By a route that the caller has found.
    Tunnelled,
}

impl Consensus {
    /// The peers that it needs for a floor, and for so long has heard neither directly nor through a third.
    pub fn missed_peers(&self, time: Duration) -> Vec<Seat> {
        if !self.config.strict || !self.recovery.rejoin.seeks_floor() || self.has_leader() {
            return Vec::new();
        }
        let is_missed = |&seat: &Seat| {
            let relayed_at = self.recovery.detours.peers[usize::from(seat)].heard_through_third_at;
            self.silence(seat) >= time && relayed_at.is_none_or(|at| self.now >= at + time)
        };
        self.roster.seated_peers(&self.config).filter(is_missed).collect()
    }

    /// Takes one of the [detoured](Output::detoured) messages of the process in seat `author`.
    pub fn handle_tunnelled(&mut self, now: Instant, author: Seat, message: Message) {
        let may_be_tunnelled = match &message.body {
            Body::Detour(route, _) => (route.author, route.target) == (author, self.config.seat),
            body => is_copying_log(body),
        };
        if may_be_tunnelled && !self.has_leader() {
            self.receive(now, author, Way::Tunnelled, message);
        }
    }

    /// Whether what comes from `seat`, and names no process, may be taken. If not, it may be from a predecessor
    /// of the one that we have met. A round trip settles that.
    pub fn admits(&mut self, seat: Seat) -> bool {
        let peer = self.recovery.detours.peers.get(usize::from(seat));
        let is_hearsay = peer.is_some_and(|it| it.is_hearsay);
        if is_hearsay {
            self.unsettle();
            self.hail(seat);
        }
        !is_hearsay
    }

    /// Gives a message as its author wrote it, with that one's seat. Gives none if it is for another
    /// seat, or may be from a process that we must no longer hear.
    pub(crate) fn unwrap(
        &mut self,
        now: Instant,
        from: Seat,
        way: Way,
        mut message: Message,
    ) -> Option<(Seat, Way, Message)> {
        let (mut author, mut succeeds) = (from, None);
        match message.body {
            Body::Detour(route, _) if route.target != self.config.seat => {
                if route.author == from && self.is_peer(route.target) && !self.has_leader() {
                    self.recovery.detours.to_pass_on.push((route.target, message));
                }
                return None;
            }
            Body::Detour(route, report) => {
                (author, succeeds) = (route.author, Some(route.succeeds));
                message.body = Body::Report(report);
            }
            _ => {}
        }
        if !self.is_peer(author) || self.roster.is_fenced(author, &message) {
            return None;
        }
        let way = if author == from { way } else { Way::Relayed };
        let met = self.roster.met()[usize::from(author)];
        // One that cannot hear us may have an empty disk, and then does not know that it may send a detour.
        let may_be_deaf = message.to == STRANGER
            && !self.has_leader()
            && now >= self.recovery.started_at + self.config.election_timeout;
        let peer = &mut self.recovery.detours.peers[usize::from(author)];
        if succeeds.is_some() || may_be_deaf {
            peer.detoured_at = Some(now);
        }
        if way == Way::Relayed {
            peer.heard_through_third_at = Some(now);
        }
        if message.to != STRANGER && !self.roster.is_for_us(&message) {
            peer.mistaken_for = message.to;
        }
        if message.from == met {
            peer.is_hearsay &= way != Way::Direct;
        } else if matches!(message.body, Body::Report(_)) {
            let needs_proof = met != STRANGER && (peer.is_hearsay || way != Way::Direct);
            if needs_proof && succeeds != Some(met) {
                self.unsettle();
                self.hail(author);
                return None;
            }
            peer.is_hearsay = way != Way::Direct;
        }
        Some((author, way, message))
    }

    /// Sends the reports among the messages from the `first` on by detours where need be, and adds those of others.
    pub(crate) fn add_detours(&mut self, out: &mut Output, first: usize) {
        let Output { messages, detoured, .. } = out;
        for at in first..messages.len() {
            let (target, message) = &mut messages[at];
            let target = *target;
            if is_copying_log(&message.body) && self.needs_detour(target) {
                detoured.push((target, message.clone()));
            }
            let Body::Report(report) = &message.body else { continue };
            if !self.needs_detour(target) {
                continue;
            }
            let peer = &mut self.recovery.detours.peers[usize::from(target)];
            let route = Route { author: self.config.seat, target, succeeds: peer.mistaken_for };
            let relayed_at = &mut peer.relayed_at[usize::from(report.asking)];
            message.body = Body::Detour(route, report.clone());
            if relayed_at.is_some_and(|at| self.now < at + self.config.heartbeat / 2) {
                continue;
            }
            *relayed_at = Some(self.now);
            let message = message.clone();
            let thirds = self.config.peers().filter(|&it| it != target && !self.is_quiet(it));
            messages.extend(thirds.map(|third| (third, message.clone())));
            detoured.push((target, message));
        }
        let to_pass_on = std::mem::take(&mut self.recovery.detours.to_pass_on);
        if !self.is_halted() {
            messages.extend(to_pass_on);
        }
    }

    /// A replica with an empty disk may not know the version, but a peer's detour shows that all can read one.
    fn needs_detour(&self, seat: Seat) -> bool {
        let peer = self.recovery.detours.peers[usize::from(seat)];
        peer.is_hearsay
            || peer.detoured_at.is_some_and(|at| self.now < at + self.config.election_timeout)
            || (!self.has_leader() && self.is_quiet(seat))
    }

    fn is_quiet(&self, seat: Seat) -> bool {
        self.silence(seat) >= self.config.election_timeout
    }

    /// A leader gives floors and answers other shards without any such meeting.
    pub fn has_leader(&self) -> bool {
        self.role.leads() || (self.leader().is_some() && !self.election.is_leaderless(self.now))
    }
}

fn is_copying_log(body: &Body) -> bool {
    matches!(body, Body::FetchLog { toward: None, .. } | Body::LogChunk(_))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Disk, Position, Recovered};

    fn start(seat: Seat, incarnation: Incarnation, now: Instant) -> Consensus {
        let recovered = Recovered::new(Disk::Founding, Position::default());
        Consensus::new(Config::new(seat, 3), recovered, incarnation, now)
    }

    /// What a process in seat 2 first says to seat 0.
    fn greeting(process: Incarnation, succeeds: Option<Incarnation>, now: Instant) -> Message {
        let (mut sender, mut out) = (start(2, process, now), Output::default());
        sender.poll(now, &mut out);
        out.writes.iter().for_each(|write| sender.handle_synced(write.number));
        sender.poll(now, &mut out);
        let (_, mut message) = out.messages.remove(0);
        if let (Body::Report(report), Some(succeeds)) = (&message.body, succeeds) {
            message.body = Body::Detour(Route { author: 2, target: 0, succeeds }, report.clone());
        }
        message
    }

    /// The predecessor could otherwise bring an entry that no answer to another shard has covered.
    #[test]
    fn a_process_that_is_met_through_a_third_keeps_its_predecessor_out() {
        let now = Instant::now();
        let mut replica = start(0, 1, now);
        let mut hear = |from, process, succeeds| {
            replica.handle_message(now, from, greeting(process, succeeds, now));
            (replica.incarnations()[2], replica.admits(2))
        };
        assert_eq!(hear(1, 21, Some(STRANGER)), (21, false));
        assert_eq!(hear(2, 20, None), (21, false));
        assert_eq!(hear(2, 20, Some(19)), (21, false));
        assert_eq!(hear(1, 20, Some(19)), (21, false));
        assert_eq!(hear(1, 22, Some(21)), (22, false));
        assert_eq!(hear(2, 22, None), (22, true));
        assert_eq!(hear(1, 21, Some(20)), (22, true));
        assert_eq!(hear(1, 23, Some(22)), (23, false));
        assert_eq!(hear(2, 24, Some(23)), (24, true));
    }
}
