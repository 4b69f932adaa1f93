//! Sends each transfer or read to a gateway, in a request and a task of its own.

use std::{fmt::Write, sync::Arc};

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::Deserialize;
use smol_str::SmolStr;
use tokio::sync::mpsc;
use tollgate_client::{Client, HttpAnswer};
use tollgate_ledger::{Amount, Capture, Kind, Leg, ShardId, TransferId, WalletId};
use tollgate_wire::{Balance, Ticket};

use super::{
    Clock, LoadContext,
    follow_ups::FollowUps,
    gateways::{Answered, Gateways},
    pool::Unanswered,
    via::LoadEvent,
};
use crate::history::{Failed, Outcome, Record, Recorder, Sent, Stage, Told, spelling};

/// Room for the usual request, so that its buffer need not grow.
const BODY_BYTES: usize = 160;

pub struct Http {
    client: Client,
    clock: Clock,
    recorder: Recorder,
    gateways: Arc<Gateways>,
    follow_ups: Arc<FollowUps>,
    news: mpsc::UnboundedSender<LoadEvent>,
}

impl Http {
    /// The channel holds at most two items for each transfer, and one for each read.
    pub fn new(context: &LoadContext) -> Result<(Self, mpsc::UnboundedReceiver<LoadEvent>)> {
        let (news, arrivals) = mpsc::unbounded_channel();
        let (client, recorder) = (context.client.clone(), context.recorder.clone());
        let gateways = Gateways::new(context)?.into();
        let follow_ups = FollowUps::new(context, news.clone()).into();
        Ok((Self { client, clock: context.clock, recorder, gateways, follow_ups, news }, arrivals))
    }

    pub async fn connect(&self) {
        let pings = (0..self.client.shard_count()).map(|shard| self.client.ping(shard));
        tokio::join!(join_all(pings), self.gateways.connect());
    }

    pub fn send(&self, slot: usize, sent: Sent) {
        let (clock, news, gateways) = (self.clock, self.news.clone(), self.gateways.clone());
        let (follow_ups, recorder) = (self.follow_ups.clone(), self.recorder.clone());
        let shard = self.client.shard_of(sent.transfer.id.wallet);
        tokio::spawn(async move {
            let (answer, ticket) = match post(&gateways, shard, &sent, clock, &recorder).await {
                Ok((told, ticket)) => (Ok(told), ticket),
                Err((code, no_effect)) => {
                    (Err(Failed { at_us: clock.now_us(), call: 0, code, no_effect }), None)
                }
            };
            let goes_on = answer.as_ref().is_ok_and(|told| !told.outcome.status.is_terminal());
            let _ = news.send(LoadEvent::Transfer(slot, answer));
            if goes_on {
                follow_ups.add(shard, slot, sent.transfer.id, ticket);
            }
        });
    }

    /// Ends a turn of the lane.
    pub fn flush(&self) {
        self.follow_ups.send_due();
    }

    pub fn read(&self, slot: usize, wallet: WalletId) {
        let (clock, news, gateways) = (self.clock, self.news.clone(), self.gateways.clone());
        let shard = self.client.shard_of(wallet);
        tokio::spawn(async move {
            let balance = get(&gateways, shard, wallet).await;
            let _ = news.send(LoadEvent::read(slot, balance, clock.now_us()));
        });
    }
}

#[derive(Deserialize)]
struct Decided {
    #[serde(default)]
    legs: Vec<Outcome>,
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
    sent: &Sent,
    clock: Clock,
    recorder: &Recorder,
) -> Posted {
    let (path, body) = request(sent);
    // Either sending may start an attempt, so each is a call. The answer goes under the first.
    let again = || Sent { at_us: clock.now_us(), call: recorder.next_call(), ..sent.clone() };
    let on_resend = || recorder.record(|| Record::Sent(again()));
    let answered = gateways.request(shard, path, Some(&body), on_resend).await;
    let Answered { answer, is_resend } =
        answered.map_err(|why| (why.code().into(), why != Unanswered::Lost))?;
    let posted =
        read(&answer, clock.now_us()).unwrap_or_else(|_| Err(("bad_answer".into(), false)));
    // That a resend had no effect says nothing of the sending before it.
    posted.map_err(|(code, no_effect)| (code, no_effect && !is_resend))
}

