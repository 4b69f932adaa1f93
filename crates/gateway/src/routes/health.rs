//! What the dashboard shows beside the status: the machines, and the latest reverts.

use std::{cmp::Reverse, ops::RangeInclusive, sync::Arc};

use axum::extract::State;
use futures::future::join_all;
use tollgate_client::{Client, Error};
use tollgate_ledger::{Fact, Scope, ShardId, Step};
use tollgate_wire::{Cursor, FeedItem, Refusal, RevertRuns};

use crate::{
    api::{Event, Machines, Place, Problem, Reverts},
    extract::Caller,
    json::Json,
    state::Gateway,
    survey::Survey,
    tokens,
};

/// A shard is read until it has given this many, and an answer has no more.
const REVERTS_MAX: usize = 1_000;

/// See every machine's gateway and certificates
///
/// This gateway looks at the other gateways about twice a second, and at the certificates once a minute,
/// for as long as anybody asks. Needs the `read` scope.
#[utoipa::path(get, path = "/v1/machines", tag = "cluster",
    responses((status = 200, description = "Well or not", body = Machines)))]
pub async fn machines(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
) -> Result<Json<Machines>, Problem> {
    // This checks the token even while no shard has a leader.
    let survey = gateway.everywhere.survey(&client).await?;
    let ca = gateway.certificates.as_ref().map(|it| &it.ca);
    let is_led = (0..client.shard_count()).all(|shard| survey.leader(shard).is_some());
    let machines = gateway.machines.survey(&survey.cluster, ca).await;
    Ok(Json(machines.unless_leaderless(is_led)))
}

/// List the latest reverts
///
/// It gives up to 1,000 of those that a running replica has seen. To miss none, read `/v1/events`
/// with `types=reverted`. Needs the `read` scope.
#[utoipa::path(get, path = "/v1/reverts", tag = "cluster",
    responses((status = 200, description = "Perhaps none", body = Reverts)))]
pub async fn reverts(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
) -> Result<Json<Reverts>, Problem> {
    tokens::authorize(&client, Scope::Read).await?;
    client.across_doublings(|client| latest_reverts(&gateway, client)).await.map(Json)
}

async fn latest_reverts(gateway: &Gateway, client: Client) -> Result<Reverts, Problem> {
    let survey = gateway.everywhere.survey(&client).await?;
    let mut truncated = false;
    let reads = (0..client.shard_count()).map(|shard| {
        let runs = RevertRuns::latest(survey.of_shard(shard).map(|it| &it.counters.reverts));
        truncated |= runs.len() == RevertRuns::MAX || !has_witness(&survey, shard);
        read(&client, shard, runs)
    });
    let (mut events, mut unreachable) = (Vec::new(), Vec::new());
    for (shard, found) in (0..).zip(join_all(reads).await) {
        match found.map_err(Problem::from) {
            Ok(Found { events: found, is_whole }) => {
                events.extend(found);
                truncated |= !is_whole;
                // Without a leader, the replicas that answered may have missed any number of reverts.
                unreachable.extend(survey.leader(shard).is_none().then_some(shard));
            }
            Err(problem) if problem.is_transient() => unreachable.push(shard),
            Err(problem) => return Err(problem),
        }
    }
    events.sort_by_key(|it| Reverse((it.at_ms, it.number)));
    truncated |= events.len() > REVERTS_MAX;
    events.truncate(REVERTS_MAX);
    Ok(Reverts { events, truncated, unreachable })
}

/// Whether some replica has applied the shard's whole history. One that is behind has yet to.
fn has_witness(survey: &Survey, shard: ShardId) -> bool {
    survey.of_shard(shard).any(|it| it.counters.has_applied_all && it.trouble.is_none())
}

struct Found {
    events: Vec<Event>,
    /// False if the shard no longer has some of them.
    is_whole: bool,
}

async fn read(
    client: &Client,
    shard: ShardId,
    runs: Vec<RangeInclusive<u64>>,
) -> Result<Found, Error> {
    let (mut found, mut is_whole) = (Vec::new(), true);
    // The lower half tells of the reverts that both halves have.
    let inherited = if runs.is_empty() { 0 } else { client.forks(shard).await?.inherited() };
    for run in runs {
        // Past every notice, since those could fill a page.
        let notice = (u64::MAX, 0);
        let mut cursor = Cursor {
            event: run.start().saturating_sub(1).max(inherited),
            notice,
            ..Cursor::default()
        };
        while cursor.event < *run.end() {
            let limit = u16::try_from(run.end() - cursor.event).unwrap_or(u16::MAX);
            let feed = match client.feed_up_to(shard, Some(cursor), None, limit).await {
                Err(error)
                    if matches!(
                        error.refusal(),
                        Some(Refusal::Forgotten(..) | Refusal::Store(_))
                    ) =>
                {
                    break;
                }
                // The shard has lost these events since some replica saw them.
                Ok(feed) if feed.cursor.event <= cursor.event => break,
                feed => feed?,
            };
            for item in feed.items {
                let FeedItem::Event(number, event) = item else { continue };
                let place = Place::new(shard, number, &event, &feed.names);
                if let Fact::Transfer { transfer, step: step @ Step::Reverted(..), .. } = event.fact
                {
                    found.push(Event::committed(place, transfer, step, None));
                }
            }
            cursor.event = feed.cursor.event;
        }
        is_whole &= cursor.event >= *run.end();
        if found.len() > REVERTS_MAX {
            break;
        }
    }
    Ok(Found { events: found, is_whole })
}
