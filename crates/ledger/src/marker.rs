//! Markers: places in a wallet's history at which its balance is known.
//!
//! A history is a chain that leads back from its newest event. A marker lets a reader join that chain in the
//! middle. Markers are derived, and each replica has its own. An archive may lack any of them, which only
//! makes a read longer. Each bears a hash of its event, so one that is damaged or stale is never used.

use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ANTICIPATED_MAX, Amount, Archive, Books, Change, Event, Fact, Signed, Step, WalletId,
    with_encoding,
};

/// A wallet's balance after one event of its chain. Markers sort by wallet, and then by event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Marker {
    pub wallet: WalletId,
    /// The event's number.
    pub event: u64,
    /// Without its sign, which only the check knows.
    pub balance: Amount,
    /// A hash of the other fields and of the event itself.
    pub check: u64,
}

/// Where an archive leaves its answer to [`Query::Markers`](crate::Query::Markers).
pub type FoundMarkers = Arc<OnceLock<Vec<Marker>>>;

impl Marker {
    /// One in so many of a wallet's events has a marker, on average.
    pub const SPACING: u64 = 128;
    /// A query gives this many, which is enough for the longest page.
    pub const FOUND_MAX: usize = 12;

    pub fn new(wallet: WalletId, (number, event): (u64, &Event), balance: Signed) -> Self {
        let check = with_encoding(&(wallet, number, balance, event), xxh3_64);
        let balance = Amount::clamped(balance.0.abs());
        Self { wallet, event: number, balance, check }
    }

    /// Whether the event with this number gets markers. That follows from its number alone, so no wallet
    /// needs a counter. Multiples of the golden ratio keep a wallet with a steady rhythm from missing them all.
    #[inline]
    pub fn is_due(number: u64) -> bool {
        number.wrapping_mul(0x9e37_79b9_7f4a_7c15) <= u64::MAX / Self::SPACING
    }

    /// The balance that it gives, if it is whole, and was made for this very event.
    pub fn balance_after(&self, event: &Event) -> Option<Signed> {
        let mut either = [1, -1].into_iter().map(|sign| Signed(sign * i128::from(self.balance.0)));
        either.find(|&it| *self == Self::new(self.wallet, (self.event, event), it))
    }
}

impl Event {
    /// The wallets in whose histories it belongs, if it is a step of a transfer.
    fn wallets(&self) -> impl Iterator<Item = WalletId> {
        let wallets = match &self.fact {
            Fact::Transfer { transfer, step, .. } => step.histories(transfer),
            Fact::Term(..)
            | Fact::Freeze(..)
            | Fact::Bounded(..)
            | Fact::Kept(..)
            | Fact::Run(_)
            | Fact::Opened(..)
            | Fact::Closed(_) => [None; 2],
        };
        wallets.into_iter().flatten()
    }

    /// What it has added to a wallet's final balance.
    pub fn change_of(&self, wallet: WalletId) -> i128 {
        let Fact::Transfer { transfer, step, .. } = &self.fact else { return 0 };
        let changes = step.changes(transfer).flat_map(Change::signed);
        changes.filter(|&(id, _)| id == wallet).map(|(_, change)| change).sum()
    }

    /// A wallet's balance before it, given that after. There is none if that cannot have followed from it.
    /// It is below zero only in a wallet that [may have owed](Books::may_have_owed).
    pub fn balance_before(
        &self,
        wallet: WalletId,
        after: Signed,
        may_have_owed: bool,
    ) -> Option<Signed> {
        let (before, most) = (after.0 - self.change_of(wallet), i128::from(u64::MAX));
        (if may_have_owed { -most } else { 0 }..=most).contains(&before).then_some(Signed(before))
    }
}

impl Books {
    /// Gives the archive a marker for each wallet of the event that is being written.
    #[cold]
    pub(crate) fn note_markers(&self, number: u64, event: &Event, archive: &dyn Archive) {
        let Fact::Transfer { transfer, step, .. } = &event.fact else { return };
        let [mut payer, payee] = step.histories(transfer);
        // A split takes its whole sum at once, so its payer's balance is ahead of all legs but the last.
        if transfer.leg().is_some_and(|leg| leg.index < leg.count.saturating_sub(1))
            && matches!(step, Step::Completed | Step::Debited(_))
            && !planted::bug("marker-within-a-split")
        {
            payer = None;
        }
        for id in [payer, payee].into_iter().flatten() {
            if let Some(wallet) = self.wallet(id) {
                archive.note_marker(Marker::new(
                    id,
                    (number, event),
                    self.final_balance(id, wallet),
                ));
            }
        }
    }
}

/// Takes a shard's balances back through its events, to make the markers of a history that was not applied here.
pub struct Rewind {
    /// Only their balances go back.
    books: Books,
    /// Those of the wallets that may have owed money, which the table of wallets cannot hold.
    signed: HashMap<WalletId, Signed>,
    last_event: u64,
    /// The wallets whose events do not add up, as after the restore of a flawed backup. They get no more markers.
    unsound: HashSet<WalletId>,
}

impl Rewind {
    pub fn new(books: Books) -> Self {
        let bounded = books.restraints.all_bounded();
        let signed = bounded
            .filter_map(|(id, _)| Some((id, books.final_balance(id, books.wallet(id)?))))
            .collect();
        Self { last_event: books.last_event(), books, signed, unsound: HashSet::default() }
    }

    /// The number of the event that it began with.
    pub fn start(&self) -> u64 {
        self.books.last_event()
    }

    /// The number of the last event that it has not undone.
    pub fn last_event(&self) -> u64 {
        self.last_event
    }

    /// Undoes consecutive events, which end with that one, and gives their markers to `note`.
    pub fn undo(&mut self, events: &[Event], mut note: impl FnMut(Marker)) {
        for group in events.rchunks(ANTICIPATED_MAX) {
            self.books.anticipate_wallets(group.iter().flat_map(Event::wallets));
            for event in group.iter().rev() {
                event.wallets().filter_map(|id| self.undo_in(id, event)).for_each(&mut note);
                self.last_event -= 1;
            }
        }
    }

    fn undo_in(&mut self, id: WalletId, event: &Event) -> Option<Marker> {
        let (stored, signed) =
            (&mut self.books.wallets.get_mut(id)?.balance, self.signed.get_mut(&id));
        let balance = signed.as_deref().copied().unwrap_or((*stored).into());
        let marker = (Marker::is_due(self.last_event) && !self.unsound.contains(&id))
            .then(|| Marker::new(id, (self.last_event, event), balance));
        match (event.balance_before(id, balance, signed.is_some()), signed) {
            (Some(before), Some(signed)) => *signed = before,
            (Some(before), None) => *stored = Amount::clamped(before.0),
            (None, _) => _ = self.unsound.insert(id),
        }
        marker
    }
}
