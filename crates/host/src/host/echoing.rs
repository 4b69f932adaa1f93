//! How a host answers pings, and drives its own [rounds](crate::echo).

use std::{mem, time::Instant};

use tollgate_ledger::{Archive, ShardId};
use tollgate_replica::echo::{Echo, EchoInput, EchoMessage, Ping, Poll};
use tollgate_wire::{LoopId, Node};

use super::Host;
use crate::{
    Output,
    member::{Input, contained},
};

impl<A: Archive> Host<A> {
    /// Its leaders share a hub with all others, however few hosts there are.
    #[must_use]
    pub fn with_shared_hub(mut self) -> Self {
        self.rounds.own_poll_hosts_max = 0;
        self
    }

    /// Takes the pings and echoes that have come, before the turns that they may cause.
    pub(super) fn take_echo_messages(&mut self, now: Instant, out: &mut Output) {
        for (from, to, message) in mem::take(&mut self.echo_inbox) {
            match message {
                EchoMessage::Ping(ping) if self.members.get(to).is_some() => {
                    let echo = EchoMessage::Echo(self.answer(&ping));
                    self.send(to, to, from, echo.into(), out);
                }
                EchoMessage::Ping(_) => {}
                EchoMessage::Echo(echo) => {
                    let deliver = |node, input| self.members.deliver(node, Input::Echo(input));
                    self.rounds.take(now, &self.cluster, (from, echo), deliver);
                }
            }
        }
        self.rounds.expire(now, |node, input| self.members.deliver(node, Input::Echo(input)));
        let is_alone = self.id == LoopId::ONLY && self.members.len() < 2;
        self.rounds.set_layout(&self.cluster, (!is_alone).then_some(self.id), self.leaders.len());
        let servers = (!is_alone).then_some(self.cluster.machines.len());
        self.slack.set_layout(self.cluster.shards.len(), servers);
    }

    /// Begins a round, if the turns have asked for one and it is due.
    pub(super) fn begin_round(&mut self, now: Instant, out: &mut Output) {
        let Some(ping) = self.rounds.begin(now, &self.cluster) else { return };
        let own = self.answer(&ping);
        let (from, _) = self.members.views()[0];
        let deliver = |node, input| self.members.deliver(node, Input::Echo(input));
        for target in self.rounds.take_own(now, &self.cluster, own, deliver) {
            let ping = EchoMessage::Ping(Ping { known: target.known, ..ping.clone() });
            self.send(from, from, target.to, ping.into(), out);
        }
    }

    fn answer(&mut self, Ping { round, known, poll }: &Ping) -> Echo {
        let version = self.members.version;
        Echo {
            round: *round,
            version,
            views: (*known != Some(version)).then(|| self.members.views()),
            paying: poll.as_ref().map_or_else(Vec::new, |poll| self.find_payers(poll)),
        }
    }

    /// The leaders that may be paying a polled wallet. Each is told to flush its links.
    fn find_payers(&mut self, poll: &Poll) -> Vec<(Node, ShardId)> {
        let mut paying = Vec::new();
        for &node in &self.leaders {
            let (member, mut calls) = (self.members.get(node).expect("it leads"), Vec::new());
            let search = contained(|| calls = member.replica.calls_paid(poll));
            // A leader whose search has failed vouches for nothing.
            let unvouched = if search.is_ok() { &calls } else { &poll.calls };
            paying.extend(unvouched.iter().map(|&(caller, _)| (node, caller)));
            if !calls.is_empty() {
                self.members.deliver(node, Input::Echo(EchoInput::Flush(calls)));
            }
        }
        paying
    }
}
