//! The two ways to send a transfer, and one form for what comes back by either.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::{OptionFuture, join_all};
use serde::Deserialize;
use smol_str::SmolStr;
use tokio::{sync::mpsc, time::sleep};
use tollgate_client::{self as client, Client, Effect, ErrorKind, HttpAnswer};
use tollgate_ledger::{ShardId, Tier, TransferId};
use tollgate_wire::{Refusal, Ticket};

use super::{
    Clock, Rig,
    gateways::{Answered, Gateways},
    pool::Unanswered,
};
use crate::history::{Failed, Outcome, Sent, Stage, Told, spelling};

/// A flight's slot, and what was heard of it. The lane fills in the call's number.
pub type News = (usize, Result<Told, Failed>);

/// Lookups that nobody is timing leave together, this often for each shard. Sent one by one, they
/// would cost the leaders more packets than the transfers do.
const FOLLOW_UP_GAP_US: u64 = 100_000;

pub struct Via {
    client: Client,
    clock: Clock,
    /// With none, transfers go straight to the leaders.
    gateways: Option<Arc<Gateways>>,
    news: mpsc::UnboundedSender<News>,
}

impl Via {
    pub fn new(rig: &Rig) -> Result<(Self, mpsc::UnboundedReceiver<News>)> {
        let gateways =
            if rig.gateways.is_empty() { None } else { Some(Gateways::new(rig)?.into()) };
        let (news, arrivals) = mpsc::unbounded_channel();
        Ok((Self { client: rig.client.clone(), clock: rig.clock, gateways, news }, arrivals))
    }

    /// Opens its connections, so that no transfer has to wait for a handshake.
    pub async fn connect(&self) {
        let pings = join_all((0..self.client.shard_count()).map(|shard| self.client.ping(shard)));
        tokio::join!(pings, OptionFuture::from(self.gateways.as_deref().map(Gateways::connect)));
    }

    /// Sends a transfer. News of it follows until some is terminal, or a failure.
    pub fn send(&self, slot: usize, sent: Sent) {
        let (clock, news) = (self.clock, self.news.clone());
        let Some(gateways) = self.gateways.clone() else {
            return self.client.submit_with(
                sent.transfer,
                sent.tier,
                sent.downgrade,
                move |step| {
                    let _ = news.send((slot, heard(step.into_result(), clock.now_us())));
                },
            );
        };
        let client = self.client.clone();
        tokio::spawn(async move {
            let shard = client.shard_of(sent.transfer.id.wallet);
            let (answer, ticket) = match post(&gateways, shard, &sent, clock).await {
                Ok((told, ticket)) => (Ok(told), ticket),
                Err((code, no_effect)) => {
                    (Err(Failed { at_us: clock.now_us(), call: 0, code, no_effect }), None)
                }
            };
            let goes_on = answer.as_ref().is_ok_and(|told| !told.outcome.status.is_terminal());
            let _ = news.send((slot, answer));
            if goes_on {
                let phase_us =
                    FOLLOW_UP_GAP_US * u64::from(shard) / u64::from(client.shard_count());
                let due_us = (clock.now_us() + phase_us).next_multiple_of(FOLLOW_UP_GAP_US);
                clock.sleep_until(due_us - phase_us).await;
                let end = follow_up(&client, sent.transfer.id, ticket).await;
                let _ = news.send((slot, heard(end, clock.now_us())));
            }
        });
    }
}

fn heard(result: Result<client::Outcome, client::Error>, at_us: u64) -> Result<Told, Failed> {
    let told = |outcome: client::Outcome| Told {
        at_us,
        call: 0,
        outcome: (&outcome.status).into(),
        downgraded: outcome.downgraded.map(|cap| SmolStr::new_static(cap.name())),
        ticket_term: outcome.ticket.map(|ticket| ticket.seal.term),
        depends_on: outcome.depends_on,
    };
    result.map(told).map_err(|error| {
        // What the client would not even queue has gone nowhere.
        let no_effect = error.effect == Effect::None || error.kind == ErrorKind::Backlog;
        Failed { at_us, call: 0, code: SmolStr::new_static(code(&error.kind)), no_effect }
    })
}

