//! Puts events together into whole outcomes, in the order in which each shard takes them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, ensure};
use tollgate_client::Client;
use tollgate_ledger::{
    Amount, Asset, Bounds, Fact, PartId, Reason, Recovered, Step, Tally, Tier, Transfer,
    TransferId, WalletId,
};
use tollgate_wire::Refusal;

use super::events::{Events, is_after};

#[derive(Clone)]
pub struct Item {
    pub outcome: Recovered,
    /// A wallet of the shard that takes it.
    pub wallet: WalletId,
    /// Whether it is later than the backup. Otherwise it is only checked.
    pub is_new: bool,
    pub at_ms: u64,
}

/// Wallets are opened and given their lowest and their last bounds before any money moves, and frozen and closed after all has.
#[derive(Default)]
pub struct Plan {
    pub openings: Vec<Item>,
    pub bounds: Vec<Item>,
    pub transfers: Vec<Item>,
    pub freezes: Vec<Item>,
    pub closings: Vec<Item>,
    /// The places among `transfers` of the refunds whose tally no event tells.
    uncounted: Vec<usize>,
}

/// What the events say of one ID.
#[derive(Default)]
struct Story {
    parts: BTreeMap<Option<u8>, (Transfer, Step)>,
    tally: Option<Tally>,
    /// The time of its first event, and the rank of the first that its own shard has.
    at_ms: u64,
    rank: Option<Rank>,
    is_old: bool,
}

/// The latest time in a shard's history up to an event, and that event's number. This keeps each shard's order,
/// and merges the halves of one that was doubled after the backup.
type Rank = (u64, u64);

/// An outcome's place on its shard. A channel keeps its order, so a debit whose end is unknown goes last.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Event(Rank),
    /// Only the payee's shard has told of it, at this time.
    Credit(u64),
    InDoubt(Rank),
}

/// The wallets that the events show to have been opened and closed. Before version 19, only payments do.
#[derive(Default)]
struct Wallets {
    opened: BTreeMap<WalletId, Asset>,
    closed: BTreeSet<WalletId>,
}

/// A wallet's lowest floor comes before its last, so that the books know how much it may have owed.
fn bounds_items(
    wallet: WalletId,
    [lowest, last]: [(Bounds, u64); 2],
) -> impl Iterator<Item = Item> {
    // A time becomes a version, and those must differ.
    let earlier = (lowest != last).then_some((lowest.0, lowest.1.min(last.1.saturating_sub(1))));
    earlier.into_iter().chain([last]).map(move |(set, at_ms)| Item {
        outcome: Recovered::Bounded(wallet, set, at_ms),
        wallet,
        is_new: true,
        at_ms,
    })
}

impl Plan {
    pub fn new(events: &Events, restored_through: &[u64]) -> Result<Self> {
        let (mut stories, mut turns) = (BTreeMap::<TransferId, Story>::new(), Vec::new());
        let (mut wallets, mut freezes) = (Wallets::default(), BTreeMap::new());
        let mut bounds = BTreeMap::new();
        events.wallets.iter().try_for_each(|fact| wallets.note(fact))?;
        let mut clocks = HashMap::new();
        for (&(shard, number), &(at_ms, ref fact)) in &events.all {
            let is_new = is_after(restored_through, shard, number);
            let inherited_ms = || {
                let earlier =
                    events.parent(shard).map(|it| events.all.range((it, 0)..(it, number)));
                earlier.into_iter().flatten().map(|(_, it)| it.0).max().unwrap_or(0)
            };
            let clock_ms = clocks.entry(shard).or_insert_with(inherited_ms);
            *clock_ms = at_ms.max(*clock_ms);
            let rank = (*clock_ms, number);
            if is_new {
                wallets.note(fact)?;
            }
            let item = |wallet, outcome| Item { outcome, wallet, is_new, at_ms };
            match fact.clone() {
                Fact::Bounded(wallet, set, _) if is_new => {
                    let [lowest, last] = bounds.entry(wallet).or_insert([(set, at_ms); 2]);
                    *last = (set, at_ms);
                    if set.min <= lowest.0.min {
                        *lowest = *last;
                    }
                }
                Fact::Freeze(wallet, frozen, _) if is_new => {
                    freezes.insert(wallet, item(wallet, Recovered::Frozen(wallet, frozen, at_ms)));
                }
                Fact::Transfer {
                    transfer: Transfer { id, .. },
                    step: Step::Released(release),
                    ..
                } => {
                    turns.push((
                        Turn::Event(rank),
                        item(id.wallet, Recovered::Released(id, release.end)),
                    ));
                }
                Fact::Transfer {
                    transfer,
                    step: step @ Step::Reverted(Reason::Superseded, _),
                    ..
                } => {
                    let lost =
                        item(transfer.id.wallet, Recovered::Decided(vec![(transfer, step)], None));
                    turns.push((Turn::Event(rank), lost));
                }
                Fact::Transfer { transfer, step, .. } => {
                    let story = stories
                        .entry(transfer.id.clone())
                        .or_insert(Story { at_ms, ..Story::default() });
                    story.is_old |= !is_new;
                    story.add(transfer, step, rank, at_ms)?;
                }
                _ => {}
            }
        }
        let decisions = stories.into_iter().filter_map(|(id, story)| story.into_turn(id.wallet));
        turns.extend(join_groups(decisions));
        turns.sort_by(|one, other| one.0.cmp(&other.0));

        let item = |wallet, outcome| Item { outcome, wallet, is_new: true, at_ms: 0 };
        let transfers = Vec::from_iter(turns.into_iter().map(|(_, item)| item));
        let is_uncounted = |it: &Item| {
            let mut decisions = it.outcome.decisions();
            it.is_new
                && decisions.any(|(parts, tally)| tally.is_none() && is_paid_refund(&parts[0]))
        };
        Ok(Self {
            openings: wallets
                .opened
                .into_iter()
                .map(|(id, it)| item(id, Recovered::Opened(id, it)))
                .collect(),
            uncounted: (0..transfers.len()).filter(|&it| is_uncounted(&transfers[it])).collect(),
            transfers,
            bounds: bounds.into_iter().flat_map(|(id, it)| bounds_items(id, it)).collect(),
            freezes: freezes.into_values().collect(),
            closings: wallets
                .closed
                .into_iter()
                .map(|id| item(id, Recovered::Closed(id)))
                .collect(),
        })
    }

