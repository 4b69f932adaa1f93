//! The memory that requests may hold while they wait.
//!
//! Each class of request has a budget of bytes, so no class can crowd out another, or payments.
//! Within a class the limit is a dynamic threshold: a request is admitted only if what its token and
//! its connection already hold there would fit once more in what is free. So one connection gets a
//! third of a budget at most, one token gets half, and there is always room for the next caller.
//! Payments that wait are shared out by wallet too, so one wallet gets a quarter at most.
//!
//! On a shared server a leader has an allowance, and all its budgets shrink in the same proportion
//! to fit that. So do its limits on the transfers under way and on the feed's notices.
//!
//! An admitted request carries a [`Permit`] wherever it waits, and dropping that frees its bytes.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use foldhash::HashMap;
use tollgate_ledger::WalletId;
use tollgate_wire::Refusal;

use crate::{Caller, Session, TokenId};

/// What any request is taken to hold, besides its own data.
const REQUEST_BYTES: usize = 256;
/// However small the allowance, an operator must be able to revoke the token behind a flood.
const CLASS_BYTES_MIN: usize = 4 << 10;
/// The most transfers under way, and what each is taken to hold with its op and its speculation.
const IN_FLIGHT_MAX: usize = 200_000;
pub(crate) const IN_FLIGHT_BYTES: usize = 512;
/// The same for the notices that are kept for the feed's readers.
pub(crate) const NOTICES_MAX: usize = 32_768;
pub(crate) const NOTICE_BYTES: usize = 128;
/// What those and all the classes come to.
const TOTAL_BYTES: usize =
    (317 << 20) + IN_FLIGHT_MAX * IN_FLIGHT_BYTES + NOTICES_MAX * NOTICE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Class {
    /// A read of one wallet.
    Balance,
    /// A read of several.
    Balances,
    History,
    Feed,
    /// A lookup without a ticket.
    Lookup,
    /// A payer's question about its own transfer: a ticket or a resend. Reverts are heard this way.
    FollowUp,
    /// Opening or closing wallets.
    Wallets,
    /// A checkpoint, or a list of the lots or of the tokens.
    Audit,
    /// An operator's change, such as revoking the token behind a flood.
    Admin,
    /// A cluster file that waits for a read index. These are counted and not weighed, so few fit.
    ClusterFile,
    /// A payment that waits for pending or reserved money which would cover it.
    FundedPayment,
    /// One that is short, and names its funding.
    PaymentAfterFunding,
    /// One that is short, and will most likely be rejected.
    UnfundedPayment,
    /// One that has its money, and waits for a window or a cap.
    ThrottledPayment,
    /// The place in its line of one that has been told to try again.
    KeptPlace,
    /// The place of a batch's row that waits in its gateway.
    RowPlace,
}

impl Class {
    /// Whether a payment that waits in it may have its money.
    pub fn may_be_funded(self) -> bool {
        matches!(self, Self::ThrottledPayment | Self::FundedPayment | Self::PaymentAfterFunding)
    }

    fn budget_bytes(self) -> usize {
        match self {
            Self::FollowUp => 64 << 20,
            Self::Balance | Self::Balances => 32 << 20,
            // One wallet can have a whole batch waiting.
            Self::FundedPayment | Self::PaymentAfterFunding => 40 << 20,
            Self::UnfundedPayment => 32 << 20,
            Self::ThrottledPayment | Self::KeptPlace => 8 << 20,
            // One wallet can have a whole batch placed.
            Self::RowPlace => 24 << 20,
            Self::History => 16 << 20,
            // Lookups that wait for one transfer are all answered in the turn that decides it.
            Self::Lookup | Self::Wallets => 8 << 20,
            // Every reader of the feed is looked at whenever there is news.
            Self::Feed => 3 << 20,
            Self::Audit | Self::Admin => 1 << 20,
            Self::ClusterFile => CLASS_BYTES_MIN,
        }
    }
}

/// Who holds bytes within a class.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Holder {
    Everybody,
    Token(TokenId),
    Connection(TokenId, Session),
    Wallet(TokenId, Session, WalletId),
}

/// The bytes that a holder has, which are also those of the holder above it. At the top is the
/// account of all classes together.
#[derive(Default)]
struct Account {
    bytes: AtomicUsize,
    parent: Option<Arc<Account>>,
}

impl Account {
    fn and_parents(&self) -> impl Iterator<Item = &AtomicUsize> {
        std::iter::successors(Some(self), |account| account.parent.as_deref()).map(|it| &it.bytes)
    }

    /// A leader and its permits are on one thread at a time. A locked addition would wait for every earlier store.
    fn change(&self, change: impl Fn(usize) -> usize) {
        self.and_parents().for_each(|held| held.store(change(held.load(Relaxed)), Relaxed));
    }
}

/// A request that has been admitted, and has not had its last answer.
pub(crate) struct Permit {
    pub caller: Caller,
    pub class: Class,
    bytes: usize,
    account: Arc<Account>,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.account.change(|held| held - self.bytes);
    }
}

pub(crate) struct Budgets {
    accounts: HashMap<(Class, Holder), Arc<Account>>,
    all: Arc<Account>,
    /// At most `TOTAL_BYTES`.
    allowance_bytes: usize,
}

impl Default for Budgets {
    fn default() -> Self {
        Self { accounts: HashMap::default(), all: Arc::default(), allowance_bytes: TOTAL_BYTES }
    }
}

impl Budgets {
    pub fn set_allowance(&mut self, bytes: usize) {
        self.allowance_bytes = bytes.min(TOTAL_BYTES);
    }

