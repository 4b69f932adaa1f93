//! What a leader is lent by the replica that it runs in.

use std::time::Instant;

use tollgate_ledger::{Archive, Books, Cut, TokenId};
use tollgate_wire::{Counters, Node, Refusal, Reply, Response, Seat};

use crate::LinkMessage;

/// What every part of a leader may see during one step, and where its answers and messages go.
pub struct Context<'a> {
    pub now: Instant,
    pub books: &'a Books,
    pub archive: &'a dyn Archive,
    pub counters: &'a mut Counters,
    pub responses: &'a mut Vec<(Session, Response, Haste)>,
    pub network: &'a mut dyn Network,
}

impl Context<'_> {
    pub(crate) fn with_archive<'a>(&'a mut self, archive: &'a dyn Archive) -> Context<'a> {
        let Self { now, books, counters, responses, network, .. } = self;
        Context { now: *now, books, archive, counters, responses, network: *network }
    }

    pub(crate) fn respond(&mut self, caller: Caller, result: Result<Reply, Refusal>, haste: Haste) {
        self.responses.push(caller.response(result, haste));
    }

    /// The same, with the response made in its place.
    #[inline(always)]
    pub(crate) fn respond_with(
        &mut self,
        caller: Caller,
        haste: Haste,
        result: impl FnOnce() -> Result<Reply, Refusal>,
    ) {
        self.responses.extend(std::iter::once_with(|| caller.response(result(), haste)));
    }

    pub(crate) fn answer(&mut self, caller: Caller, result: Result<Reply, Refusal>) {
        self.respond(caller, result, Haste::Now);
    }
}

/// Takes messages for the replicas of other shards. It may lose, repeat or reorder them.
pub trait Network {
    fn send(&mut self, to: Node, message: LinkMessage);
}

impl<M: From<LinkMessage>> Network for Vec<(Node, M)> {
    fn send(&mut self, to: Node, message: LinkMessage) {
        self.push((to, message.into()));
    }
}

/// All that a leader asks of consensus.
pub trait Log {
    /// Appends an entry, and returns its index.
    fn propose(&mut self, entry: Vec<u8>) -> u64;
    /// Asks a majority to confirm that this is still the leader. The answer comes to
    /// [`Leader::handle_read_index`](crate::Leader::handle_read_index), with the same number.
    fn read_index(&mut self, number: u64);
    /// Transfers the leadership to this seat, or to the best.
    fn hand_over(&mut self, now: Instant, to: Option<Seat>);
    /// Nothing may be proposed while this holds.
    fn is_handing_over(&self) -> bool;
}

/// The sums of the books at recent checkpoints, which the replica works out on another thread.
pub trait Sums {
    fn get(&self, checkpoint: u64) -> Option<&Cut>;
    fn is_summing(&self, checkpoint: u64) -> bool;
}

/// A client's connection. Numbers are never reused.
pub type Session = u64;

/// Where a request's responses go, and whose share of the leader it uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller {
    pub session: Session,
    pub request: u64,
    pub token: TokenId,
}

impl Caller {
    /// Addresses a response to this caller.
    pub fn response(
        self,
        result: Result<Reply, Refusal>,
        haste: Haste,
    ) -> (Session, Response, Haste) {
        (self.session, Response { request: self.request, result }, haste)
    }
}

/// How soon a response must leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    /// Somebody is waiting.
    Now,
    /// It may wait a little for other traffic to ride with.
    Soon,
    /// It must wait until the cluster file, as it is now, is on disk. Later responses may overtake it.
    OnceClusterIsSaved,
}

/// Where a test's [`Context`] puts things.
#[cfg(test)]
#[derive(Default)]
pub(crate) struct Sinks {
    counters: Counters,
    responses: Vec<(Session, Response, Haste)>,
    network: Vec<(Node, LinkMessage)>,
}

#[cfg(test)]
impl Sinks {
    pub fn at<'a>(
        &'a mut self,
        now: Instant,
        books: &'a Books,
        archive: &'a dyn Archive,
    ) -> Context<'a> {
        let Self { counters, responses, network } = self;
        Context { now, books, archive, counters, responses, network }
    }
}
