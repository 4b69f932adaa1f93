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
use tollgate_ledger::{Amount, Capture, Kind, Leg, Transfer, TransferId, WalletId};
use tollgate_wire::{Balance, Ticket};

use super::protocol::Message;
use crate::history::{Failed, Outcome, Sent, Stage, Told, spelling};

const BAD_ANSWER: SmolStr = SmolStr::new_inline("bad_answer");
const WRONG_ANSWER: SmolStr = SmolStr::new_inline(Failed::WRONG_ANSWER);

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
    #[serde(borrow)]
    id: Option<Text<'a>>,
    from: Option<Number>,
    to: Option<Number>,
    amount: Option<Number>,
    #[serde(default)]
    legs: Vec<DecidedLeg>,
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
struct DecidedLeg {
    to: Number,
    amount: Number,
    status: Stage,
    reason: Option<SmolStr>,
}

impl Decided<'_> {
    /// Whether anything that it repeats of its request is not so in `asked`.
    fn contradicts(&self, asked: &Transfer) -> bool {
        let differs = |said: Option<Number>, ours| said.is_some_and(|it| Some(it.0) != ours);
        let said_legs = self.legs.iter().map(|leg| (leg.to.0, leg.amount.0));
        let legs = asked.legs().iter().map(|leg| (leg.to.get(), leg.amount.0));
        self.id.as_ref().is_some_and(|Text(id)| !id.parse().is_ok_and(|id| asked.id == id))
            || differs(self.from, asked.payer().map(WalletId::get))
            || differs(self.to, asked.payee().map(WalletId::get))
            || differs(self.amount, Some(asked.amount.0))
            || !(self.legs.is_empty() || said_legs.eq(legs))
    }
}

#[derive(Deserialize)]
struct Problem {
    code: SmolStr,
    effect: Option<SmolStr>,
}

/// An error is its code, and whether it surely had no effect.
pub type Posted = Result<(Told, Option<Ticket>), (SmolStr, bool)>;

pub fn read_transfer(asked: &Transfer, status: u16, body: &[u8], at_us: u64) -> Posted {
    decode_transfer(asked, status, body, at_us).unwrap_or(Err((BAD_ANSWER, false)))
}

fn decode_transfer(asked: &Transfer, status: u16, body: &[u8], at_us: u64) -> Result<Posted> {
    if status != 200 {
        let Problem { code, effect } = parse(body)?;
        return Ok(Err((code, effect.as_deref() == Some("none"))));
    }
    let decided: Decided = parse(body)?;
    if decided.contradicts(asked) {
        return Ok(Err((WRONG_ANSWER, false)));
    }
    let Decided { status, reason, caused_by, downgraded, ticket, depends_on, legs, .. } = decided;
    let of_leg = |leg: DecidedLeg| Outcome { reason: leg.reason, ..leg.status.into() };
    let legs = legs.into_iter().map(of_leg).collect();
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
    id: Option<Number>,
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

/// A wallet or an amount, which are spelt as a sum is.
#[derive(Clone, Copy)]
struct Number(u64);

impl<'de> Deserialize<'de> for Number {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        sum(from).map(|it| Self(it.0))
    }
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
pub fn read_balance(
    wallet: WalletId,
    status: u16,
    body: &[u8],
) -> Result<Option<Balance>, SmolStr> {
    if status != 200 {
        let Problem { code, .. } = parse(body).map_err(|_| BAD_ANSWER)?;
        return if code == "not_found" { Ok(None) } else { Err(code) };
    }
    let Wallet { id, r#final, reserved, pending, depends_on, closed } =
        parse(body).map_err(|_| BAD_ANSWER)?;
    if id.is_some_and(|id| id.0 != wallet.get()) {
        return Err(WRONG_ANSWER);
    }
    Ok(Some(Balance { r#final, reserved, pending, depends_on, closed, ..Balance::default() }))
}

/// Checking all the text at once is quicker than checking each of its strings.
fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    Ok(serde_json::from_str(str::from_utf8(body)?)?)
}
