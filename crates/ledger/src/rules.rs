//! The rulebook: whether a transfer may be made, and where its money comes from.
//!
//! A leader asks it about the books as they will be, to decide a transfer. Every replica asks it again
//! about the books as they are, and applies the [`Plan`]. Each supplies only facts, in a [`View`].
//!
//! Planning changes nothing. So several transfers can be tried together, on a [`Draft`] that adds the
//! earlier plans to another view, and then be dropped.

mod draft;

pub use self::draft::Draft;
use crate::{
    Amount, Asset, Families, Kind, LEGS_MAX, Reason, Transfer, TransferId, VERSION_20, Version,
    WalletId,
};

/// The [margin](Plan::margin) of a debit that needs no money, however much its payer owes.
const NO_MARGIN: i128 = i128::MIN / 2;

/// Whether a wallet exists, and what it can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Unknown,
    Open(Asset),
    Closed,
}

impl Standing {
    /// Why a wallet that stands so cannot be credited with this asset.
    #[inline(always)]
    pub fn unpayable(self, asset: Asset) -> Option<Reason> {
        match self {
            Self::Unknown => Some(Reason::UnknownPayee),
            Self::Closed => Some(Reason::PayeeClosed),
            Self::Open(held) => (held != asset).then_some(Reason::AssetMismatch),
        }
    }
}

/// An open wallet, as the rules for a debit see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payer {
    pub asset: Asset,
    pub is_frozen: bool,
    /// Its committed balance, less its holds and its floor. That is below zero while it is in debt.
    pub unheld: i128,
    /// Its [lowest balance](crate::Bounds::min).
    pub floor: i64,
}

impl Payer {
    /// A wallet that has this balance, and no restraint.
    #[inline(always)]
    pub fn plain(asset: Asset, balance: Amount) -> Self {
        Self { asset, is_frozen: false, unheld: balance.0.into(), floor: 0 }
    }

    /// How much of what is `unheld` would take it below zero.
    #[inline(always)]
    pub fn overdraft(self) -> i128 {
        -i128::from(self.floor.min(0))
    }
}

/// The facts about one shard that the rules go by.
pub trait View {
    /// The shard's active version.
    fn version(&self) -> Version;
    /// Whether this wallet lives on the shard. The other questions are only about wallets that do.
    fn is_local(&self, id: WalletId) -> bool;
    fn standing(&self, id: WalletId) -> Standing;
    /// A wallet that is to be debited, unless it is not open.
    fn payer(&self, id: WalletId) -> Option<Payer>;
    /// What a leader's proposed ops will add to [`Payer::unheld`], or below zero take from it.
    fn proposed_gain(&self, id: WalletId) -> i128;
    /// How much more a wallet can be paid, if it has a ceiling. That is below zero while it is above that.
    fn room(&self, id: WalletId) -> Option<i128>;
    /// Whether a payer may have other money than [`Payer::unheld`]. A leader's may, so it is given the
    /// plan anyway, and waits until that is covered.
    fn awaits_funds(&self) -> bool;
    /// What can still be captured of a hold, which is zero unless it is active.
    fn left_in_hold(&self, id: &TransferId) -> Amount;
    /// How much more of an asset the shard may issue.
    fn issuable(&self, asset: Asset) -> Amount;
    /// Whether the shard's settings let it have this asset in issue.
    fn has_room_for_asset(&self, asset: Asset) -> bool;
    /// Whether the shard's settings and memory allow one more hold.
    fn has_room_for_hold(&self) -> bool;
}

/// Where the money of an allowed transfer comes from. Its [postings](Transfer::postings) say where that goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    pub asset: Asset,
    /// What it takes of its payer's money that is in no hold.
    pub from_free: Amount,
    /// How much of such money it must leave. A payment [up to](Transfer::up_to) an amount leaves the overdraft.
    /// A forced one may leave less than nothing, as far as the shard can lend.
    pub margin: i128,
    /// The most that the books lend its payer for it, which counts against the supply limit.
    pub lent: Amount,
    /// How much of such money the payer has, as [`Payer::unheld`] says.
    pub unheld: i128,
    /// What becomes of the hold that it [draws on](Transfer::drawn_hold).
    pub hold: Option<HoldChange>,
}

impl Plan {
    /// The least [`unheld`](Self::unheld) money with which it can be carried out.
    #[inline(always)]
    pub fn need(&self) -> i128 {
        i128::from(self.from_free.0) + self.margin
    }
}

/// What a capture or a takeover leaves of its hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldChange {
    /// What stays held. The hold ends if that is zero.
    pub kept: Amount,
    /// What the hold's end frees.
    pub released: Amount,
}

impl HoldChange {
    /// What an allowed transfer does to the hold that it draws on, which has so much `left`.
    pub fn of(transfer: &Transfer, left: Amount) -> Self {
        let Some(capture) = transfer.capture() else {
            return Self { kept: Amount::ZERO, released: left };
        };
        let rest = left - transfer.amount;
        let keeps = capture.keep || planted::bug("every-capture-keeps");
        let kept = if keeps { rest } else { Amount::ZERO };
        Self { kept, released: rest - kept }
    }
}

