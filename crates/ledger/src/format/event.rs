//! An event, as archives and backups keep it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Cap, Event, Fact, Reason, Release, Step, TermStart, TransferId, WalletId};

stored_as! {
    Event => StoredEvent,
    Step => StoredStep,
    TermStart => StoredTermStart,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Event")]
struct StoredEvent {
    at_ms: u64,
    fact: Fact,
}

/// It holds a transfer `T`, a step `S` or the starts of terms `C`, which are borrowed for writing. What
/// is rare has a variant of its own, so that it adds no byte to other events.
#[derive(Serialize, Deserialize)]
enum StoredFact<T, S, C> {
    Transfer(T, S, u64, u64),
    /// As backups of formats 6 and 7 have it.
    BareTerm(u64),
    Downgraded(T, S, u64, u64, Cap),
    Term(u64, u32, C),
    Freeze(WalletId, bool, u64),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Step")]
enum StoredStep {
    Completed,
    Debited(u64),
    Credited,
    Settled,
    Refunded(Reason),
    Reverted(Reason, Option<Box<TransferId>>),
    Rejected(Reason),
    Held(u64),
    Released(Box<Release>),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TermStart")]
struct StoredTermStart {
    event: u64,
    term: u64,
    nonce: u32,
}

impl Serialize for Fact {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match *self {
            Self::Transfer { ref transfer, ref step, payer_earlier, payee_earlier, downgraded } => {
                match downgraded {
                    None => StoredFact::Transfer(transfer, step, payer_earlier, payee_earlier),
                    Some(cap) => {
                        StoredFact::Downgraded(transfer, step, payer_earlier, payee_earlier, cap)
                    }
                }
            }
            Self::Term(term, 0, ref children) if children.is_empty() => StoredFact::BareTerm(term),
            Self::Term(term, nonce, ref children) => StoredFact::Term(term, nonce, children),
            Self::Freeze(wallet, frozen, earlier) => StoredFact::Freeze(wallet, frozen, earlier),
        };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Fact {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        StoredFact::deserialize(from).map(|stored| match stored {
            StoredFact::Transfer(transfer, step, payer_earlier, payee_earlier) => {
                Self::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded: None }
            }
            StoredFact::BareTerm(term) => Self::Term(term, 0, Vec::new()),
            StoredFact::Term(term, nonce, children) => Self::Term(term, nonce, children),
            StoredFact::Freeze(wallet, frozen, earlier) => Self::Freeze(wallet, frozen, earlier),
            StoredFact::Downgraded(transfer, step, payer_earlier, payee_earlier, cap) => {
                let downgraded = Some(cap);
                Self::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded }
            }
        })
    }
}