    /// Gives each refund that lacks a tally that of its payment's first. Its shard takes the earlier ones off.
    pub async fn look_up_refunded(&mut self, client: &Client) -> Result<()> {
        if self.uncounted.is_empty() {
            return Ok(());
        }
        let name = |it: &PartId| (it.transfer.clone(), it.index());
        let parts = self.transfers.iter().flat_map(Item::parts);
        let paid: HashMap<_, _> = parts.map(|(it, _)| (name(&it.part_id()), it.amount)).collect();
        let items = self.transfers.iter_mut().enumerate();
        let items = items.filter(|(place, _)| self.uncounted.binary_search(place).is_ok());
        let decisions = items.flat_map(|(_, item)| item.outcome.decisions_mut());
        let decisions =
            Vec::from_iter(decisions.filter(|it| it.1.is_none() && is_paid_refund(&it.0[0])));
        for (parts, tally) in decisions {
            let (refund, _) = &parts[0];
            let Some(payment) = refund.refund_of() else { continue };
            let paid = match paid.get(&name(payment)) {
                Some(&paid) => Some(paid),
                None => match client.lookup(payment.transfer.clone(), None, Tier::Instant).await {
                    Ok(found) => {
                        found.transfer.parts().nth(payment.index().into()).map(|it| it.amount)
                    }
                    Err(error)
                        if matches!(
                            error.refusal(),
                            Some(Refusal::NotFound | Refusal::Expired)
                        ) =>
                    {
                        None
                    }
                    Err(error) => return Err(error.into()),
                },
            };
            *tally = Some(Tally::new(paid.unwrap_or(Amount::ZERO).beyond(refund.amount)));
        }
        Ok(())
    }
}

/// Makes one outcome of the members of each group that was accepted. Those of a group that is not whole stay
/// apart, so that their shard refuses them by name.
fn join_groups(decisions: impl Iterator<Item = (Turn, Item)>) -> Vec<(Turn, Item)> {
    let (mut turns, mut groups) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (turn, item) in decisions {
        let accepted = item.parts().next().filter(|(_, step)| !matches!(step, Step::Rejected(_)));
        match accepted.and_then(|(it, _)| it.membership().cloned()) {
            Some(it) => {
                groups.entry((it.group, it.count)).or_default().push((it.index, turn, item))
            }
            None => turns.push((turn, item)),
        }
    }
    for ((_, count), mut members) in groups {
        members.sort_by_key(|(index, ..)| *index);
        if !members.iter().map(|(index, ..)| *index).eq(0..count) {
            turns.extend(members.into_iter().map(|(_, turn, item)| (turn, item)));
            continue;
        }
        let (own_turns, items): (Vec<_>, Vec<_>) =
            members.into_iter().map(|it| (it.1, it.2)).unzip();
        let decisions = items.iter().flat_map(|it| it.outcome.decisions());
        let outcome = Recovered::Group(decisions.map(|(parts, it)| (parts.to_vec(), it)).collect());
        let (is_new, Item { wallet, at_ms, .. }) = (items.iter().all(|it| it.is_new), &items[0]);
        let item = Item { outcome, wallet: *wallet, is_new, at_ms: *at_ms };
        turns.extend(own_turns.into_iter().min().map(|turn| (turn, item)));
    }
    turns
}