/// Plans a transfer that has no [flaw](Transfer::flaw), or gives the first rule that it breaks. Users
/// see that reason, so the order of the rules is part of the interface.
#[inline(always)]
pub fn plan(view: &impl View, transfer: &Transfer) -> Result<Plan, Reason> {
    let Some(id) = transfer.payer() else { return plan_issue(view, transfer) };
    let Some(payer @ Payer { asset, is_frozen, unheld, .. }) = view.payer(id) else {
        let is_closed = view.standing(id) == Standing::Closed;
        return Err(if is_closed { Reason::PayerClosed } else { Reason::UnknownPayer });
    };
    if transfer.names_asset() && asset != transfer.asset() {
        return Err(Reason::AssetMismatch);
    }
    unpayable(view, transfer, asset).map_or(Ok(()), Err)?;
    if is_frozen && !transfer.only_renews() && !transfer.is_forced() {
        return Err(Reason::PayerFrozen);
    }
    let (from_free, hold) = match transfer.drawn_hold() {
        Some(hold) => draw_on_hold(transfer, view.left_in_hold(&hold))?,
        None if transfer.is_hold() && !view.has_room_for_hold() => return Err(Reason::HoldLimit),
        None => (transfer.amount, None),
    };
    if is_beyond_ceiling(view, transfer) {
        return Err(Reason::PayeeLimit);
    }
    let (margin, lent) = if transfer.is_forced() {
        terms_of_force(view, transfer, payer)?
    } else if transfer.up_to().is_some() && !planted::bug("up-to-borrows") {
        (margin_of_sweep(view, transfer, payer), Amount::ZERO)
    } else {
        (0, Amount::ZERO)
    };
    let plan = Plan { asset, from_free, margin, lent, unheld, hold };
    if !view.awaits_funds() && !from_free.is_zero() && unheld < plan.need() {
        return Err(reason_if_short(transfer));
    }
    Ok(plan)
}

/// Why a transfer is rejected if its payer has less than it [needs](Plan::need).
pub fn reason_if_short(transfer: &Transfer) -> Reason {
    if transfer.is_forced() { Reason::SupplyLimit } else { Reason::InsufficientFunds }
}

/// Whether a need can lie beyond 64 bits. Books before version 20 overlook that, and must go on doing so
/// for the sake of their logs. Their leader does not.
fn has_wide_needs(view: &impl View) -> bool {
    view.awaits_funds() || view.version() >= VERSION_20
}

#[cold]
fn margin_of_sweep(view: &impl View, sweep: &Transfer, payer: Payer) -> i128 {
    let within_64_bits = payer.overdraft().min((u64::MAX - sweep.amount.0).into());
    if has_wide_needs(view) { payer.overdraft() } else { within_64_bits }
}

/// The [margin](Plan::margin) of a forced debit, and what it is [lent](Plan::lent). Its new debt must fit
/// under the supply limit. Redemptions make room there, so its payer's whole debt must also fit in 64 bits.
#[cold]
fn terms_of_force(
    view: &impl View,
    debit: &Transfer,
    payer: Payer,
) -> Result<(i128, Amount), Reason> {
    let (issuable, floor) = (view.issuable(payer.asset), i128::from(payer.floor));
    let by_width = if has_wide_needs(view) { -i128::from(u64::MAX) - floor } else { NO_MARGIN };
    let by_supply = if debit.amount <= issuable {
        NO_MARGIN
    } else if view.version() >= VERSION_20 {
        -i128::from(issuable.0) - floor.max(0)
    } else {
        return Err(Reason::SupplyLimit);
    };
    Ok((by_width.max(by_supply), lent_by_force(view, debit)))
}

/// The most that the books lend for a forced debit: what its payer's own money and its overdraft leave
/// uncovered. Before version 20 its whole amount counts.
#[cold]
pub fn lent_by_force(view: &impl View, debit: &Transfer) -> Amount {
    let id = debit.id.wallet;
    let payer = view.payer(id).filter(|_| view.version() >= VERSION_20);
    let own = payer.map(|it| it.unheld + view.proposed_gain(id) + i128::from(it.floor.max(0)));
    debit.amount.beyond(Amount::clamped(own.unwrap_or(0)))
}

/// Plans a member of a group for its leader, who alone knows the families. A payee of the payer's family must
/// be able to take its money. Any other returns it, even while it happens to be on this shard.
pub fn plan_member(
    view: &impl View,
    member: &Transfer,
    families: Families,
) -> Result<Plan, Reason> {
    let payer = member.id.wallet;
    let returned = returned_legs(view, member);
    let mut related =
        member.payees().enumerate().filter(|&(_, it)| families.are_related(payer, it));
    match related.find_map(|(index, _)| returned.reason(index)) {
        Some(reason) if !planted::bug("group-skips-payees") => Err(reason),
        Some(_) | None => plan(view, member),
    }
}

