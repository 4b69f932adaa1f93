//! Whose word a host passes on to its replicas, and when that must wait for a [file check](file_check).

use std::{mem, sync::Arc, time::Instant};

use tollgate_ledger::Archive;
use tollgate_replica::PeerMessage;
use tollgate_wire::{Cluster, Introduction, Machine, Node};

use super::Host;
use crate::{
    Envelope, Note, Output,
    file_check::{self, FileCheck, Held},
    member::Input,
};

impl<A: Archive> Host<A> {
    /// The input that follows had all been read by `now`. That shows a pause or a partition.
    pub fn note_read(&mut self, now: Instant) {
        self.read_at = now;
    }

    /// Takes a message from a replica on another server.
    pub fn handle_peer(&mut self, from: Node, to: Node, message: Box<PeerMessage>) {
        // Until the next poll, the driver still admits a machine that has just been removed.
        let is_settled = self.disputes.is_empty() && !self.cluster_changed;
        if self.file_check.is_none() && is_settled && self.heard_at == self.read_at {
            return self.pass_on(from, to, message);
        }
        let admitted_by = self.polled_cluster.clone();
        let Some((_, machine, _)) = admitted_by.locate(from) else { return };
        let is_cut = self.members.get(to).is_some_and(|member| member.is_cut_from(from));
        if is_cut || !self.believes(&machine.name) {
            return;
        }
        let must_wait = self.hear(&machine.name) && !message.is_file_check();
        match (self.file_check.as_mut().filter(|_| must_wait), message.answer_to_file_check()) {
            (None, _) => self.pass_on(from, to, message),
            (Some(check), Some((number, file))) if number == check.number => {
                check.note_answer(&machine.name, file, &self.cluster);
            }
            (Some(check), _) => check.hold(Held { from, to, message, admitted_by }),
        }
    }

    /// The server of `peer` has turned us away, and shown its cluster file.
    pub fn handle_refusal(&mut self, peer: Node, theirs: Cluster) {
        let Some((_, machine, _)) = self.polled_cluster.locate(peer) else { return };
        let machine = machine.name.clone();
        if !self.believes(&machine) {
            return;
        }
        let must_wait = self.hear(&machine);
        match self.file_check.as_mut().filter(|_| must_wait) {
            Some(check) => check.note_answer(&machine, Some(&Arc::new(theirs)), &self.cluster),
            None => self.handle_cluster(&theirs),
        }
    }

    /// Whether what `machine` says may be handed on.
    fn believes(&self, machine: &str) -> bool {
        let is_disputed = self.disputes.as_flattened().iter().any(|it| it == machine);
        !is_disputed && !self.cluster.has_removed(machine)
    }

    /// Begins a file check if `machine` ends a silence. Says whether its word must wait for one.
    fn hear(&mut self, machine: &str) -> bool {
        if machine == self.machine {
            return false;
        }
        let now = self.read_at;
        if now > mem::replace(&mut self.heard_at, now) + file_check::silence(&self.cluster) {
            // To prolong one instead would make a server deaf for as long as its turns are that slow.
            self.end_file_check();
            self.file_checks += 1;
            let replicas = self.members.nodes();
            let check =
                FileCheck::new(now, self.file_checks, &self.cluster, &self.machine, &replicas);
            self.file_check = Some(check);
        }
        self.file_check.is_some()
    }

    pub(super) fn poll_file_check(&mut self, now: Instant, out: &mut Output) {
        let Some(check) = &mut self.file_check else { return };
        let Some(asked) = check.poll(now, &self.cluster) else { return self.end_file_check() };
        for to in asked {
            let of_its_shard = self.members.iter().find(|it| it.replica.node().shard == to.shard);
            if let Some(member) = of_its_shard.or_else(|| self.members.iter().next())
                && !member.is_cut_from(to)
            {
                let message = PeerMessage::file_check(check.number, self.cluster_digest);
                out.peers.push(Envelope { from: member.replica.node(), to, message });
            }
        }
    }

    fn end_file_check(&mut self) {
        let Some(mut check) = self.file_check.take() else { return };
        check.retain_answers(|machine| self.believes(machine));
        self.disputes.extend(check.disputes());
        check.believed_files().for_each(|file| self.handle_cluster(file));
        for [one, other] in &self.disputes {
            tracing::error!(
                "machines {one} and {other} each say that the other has been removed, so neither is \
                 heard; if no third machine settles that, restart this one with the latest cluster file"
            );
        }
        for Held { from, to, message, admitted_by } in check.held {
            if admitted_by.locate(from).is_some_and(|(_, on, _)| self.believes(&on.name))
                && !self.cluster.has_moved(from, &admitted_by)
            {
                self.pass_on(from, to, message);
            }
        }
        check.newcomers.retain(|_, newcomer| self.believes(&newcomer.placement.machine));
        check.newcomers.values().for_each(|newcomer| self.introduce(newcomer));
    }

    /// A caller says that it holds a seat by a move that this host has not heard of.
    pub fn handle_newcomer(&mut self, newcomer: &Introduction) {
        if !self.believes(&newcomer.placement.machine) {
            return;
        }
        // A rumour is no machine's word, and is believed only by a replica's own log.
        let must_wait = !newcomer.is_rumour() && self.hear(&newcomer.placement.machine);
        match self.file_check.as_mut().filter(|_| must_wait) {
            Some(check) => _ = check.newcomers.insert(newcomer.node, newcomer.clone()),
            None => self.introduce(newcomer),
        }
    }

    /// A machine without seats says where it is now. It repeats that until it has been heard.
    pub fn handle_seatless(&mut self, machine: Machine, version: u32) {
        if self.believes(&machine.name)
            && let Some(next) = self.cluster.with_seatless(machine, version)
        {
            self.handle_cluster(&next);
        }
    }

    fn introduce(&mut self, newcomer: &Introduction) {
        self.introduce_to_members(newcomer);
        self.tell_siblings(&Note::Newcomer(Box::new(newcomer.clone())));
    }

    pub(super) fn introduce_to_members(&mut self, newcomer: &Introduction) {
        for node in self.members.nodes() {
            self.members.deliver(node, Input::Newcomer(Box::new(newcomer.clone())));
        }
    }
}
