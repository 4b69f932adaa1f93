//! The two ways to send a transfer, and one form for what comes back by either.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use hyper::StatusCode;
use serde::Deserialize;
use smol_str::SmolStr;
use tokio::{sync::mpsc, time::sleep};
use tollgate_client::{self as client, Client, Effect, ErrorKind};
use tollgate_ledger::{Tier, TransferId};
use tollgate_wire::{Refusal, Ticket};

use super::{Clock, Gateway, Rig, http::Unanswered};
use crate::history::{Failed, Outcome, Sent, Stage, Told, spelling};

/// A flight's slot, and what was heard of it. The lane fills in the call's number.
pub type News = (usize, Result<Told, Failed>);

/// Lookups that nobody is timing are gathered for this long, to disturb the leaders less.
const FOLLOW_UP_GAP: Duration = Duration::from_millis(20);

pub struct Via {
    client: Client,
    clock: Clock,
    gateways: Vec<Arc<Gateway>>,
    turn: usize,
    news: mpsc::UnboundedSender<News>,
}

impl Via {
    pub fn new(rig: &Rig) -> Result<(Self, mpsc::UnboundedReceiver<News>)> {
        let gateways = rig.gateways.iter().map(|url| Gateway::new(url, &rig.options).map(Arc::new));
        let gateways: Vec<_> = gateways.collect::<Result<_>>()?;
        let client = if gateways.is_empty() {
            rig.client.clone()
        } else {
            let options = client::Options { write_gap: FOLLOW_UP_GAP, ..rig.options.clone() };
            Client::new((*rig.client.cluster()).clone(), options)?
        };
        let (news, arrivals) = mpsc::unbounded_channel();
        Ok((Self { client, clock: rig.clock, gateways, turn: 0, news }, arrivals))
    }

    /// Sends a transfer. News of it follows until some is terminal, or a failure.
    pub fn send(&mut self, slot: usize, sent: Sent) {
        let (clock, news) = (self.clock, self.news.clone());
        if self.gateways.is_empty() {
            return self.client.submit_with(
                sent.transfer,
                sent.tier,
                sent.downgrade,
                move |step| {
                    let _ = news.send((slot, heard(step.into_result(), clock.now_us())));
                },
            );
        }
        self.turn = (self.turn + 1) % self.gateways.len();
        let (gateway, client) = (self.gateways[self.turn].clone(), self.client.clone());
        tokio::spawn(async move {
            let (answer, ticket) = match post(&gateway, &sent, clock).await {
                Ok((told, ticket)) => (Ok(told), ticket),
                Err((code, no_effect)) => {
                    (Err(Failed { at_us: clock.now_us(), call: 0, code, no_effect }), None)
                }
            };
            let goes_on = answer.as_ref().is_ok_and(|told| !told.outcome.status.is_terminal());
            let _ = news.send((slot, answer));
            if goes_on {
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
    gateway: &Arc<Gateway>,
    Sent { transfer, tier, downgrade, .. }: &Sent,
    clock: Clock,
) -> Result<(Told, Option<Ticket>), (SmolStr, bool)> {
    let (TransferId { wallet, key }, amount) = (&transfer.id, transfer.amount);
    let to = transfer.payee().map_or(0, |payee| payee.get());
    let body = format!(
        r#"{{"key":"{key}","from":{wallet},"to":{to},"amount":{amount},"tier":"{tier}","downgrade":{downgrade}}}"#
    );
    let (status, body) =
        gateway.post("/v1/transfers", body).await.map_err(|error| match error {
            Unanswered::Unsent(_) => ("unreachable".into(), true),
            Unanswered::Lost(_) => ("timeout".into(), false),
        })?;
    read(status, &body, clock.now_us()).unwrap_or_else(|_| Err(("bad_answer".into(), false)))
}

type Posted = Result<(Told, Option<Ticket>), (SmolStr, bool)>;

fn read(status: StatusCode, body: &[u8], at_us: u64) -> Result<Posted> {
    if !status.is_success() {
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
