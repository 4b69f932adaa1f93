//! The rulebook: whether a transfer may be made, and where its money comes from.
//!
//! A leader asks it about the books as they will be, to decide a transfer. Every replica asks it again
//! about the books as they are, and applies the [`Plan`]. Each supplies only facts, in a [`View`].
//!
//! Planning changes nothing. So several transfers can be tried together, on a [`Draft`] that adds the
//! earlier plans to another view, and then be dropped.

mod draft;

pub use self::draft::Draft;
use crate::{Amount, Asset, Families, Kind, Reason, Transfer, TransferId, WalletId};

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
    /// Its committed balance, less its holds.
    pub unheld: Amount,
}

/// The facts about one shard that the rules go by.
pub trait View {
    /// Whether this wallet lives on the shard. The other questions are only about wallets that do.
    fn is_local(&self, id: WalletId) -> bool;
    fn standing(&self, id: WalletId) -> Standing;
    /// A wallet that is to be debited, unless it is not open.
    fn payer(&self, id: WalletId) -> Option<Payer>;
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
    /// What it needs of its payer's money that is in no hold.
    pub from_free: Amount,
    /// How much of such money the payer has, as [`Payer::unheld`] says.
    pub unheld: Amount,
    /// What becomes of the hold that it [draws on](Transfer::drawn_hold).
    pub hold: Option<HoldChange>,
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
    let Some(Payer { asset, is_frozen, unheld }) = view.payer(id) else {
        let is_closed = view.standing(id) == Standing::Closed;
        return Err(if is_closed { Reason::PayerClosed } else { Reason::UnknownPayer });
    };
    if transfer.names_asset() && asset != transfer.asset() {
        return Err(Reason::AssetMismatch);
    }
    unpayable(view, transfer, asset).map_or(Ok(()), Err)?;
    if is_frozen && !transfer.only_renews() {
        return Err(Reason::PayerFrozen);
    }
    let (from_free, hold) = match transfer.drawn_hold() {
        Some(hold) => draw_on_hold(transfer, view.left_in_hold(&hold))?,
        None if transfer.is_hold() && !view.has_room_for_hold() => return Err(Reason::HoldLimit),
        None => (transfer.amount, None),
    };
    if unheld < from_free && !view.awaits_funds() {
        return Err(Reason::InsufficientFunds);
    }
    Ok(Plan { asset, from_free, unheld, hold })
}

/// Plans a member of a group for its leader, who alone knows the families. A payee of the payer's family must
/// be able to take its money. Any other returns it, even while it happens to be on this shard.
pub fn plan_member(
    view: &impl View,
    member: &Transfer,
    families: Families,
) -> Result<Plan, Reason> {
    let payer = member.id.wallet;
    let mut related = member.payees().filter(|&payee| families.are_related(payer, payee));
    match related.find_map(|payee| returned_leg(view, member, payee)) {
        Some(reason) if !planted::bug("group-skips-payees") => Err(reason),
        Some(_) | None => plan(view, member),
    }
}

/// Why the payee of a transfer of this asset cannot take it, as far as this shard can tell. A split is
/// never refused for a payee, since its [legs come back](returned_leg) one by one. Nor is a member of a group.
#[inline(always)]
pub fn unpayable(view: &impl View, transfer: &Transfer, asset: Asset) -> Option<Reason> {
    let payee = transfer.payee().filter(|&payee| view.is_local(payee))?;
    if transfer.membership().is_some() {
        return None;
    }
    view.standing(payee).unpayable(asset)
}

/// Why the leg of an allowed transfer that pays this wallet of the same shard comes straight back.
/// Only that of a split or a member can: any other transfer to such a wallet is rejected.
#[inline(always)]
pub fn returned_leg(view: &impl View, transfer: &Transfer, payee: WalletId) -> Option<Reason> {
    if transfer.kind != Kind::Split && transfer.membership().is_none() {
        return None;
    }
    // The books ask this in the middle of a capture, when the payer has less than it holds.
    let Standing::Open(asset) = view.standing(transfer.id.wallet) else { return None };
    view.standing(payee).unpayable(asset)
}

fn plan_issue(view: &impl View, issue: &Transfer) -> Result<Plan, Reason> {
    let asset = issue.asset();
    if let Some(reason) = unpayable(view, issue, asset) {
        Err(reason)
    } else if issue.amount > view.issuable(asset) {
        Err(Reason::SupplyLimit)
    } else if !view.has_room_for_asset(asset) {
        Err(Reason::AssetLimit)
    } else {
        Ok(Plan { asset, from_free: Amount::ZERO, unheld: Amount::ZERO, hold: None })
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
