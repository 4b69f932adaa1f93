//! The two ways to send a transfer or a read, and one form for what comes back by either.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::{OptionFuture, join_all};
use serde::Deserialize;
use smol_str::SmolStr;
use tokio::{sync::mpsc, time::sleep};
use tollgate_client::{self as client, Client, Effect, ErrorKind, HttpAnswer, Options};
use tollgate_ledger::{Amount, ShardId, Tier, TransferId, WalletId};
use tollgate_wire::{Balance, Refusal, Ticket};

use super::{
    Clock, LoadContext,
    gateways::{Answered, Gateways},
    pool::Unanswered,
};
use crate::history::{Failed, Outcome, Record, Recorder, Sent, Stage, Told, spelling};

/// What was heard of the request in a slot. The lane fills in a call's number.
pub enum LoadEvent {
    Transfer(usize, Result<Told, Failed>),
    /// With when it was answered. A wallet that was never opened is empty.
    Read(usize, Result<(u64, Balance), Failed>),
}

/// Lookups that nobody is timing leave together, this often for each shard. Sent one by one, they
/// would cost the leaders more packets than the transfers do.
const FOLLOW_UP_GAP_US: u64 = 100_000;

pub struct Via {
    client: Client,
    clock: Clock,
    recorder: Recorder,
    /// With none, transfers go straight to the leaders.
    gateways: Option<Arc<Gateways>>,
    other: Option<OtherClient>,
    news: mpsc::UnboundedSender<LoadEvent>,
}

/// A client with connections of its own, which behaves as if it were in another process.
///
/// All of a process's clients share their memory of whom they have just paid, and when such a
/// wallet spends, they ask its funding's leader to hurry. Another process could not. So the spend is
/// first given to a client that has room for nothing, which uses up that memory and sends nothing.
struct OtherClient {
    client: Client,
    forgetful: Client,
}

impl OtherClient {
    fn new(context: &LoadContext) -> Result<Self> {
        let client = |options| Client::new((*context.client.cluster()).clone(), options);
        let forgetful = client(Options { outstanding_max: 0, ..context.options.clone() })?;
        Ok(Self { client: client(context.options.clone())?, forgetful })
    }

    fn for_sending(&self, sent: &Sent) -> &Client {
        self.forgetful.submit_with(sent.transfer.clone(), sent.tier, sent.downgrade, drop);
        &self.client
    }
}

impl Via {
    pub fn new(
        context: &LoadContext,
        needs_other_client: bool,
    ) -> Result<(Self, mpsc::UnboundedReceiver<LoadEvent>)> {
        let gateways =
            if context.gateways.is_empty() { None } else { Some(Gateways::new(context)?.into()) };
        // Over HTTP the gateways are the clients, and a request goes to whichever is best for it.
        let has_other = needs_other_client && gateways.is_none();
        let other = has_other.then(|| OtherClient::new(context)).transpose()?;
        let (news, arrivals) = mpsc::unbounded_channel();
        let (client, recorder) = (context.client.clone(), context.recorder.clone());
        Ok((Self { client, clock: context.clock, recorder, gateways, other, news }, arrivals))
    }

    /// Opens its connections, so that no transfer has to wait for a handshake.
    pub async fn connect(&self) {
        let clients = [&self.client].into_iter().chain(self.other.iter().map(|it| &it.client));
        let pings = clients.flat_map(|it| (0..it.shard_count()).map(move |shard| it.ping(shard)));
        let pings = join_all(pings);
        tokio::join!(pings, OptionFuture::from(self.gateways.as_deref().map(Gateways::connect)));
    }

