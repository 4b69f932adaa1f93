//! The requests of the HTTP API, and what their answers say.

use std::{
    borrow::Cow,
    fmt::{self, Write},
};

use anyhow::{Context, Result};
use serde::{
    Deserialize, Deserializer,
    de::{Error, Visitor},
};
use smol_str::SmolStr;
use tollgate_ledger::{Amount, Capture, Kind, Leg, TransferId, WalletId};
use tollgate_wire::{Balance, Ticket};

use super::protocol::Message;
use crate::history::{Outcome, Sent, Stage, Told, spelling};

const BAD_ANSWER: SmolStr = SmolStr::new_inline("bad_answer");

pub fn ask_transfer(sent: &Sent, Message { path, body }: &mut Message) {
    let Sent { transfer, tier, downgrade, after, .. } = sent;
    let (TransferId { wallet, key }, amount) = (&transfer.id, transfer.amount);
    _ = write!(body, r#"{{"key":"{key}""#);
    put_number(r#","from":"#, wallet.get(), body);
    if sent.no_wait_for_funds {
        body.push_str(r#","wait_for_funds":false"#);
    }
    if let Kind::Hold { expires_in_ms } = transfer.kind {
        _ = write!(body, r#","amount":{amount},"expires_in_ms":{expires_in_ms}}}"#);
        return path.push_str("/v1/holds");
    }
    if let Some(to) = transfer.payee() {
        put_number(r#","to":"#, to.get(), body);
        put_number(r#","amount":"#, amount.0, body);
    } else {
        body.push_str(r#","legs":["#);
        for (index, Leg { to, amount }) in transfer.legs().iter().enumerate() {
            let comma = if index == 0 { "" } else { "," };
            _ = write!(body, r#"{comma}{{"to":{to},"amount":{amount}}}"#);
        }
        body.push(']');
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
    let downgrade = if *downgrade { "true" } else { "false" };
    body.extend([r#","tier":""#, tier.name(), r#"","downgrade":"#, downgrade, "}"]);
    path.push_str("/v1/transfers");
}

pub fn ask_balance(wallet: WalletId, message: &mut Message) {
    put_number("/v1/wallets/", wallet.get(), &mut message.path);
}

fn put_number(before: &str, number: impl itoa::Integer, text: &mut String) {
    text.extend([before, itoa::Buffer::new().format(number)]);
}

/// A string that is copied only if it has an escape.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
struct Decided<'a> {
    #[serde(default)]
    legs: Vec<Outcome>,
    status: Stage,
    reason: Option<SmolStr>,
    #[serde(default, with = "spelling::optional_id")]
    caused_by: Option<Box<TransferId>>,
    downgraded: Option<SmolStr>,
    #[serde(borrow)]
    ticket: Option<Text<'a>>,
    #[serde(default, with = "spelling::ids")]
    depends_on: Vec<TransferId>,
}

#[derive(Deserialize)]
struct Problem {
    code: SmolStr,
    effect: Option<SmolStr>,
}

/// An error is its code, and whether it surely had no effect.
pub type Posted = Result<(Told, Option<Ticket>), (SmolStr, bool)>;

pub fn read_transfer(status: u16, body: &[u8], at_us: u64) -> Posted {
    decode_transfer(status, body, at_us).unwrap_or(Err((BAD_ANSWER, false)))
}

fn decode_transfer(status: u16, body: &[u8], at_us: u64) -> Result<Posted> {
    if status != 200 {
        let Problem { code, effect } = parse(body)?;
        return Ok(Err((code, effect.as_deref() == Some("none"))));
    }
    let Decided { status, reason, caused_by, downgraded, ticket, depends_on, legs } = parse(body)?;
    let ticket: Option<Ticket> =
        ticket.map(|Text(text)| text.parse()).transpose().context("no ticket")?;
    let outcome = Outcome { status, reason, cause: caused_by, legs };
    let ticket_term = ticket.as_ref().map(|ticket| ticket.seal.term);
    // A gateway does not say whether it has resent.
    let told = Told { at_us, call: 0, outcome, downgraded, ticket_term, depends_on, resent: false };
    Ok(Ok((told, ticket)))
}

#[derive(Deserialize)]
struct Wallet {
    #[serde(deserialize_with = "sum")]
    r#final: Amount,
    #[serde(deserialize_with = "sum")]
    reserved: Amount,
    #[serde(deserialize_with = "sum")]
    pending: Amount,
    #[serde(with = "spelling::ids")]
    depends_on: Vec<TransferId>,
    closed: bool,
}

/// A sum in an answer, which is a string if it is large.
fn sum<'de, D: Deserializer<'de>>(from: D) -> Result<Amount, D::Error> {
    struct Sum;

    impl Visitor<'_> for Sum {
        type Value = u64;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a sum")
        }

        fn visit_u64<E: Error>(self, number: u64) -> Result<u64, E> {
            Ok(number)
        }

        fn visit_str<E: Error>(self, digits: &str) -> Result<u64, E> {
            digits.parse().map_err(E::custom)
        }
    }

    from.deserialize_any(Sum).map(Amount)
}

/// An error is its code.
pub fn read_balance(status: u16, body: &[u8]) -> Result<Option<Balance>, SmolStr> {
    if status != 200 {
        let Problem { code, .. } = parse(body).map_err(|_| BAD_ANSWER)?;
        return if code == "not_found" { Ok(None) } else { Err(code) };
    }
    let Wallet { r#final, reserved, pending, depends_on, closed } =
        parse(body).map_err(|_| BAD_ANSWER)?;
    Ok(Some(Balance { r#final, reserved, pending, depends_on, closed, ..Balance::default() }))
}

/// Checking all the text at once is quicker than checking each of its strings.
fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    Ok(serde_json::from_str(str::from_utf8(body)?)?)
}
