//! Passing a router's orders on to the routers of a cluster that has more shards.

use std::time::Instant;

use tollgate_ledger::{ShardId, ShardMap};
use tollgate_wire::{Reach, Request};

use super::{Action, Job, Order, Route, Router, Tag};
use crate::{Effect, Error, ErrorKind};

impl Order {
    /// Where an order for `shard` belongs once the shards have been doubled to those of `map`. None if it was
    /// about that whole shard, or about wallets that are now apart, since one half would give part of an answer.
    pub fn shard_after_doubling(&self, shard: ShardId, map: ShardMap) -> Option<ShardId> {
        let wallets = match (&self.request, self.request.needs().reach) {
            _ if matches!(self.route, Route::Seat(_)) => return Some(shard),
            (Request::Run(request), _) => return Some(request.run.shard(map)),
            // Any order that it has not yet carried out is safe to send again.
            (Request::Reshard(_), _) | (_, Reach::Nothing) => return Some(shard),
            // Its reader must know which shard numbers the events.
            (Request::Feed { .. }, _) | (_, Reach::ReadAll | Reach::Everything) => return None,
            (_, Reach::ChangeForRun(&wallet, _)) => return Some(map.shard_of(wallet)),
            (_, Reach::Read(wallets) | Reach::Change(wallets)) => wallets,
        };
        let mut homes = wallets.iter().map(|&wallet| map.shard_of(wallet));
        let first = homes.next().unwrap_or(shard);
        homes.all(|home| home == first).then_some(first)
    }
}

impl Router {
    /// Ends this router, whose connections must be dropped unread. `successors` has one new router for each
    /// shard of `map`. They take its orders with all that is known of them, or fail those as
    /// [`Resharded`](ErrorKind::Resharded) that have [no place](Order::shard_after_doubling). Poll them next.
    pub fn bequeath(mut self, map: ShardMap, successors: &mut [impl AsMut<Self>]) {
        self.jobs.recall();
        let mut jobs = self.jobs.remove_all(|_| true);
        jobs.sort_unstable_by_key(|job| job.arrival);
        let is_report = |it: &Action| matches!(it, Action::Progress(..) | Action::Reply(..));
        let own = usize::from(self.shard);
        successors[own].as_mut().actions.extend(self.actions.into_iter().filter(is_report));
        for job in jobs {
            match job.order.shard_after_doubling(self.shard, map) {
                None => successors[own].as_mut().fail_as_outdated(&job),
                Some(shard) => successors[usize::from(shard)].as_mut().adopt(job),
            }
        }
    }

    /// Keeps its circuit breaker closed for a while, since its shard has just been made by a doubling.
    pub fn await_first_leader(&mut self, now: Instant) {
        self.breaker.iter_mut().for_each(|breaker| breaker.await_first_leader(now));
    }

    /// Takes an order that has no place, since it was made for fewer shards.
    pub fn refuse_outdated(&mut self, now: Instant, tag: Tag, order: Order) {
        self.fail_as_outdated(&Job::new(tag, 0, order, now));
    }

    fn fail_as_outdated(&mut self, job: &Job) {
        let effect = if job.in_doubt { Effect::Unknown } else { Effect::None };
        self.fail(job, Error { kind: ErrorKind::Resharded, effect });
    }

    fn adopt(&mut self, mut job: Job) {
        self.arrivals += 1;
        (job.arrival, job.awaited_shard) = (self.arrivals, None);
        let route = job.order.route;
        let slot = self.jobs.add(job);
        if let Route::Seat(seat) = route {
            self.send(slot, seat, |_, call| Some(call));
        }
    }
}

impl AsMut<Self> for Router {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}
