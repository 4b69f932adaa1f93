//! Checkpoints: each shard's cut, and the sum over all of them.
//!
//! Nothing here is a running counter. A cut [adds up](crate::sums) the real balances and lists the real
//! receipts, so the equation can fail.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Amount, Asset, Books, Digest, ShardId, Signed, Term, sums::WalletSums};

/// The most receipts in a [part](Cut::part) of several channels.
const PART_RECEIPTS_MAX: usize = 100_000;

/// One shard's side of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The checkpoint's number.
    pub number: u64,
    /// When it was cut, in Unix time.
    pub at_ms: u64,
    /// Issued less redeemed on this shard, of the default asset.
    pub issued: i128,
    /// The sum of its wallets' final balances in that asset.
    #[serde(with = "signed")]
    pub balances: i128,
    /// The same two for the other assets, wherever they are not zero.
    pub issued_by_asset: BTreeMap<Asset, i128>,
    pub balances_by_asset: BTreeMap<Asset, Signed>,
    /// The number of its last event.
    pub last_event: u64,
    /// The events through this number had been forgotten.
    pub forgotten: u64,
    /// The last term that had begun.
    pub term: Term,
    /// The version that the shard had accepted.
    pub version: crate::Version,
    /// By peer.
    pub channels: Vec<ChannelCut>,
    /// It is equal on all replicas of one release unless one has diverged.
    pub digest: Digest,
}

/// Encodes a sum as [`Signed`] is, which keeps the bytes that version 18 has for one that is not negative.
mod signed {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Signed;

    pub fn serialize<S: Serializer>(sum: &i128, to: S) -> Result<S::Ok, S::Error> {
        Signed(*sum).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<i128, D::Error> {
        Signed::deserialize(from).map(|it| it.0)
    }
}

/// One channel at a cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelCut {
    /// The sequence number through which receipts for the peer had been dropped.
    pub settled: u64,
    /// The amounts of the receipts after that.
    pub outbox: Vec<Amount>,
    /// The assets of those that are not in the default one, by their places in `outbox`.
    pub assets: BTreeMap<usize, Asset>,
    /// The running hash at each of them.
    pub hashes: Vec<u64>,
    /// The sequence number of the last receipt applied from the peer.
    pub received: u64,
    /// The running hash at that one.
    pub received_hash: u64,
}

impl Cut {
    /// The same with only some of the channels: the one with `from`, and more while there is room.
    /// A whole cut can be too large for a frame.
    pub fn part(&self, from: ShardId) -> Self {
        let (rest, mut receipts) = (self.channels.iter().skip(from.into()), 0);
        let fitting = rest.enumerate().take_while(|(place, channel)| {
            receipts += channel.outbox.len();
            *place == 0 || receipts <= PART_RECEIPTS_MAX
        });
        Self {
            channels: fitting.map(|(_, channel)| channel.clone()).collect(),
            issued_by_asset: self.issued_by_asset.clone(),
            balances_by_asset: self.balances_by_asset.clone(),
            ..*self
        }
    }
}

impl ChannelCut {
    /// The amounts that the destination has yet to apply, or none if it contradicts this source.
    fn in_flight(&self, destination: &Self) -> Option<impl Iterator<Item = (Amount, Asset)>> {
        let applied = destination.received.checked_sub(self.settled)? as usize;
        // A source that has lost receipts writes others under their numbers.
        let hash = applied.checked_sub(1).and_then(|last| self.hashes.get(last));
        let agrees = hash.is_none_or(|&hash| hash == destination.received_hash);
        let amounts = self.outbox.get(applied..).filter(|_| agrees)?;
        let assets = (applied..).map(|place| self.assets.get(&place).copied().unwrap_or_default());
        Some(amounts.iter().copied().zip(assets))
    }
}

impl Books {
    /// Adds up books that have just been cut. It reads every wallet.
    pub fn cut(&self) -> Cut {
        self.cut_with(&WalletSums::of(&self.wallets))
    }