    /// Sends a transfer. News of it follows until some is terminal, or a failure.
    pub fn send(&self, slot: usize, sent: Sent, from_other_client: bool) {
        let (clock, news) = (self.clock, self.news.clone());
        let Some(gateways) = self.gateways.clone() else {
            let other = self.other.as_ref().filter(|_| from_other_client);
            let client = other.map_or(&self.client, |other| other.for_sending(&sent));
            let tell =
                move |step| _ = news.send(LoadEvent::Transfer(slot, heard(step, clock.now_us())));
            return submit(client, sent, tell);
        };
        let (client, recorder) = (self.client.clone(), self.recorder.clone());
        tokio::spawn(async move {
            let shard = client.shard_of(sent.transfer.id.wallet);
            let (answer, ticket) = match post(&gateways, shard, &sent, clock, &recorder).await {
                Ok((told, ticket)) => (Ok(told), ticket),
                Err((code, no_effect)) => {
                    (Err(Failed { at_us: clock.now_us(), call: 0, code, no_effect }), None)
                }
            };
            let goes_on = answer.as_ref().is_ok_and(|told| !told.outcome.status.is_terminal());
            let _ = news.send(LoadEvent::Transfer(slot, answer));
            if goes_on {
                let phase_us =
                    FOLLOW_UP_GAP_US * u64::from(shard) / u64::from(client.shard_count());
                let due_us = (clock.now_us() + phase_us).next_multiple_of(FOLLOW_UP_GAP_US);
                clock.sleep_until(due_us - phase_us).await;
                let end = follow_up(&client, sent.transfer.id, ticket).await;
                let _ = news.send(LoadEvent::Transfer(slot, heard(end, clock.now_us())));
            }
        });
    }

    /// Reads a balance. One piece of news follows.
    pub fn read(&self, slot: usize, wallet: WalletId) {
        let (client, gateways) = (self.client.clone(), self.gateways.clone());
        let (clock, news) = (self.clock, self.news.clone());
        tokio::spawn(async move {
            let balance = match gateways {
                // Boxed, so that a native read's task stays small.
                Some(gateways) => Box::pin(get(&gateways, client.shard_of(wallet), wallet)).await,
                None => (client.balance(wallet).await)
                    .map_err(|error| SmolStr::new_static(code(&error.kind))),
            };
            let at_us = clock.now_us();
            let answer = match balance {
                Ok(balance) => Ok((at_us, balance.unwrap_or_default())),
                Err(code) => Err(Failed { at_us, call: 0, code, no_effect: true }),
            };
            let _ = news.send(LoadEvent::Read(slot, answer));
        });
    }
}

/// Sends a transfer straight to its leader, and passes on each answer.
fn submit(
    client: &Client,
    Sent { transfer, tier, downgrade, after, .. }: Sent,
    tell: impl Fn(Result<client::Outcome, client::Error>) + Send + 'static,
) {
    if after.is_empty() {
        return client.submit_with(transfer, tier, downgrade, move |step| tell(step.into_result()));
    }
    let handle = client.submit_after(transfer, tier, downgrade, after);
    tokio::spawn(async move {
        let first = handle.acknowledged().await;
        let goes_on = first.as_ref().is_ok_and(|outcome| !outcome.status.satisfies(Tier::Safe));
        tell(first);
        if goes_on {
            let end = handle.settled().await;
            tell(end);
        }
    });
}

fn heard(result: Result<client::Outcome, client::Error>, at_us: u64) -> Result<Told, Failed> {
    let told = |outcome: client::Outcome| Told {
        at_us,
        call: 0,
        outcome: (&outcome.status).into(),
        downgraded: outcome.downgraded.map(|cap| SmolStr::new_static(cap.name())),
        ticket_term: outcome.ticket.map(|ticket| ticket.seal.term),
        depends_on: outcome.depends_on,
        resent: outcome.resent,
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
        ErrorKind::Refused(Refusal::FundsPending(_)) => "funds_pending",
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
    sent: &Sent,
    clock: Clock,
    recorder: &Recorder,
) -> Posted {
    let Sent { transfer, tier, downgrade, after, .. } = sent;
    let (TransferId { wallet, key }, amount) = (&transfer.id, transfer.amount);
    let to = transfer.payee().map_or(0, |payee| payee.get());
    let after = match &after[..] {
        [] => String::new(),
        ids => format!(r#","after":{:?}"#, Vec::from_iter(ids.iter().map(ToString::to_string))),
    };
    let body = format!(
        r#"{{"key":"{key}","from":{wallet},"to":{to},"amount":{amount},"tier":"{tier}","downgrade":{downgrade}{after}}}"#
    );
    // Either sending may start an attempt, so each is a call. The answer goes under the first.
    let again = || Sent { at_us: clock.now_us(), call: recorder.next_call(), ..sent.clone() };
    let on_resend = || recorder.record(|| Record::Sent(again()));
    let answered = gateways.request(shard, "/v1/transfers", Some(&body), on_resend).await;
    let Answered { answer, is_resend } =
        answered.map_err(|why| (why.code().into(), why != Unanswered::Lost))?;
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
    Ok(Ok(Some(Balance { r#final, reserved, pending, depends_on, closed })))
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
