//! The hub: a leader that polls all the others once, on behalf of everyone who has asked it to.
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

use serde::{Deserialize, Serialize};
use tollgate_ledger::{ShardId, Term, WalletId};

use super::{REPLY_TIMEOUT, RollCall};

/// A decline waits for up to the gap between two polls, out of its 20 ms. The gap bounds the hub's
/// work, which is a frame for each shard and at least a packet for each machine.
const GAP_MIN: Duration = Duration::from_millis(3);
const GAP_EACH_SHARD: Duration = Duration::from_micros(50);
const GAP_EACH_MACHINE: Duration = Duration::from_micros(125);

/// A call by way of the hub.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::leader) struct PollRequest {
    pub call: RollCall,
    pub wallets: Vec<WalletId>,
}

/// The hub's question: is any of your money on its way to one of these wallets?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::leader) struct Poll {
    pub number: u64,
    /// The calls that it serves, by the caller's shard.
    pub calls: Vec<(ShardId, RollCall)>,
    /// The wallets that those calls name, in order.
    pub wallets: Vec<WalletId>,
}

impl Poll {
    pub fn names(&self, wallet: WalletId) -> bool {
        self.wallets.binary_search(&wallet).is_ok()
    }

    /// Whether it serves anybody but `shard` itself.
    pub fn concerns(&self, shard: ShardId) -> bool {
        self.calls.iter().any(|&(caller, _)| caller != shard)
    }
}

/// A leader's word that nothing is on its way to the wallets in a poll.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::leader) struct PollReply {
    pub number: u64,
    /// The callers for which that is not so. It has answered those directly.
    pub except: Vec<ShardId>,
}

/// What a poll has found out for one call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::leader) struct PollResult {
    pub call: RollCall,
    /// By shard: the term of the leader that has nothing on its way to the call's wallets.
    pub clear: Vec<Option<Term>>,
}

pub(in crate::leader) struct Hub {
    /// The latest request of each caller since the last poll began. It covers the earlier ones.
    requests: BTreeMap<ShardId, PollRequest>,
    last_number: u64,
    gap: Duration,
    next_poll: Instant,
    timeout: Duration,
    /// The polls under way, oldest first.
    open: VecDeque<OpenPoll>,
    /// By shard: whether it has let a poll time out, and has not replied since. It is still asked,
    /// but not waited for, so a dead path to the hub delays only the first few polls.
    is_lagging: Vec<bool>,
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
    pub fn new(now: Instant, shards: u16) -> Self {
        Self {
            requests: BTreeMap::new(),
            last_number: 0,
            gap: GAP_MIN,
            next_poll: now,
            timeout: REPLY_TIMEOUT,
            open: VecDeque::new(),
            is_lagging: vec![false; shards.into()],
        }
    }

    /// Spaces its polls for a cluster of so many machines.
    pub fn set_machines(&mut self, machines: usize) {
        let shards = self.is_lagging.len();
        let leading = machines.min(shards);
        let cost = (GAP_EACH_SHARD * shards as u32).max(GAP_EACH_MACHINE * leading as u32);
        self.gap = cost.max(GAP_MIN);
    }

    /// A reply takes a round trip and a read index. Across zones each is about as long as our own read index.
    pub fn set_read_index_time(&mut self, time: Duration) {
        self.timeout = (3 * time).clamp(REPLY_TIMEOUT, 2 * REPLY_TIMEOUT);
    }

    /// `shard` has a new leader, which has let no poll time out.
    pub fn expect_back(&mut self, shard: ShardId) {
        self.is_lagging[usize::from(shard)] = false;
    }

    pub fn request(&mut self, caller: ShardId, request: PollRequest) {
        self.requests.insert(caller, request);
    }

    /// Begins a poll if one is due. It is to be sent to each shard that it concerns and that
    /// `can_reach`.
    pub fn begin(
        &mut self,
        now: Instant,
        can_reach: impl Fn(ShardId) -> bool,
    ) -> Option<Arc<Poll>> {
        if self.requests.is_empty() || now < self.next_poll {
            return None;
        }
        self.last_number += 1;
        self.next_poll = now + self.gap;
        let requests = std::mem::take(&mut self.requests);
        let calls = requests.iter().map(|(&caller, it)| (caller, it.call)).collect();
        let mut wallets: Vec<_> = requests.values().flat_map(|it| &it.wallets).copied().collect();
        wallets.sort_unstable();
        let poll = Arc::new(Poll { number: self.last_number, calls, wallets });

        let replies = (0..).zip(&self.is_lagging).map(|(shard, &is_lagging)| {
            let is_awaited = !is_lagging && poll.concerns(shard) && can_reach(shard);
            if is_awaited { Reply::Awaited } else { Reply::NotAwaited }
        });
        let (replies, deadline) = (replies.collect(), now + self.timeout);
        self.open.push_back(OpenPoll { poll: poll.clone(), deadline, replies });
        Some(poll)
    }

    /// Takes the reply of the leader of this shard and term.
    pub fn take_reply(&mut self, (shard, term): (ShardId, Term), reply: PollReply) {
        self.is_lagging[usize::from(shard)] = false;
        if let Some(open) = self.open.iter_mut().find(|open| open.poll.number == reply.number) {
            open.replies[usize::from(shard)] = Reply::Given { term, except: reply.except };
        }
    }

    /// Ends the polls that are complete or overdue. Gives their results, each with its caller.
    pub fn finish(&mut self, now: Instant) -> Vec<(ShardId, PollResult)> {
        let mut results = Vec::new();
        let is_over = |open: &mut OpenPoll| {
            now >= open.deadline || !open.replies.iter().any(|it| matches!(it, Reply::Awaited))
        };
        while let Some(OpenPoll { poll, replies, .. }) = self.open.pop_front_if(is_over) {
            for (is_lagging, reply) in self.is_lagging.iter_mut().zip(&replies) {
                *is_lagging |= matches!(reply, Reply::Awaited);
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
                (caller, PollResult { call, clear: clear.collect() })
            }));
        }
        results
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let begin = (!self.requests.is_empty()).then_some(self.next_poll);
        begin.into_iter().chain(self.open.front().map(|open| open.deadline)).min()
    }
}
