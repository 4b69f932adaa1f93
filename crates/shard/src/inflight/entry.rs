//! One transfer in the in-flight table.
//!
//! Thousands are written and read in turn, so the usual one is small and owns no other memory: it is a
//! plain payment, for which only its sender waits.

use tollgate_ledger::{Amount, Asset, Details, Kind, Status, Tier, Transfer, TransferId, WalletId};
use tollgate_wire::Answer;

use crate::{
    Context,
    split::SplitProgress,
    watcher::{Interest, Stopwatch, Wait, Watcher},
};

/// A transfer that is not in the books, or one in escrow that somebody is waiting for.
#[derive(Default)]
pub(super) struct Entry {
    /// Set while its debit is accepted and uncommitted: whom it pays first, and how much.
    pub credit: Option<(WalletId, Amount)>,
    pub is_tentative: bool,
    /// Whether a transfer of its payee is waiting for that money.
    pub awaited: bool,
    /// Whether the books have its debit.
    pub debited: bool,
    /// Whoever has waited longest. If there is none, nobody waits.
    first: Option<Watcher>,
    rare: Option<Box<Rare>>,
}

#[derive(Default)]
struct Rare {
    later: Vec<Watcher>,
    /// Set once a split is accepted.
    split: Option<Box<SplitProgress>>,
    /// These three are kept while it is tentative.
    details: Details,
    depends_on: Vec<TransferId>,
    opening: Option<Asset>,
}

impl Entry {
    #[inline(always)]
    pub fn new(debited: bool) -> Self {
        Self { debited, ..Self::default() }
    }

    #[inline(always)]
    pub fn accept(&mut self, transfer: &Transfer) {
        self.credit = transfer.postings().next().and_then(|it| Some((it.to.wallet()?, it.amount)));
        if transfer.kind == Kind::Split {
            self.set_split(SplitProgress::of(transfer));
        }
    }

    #[inline]
    pub fn accept_as_instant(
        &mut self,
        transfer: &Transfer,
        depends_on: Vec<TransferId>,
        opening: Option<Asset>,
    ) {
        self.accept(transfer);
        self.is_tentative = true;
        if !depends_on.is_empty() || !transfer.details.is_empty() || opening.is_some() {
            let rare = self.rare.get_or_insert_default();
            rare.details = transfer.details.clone();
            rare.depends_on = depends_on;
            rare.opening = opening;
        }
    }

    /// The books have decided it.
    #[inline(always)]
    pub fn commit(&mut self) {
        self.is_tentative = false;
        self.credit = None;
        self.debited = true;
    }

    /// The transfer, which has this ID, if it is tentative. Only a payment or a split can be.
    pub fn tentative(&self, id: &TransferId) -> Option<Transfer> {
        let (payee, amount) = self.credit.filter(|_| self.is_tentative)?;
        if let Some(split) = self.split() {
            return Some(split.transfer().clone());
        }
        let details = self.rare.as_ref().map(|it| it.details.clone()).unwrap_or_default();
        Some(Transfer { id: id.clone(), kind: Kind::Payment(payee), amount, details })
    }

    /// What it depends on, while it is tentative.
    pub fn depends_on(&self) -> &[TransferId] {
        self.rare.as_ref().filter(|_| self.is_tentative).map_or(&[], |it| &it.depends_on)
    }

    /// The asset of its payer, if that was still being opened when this became tentative.
    pub fn opening(&self) -> Option<Asset> {
        self.rare.as_ref()?.opening
    }

    pub fn split(&self) -> Option<&SplitProgress> {
        self.rare.as_ref()?.split.as_deref()
    }

    pub fn set_split(&mut self, split: Option<Box<SplitProgress>>) {
        if split.is_some() {
            self.rare.get_or_insert_default().split = split;
        }
    }

    #[inline(always)]
    pub fn add(&mut self, watcher: Watcher) {
        match &mut self.first {
            first @ None => *first = Some(watcher),
            Some(_) => self.rare.get_or_insert_default().later.push(watcher),
        }
    }

    #[inline(always)]
    pub fn is_watched(&self) -> bool {
        self.first.is_some()
    }

    /// Whether anybody waits for a first answer at this tier.
    #[inline(always)]
    pub fn is_watched_for(&self, tier: Tier) -> bool {
        self.is_watched() && self.watchers().any(|watcher| watcher.awaits(tier))
    }

    pub fn watchers(&self) -> impl Iterator<Item = &Watcher> {
        self.first.iter().chain(self.rare.as_ref().map_or(&[][..], |it| &it.later))
    }

    pub fn watchers_mut(&mut self) -> impl Iterator<Item = &mut Watcher> {
        self.first.iter_mut().chain(self.rare.iter_mut().flat_map(|it| &mut it.later))
    }

    pub fn into_watchers(self) -> impl Iterator<Item = Watcher> {
        self.first.into_iter().chain(self.rare.into_iter().flat_map(|it| it.later))
    }

    /// Visits the watchers in the order in which they came, and drops those that do not stay.
    #[inline(never)]
    pub fn retain(&mut self, mut stays: impl FnMut(&mut Watcher) -> bool) {
        self.first.take_if(|watcher| !stays(watcher));
        if let Some(rare) = &mut self.rare {
            rare.later.retain_mut(stays);
            if self.first.is_none() && !rare.later.is_empty() {
                self.first = Some(rare.later.remove(0));
            }
        }
    }

    /// Tells each watcher the `news`, which has this `status`, if it is waiting for that.
    #[inline(always)]
    pub fn tell(
        &mut self,
        cx: &mut Context,
        stopwatch: &mut Stopwatch,
        transfer: &Transfer,
        status: &Status,
        news: impl Fn() -> Answer,
    ) {
        if self.rare.is_some() {
            self.retain(|watcher| {
                tell(cx, stopwatch, watcher, transfer, status, &news) == Wait::Keep
            });
        } else if let Some(only) = &mut self.first
            && tell(cx, stopwatch, only, transfer, status, news) == Wait::Done
        {
            self.first = None;
        }
    }

    /// Takes the status of one leg. Says whether the split has no news left to tell.
    #[cold]
    pub fn tell_of_leg(
        &mut self,
        cx: &mut Context,
        stopwatch: &mut Stopwatch,
        leg: &Transfer,
        status: &Status,
    ) -> bool {
        let Some(mut split) = self.rare.as_mut().and_then(|it| it.split.take()) else {
            return true;
        };
        let news = split.advance(leg, status.clone());
        if let Some(news) = &news {
            self.tell(cx, stopwatch, split.transfer(), &news.status, || news.clone());
        }
        self.set_split(Some(split));
        news.is_some()
    }
}

/// Tells one watcher, and counts its wait if this is a sender's first answer.
#[inline(always)]
fn tell(
    cx: &mut Context,
    stopwatch: &mut Stopwatch,
    watcher: &mut Watcher,
    transfer: &Transfer,
    status: &Status,
    news: impl FnOnce() -> Answer,
) -> Wait {
    let was_told = watcher.is_told();
    let wait = watcher.tell_lazily(cx, transfer, status, news);
    if !was_told && watcher.is_told() && matches!(watcher.interest(), Interest::Sender) {
        stopwatch.record(cx, watcher);
    }
    wait
}