    pub(crate) fn cut_with(&self, wallets: &WalletSums) -> Cut {
        let (mut balances_by_asset, digest) = (wallets.balances(), self.digest(wallets));
        // The entries are added up afresh, so that a wrong sum of credit cannot hide anything.
        for (_, entry) in self.restraints.all_bounded() {
            balances_by_asset.entry(entry.asset).or_default().0 -= i128::from(entry.credit.0);
        }
        balances_by_asset.retain(|_, sum| sum.0 != 0);
        let Signed(balances) = balances_by_asset.remove(&Asset::DEFAULT).unwrap_or_default();
        let front = &self.front;
        let channels = front.channels.iter().map(|channel| ChannelCut {
            settled: channel.settled(),
            outbox: channel.amounts().collect(),
            assets: (channel.outbox.iter().enumerate())
                .filter_map(|(place, it)| Some((place, it.receipt.transfer.asset().named()?)))
                .collect(),
            hashes: channel.outbox.iter().map(|it| it.receipt.head.hash).collect(),
            received: channel.received.sequence,
            received_hash: channel.received.hash,
        });
        Cut {
            number: front.checkpoint,
            at_ms: front.clock_ms,
            issued: front.issued,
            balances,
            issued_by_asset: front.assets.issued.clone(),
            balances_by_asset,
            last_event: front.last_event,
            forgotten: front.horizon.forgotten(),
            term: front.term,
            version: front.stage.accepted,
            channels: channels.collect(),
            digest,
        }
    }
}

/// The whole cluster at one checkpoint. Its own sums are those of the default asset.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Issued less redeemed.
    pub issued: i128,
    /// The sum of all final balances.
    pub balances: i128,
    /// The sum of the receipts that had been written and not applied.
    pub escrow: u128,
    /// How many such receipts there were, of all assets.
    pub receipts: u64,
    /// Each other asset that has a sum on some shard.
    pub assets: BTreeMap<Asset, AssetTotals>,
}

/// The sums of one asset, which mean what those of [`Totals`] do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AssetTotals {
    pub issued: i128,
    pub balances: i128,
    pub escrow: u128,
}

impl AssetTotals {
    /// Whether final balances and escrow add up to what was issued.
    pub fn is_balanced(&self) -> bool {
        self.balances.checked_add_unsigned(self.escrow) == Some(self.issued)
    }
}

/// Two cuts that cannot both be true: one end of a channel has lost what the other has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("shards {from} and {to} disagree on the receipts between them")]
pub struct Torn {
    /// The channel's source.
    pub from: ShardId,
    /// Its destination.
    pub to: ShardId,
}

impl Totals {
    /// Sums every shard's cut of one checkpoint, given in the order of shards.
    pub fn of(cuts: &[Cut]) -> Result<Self, Torn> {
        let (totals, torn) = Self::without_torn(cuts);
        torn.map_or(Ok(totals), Err)
    }

    /// The same without the escrow of channels that are torn, and the first of those.
    pub fn without_torn(cuts: &[Cut]) -> (Self, Option<Torn>) {
        let (mut assets, mut receipts, mut torn) = (BTreeMap::<_, AssetTotals>::new(), 0, None);
        for (from, source) in cuts.iter().enumerate() {
            for (&asset, issued) in
                source.issued_by_asset.iter().chain([(&Asset::DEFAULT, &source.issued)])
            {
                assets.entry(asset).or_default().issued += issued;
            }
            for (&asset, sum) in
                source.balances_by_asset.iter().chain([(&Asset::DEFAULT, &Signed(source.balances))])
            {
                assets.entry(asset).or_default().balances += sum.0;
            }
            for (to, channel) in source.channels.iter().enumerate() {
                let theirs = cuts.get(to).and_then(|cut| cut.channels.get(from));
                let Some(in_flight) = theirs.and_then(|theirs| channel.in_flight(theirs)) else {
                    torn.get_or_insert(Torn { from: from as ShardId, to: to as ShardId });
                    continue;
                };
                for (amount, asset) in in_flight {
                    assets.entry(asset).or_default().escrow += u128::from(amount.0);
                    receipts += 1;
                }
            }
        }
        let AssetTotals { issued, balances, escrow } =
            assets.remove(&Asset::DEFAULT).unwrap_or_default();
        (Self { issued, balances, escrow, receipts, assets }, torn)
    }

    /// Whether, in every asset, final balances and escrow add up to what was issued.
    pub fn is_balanced(&self) -> bool {
        self.findings().next().is_none()
    }

    /// A sentence for each asset in which they do not.
    pub fn findings(&self) -> impl Iterator<Item = String> {
        let &Self { issued, balances, escrow, .. } = self;
        let is_balanced = AssetTotals { issued, balances, escrow }.is_balanced();
        let others = self.assets.iter().filter(|(_, sums)| !sums.is_balanced());
        let whose = others.map(|(asset, _)| format!(" in {asset}"));
        let whose = (!is_balanced).then(String::new).into_iter().chain(whose);
        whose.map(|whose| format!("final + escrow is not what was issued{whose}"))
    }
}
