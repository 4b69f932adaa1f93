//! An atomic batch. It is answered whole: with an outcome for every member, or with one problem.

use std::time::Instant;

use futures::future::try_join_all;
use tollgate_client::{Client, Decided};
use tollgate_wire::{Handling, Member};

use crate::{
    api::{BatchResult, BatchResults, Effect, Outcome, Problem},
    submission::Submission,
};

pub async fn answer(client: &Client, members: Vec<Member>) -> Result<BatchResults, Problem> {
    let deadline = Instant::now() + client.deadline();
    let decided = match client.decide_group(members.clone()).await {
        Ok(decided) => decided,
        Err(error) => {
            let conflict = Box::pin(client.explain_group_conflict(&members, &error)).await;
            return Err(Problem::of_group(error, conflict));
        }
    };
    let client = &client.with_deadline(deadline.saturating_duration_since(Instant::now()));
    let outcomes = try_join_all(decided.into_iter().map(|member| follow(client, member))).await?;
    Ok(BatchResults { results: outcomes.into_iter().map(BatchResult::Outcome).collect() })
}

/// Waits for a member to reach its tier, as a transfer of its own would.
async fn follow(client: &Client, member: Decided) -> Result<Outcome, Problem> {
    if let Some(outcome) = member.outcome() {
        return Ok(outcome.into());
    }
    let asking = Submission::new(member.transfer, member.tier, Handling::default(), None)?;
    match Box::pin(asking.send(client).answer(client)).await {
        Ok(outcome) => {
            Ok(Outcome { downgraded: member.downgraded.map(|it| it.name().into()), ..outcome })
        }
        Err(problem) => Err(Problem { effect: Some(Effect::Unknown), ..problem }),
    }
}
