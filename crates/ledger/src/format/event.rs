//! An event, as archives and backups keep it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Asset, Cap, Event, Fact, Reason, Release, Step, Tally, TermStart, TokenId, Transfer,
    TransferId, WalletId,
};

stored_as! {
    Step => StoredStep,
    TermStart => StoredTermStart,
}

#[derive(Serialize, Deserialize)]
struct StoredEvent<T, S, C> {
    at_ms: u64,
    fact: StoredFact<T, S, C, StoredFact<T, S, C, Nothing>>,
}

/// Ends the nesting, so that a fact has at most one token.
#[derive(Serialize, Deserialize)]
enum Nothing {}

/// It holds a transfer `T`, a step `S` or the starts of terms `C`, which are borrowed for writing. What
/// is rare has a variant of its own, so that it adds no byte to other events.
#[derive(Serialize, Deserialize)]
enum StoredFact<T, S, C, Inner> {
    Transfer(T, S, u64, u64),
    /// As backups of formats 6 and 7 have it.
    BareTerm(u64),
    Downgraded(T, S, u64, u64, Cap),
    Term(u64, u32, C),
    Freeze(WalletId, bool, u64),
    /// Any other variant, behind the token whose request caused it.
    By(TokenId, Inner),
    Kept(TransferId, bool),
    Run(Box<crate::RunFact>),
    Opened(Vec<WalletId>, Asset),
    Closed(WalletId),
    Bounded(WalletId, crate::Bounds, u64),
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
    Counted(Box<Tally>),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TermStart")]
struct StoredTermStart {
    event: u64,
    term: u64,
    nonce: u32,
}

impl Fact {
    fn stored<Inner>(&self) -> StoredFact<&Transfer, &Step, &Vec<TermStart>, Inner> {
        match *self {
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
            Self::Kept(ref id, is_odd) => StoredFact::Kept(id.clone(), is_odd),
            Self::Run(ref fact) => StoredFact::Run(fact.clone()),
            Self::Opened(ref wallets, asset) => StoredFact::Opened(wallets.clone(), asset),
            Self::Closed(wallet) => StoredFact::Closed(wallet),
            Self::Bounded(wallet, bounds, earlier) => StoredFact::Bounded(wallet, bounds, earlier),
        }
    }
}

impl<Inner> StoredFact<Transfer, Step, Vec<TermStart>, Inner> {
    /// The fact, with `unwrap` giving the one that lies behind a token.
    fn into_fact(self, unwrap: impl FnOnce(TokenId, Inner) -> Fact) -> Fact {
        match self {
            Self::By(token, inner) => unwrap(token, inner),
            Self::Transfer(transfer, step, payer_earlier, payee_earlier) => {
                Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded: None }
            }
            Self::BareTerm(term) => Fact::Term(term, 0, Vec::new()),
            Self::Term(term, nonce, children) => Fact::Term(term, nonce, children),
            Self::Freeze(wallet, frozen, earlier) => Fact::Freeze(wallet, frozen, earlier),
            Self::Kept(id, is_odd) => Fact::Kept(id, is_odd),
            Self::Run(fact) => Fact::Run(fact),
            Self::Opened(wallets, asset) => Fact::Opened(wallets, asset),
            Self::Closed(wallet) => Fact::Closed(wallet),
            Self::Bounded(wallet, bounds, earlier) => Fact::Bounded(wallet, bounds, earlier),
            Self::Downgraded(transfer, step, payer_earlier, payee_earlier, cap) => {
                let downgraded = Some(cap);
                Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded }
            }
        }
    }
}

impl Serialize for Event {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let &Self { at_ms, ref fact, by } = self;
        let fact = if by.is_some() { StoredFact::By(by, fact.stored()) } else { fact.stored() };
        StoredEvent { at_ms, fact }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Event {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (StoredEvent { at_ms, fact }, mut by) =
            (StoredEvent::deserialize(from)?, TokenId::default());
        let fact = fact.into_fact(|token, inner| {
            by = token;
            inner.into_fact(|_, nothing| match nothing {})
        });
        Ok(Self { at_ms, fact, by })
    }
}