fn is_paid_refund((part, step): &(Transfer, Step)) -> bool {
    part.refund_of().is_some() && !matches!(step, Step::Rejected(_) | Step::Reverted(..))
}

impl Item {
    /// The parts of its transfers, each with its last step.
    pub fn parts(&self) -> impl Iterator<Item = &(Transfer, Step)> {
        self.outcome.decisions().flat_map(|(parts, _)| parts)
    }

    /// Whether it ends a hold or a wallet, after which an earlier outcome of that could not be recovered.
    pub fn is_final(&self) -> bool {
        matches!(self.outcome, Recovered::Released(..) | Recovered::Closed(_))
            || self.parts().any(|(it, step)| {
                !matches!(step, Step::Rejected(_) | Step::Reverted(..))
                    && (it.takeover().is_some() || it.capture().is_some_and(|it| !it.keep))
            })
    }

    /// What a refusal calls it.
    pub fn name(&self) -> String {
        match &self.outcome {
            Recovered::Decided(parts, _) => parts[0].0.id.to_string(),
            Recovered::Group(members) => format!("the group {}", members[0].0[0].0.id),
            Recovered::Released(id, _) => format!("the end of {id}"),
            Recovered::Opened(id, _) => format!("the opening of {id}"),
            Recovered::Closed(id) => format!("the closing of {id}"),
            Recovered::Bounded(id, ..) => format!("the bounds of {id}"),
            Recovered::Frozen(id, ..) => format!("the freeze of {id}"),
            Recovered::Arrived(source, ..) => format!("a receipt from shard {source}"),
        }
    }
}

impl Story {
    fn add(&mut self, part: Transfer, step: Step, rank: Rank, at_ms: u64) -> Result<()> {
        self.at_ms = self.at_ms.min(at_ms);
        if step != Step::Credited {
            self.rank.get_or_insert(rank);
        }
        let step = match step {
            // A second one says only that the refund has come back.
            Step::Counted(tally) => return Ok(_ = self.tally.get_or_insert(*tally)),
            Step::Credited | Step::Settled => Step::Completed,
            step => step,
        };
        let (id, leg) = (part.part_id(), part.leg().map(|it| it.index));
        let (known, last) = self.parts.entry(leg).or_insert_with(|| (part.clone(), step.clone()));
        let goes_on = |from: &Step, to: &Step| {
            *from == Step::Debited(0) && matches!(to, Step::Completed | Step::Refunded(_))
        };
        ensure!(
            (known.payee(), known.amount) == (part.payee(), part.amount)
                && (*last == step || goes_on(last, &step) || goes_on(&step, last)),
            "nothing was recovered, because the events contradict each other about {id}"
        );
        if goes_on(last, &step) {
            *last = step;
        }
        Ok(())
    }

    fn into_turn(self, wallet: WalletId) -> Option<(Turn, Item)> {
        let parts = Vec::from_iter(self.parts.into_values());
        let (first, _) = parts.first()?;
        // Later outcomes rest on what a capture has taken from its hold, and on a refund's tally.
        let can_wait = first.capture().is_none()
            && first.refund_of().is_none()
            && parts.iter().all(|(_, step)| *step == Step::Debited(0));
        let turn = match self.rank {
            Some(rank) if can_wait => Turn::InDoubt(rank),
            Some(rank) => Turn::Event(rank),
            None => Turn::Credit(self.at_ms),
        };
        let outcome = Recovered::Decided(parts, self.tally);
        Some((turn, Item { outcome, wallet, is_new: !self.is_old, at_ms: self.at_ms }))
    }
}

impl Wallets {
    fn note(&mut self, fact: &Fact) -> Result<()> {
        match fact {
            Fact::Opened(wallets, asset) => {
                wallets.iter().try_for_each(|&id| self.open(id, *asset))?
            }
            Fact::Closed(id) => _ = self.closed.insert(*id),
            Fact::Transfer { transfer, step, .. } => {
                let (payer, payee, asset) =
                    (transfer.id.wallet, transfer.payee(), transfer.asset());
                match step.failure().0 {
                    Some(Reason::PayerClosed) => _ = self.closed.insert(payer),
                    // A member's legs are all rejected for the payee of one.
                    Some(_) if transfer.leg().is_some() && matches!(step, Step::Rejected(_)) => {}
                    Some(Reason::PayeeClosed) => self.closed.extend(payee),
                    _ => {}
                }
                if !matches!(step, Step::Rejected(_) | Step::Reverted(..)) {
                    self.open(payer, asset)?;
                }
                if matches!(step, Step::Completed | Step::Credited | Step::Settled) {
                    payee.into_iter().try_for_each(|id| self.open(id, asset))?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn open(&mut self, id: WalletId, asset: Asset) -> Result<()> {
        let is_same = *self.opened.entry(id).or_insert(asset) == asset;
        ensure!(is_same, "nothing was recovered, because the events give wallet {id} two assets");
        Ok(())
    }
}
