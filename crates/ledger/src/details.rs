//! What a transfer may carry beyond its ID, kind and amount.
//!
//! Most transfers carry nothing more, and pay one empty pointer for the chance. All of it is part of a
//! transfer's identity, so a resend must repeat it.

use std::{fmt, str::FromStr, sync::Arc};

use smol_str::SmolStr;

use crate::{Asset, BadName, Key, Leg, LegPlace, PartId, Transfer, TransferId, Version, WalletId};

/// The rare parts of a [`Transfer`], which its methods read and set. The default is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Details(Option<Arc<Fields>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Fields {
    pub reference: Option<Reference>,
    pub legs: Vec<Leg>,
    pub leg: Option<LegPlace>,
    pub capture: Option<Capture>,
    pub asset: Asset,
    pub refund_of: Option<Box<PartId>>,
    pub membership: Option<Box<crate::Membership>>,
    pub is_forced: bool,
    pub up_to: Option<crate::Amount>,
    pub run: Option<Box<crate::RunId>>,
    pub turns: Box<[crate::RowTurn]>,
}

impl Fields {
    /// The first version that knows all that are set.
    fn version(&self) -> Version {
        let Self {
            reference: _,
            legs: _,
            leg: _,
            capture: _,
            asset: _,
            refund_of: _,
            membership,
            is_forced,
            up_to,
            run,
            turns,
        } = self;
        if run.is_some() || !turns.is_empty() {
            crate::VERSION_20
        } else if membership.is_some() || *is_forced || up_to.is_some() {
            crate::VERSION_19
        } else {
            0
        }
    }
}

impl Details {
    /// Whether the transfer is a plain one.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// About how much memory they take beside the transfer.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.fields().map_or(0, |fields| {
            let text = fields.reference.as_ref().map_or(0, |reference| reference.0.len());
            let membership = fields.membership.as_deref().map_or(0, size_of_val);
            let run = fields.run.as_deref().map_or(0, size_of_val) + size_of_val(&*fields.turns);
            size_of::<Fields>() + text + size_of_val(&fields.legs[..]) + membership + run
        })
    }

    #[inline]
    pub(crate) fn fields(&self) -> Option<&Fields> {
        self.0.as_deref()
    }
}

/// Nothing has only one form, so that equal transfers always compare equal.
impl From<Fields> for Details {
    fn from(mut fields: Fields) -> Self {
        fields.reference.take_if(|reference| reference.0.is_empty());
        Self((fields != Fields::default()).then(|| Arc::new(fields)))
    }
}

/// The caller's own text on a transfer, such as an order number. The empty one counts as none.
///
/// It may hold any character, so whatever shows it must escape it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reference(SmolStr);

impl Reference {
    /// Its greatest length in UTF-8.
    pub const BYTES_MAX: usize = 128;

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<SmolStr> for Reference {
    type Error = BadName;

    fn try_from(text: SmolStr) -> Result<Self, BadName> {
        if text.len() <= Self::BYTES_MAX { Ok(Self(text)) } else { Err(BadName::Reference) }
    }
}

impl FromStr for Reference {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        SmolStr::new(text).try_into()
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// The hold that a payment draws on.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Capture {
    /// The hold's key in the payer's wallet.
    pub hold: Key,
    /// Whether the rest of the hold stays held.
    pub keep: bool,
}

impl Capture {
    /// The capture of the hold that has this ID, in a payment from `payer`.
    pub fn new(payer: WalletId, hold: TransferId, keep: bool) -> Result<Self, &'static str> {
        if hold.wallet != payer {
            return Err("the hold belongs to another wallet than the payer");
        }
        Ok(Self { hold: hold.key, keep })
    }
}

impl Transfer {
    /// The version that its shard needs in order to decide it, or 0 if any will do.
    #[inline]
    pub fn version(&self) -> Version {
        self.details.fields().map_or(0, Fields::version)
    }

    #[inline]
    pub fn reference(&self) -> Option<&Reference> {
        self.details.fields()?.reference.as_ref()
    }

    #[inline]
    pub fn capture(&self) -> Option<&Capture> {
        // An authorisation keeps its takeover in that field.
        self.details.fields()?.capture.as_ref().filter(|_| !self.is_hold())
    }

    #[inline]
    #[must_use]
    pub fn with_reference(self, reference: Option<Reference>) -> Self {
        if self.reference() == reference.as_ref() {
            return self;
        }
        self.with(|fields| fields.reference = reference)
    }

    #[inline]
    #[must_use]
    pub fn with_capture(self, capture: Option<Capture>) -> Self {
        if self.capture() == capture.as_ref() {
            return self;
        }
        self.with(|fields| fields.capture = capture)
    }

    pub(crate) fn with(self, change: impl FnOnce(&mut Fields)) -> Self {
        let mut fields = self.details.0.map(Arc::unwrap_or_clone).unwrap_or_default();
        change(&mut fields);
        Self { details: fields.into(), ..self }
    }
}
