//! Tickets: how a client learns the fate of an instant transfer whose leader has died.

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};
use tollgate_ledger::{
    Term, TokenId, Transfer, TransferId,
    plain::{Writer, with_encoding},
};

/// Proof that a leader acknowledged a transfer as tentative.
///
/// Shown one for an ID that the books have never seen, a later leader commits `reverted`. That
/// uses the ID up, so a ticket is sealed with the shard's secret and cannot be made up.
///
/// Clients keep its text across upgrades, so neither it nor its [`Seal`] can gain a field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// What was acknowledged.
    pub transfer: Transfer,
    /// By whom.
    pub seal: Seal,
}

/// The part of a ticket that the client does not already know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The term of the leader that acknowledged.
    pub term: Term,
    /// A tentative payment within the shard that it spent. If the leader takes both with it,
    /// nothing else remembers that.
    pub funder: Option<Box<TransferId>>,
    /// A keyed hash. If the ticket is [for a token](Seal::given_to), that token's ID and a shorter one.
    pub(crate) tag: [u8; 16],
}

impl Seal {
    /// Seals `transfer` in `term`.
    pub fn new(
        secret: &[u8; 32],
        term: Term,
        transfer: &Transfer,
        funder: Option<&TransferId>,
    ) -> Self {
        let write = |it: &mut Writer| {
            it.number(term).transfer(transfer).filter(|_| funder.is_none())?.none().end()
        };
        let hash = with_encoding(&(term, transfer, funder), write, |bytes| {
            blake3::keyed_hash(secret, bytes)
        });
        let tag = *hash.as_bytes().first_chunk().expect("a hash is 32 bytes");
        Self { term, funder: funder.cloned().map(Box::new), tag }
    }

    /// The same new seal, but naming the token that gets it.
    #[must_use]
    pub fn given_to(self, secret: &[u8; 32], token: TokenId) -> Self {
        let id = token.to_bytes();
        let hash = blake3::Hasher::new_keyed(secret).update(&self.tag).update(&id).finalize();
        let mut tag: [u8; 16] = *hash.as_bytes().first_chunk().expect("a hash is 32 bytes");
        tag[..id.len()].copy_from_slice(&id);
        Self { tag, ..self }
    }

    /// Appends the text of the ticket that this seal makes with `transfer`.
    pub fn append_ticket(&self, transfer: &Transfer, text: &mut Vec<u8>) {
        let write = |it: &mut Writer| {
            let it = it.transfer(transfer).filter(|_| self.funder.is_none())?;
            it.number(self.term).none().bytes(self.tag).end()
        };
        with_encoding(&(transfer, self), write, |bytes| {
            let start = text.len();
            text.resize(start + (4 * bytes.len()).div_ceil(3), 0);
            BASE64_URL_SAFE_NO_PAD.encode_slice(bytes, &mut text[start..]).expect("there is room");
        });
    }
}

/// Whom a genuine ticket was given to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// It is from before version 18, or from a cluster without tokens.
    Unrecorded,
    /// The default stands for a token that had only asked to read.
    Token(TokenId),
}

impl Ticket {
    /// Whether the shard with this secret made the ticket.
    pub fn is_genuine(&self, secret: &[u8; 32]) -> bool {
        self.recipient(secret).is_some()
    }

    /// Whom the shard with this secret gave the ticket to, if it made it at all.
    pub fn recipient(&self, secret: &[u8; 32]) -> Option<Recipient> {
        let Seal { term, funder, tag } = &self.seal;
        // As one word, so that the time taken does not tell how many bytes were right.
        let matches = |it: &Seal| u128::from_le_bytes(it.tag) ^ u128::from_le_bytes(*tag) == 0;
        let plain = Seal::new(secret, *term, &self.transfer, funder.as_deref());
        if matches(&plain) {
            return Some(Recipient::Unrecorded);
        }
        let token = TokenId::from_bytes(*tag.first_chunk().expect("an ID is shorter than a tag"));
        matches(&plain.given_to(secret, token)).then_some(Recipient::Token(token))
    }
}

/// A text that is not a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a ticket; pass it exactly as it was given")]
pub struct BadTicket;

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.seal.append_ticket(&self.transfer, &mut text);
        f.write_str(str::from_utf8(&text).map_err(|_| fmt::Error)?)
    }
}

impl FromStr for Ticket {
    type Err = BadTicket;

    fn from_str(text: &str) -> Result<Self, BadTicket> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).map_err(|_| BadTicket)?;
        match postcard::take_from_bytes(&bytes) {
            Ok((ticket, [])) => Ok(ticket),
            _ => Err(BadTicket),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_comes_back_from_its_text() {
        let keys = ["k".into(), "k".repeat(64), "01890a5d-ac96-774b-bcce-b302099a8057".into()];
        for (key, number) in
            keys.iter().flat_map(|key| (0..64).map(move |it| (key, u64::MAX >> it)))
        {
            let id: TransferId = format!("{number}:{key}").parse().unwrap();
            let (kind, amount) =
                (tollgate_ledger::Kind::Payment(id.wallet), tollgate_ledger::Amount(number));
            let transfer = Transfer::new(id, kind, amount);
            let ticket = Ticket { seal: Seal::new(&[7; 32], number, &transfer, None), transfer };
            assert_eq!(ticket.to_string().parse(), Ok(ticket));
        }
    }

    #[test]
    fn a_ticket_for_a_token_names_it_and_cannot_be_altered() {
        let (secret, token) = (&[7; 32], TokenId::of(&[9; 32]));
        let (kind, amount) = (tollgate_ledger::Kind::Issue, tollgate_ledger::Amount(1));
        let transfer = Transfer::new("1:a".parse().unwrap(), kind, amount);
        let seal = Seal::new(secret, 5, &transfer, None).given_to(secret, token);
        let ticket = Ticket { seal, transfer };
        assert_eq!(ticket.recipient(secret), Some(Recipient::Token(token)));
        for bit in 0..128 {
            let mut altered = ticket.clone();
            altered.seal.tag[bit / 8] ^= 1 << (bit % 8);
            assert!(!altered.is_genuine(secret), "bit {bit}");
        }
        let transfer = Transfer::new("1:b".parse().unwrap(), kind, amount);
        assert!(!Ticket { transfer, ..ticket }.is_genuine(secret));
    }

    #[test]
    fn a_released_ticket_keeps_its_text_and_its_seal() {
        const TEXT: &str =
            "yAEBCG9yZGVyLTE3AKwCkAP0AwFkAAGJCl2slndLvM6zAgmagFfQsVWmc2CGEnsmmmWhHaIm";
        let kind = tollgate_ledger::Kind::Payment("300".parse().unwrap());
        let amount = tollgate_ledger::Amount(400);
        let transfer = Transfer::new("200:order-17".parse().unwrap(), kind, amount);
        let funder = "100:01890a5d-ac96-774b-bcce-b302099a8057".parse().unwrap();
        let ticket = Ticket { seal: Seal::new(&[7; 32], 500, &transfer, Some(&funder)), transfer };
        assert_eq!(ticket.to_string(), TEXT);
        assert_eq!(TEXT.parse(), Ok(ticket));
    }
}
