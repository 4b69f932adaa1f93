//! The books as they will be once everything proposed has committed, as the [rulebook](rules) sees them.

use std::time::Instant;

use tollgate_ledger::{
    Amount, Asset, Books, TransferId, Version, WalletId,
    rules::{self, Payer, Standing},
};

use crate::{Speculation, freezes::Freeze};

pub(crate) struct Ahead<'a> {
    speculation: &'a Speculation,
    books: &'a Books,
    now: Instant,
    has_ceilings: bool,
}

impl Ahead<'_> {
    /// The same view, in which no wallet has a ceiling.
    pub fn without_ceilings(self) -> Self {
        Self { has_ceilings: false, ..self }
    }
}

impl Speculation {
    #[inline(always)]
    pub(crate) fn ahead<'a>(&'a self, now: Instant, books: &'a Books) -> Ahead<'a> {
        Ahead { speculation: self, books, now, has_ceilings: true }
    }

    /// How a wallet will stand once everything proposed has committed.
    #[inline(always)]
    pub(crate) fn standing(&self, books: &Books, id: WalletId) -> Standing {
        match rules::View::standing(books, id) {
            Standing::Unknown => self.opening_asset(id).map_or(Standing::Unknown, Standing::Open),
            Standing::Open(asset) if !self.closing.contains(&id) => Standing::Open(asset),
            Standing::Open(_) | Standing::Closed => Standing::Closed,
        }
    }
}

impl rules::View for Ahead<'_> {
    fn version(&self) -> Version {
        self.books.version()
    }

    #[inline(always)]
    fn is_local(&self, id: WalletId) -> bool {
        self.books.is_local(id)
    }

    #[inline(always)]
    fn standing(&self, id: WalletId) -> Standing {
        self.speculation.standing(self.books, id)
    }

    #[inline(always)]
    fn payer(&self, id: WalletId) -> Option<Payer> {
        let Speculation { closing, freezes, .. } = self.speculation;
        let payer = match self.books.payer(id) {
            Some(_) if closing.contains(&id) => return None,
            Some(payer) => payer,
            None => Payer::plain(self.speculation.opening_asset(id)?, Amount::ZERO),
        };
        let payer = self.speculation.with_proposed_floor(self.books, id, payer);
        let is_frozen = freezes.get(&id).map_or(payer.is_frozen, |&it| it == Freeze::Decided(true));
        Some(Payer { is_frozen, ..payer })
    }

    fn proposed_gain(&self, id: WalletId) -> i128 {
        self.speculation.overlays.get(id).map_or(0, |it| it.ahead(0))
    }

    #[inline(always)]
    fn room(&self, id: WalletId) -> Option<i128> {
        if self.has_ceilings { self.speculation.room(self.books, id) } else { None }
    }

    #[inline]
    fn awaits_funds(&self) -> bool {
        true
    }

    fn left_in_hold(&self, id: &TransferId) -> Amount {
        self.speculation.capturable(self.now, self.books, id)
    }

    /// Proposed redemptions make no room.
    fn issuable(&self, asset: Asset) -> Amount {
        let Speculation { issuing, bounding, .. } = self.speculation;
        self.books
            .issuable(asset)
            .beyond(issuing.proposed(asset))
            .beyond(bounding.lending.proposed(asset))
    }

    fn has_room_for_asset(&self, asset: Asset) -> bool {
        self.speculation.issuing.has_room(self.books, asset, self.speculation.limits.assets_max)
    }

    fn has_room_for_hold(&self) -> bool {
        !self.speculation.is_full_of_holds(self.books, 0)
    }
}
