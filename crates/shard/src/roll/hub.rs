//! The hub of a process with one replica: a leader that polls all the others on its links, once,
//! on behalf of everyone who has asked it to.
//!
//! A poll serves only the requests that arrived before it began, so each reply is made after each
//! of those calls. Polls overlap, so a long round trip adds no queueing.
//!
//! Any leader acts as a hub for whoever asks it, even one that has been deposed, because it only
//! passes on what others have said. Its callers ask directly whoever it could not vouch for.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_ledger::{ShardId, Term};

use crate::peer::{
    Peers,
    attendance::REPLY_TIMEOUT,
    message::{Poll, PollReply, PollRequest, PollResult},
};

/// A decline waits for up to the gap between two polls, out of its 20 ms. The gap bounds the hub's
/// work, which is a frame for each shard and at least a packet for each machine.
const GAP_MIN: Duration = Duration::from_millis(3);
const GAP_EACH_SHARD: Duration = Duration::from_micros(50);
const GAP_EACH_MACHINE: Duration = Duration::from_micros(125);

pub(super) struct Hub {
    /// The latest request of each caller since the last poll began. It covers the earlier ones.
    requests: BTreeMap<ShardId, PollRequest>,
    last_number: u64,
    gap: Duration,
    next_poll: Instant,
    timeout: Duration,
    /// The polls under way, oldest first.
    open: VecDeque<OpenPoll>,
}

struct OpenPoll {
    poll: Arc<Poll>,
    deadline: Instant,
    /// By shard.
    replies: Vec<Reply>,
}

#[derive(Clone)]
enum Reply {
    Awaited,
    NotAwaited,
    Given { term: Term, except: Vec<ShardId> },
}

impl Hub {
    pub fn new(now: Instant) -> Self {
        Self {
            requests: BTreeMap::new(),
            last_number: 0,
            gap: GAP_MIN,
            next_poll: now,
            timeout: REPLY_TIMEOUT,
            open: VecDeque::new(),
        }
    }

    /// Spaces its polls for a cluster of so many shards and machines.
    pub fn set_machines(&mut self, shards: usize, machines: usize) {
        let leading = machines.min(shards);
        let cost = (GAP_EACH_SHARD * shards as u32).max(GAP_EACH_MACHINE * leading as u32);
        self.gap = cost.max(GAP_MIN);
    }

    /// A reply takes a round trip and a read index. Across zones each is about as long as our own read index.
    pub fn set_read_index_time(&mut self, time: Duration) {
        self.timeout = (3 * time).clamp(REPLY_TIMEOUT, 2 * REPLY_TIMEOUT);
    }

    pub fn request(&mut self, caller: ShardId, request: PollRequest) {
        self.requests.insert(caller, request);
    }

    /// Begins a poll if one is due. It is to be sent to each shard that it concerns.
    pub fn begin(&mut self, now: Instant, peers: &Peers) -> Option<Arc<Poll>> {
        if self.requests.is_empty() || now < self.next_poll {
            return None;
        }
        self.last_number += 1;
        self.next_poll = now + self.gap;
        let requests = std::mem::take(&mut self.requests);
        let requests = requests.iter().map(|(&caller, request)| (caller, request));
        let poll = Arc::new(Poll::of(self.last_number, requests));

        let replies = (0..peers.shard_count()).map(|shard| {
            let peer = peers.get(shard);
            let is_awaited =
                poll.concerns(shard) && peer.link.is_open() && !peer.attendance.is_lagging();
            if is_awaited { Reply::Awaited } else { Reply::NotAwaited }
        });
        let (replies, deadline) = (replies.collect(), now + self.timeout);
        self.open.push_back(OpenPoll { poll: poll.clone(), deadline, replies });
        Some(poll)
    }

    /// Takes the reply of the leader of this shard and term.
    pub fn take_reply(
        &mut self,
        peers: &mut Peers,
        (shard, term): (ShardId, Term),
        reply: PollReply,
    ) {
        peers.get_mut(shard).attendance.set_lagging(false);
        if let Some(open) = self.open.iter_mut().find(|open| open.poll.number == reply.number) {
            open.replies[usize::from(shard)] = Reply::Given { term, except: reply.except };
        }
    }

    /// Ends the polls that are complete or overdue. Gives their results, each with its caller.
    pub fn finish(&mut self, now: Instant, peers: &mut Peers) -> Vec<(ShardId, PollResult)> {
        let mut results = Vec::new();
        let is_over = |open: &mut OpenPoll| {
            now >= open.deadline || !open.replies.iter().any(|it| matches!(it, Reply::Awaited))
        };
        while let Some(OpenPoll { poll, replies, .. }) = self.open.pop_front_if(is_over) {
            for (shard, _) in (0..).zip(&replies).filter(|(_, it)| matches!(it, Reply::Awaited)) {
                peers.get_mut(shard).attendance.set_lagging(true);
            }
            results.extend(poll.calls.iter().map(|&(caller, call)| {
                let clear = replies.iter().map(|reply| match reply {
                    Reply::Given { term, .. } if planted::bug("hub-drops-exceptions") => {
                        Some(*term)
                    }
                    Reply::Given { term, except } => (!except.contains(&caller)).then_some(*term),
                    _ if planted::bug("hub-vouches-for-silence") => Some(Term::MAX),
                    Reply::Awaited | Reply::NotAwaited => None,
                });
                (caller, PollResult::new(call, clear.collect()))
            }));
        }
        results
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let begin = (!self.requests.is_empty()).then_some(self.next_poll);
        begin.into_iter().chain(self.open.front().map(|open| open.deadline)).min()
    }
}
