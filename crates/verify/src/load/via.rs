//! The two ways to send a transfer or a read, and one form for what comes back by either.

use std::task::Context;

use anyhow::Result;
use smol_str::SmolStr;
use tokio::time::timeout;
use tollgate_client::{self as client, Effect, ErrorKind};
use tollgate_ledger::{Status, Transfer, WalletId};
use tollgate_wire::{Answer, Balance, Refusal, Reply};

use super::{CONNECT_MAX, LoadContext, http::Http, native::Native};
use crate::history::{Failed, Sent, Told};

/// What was heard of the request in a slot. The lane fills in a call's number.
pub enum LoadEvent {
    Transfer(usize, Result<Told, Failed>),
    /// With when it was answered. A wallet that was never opened is empty.
    Read(usize, Result<(u64, Balance), Failed>),
}

impl LoadEvent {
    /// The end of a read. An error is its code.
    pub fn read(slot: usize, balance: Result<Option<Balance>, SmolStr>, at_us: u64) -> Self {
        let answer = match balance {
            Ok(balance) => Ok((at_us, balance.unwrap_or_default())),
            Err(code) => Err(Failed { at_us, call: 0, code, no_effect: true }),
        };
        Self::Read(slot, answer)
    }
}

/// Each turn of a lane calls `receive`, then sends and reads, and then calls `flush`.
pub enum Via {
    Native(Native),
    /// The gateways are then the ledger's clients, so the lane has no other client.
    Http(Box<Http>),
}

impl Via {
    pub fn new(context: &LoadContext, needs_other_client: bool) -> Result<Self> {
        if context.gateways.is_empty() {
            return Native::new(context, needs_other_client).map(Self::Native);
        }
        Http::new(context).map(|http| Self::Http(http.into()))
    }

    /// Opens its connections, so that no transfer has to wait for a handshake.
    pub async fn connect(&mut self) {
        match self {
            Self::Native(native) => _ = timeout(CONNECT_MAX, native.connect()).await,
            Self::Http(http) => http.connect().await,
        }
    }

    /// Sends a transfer. News of it follows until some is terminal, or a failure.
    pub fn send(&mut self, slot: usize, sent: Sent, from_other_client: bool) {
        match self {
            Self::Native(native) => native.send(slot, sent, from_other_client),
            Self::Http(http) => http.send(slot, sent),
        }
    }

    /// Asks the leader for the end of a transfer whose debit is committed. One piece of news follows.
    pub fn look_up(&mut self, now_us: u64, slot: usize, transfer: Transfer) {
        match self {
            Self::Native(native) => native.look_up(slot, transfer),
            Self::Http(http) => http.look_up(now_us, slot, transfer),
        }
    }

    /// Reads a balance. One piece of news follows.
    pub fn read(&mut self, slot: usize, wallet: WalletId) {
        match self {
            Self::Native(native) => native.read(slot, wallet),
            Self::Http(http) => http.read(slot, wallet),
        }
    }

    /// Adds what has arrived to `news`, and has `cx` woken when there is more.
    pub fn receive(&mut self, cx: &mut Context<'_>, news: &mut Vec<LoadEvent>) {
        match self {
            Self::Native(native) => _ = native.receive(cx, news),
            Self::Http(http) => http.receive(cx, news),
        }
    }

    /// Writes out what was sent in this turn. What has failed at once is added to `news`.
    pub fn flush(&mut self, cx: &mut Context<'_>, news: &mut Vec<LoadEvent>) {
        match self {
            Self::Native(native) => native.flush(cx, news),
            Self::Http(http) => http.flush(cx, news),
        }
    }
}

#[inline]
fn told(answer: Answer, resent: bool, at_us: u64) -> Told {
    let Answer { status, legs, downgraded, seal, depends_on, .. } = answer;
    Told {
        at_us,
        call: 0,
        outcome: crate::history::Outcome::new(&status, &legs),
        downgraded: downgraded.map(|cap| SmolStr::new_static(cap.name())),
        ticket_term: seal.filter(|_| status == Status::Tentative).map(|seal| seal.term),
        depends_on,
        resent,
    }
}

/// What a leader's answer says of `asked`, unless it gives another transfer as committed under that ID.
#[inline]
pub fn told_of(asked: &Transfer, answer: Answer, resent: bool, at_us: u64) -> Result<Told, Failed> {
    let is_other = answer.transfer.as_deref().is_some_and(|it| {
        (&it.id, it.kind, it.amount, it.legs())
            != (&asked.id, asked.kind, asked.amount, asked.legs())
    });
    let told = told(answer, resent, at_us);
    let stage = told.outcome.status;
    // A failure frees the slot, so it must be the last news.
    if is_other && stage.is_committed() && stage.is_terminal() {
        return Err(Failed { at_us, call: 0, code: Failed::WRONG_ANSWER.into(), no_effect: false });
    }
    Ok(told)
}

/// What a lookup of `asked` came to.
pub fn found(
    asked: &Transfer,
    result: Result<Reply, client::Error>,
    at_us: u64,
) -> Result<Told, Failed> {
    match result {
        Ok(Reply::Answer(answer)) if answer.transfer.is_some() => {
            told_of(asked, answer, false, at_us)
        }
        Ok(_) => Err(Failed { at_us, call: 0, code: "bad_answer".into(), no_effect: false }),
        Err(error) => heard(Err(client::Error { effect: Effect::Unknown, ..error }), at_us),
    }
}

pub fn heard(result: Result<client::Outcome, client::Error>, at_us: u64) -> Result<Told, Failed> {
    let told = |outcome| {
        let client::Outcome {
            status,
            downgraded,
            ticket,
            depends_on,
            resent,
            leg_statuses: legs,
            ..
        } = outcome;
        let seal = ticket.map(|ticket| ticket.seal);
        told(Answer { downgraded, seal, depends_on, legs, ..status.into() }, resent, at_us)
    };
    result.map(told).map_err(|error| {
        let no_effect = error.effect == Effect::None;
        Failed { at_us, call: 0, code: SmolStr::new_static(code(&error.kind)), no_effect }
    })
}

/// The name of an error: the gateway's, where it has one.
pub fn code(kind: &ErrorKind) -> &'static str {
    match kind {
        ErrorKind::Refused(Refusal::Conflict) => Failed::CONFLICT,
        ErrorKind::Refused(Refusal::Expired) => Failed::EXPIRED,
        ErrorKind::Refused(Refusal::Overloaded) => "overloaded",
        ErrorKind::Refused(Refusal::WindowFull) => "window_full",
        ErrorKind::Refused(Refusal::FundsReserved) => "funds_reserved",
        ErrorKind::Refused(Refusal::FundsPending(_)) => "funds_pending",
        ErrorKind::Refused(Refusal::Capped(_)) => "capped",
        ErrorKind::Refused(Refusal::Invalid(_)) => "invalid_input",
        ErrorKind::Refused(Refusal::Unauthenticated) => "unauthenticated",
        ErrorKind::Refused(Refusal::Forbidden(_) | Refusal::OutOfRange(_)) => "forbidden",
        ErrorKind::Refused(Refusal::NotFound) => Failed::NOT_FOUND,
        ErrorKind::Deadline => "timeout",
        ErrorKind::Backlog => "backlog",
        _ => "unavailable",
    }
}