/// Why the payee of a transfer of this asset cannot take it, as far as this shard can tell. A split is
/// never refused for a payee, since its [legs come back](returned_legs) one by one. Nor is a member of a group.
#[inline(always)]
pub fn unpayable(view: &impl View, transfer: &Transfer, asset: Asset) -> Option<Reason> {
    let payee = transfer.payee().filter(|&payee| view.is_local(payee))?;
    if transfer.membership().is_some() {
        return None;
    }
    view.standing(payee).unpayable(asset)
}

/// Whether a transfer is refused because it would take its payee above the ceiling. Those that
/// [`unpayable`] never refuses are not refused for this either.
#[inline(always)]
pub fn is_beyond_ceiling(view: &impl View, transfer: &Transfer) -> bool {
    let payee = transfer.payee().filter(|&payee| view.is_local(payee));
    !has_returnable_legs(transfer) && payee.is_some_and(|it| lacks_room(view, transfer, it, 0))
}

/// Whether the ceiling of `payee` keeps out this payment or leg, if it is paid so much `more` first.
#[inline(always)]
pub fn lacks_room(view: &impl View, part: &Transfer, payee: WalletId, more: i128) -> bool {
    view.room(payee).is_some_and(|room| room - more < part.amount.0.into() && part.heeds_ceiling())
}

/// Whether it is a split or a member of a group. Any other transfer is rejected if its payee is on the same
/// shard, and cannot take it.
#[inline(always)]
pub fn has_returnable_legs(transfer: &Transfer) -> bool {
    transfer.kind == Kind::Split || transfer.membership().is_some()
}

/// The postings of a transfer that come straight back, because a wallet of the same shard cannot take them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReturnedLegs([Option<Reason>; LEGS_MAX]);

impl ReturnedLegs {
    /// Why the posting with this index comes back, if it does.
    #[inline(always)]
    pub fn reason(&self, index: usize) -> Option<Reason> {
        self.0[index]
    }
}

/// Which postings of an allowed transfer come straight back. Ask before any of its money has moved.
#[inline(always)]
pub fn returned_legs(view: &impl View, transfer: &Transfer) -> ReturnedLegs {
    if has_returnable_legs(transfer) {
        find_returned_legs(view, transfer)
    } else {
        Default::default()
    }
}

#[inline(never)]
fn find_returned_legs(view: &impl View, transfer: &Transfer) -> ReturnedLegs {
    let mut returned = ReturnedLegs::default();
    let Standing::Open(asset) = view.standing(transfer.id.wallet) else { return returned };
    for (index, payee) in transfer.payees().enumerate().filter(|&(_, it)| view.is_local(it)) {
        let is_full = || {
            let earlier = transfer.legs().iter().zip(returned.0).take(index);
            let paid = earlier.filter(|(leg, reason)| leg.to == payee && reason.is_none());
            let paid = paid.map(|(leg, _)| i128::from(leg.amount.0)).sum();
            let paid = if planted::bug("legs-share-no-ceiling") { 0 } else { paid };
            view.room(payee).is_some() && lacks_room(view, &transfer.part(index), payee, paid)
        };
        let reason = view.standing(payee).unpayable(asset);
        returned.0[index] = reason.or_else(|| is_full().then_some(Reason::PayeeLimit));
    }
    returned
}

fn plan_issue(view: &impl View, issue: &Transfer) -> Result<Plan, Reason> {
    let asset = issue.asset();
    if let Some(reason) = unpayable(view, issue, asset) {
        Err(reason)
    } else if is_beyond_ceiling(view, issue) {
        Err(Reason::PayeeLimit)
    } else if issue.amount > view.issuable(asset) {
        Err(Reason::SupplyLimit)
    } else if !view.has_room_for_asset(asset) {
        Err(Reason::AssetLimit)
    } else {
        Ok(Plan {
            asset,
            from_free: Amount::ZERO,
            margin: 0,
            lent: Amount::ZERO,
            unheld: 0,
            hold: None,
        })
    }
}

/// The free money that a capture or a takeover needs besides what its hold has `left`, and what it does to the hold.
fn draw_on_hold(transfer: &Transfer, left: Amount) -> Result<(Amount, Option<HoldChange>), Reason> {
    let may_grow = transfer.takeover().is_some_and(|it| it.may_grow);
    if left.is_zero() {
        return Err(Reason::HoldNotActive);
    }
    if transfer.amount > left && !may_grow {
        return Err(Reason::ExceedsHold);
    }
    let forgets_hold = transfer.is_hold() && planted::bug("takeover-needs-it-all-free");
    let from_free = if forgets_hold { transfer.amount } else { transfer.amount.beyond(left) };
    Ok((from_free, Some(HoldChange::of(transfer, left))))
}
