//! Assets: the kinds of money, which never mix.
//!
//! A wallet has one asset for life. An issue or a redemption names its asset, and any other transfer is
//! in that of its payer. The payer's shard *labels* such a transfer with that asset wherever it must stand
//! alone: in offers, receipts and events. Requests, ops, tickets and answers hold it [as it was
//! sent](Transfer::as_sent). The default asset needs no label, so its transfers keep their bytes.

use std::{borrow::Cow, collections::BTreeMap, fmt, str::FromStr};

use crate::{Amount, BadName, Books, Kind, Transfer};

/// The digits of a code, after the zero that pads it.
const ALPHABET: &[u8; 36] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
const BASE: u64 = ALPHABET.len() as u64 + 1;
const CODE_MAX: usize = 8;

/// A kind of money. Its code is packed, so that it fits in a wallet's padding and needs no registry.
/// Assets sort as their codes do.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Asset([u8; 6]);

impl Asset {
    /// That of a wallet which was opened without one. Its code is empty.
    pub const DEFAULT: Self = Self([0; 6]);

    #[inline]
    pub fn is_default(self) -> bool {
        self == Self::DEFAULT
    }

    /// Itself, unless it is the default.
    #[inline]
    pub fn named(self) -> Option<Self> {
        (!self.is_default()).then_some(self)
    }

    /// An amount of it as people read that: `5 EUR`, or just `5` for the default.
    pub fn with_amount(self, amount: impl fmt::Display) -> String {
        if self.is_default() { amount.to_string() } else { format!("{amount} {self}") }
    }

    /// The packed code, which is below 2^42. Digests are made of it.
    #[inline]
    pub(crate) fn number(self) -> u64 {
        let [a, b, c, d, e, f] = self.0;
        u64::from_be_bytes([0, 0, a, b, c, d, e, f])
    }

    /// Lends its code to `take`.
    pub(crate) fn with_code<T>(self, take: impl FnOnce(&str) -> T) -> T {
        let (mut code, mut length, mut number) = ([0; CODE_MAX], 0, self.number());
        for character in code.iter_mut().rev() {
            if let Some(digit) = (number % BASE).checked_sub(1) {
                *character = ALPHABET[digit as usize];
                length += 1;
            }
            number /= BASE;
        }
        take(str::from_utf8(&code[..length]).expect("the alphabet is ASCII"))
    }
}

impl FromStr for Asset {
    type Err = BadName;

    fn from_str(code: &str) -> Result<Self, BadName> {
        if !(1..=CODE_MAX).contains(&code.len()) {
            return Err(BadName::Asset);
        }
        let mut number = 0;
        for character in code.bytes() {
            let digit = ALPHABET.binary_search(&character).map_err(|_| BadName::Asset)?;
            number = number * BASE + digit as u64 + 1;
        }
        let [_, _, bytes @ ..] = (number * BASE.pow((CODE_MAX - code.len()) as u32)).to_be_bytes();
        Ok(Self(bytes))
    }
}

impl fmt::Display for Asset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.with_code(|code| f.pad(code))
    }
}

impl fmt::Debug for Asset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Asset({self})")
    }
}

impl Transfer {
    /// The asset that it names, or that it has been labelled with.
    #[inline]
    pub fn asset(&self) -> Asset {
        self.details.fields().map_or(Asset::DEFAULT, |fields| fields.asset)
    }

    #[inline]
    #[must_use]
    pub fn with_asset(self, asset: Asset) -> Self {
        if self.asset() == asset { self } else { self.with(|fields| fields.asset = asset) }
    }

    /// Whether its sender names its asset.
    #[inline]
    pub fn names_asset(&self) -> bool {
        matches!(self.kind, Kind::Issue | Kind::Redemption)
    }

