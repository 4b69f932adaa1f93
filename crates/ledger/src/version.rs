//! The version of the forms and rules that a cluster goes by. `CONTRIBUTING.md` says how to add one.
//!
//! A program speaks a range of versions, and each shard's books say which is in force. An upgrade
//! takes two ops on each shard, because receipts cross shards: all shards *accept* the new version
//! before any makes it *active*.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Books, Breach};

/// Numbers the forms of all that is stored or sent, together with the rules of the books.
pub type Version = u32;

/// That of books which name none. No leader serves at it any more, but old logs are replayed by its rules.
pub const FIRST_VERSION: Version = 17;
/// The first that `288e0d4b` does not speak. `docs/formats.md` lists what it changes.
pub const VERSION_18: Version = 18;
/// The first that `f6c168bc` does not speak. `docs/formats.md` lists what it changes.
pub const VERSION_19: Version = 19;
/// The first that `fc1cbfc0` does not speak. `docs/formats.md` lists what it changes.
pub const VERSION_20: Version = 20;
const NEWEST: Version = VERSION_20;
/// The [`Books::freeze_version`] that the upgrade to version 18 gives.
pub(crate) const UPGRADED_FREEZE_VERSION: u64 = 1_000_000_000;

/// The versions that a program speaks. Every greeting begins with them, so this form never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    /// Those of this program. The made-up successor, which only tests build, speaks one more.
    pub const OURS: Self =
        Self { oldest: VERSION_19, newest: NEWEST + cfg!(feature = "successor") as Version };

    /// Whether such a program can serve books at this stage.
    pub fn fit(self, stage: Stage) -> bool {
        self.oldest <= stage.active && stage.accepted <= self.newest
    }

    /// Whether the two have a version in common.
    pub fn overlap(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

/// `versions 19 to 20`, or with `{:#}` only `19 to 20`.
impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = *self;
        // A greeting from before version 17 has one version, and what follows it is no `newest`.
        let are_several = oldest < newest || (oldest != newest && oldest >= 17);
        if !f.alternate() {
            f.write_str(if are_several { "versions " } else { "version " })?;
        }
        if are_several { write!(f, "{oldest} to {newest}") } else { write!(f, "{oldest}") }
    }
}

/// How far a shard has been upgraded. Neither number ever falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stage {
    /// Other shards may send the forms of this version, so every replica must speak it.
    pub accepted: Version,
    /// What this shard writes, sends and decides follows this version.
    pub active: Version,
}

impl Stage {
    /// The stage at which an upgrade to `version` ends.
    pub const fn at(version: Version) -> Self {
        Self { accepted: version, active: version }
    }
}

impl Default for Stage {
    fn default() -> Self {
        Self::at(FIRST_VERSION)
    }
}

impl Books {
    /// The active version. Ask this before using any form or rule that a later version has added.
    pub fn version(&self) -> Version {
        self.front.stage.active
    }

    pub fn stage(&self) -> Stage {
        self.front.stage
    }

    /// The last event from before version 20, once that is active. Webhooks give later ones another kind of ID.
    pub fn last_event_of_19(&self) -> Option<u64> {
        (self.version() >= VERSION_20).then_some(self.front.last_event_of_19)
    }

    pub(crate) fn upgrade(&mut self, to: Stage) -> Result<(), Breach> {
        if to.active > to.accepted {
            return Err(Breach("an active version that is not accepted"));
        }
        if self.version() < VERSION_18 && to.active >= VERSION_18 {
            self.front.horizon.absorb_skew();
            self.undate_history();
            self.front.has_uncounted_freezes = self.wallet_count() > 0;
            self.front.has_uncounted_refunds = self.horizon().at_ms() > 0;
            self.front.has_uncounted_closings = self.wallet_count() > 0;
        }
        if self.version() < VERSION_20 && to.active >= VERSION_20 {
            self.front.last_event_of_19 = self.last_event();
            self.recall_ancestor();
            // An earlier doubling has left no record of the shares, so all of the supply may be one.
            if !self.forks().is_empty() {
                self.take_supply_as_inherited();
            }
        }
        let Stage { accepted, active } = &mut self.front.stage;
        (*accepted, *active) = (to.accepted.max(*accepted), to.active.max(*active));
        Ok(())
    }
}