/// The path and the body.
fn request(sent: &Sent) -> (&'static str, String) {
    let Sent { transfer, tier, downgrade, after, .. } = sent;
    let (TransferId { wallet, key }, amount) = (&transfer.id, transfer.amount);
    let mut body = String::with_capacity(BODY_BYTES);
    _ = write!(body, r#"{{"key":"{key}","from":{wallet}"#);
    if sent.no_wait_for_funds {
        body.push_str(r#","wait_for_funds":false"#);
    }
    if let Kind::Hold { expires_in_ms } = transfer.kind {
        return (
            "/v1/holds",
            format!(r#"{body},"amount":{amount},"expires_in_ms":{expires_in_ms}}}"#),
        );
    }
    if let Some(to) = transfer.payee() {
        _ = write!(body, r#","to":{to},"amount":{amount}"#);
    } else {
        let leg = |Leg { to, amount }: &Leg| format!(r#"{{"to":{to},"amount":{amount}}}"#);
        _ = write!(
            body,
            r#","legs":[{}]"#,
            Vec::from_iter(transfer.legs().iter().map(leg)).join(",")
        );
    }
    if let Some(reference) = transfer.reference() {
        _ = write!(body, r#","reference":{}"#, serde_json::Value::from(reference.as_str()));
    }
    if let Some(Capture { hold, keep }) = transfer.capture() {
        _ = write!(body, r#","hold":"{wallet}:{hold}","keep":{keep}"#);
    }
    if !after.is_empty() {
        _ = write!(body, r#","after":{:?}"#, Vec::from_iter(after.iter().map(ToString::to_string)));
    }
    _ = write!(body, r#","tier":"{tier}","downgrade":{downgrade}}}"#);
    ("/v1/transfers", body)
}

type Posted = Result<(Told, Option<Ticket>), (SmolStr, bool)>;

fn read(HttpAnswer { status, body, .. }: &HttpAnswer, at_us: u64) -> Result<Posted> {
    if *status != 200 {
        let Problem { code, effect } = serde_json::from_slice(body)?;
        return Ok(Err((code, effect.as_deref() == Some("none"))));
    }
    let Decided { status, reason, caused_by, downgraded, ticket, depends_on, legs } =
        serde_json::from_slice(body)?;
    let ticket: Option<Ticket> =
        ticket.map(|text| text.parse()).transpose().context("no ticket")?;
    let outcome = Outcome { status, reason, cause: caused_by, legs };
    let ticket_term = ticket.as_ref().map(|ticket| ticket.seal.term);
    // A gateway does not say whether it has resent.
    let told = Told { at_us, call: 0, outcome, downgraded, ticket_term, depends_on, resent: false };
    Ok(Ok((told, ticket)))
}

/// A sum in an answer, which is a string if it is large.
#[derive(Deserialize)]
#[serde(untagged)]
enum Sum {
    Small(u64),
    Large(String),
}

#[derive(Deserialize)]
struct Wallet {
    r#final: Sum,
    reserved: Sum,
    pending: Sum,
    #[serde(with = "spelling::ids")]
    depends_on: Vec<TransferId>,
    closed: bool,
}

/// One read in one request. An error is its code.
async fn get(
    gateways: &Gateways,
    shard: ShardId,
    wallet: WalletId,
) -> Result<Option<Balance>, SmolStr> {
    let answered = gateways.request(shard, &format!("/v1/wallets/{wallet}"), None, || ()).await;
    let answered = answered.map_err(Unanswered::code)?;
    read_wallet(&answered.answer).unwrap_or_else(|_| Err("bad_answer".into()))
}

fn read_wallet(answer: &HttpAnswer) -> Result<Result<Option<Balance>, SmolStr>> {
    if answer.status != 200 {
        let Problem { code, .. } = serde_json::from_slice(&answer.body)?;
        return Ok(if code == "not_found" { Ok(None) } else { Err(code) });
    }
    let amount = |sum| match sum {
        Sum::Small(number) => Ok(Amount(number)),
        Sum::Large(digits) => digits.parse().map(Amount),
    };
    let Wallet { r#final, reserved, pending, depends_on, closed } =
        serde_json::from_slice(&answer.body)?;
    let (r#final, reserved, pending) = (amount(r#final)?, amount(reserved)?, amount(pending)?);
    Ok(Ok(Some(Balance { r#final, reserved, pending, depends_on, closed, ..Balance::default() })))
}