    /// The transfer of an event or a receipt without its label, so that it equals the one that was sent.
    #[inline]
    #[must_use]
    pub fn as_sent(&self) -> Cow<'_, Self> {
        if self.names_asset() { Cow::Borrowed(self) } else { self.labelled(Asset::DEFAULT) }
    }

    /// The same transfer with this asset.
    #[inline]
    pub fn labelled(&self, asset: Asset) -> Cow<'_, Self> {
        #[cold]
        fn copy(transfer: &Transfer, asset: Asset) -> Transfer {
            transfer.clone().with_asset(asset)
        }
        if self.asset() == asset { Cow::Borrowed(self) } else { Cow::Owned(copy(self, asset)) }
    }

    #[inline]
    pub(crate) fn asset_flaw(&self) -> Option<&'static str> {
        (!self.asset().is_default() && !self.names_asset())
            .then_some("only an issue or a redemption names an asset; a payment is in its payer's")
    }
}

/// What one shard's books keep about the assets other than the default.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Assets {
    /// Whether any wallet here has one. Until then no transfer needs to look at its payer for a label.
    pub are_in_use: bool,
    /// Issued less redeemed here, for each of which that is not zero.
    pub issued: BTreeMap<Asset, i128>,
    /// The amounts above zero that the last doubling has left in `issued`, or that were there when version 20 followed it.
    /// A doubling shares them out evenly, whichever half has the wallets that will redeem them.
    pub inherited: BTreeMap<Asset, i128>,
}

impl Books {
    /// Whether any wallet here has another asset than the default.
    #[inline]
    pub fn has_assets(&self) -> bool {
        self.front.assets.are_in_use
    }

    /// The asset of a transfer of this shard. It is the default if the payer is unknown.
    #[inline]
    pub fn asset_of(&self, transfer: &Transfer) -> Asset {
        if self.has_assets() && !transfer.names_asset() {
            self.wallet(transfer.id.wallet).map_or(Asset::DEFAULT, |payer| payer.asset)
        } else {
            transfer.asset()
        }
    }

    /// Issued less redeemed here, for each asset but the default of which that is not zero.
    pub fn issued_assets(&self) -> &BTreeMap<Asset, i128> {
        &self.front.assets.issued
    }

    /// Whether an asset counts against `assets_max`: this shard has issued more of it than it has redeemed,
    /// both in all and since its last doubling.
    pub fn is_issuing(&self, asset: Asset) -> bool {
        let inherited = self.front.assets.inherited.get(&asset).copied().unwrap_or(0);
        !asset.is_default() && self.issued(asset) > inherited
    }

    /// How much more of an asset this shard may issue. Each has an equal part of 64 bits, so that no
    /// balance and no sum of one asset's balances can overflow. The credit of its wallets counts as issued.
    pub fn issuable(&self, asset: Asset) -> Amount {
        let part = i128::from(u64::MAX / u64::from(self.shards()));
        Amount::clamped(part - self.issued(asset) - self.restraints.credit(asset))
    }

    fn issued(&self, asset: Asset) -> i128 {
        match asset.named() {
            None => self.front.issued,
            Some(asset) => self.issued_assets().get(&asset).copied().unwrap_or(0),
        }
    }

    /// Counts an issue, or with a negative change a redemption.
    pub(crate) fn change_supply(&mut self, asset: Asset, change: i128) {
        let asset = if planted::bug("one-supply-for-all-assets") { Asset::DEFAULT } else { asset };
        match (asset.named(), self.issued(asset) + change) {
            (None, issued) => self.front.issued = issued,
            (Some(asset), 0) => _ = self.front.assets.issued.remove(&asset),
            (Some(asset), issued) => _ = self.front.assets.issued.insert(asset, issued),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn only_short_codes_of_capitals_and_digits_are_assets() {
        for code in ["", "eur", "EU R", "EUR ", "ABCDEFGHI", "€", "EUR\0", "A-B"] {
            assert_eq!(code.parse::<Asset>(), Err(BadName::Asset), "{code:?}");
        }
    }

    proptest! {
        #[test]
        fn a_code_comes_back_as_it_was_and_sorts_as_text(a in "[A-Z0-9]{1,8}", b in "[A-Z0-9]{1,8}") {
            let (one, other) = (a.parse::<Asset>()?, b.parse::<Asset>()?);
            prop_assert!(!one.is_default() && one.number() < 1 << 42);
            prop_assert_eq!(one.cmp(&other), a.cmp(&b));
            prop_assert_eq!(one.to_string(), a);
        }
    }
}