    /// What all permits hold.
    pub fn held_bytes(&self) -> usize {
        self.all.bytes.load(Relaxed)
    }

    pub fn in_flight_max(&self) -> usize {
        self.scaled(IN_FLIGHT_MAX)
    }

    pub fn notices_max(&self) -> usize {
        self.scaled(NOTICES_MAX)
    }

    fn scaled(&self, limit: usize) -> usize {
        (limit as u64 * self.allowance_bytes as u64 / TOTAL_BYTES as u64) as usize
    }

    /// Admits a request whose data, with what it gathers for its answer, takes up to `data_bytes`.
    pub fn admit(
        &mut self,
        caller: Caller,
        class: Class,
        data_bytes: usize,
    ) -> Result<Permit, Refusal> {
        self.charge(caller, Holder::Connection(caller.token, caller.session), class, data_bytes)
    }

    /// The same for a payment from `wallet`, which must leave room for the caller's other wallets.
    pub fn admit_payment(
        &mut self,
        caller: Caller,
        wallet: WalletId,
        class: Class,
        data_bytes: usize,
    ) -> Result<Permit, Refusal> {
        self.charge(caller, Holder::Wallet(caller.token, caller.session, wallet), class, data_bytes)
    }

    /// The same for a resend or a ticket. Those of a payment that `is_stuck` on its way to a dead shard
    /// keep coming for as long as that is dead, so they must leave room for the others.
    pub fn admit_follow_up(
        &mut self,
        caller: Caller,
        data_bytes: usize,
        is_stuck: bool,
    ) -> Result<Permit, Refusal> {
        if is_stuck && self.is_nearly_full(caller, Class::FollowUp) {
            return Err(Refusal::Overloaded);
        }
        self.admit(caller, Class::FollowUp, data_bytes)
    }

    fn charge(
        &mut self,
        caller: Caller,
        holder: Holder,
        class: Class,
        data_bytes: usize,
    ) -> Result<Permit, Refusal> {
        let bytes = REQUEST_BYTES + data_bytes;
        let account = self.account(class, holder);
        if self.counted_bytes(&account) + bytes > self.budget_bytes(class) {
            return Err(Refusal::Overloaded);
        }
        account.change(|held| held + bytes);
        Ok(Permit { caller, class, bytes, account })
    }

    /// Whether a class would use at most an eighth of its budget with so many more bytes.
    pub fn is_ample(&mut self, class: Class, bytes: usize) -> bool {
        let held = self.account(class, Holder::Everybody).bytes.load(Relaxed);
        held + bytes <= self.budget_bytes(class) / 8
    }

    /// Whether less than an eighth of a budget is left for this caller.
    fn is_nearly_full(&mut self, caller: Caller, class: Class) -> bool {
        let account = self.account(class, Holder::Connection(caller.token, caller.session));
        self.counted_bytes(&account) > self.budget_bytes(class) / 8 * 7
    }

    /// What a holder and those above it in its class hold, added up.
    fn counted_bytes(&self, account: &Account) -> usize {
        account.and_parents().map(|held| held.load(Relaxed)).sum::<usize>() - self.held_bytes()
    }

    fn budget_bytes(&self, class: Class) -> usize {
        self.scaled(class.budget_bytes()).max(CLASS_BYTES_MIN)
    }

    /// Forgets the accounts that hold nothing.
    pub fn trim(&mut self) {
        self.accounts.retain(|_, account| account.bytes.load(Relaxed) > 0);
    }

    fn account(&mut self, class: Class, holder: Holder) -> Arc<Account> {
        if let Some(account) = self.accounts.get(&(class, holder)) {
            return account.clone();
        }
        let parent = match holder {
            Holder::Everybody => Some(self.all.clone()),
            Holder::Token(_) => Some(self.account(class, Holder::Everybody)),
            Holder::Connection(token, _) => Some(self.account(class, Holder::Token(token))),
            Holder::Wallet(token, session, _) => {
                Some(self.account(class, Holder::Connection(token, session)))
            }
        };
        let account = Arc::new(Account { bytes: AtomicUsize::new(0), parent });
        self.accounts.insert((class, holder), account.clone());
        account
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All the permits that one connection can get.
    fn exhaust(budgets: &mut Budgets, token: u8, session: Session) -> Vec<Permit> {
        let caller = Caller { session, request: 0, token: TokenId::of(&[token; 32]) };
        std::iter::from_fn(|| budgets.admit(caller, Class::Feed, 0).ok()).collect()
    }

    #[test]
    fn a_leader_with_no_allowance_still_admits_an_operator() {
        let mut budgets = Budgets::default();
        budgets.set_allowance(0);
        let caller = Caller { session: 0, request: 0, token: TokenId::default() };
        assert!(budgets.admit(caller, Class::Admin, 0).is_ok());
    }

    #[test]
    fn a_connection_gets_a_third_and_a_token_half_until_they_let_go() {
        let (mut budgets, all) = (Budgets::default(), Class::Feed.budget_bytes() / REQUEST_BYTES);
        let mut held = exhaust(&mut budgets, 1, 0);
        assert_eq!(held.len(), all / 3);
        for session in 1..100 {
            held.extend(exhaust(&mut budgets, 1, session));
            budgets.trim();
        }
        assert_eq!(held.len(), all / 2);
        assert_eq!(exhaust(&mut budgets, 2, 0).len(), all / 6);

        drop(held);
        assert_eq!(exhaust(&mut budgets, 1, 0).len(), all / 3);
        budgets.trim();
        assert!(budgets.accounts.is_empty());
    }
}