/// The name of an error: the gateway's, where it has one.
fn code(kind: &ErrorKind) -> &'static str {
    match kind {
        ErrorKind::Refused(Refusal::Conflict) => Failed::CONFLICT,
        ErrorKind::Refused(Refusal::Overloaded) => "overloaded",
        ErrorKind::Refused(Refusal::WindowFull) => "window_full",
        ErrorKind::Refused(Refusal::FundsReserved) => "funds_reserved",
        ErrorKind::Refused(Refusal::FundsPending) => "funds_pending",
        ErrorKind::Refused(Refusal::Capped(_)) => "capped",
        ErrorKind::Refused(Refusal::Invalid(_)) => "invalid_input",
        ErrorKind::Refused(Refusal::Unauthenticated) => "unauthenticated",
        ErrorKind::Refused(Refusal::Forbidden(_)) => "forbidden",
        ErrorKind::Refused(Refusal::NotFound) => "not_found",
        ErrorKind::Deadline => "timeout",
        ErrorKind::Backlog => "backlog",
        _ => "unavailable",
    }
}

#[derive(Deserialize)]
struct Decided {
    status: Stage,
    reason: Option<SmolStr>,
    #[serde(default, with = "spelling::optional_id")]
    caused_by: Option<Box<TransferId>>,
    downgraded: Option<SmolStr>,
    ticket: Option<String>,
    #[serde(default, with = "spelling::ids")]
    depends_on: Vec<TransferId>,
}

#[derive(Deserialize)]
struct Problem {
    code: SmolStr,
    effect: Option<SmolStr>,
}

/// One payment in one request. An error is its code, and whether it surely had no effect.
async fn post(
    gateways: &Gateways,
    shard: ShardId,
    Sent { transfer, tier, downgrade, .. }: &Sent,
    clock: Clock,
) -> Posted {
    let (TransferId { wallet, key }, amount) = (&transfer.id, transfer.amount);
    let to = transfer.payee().map_or(0, |payee| payee.get());
    let body = format!(
        r#"{{"key":"{key}","from":{wallet},"to":{to},"amount":{amount},"tier":"{tier}","downgrade":{downgrade}}}"#
    );
    let Answered { answer, is_resend } =
        gateways.post(shard, &body).await.map_err(|why| match why {
            Unanswered::Unsent => ("unreachable".into(), true),
            Unanswered::Lost => ("timeout".into(), false),
        })?;
    let posted =
        read(&answer, clock.now_us()).unwrap_or_else(|_| Err(("bad_answer".into(), false)));
    // That a resend had no effect says nothing of the sending before it.
    posted.map_err(|(code, no_effect)| (code, no_effect && !is_resend))
}

type Posted = Result<(Told, Option<Ticket>), (SmolStr, bool)>;

fn read(HttpAnswer { status, body, .. }: &HttpAnswer, at_us: u64) -> Result<Posted> {
    if *status != 200 {
        let Problem { code, effect } = serde_json::from_slice(body)?;
        return Ok(Err((code, effect.as_deref() == Some("none"))));
    }
    let Decided { status, reason, caused_by, downgraded, ticket, depends_on } =
        serde_json::from_slice(body)?;
    let ticket: Option<Ticket> =
        ticket.map(|text| text.parse()).transpose().context("no ticket")?;
    let outcome = Outcome { status, reason, cause: caused_by };
    let ticket_term = ticket.as_ref().map(|ticket| ticket.seal.term);
    Ok(Ok((Told { at_us, call: 0, outcome, downgraded, ticket_term, depends_on }, ticket)))
}

/// Learns a transfer's end from its leader, so that the gateways see one request a transfer.
async fn follow_up(
    client: &Client,
    id: TransferId,
    ticket: Option<Ticket>,
) -> Result<client::Outcome, client::Error> {
    loop {
        let error = match client.lookup(id.clone(), ticket.clone(), Tier::Safe).await {
            Ok(outcome) => return Ok(outcome),
            Err(error) => error,
        };
        match error.retry_after() {
            Some(wait) => sleep(wait).await,
            None => return Err(client::Error { effect: Effect::Unknown, ..error }),
        }
    }
}
