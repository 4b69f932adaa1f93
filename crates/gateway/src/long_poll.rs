//! A lookup that waits for a transfer to get further.
//!
//! Its caller may ask to wait for a minute, and during an outage many will. So it waits for a dead
//! shard in the gateway and not at a healthy leader, and only while it holds one of a limited number
//! of places, which only a token that may ask can take. It asks in slices, so that a caller who hangs
//! up leaves nothing behind for long.

use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout_at};
use tollgate_client::{Client, Error, ErrorKind, Outcome};
use tollgate_ledger::{Scope, ShardId, Status, Tier, TransferId};
use tollgate_wire::{Refusal, Request, Ticket};

use crate::{api::Problem, budget::Budget, limits::DEADLINE, tokens};

/// How long a lookup may wait for healthy shards without a place.
const SHORT_WAIT: Duration = Duration::from_secs(1);
/// Between two slices. The gateway may reach a shard that the payer's leader cannot.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct LongPoll<'a> {
    pub client: &'a Client,
    pub id: TransferId,
    pub ticket: Option<Ticket>,
}

/// How one slice of the wait ended.
#[expect(clippy::large_enum_variant, reason = "it is returned, and never kept")]
enum Slice {
    Answered(Result<Outcome, Error>),
    /// The status depends on this shard, which is slow or down.
    WaitsFor(ShardId),
}

impl LongPoll<'_> {
    /// The status once it satisfies `wait`, or as it is when the time is up or no place is free.
    pub async fn run(&self, places: &Budget, wait: Tier, end: Instant) -> Result<Outcome, Problem> {
        let time_left = || end.saturating_duration_since(Instant::now());
        let mut place = None;
        while wait != Tier::Instant && !time_left().is_zero() {
            let slice_max = if place.is_none() { SHORT_WAIT } else { DEADLINE };
            let shard = match self.slice(wait, time_left().min(slice_max)).await {
                Slice::Answered(answer) => match answer.map_err(Problem::from) {
                    Err(problem) if problem.is_transient() => break,
                    answer => return answer,
                },
                Slice::WaitsFor(shard) => shard,
            };
            if place.is_none() {
                // A shard that is down has not checked the token.
                let caller = self.client.with_deadline(time_left().min(DEADLINE));
                place = match tokens::authorize(&caller, self.scope()).await {
                    Ok(()) => places.take(caller.token_id(), 1),
                    Err(problem) if problem.is_transient() => None,
                    Err(problem) => return Err(problem),
                };
            }
            if place.is_none() {
                break;
            }
            let pause = async {
                sleep(RETRY_PAUSE).await;
                self.client.until_reachable(shard).await;
            };
            _ = timeout_at(end.into(), pause).await;
        }
        Ok(self.ask(Tier::Instant, DEADLINE).await?)
    }

    fn scope(&self) -> Scope {
        let (id, ticket) = (self.id.clone(), self.ticket.clone().map(Box::new));
        let lookup = Request::Lookup { id, ticket, wait: Tier::Instant };
        lookup.needs().scope.expect("a lookup takes a token")
    }

    async fn slice(&self, wait: Tier, deadline: Duration) -> Slice {
        let client = self.client;
        // Only an answer names the payee, so during an outage the debit is asked about first.
        if wait == Tier::Safe && !(0..client.shard_count()).all(|shard| client.is_reachable(shard))
        {
            let in_escrow = match self.ask(Tier::Fast, deadline).await {
                Ok(outcome) if outcome.status == Status::Debited => outcome,
                answer => return self.judge(answer),
            };
            let mut shards = in_escrow.unpaid().map(|payee| client.shard_of(payee));
            if let Some(shard) = shards.find(|&shard| !client.is_reachable(shard)) {
                return Slice::WaitsFor(shard);
            }
        }
        self.judge(self.ask(wait, deadline).await)
    }

    fn judge(&self, answer: Result<Outcome, Error>) -> Slice {
        match answer {
            Err(Error { kind: ErrorKind::Deadline | ErrorKind::Unreachable(_), .. }) => {
                Slice::WaitsFor(self.client.shard_of(self.id.wallet))
            }
            Err(Error { kind: ErrorKind::Refused(Refusal::PayeeUnreachable(shard)), .. }) => {
                Slice::WaitsFor(shard)
            }
            answer => Slice::Answered(answer),
        }
    }

    async fn ask(&self, wait: Tier, deadline: Duration) -> Result<Outcome, Error> {
        self.client.with_deadline(deadline).lookup(self.id.clone(), self.ticket.clone(), wait).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 249. Both deadlines run in one router, so a slow machine cannot change their order.
    #[tokio::test]
    async fn a_lookup_without_a_wait_gives_a_slow_shard_its_deadline_only_once() {
        let file = r#"
            id = "ours"
            revision = 1
            machines = [{ name = "a", host = "127.0.0.1", zone = "z", gateway_port = 1 }]
            shards = [{ seats = [{ machine = "a", port = 2 }] }]
        "#;
        let client = Client::new(file.parse().unwrap(), Default::default()).unwrap();
        let lookup = LongPoll { client: &client, id: "1:k".parse().unwrap(), ticket: None };
        let (places, patient) = (Budget::new(1), client.with_deadline(DEADLINE * 3 / 2));
        tokio::select! {
            biased;
            answer = lookup.run(&places, Tier::Instant, Instant::now() + 2 * DEADLINE) => {
                assert!(answer.is_err_and(|problem| problem.is_transient()));
            }
            _ = patient.ask(0, Request::Lots) => panic!("the lookup outlasted its deadline"),
        }
    }
}
