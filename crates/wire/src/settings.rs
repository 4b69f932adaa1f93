//! Everything that an operator can tune. It is the `[settings]` table of the cluster file.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Asset, Books, Families};
use toml::{Table, Value};

use crate::{Caps, Homes, Weights};

/// A cluster's settings. The [rules](Self::with_rules_of) are the whole shard's, and
/// [most of those](Self::CHANGEABLE) can be overridden. A replica reads the others when it starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How often a leader with nothing to say shows that it is alive.
    pub heartbeat_ms: u64,
    /// The least silence after which a leader is replaced.
    pub election_timeout_ms: u64,
    /// Never trust a restarted replica's disk without its peers' word or its mark.
    pub strict: bool,
    /// How long a restarted replica waits for absent peers before it weighs trusting its disk.
    pub rejoin_grace_ms: u64,
    /// After a reboot, four sound replicas of five take the fifth for lost once it has been silent this
    /// long. They then serve with no operator. It is off because two silent rollbacks and a machine that is
    /// merely late would lose a commit. Set it wherever nobody restores volumes. See `journal/lost-machines.md`.
    pub lost_after_ms: Option<u64>,
    /// How long a lot is shown without its receipt.
    pub pending_timeout_ms: u64,
    /// How long a transfer waits for pending value to become final, or for room in a window.
    pub funds_wait_ms: u64,
    /// The most unreported receipts from one shard to another. Unset, it follows the shard count.
    pub window: Option<u32>,
    /// The most wallets that one shard may have. Closed ones count, since they stay in memory.
    pub wallets_max: u64,
    /// The most active holds that one shard may have.
    pub holds_max: u64,
    /// The most assets that one shard may issue, beside the default.
    pub assets_max: u64,
    /// How many [families](Self::families) a cluster was founded with. Only an override can change it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub families: Option<u16>,
    /// The zones in which the shards are led, in turn.
    #[serde(skip_serializing_if = "Homes::is_empty")]
    pub homes: Homes,
    /// How often a checkpoint is cut.
    pub checkpoint_interval_ms: u64,
    /// How much log is written between two snapshots.
    pub snapshot_bytes: u64,
    /// How many MiB a second a replica sends to a replacement that is copying its shard.
    pub copy_mib_per_s: u32,
    /// How long IDs and history are kept. Unset, nothing is forgotten.
    pub retention_hours: Option<f64>,
    /// How many log entries may be uncommitted at once.
    pub rounds_in_flight: u8,
    /// The least time between a log entry and one before it that is still uncommitted.
    pub round_gap_us: u64,
    /// The least time between two log entries that no client is waiting for.
    pub lazy_round_us: u64,
    /// The longest that a read on a busy shard waits for a log entry to carry its proof of leadership.
    pub read_wait_us: u64,
    /// How many followers get each entry at once. It is raised to what a majority needs.
    pub eager_followers: u8,
    /// How often the other followers are fed.
    pub lazy_feed_ms: u64,
    /// How many frames a second a leader sends to other shards before it lets offers gather.
    pub offer_frames_per_s: u32,
    /// The same for bookkeeping that nobody is waiting for.
    pub lazy_frames_per_s: u32,
    /// How long news that nobody is waiting for may wait for other traffic to ride with.
    pub ride_along_ms: u64,
    /// The least time between two turns of a shared server. What happens within it shares packets and syncs.
    pub turn_gap_us: u64,
    /// A leader moves to another machine if its strain is this much of the typical. With 0, never.
    pub strain_limit_percent: u16,
    /// On a dev cluster: the round trip to imitate. With `homes`, that is only between regions.
    pub simulated_rtt_us: u64,
    /// The limits on instant transfers.
    pub caps: Caps,
    /// What other assets than the default count for in those.
    pub cap_weights: Weights,
    /// The object store that leaders ship to, until `tollgate store` attaches another or detaches it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub store: Option<crate::StoreTarget>,
    /// The URL of another store that may have old history, such as the one that the cluster was restored from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub store_copy: Option<String>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            heartbeat_ms: 50,
            election_timeout_ms: 300,
            strict: true,
            rejoin_grace_ms: 2_000,
            lost_after_ms: None,
            pending_timeout_ms: 5_000,
            funds_wait_ms: 250,
            window: None,
            wallets_max: 10_000_000,
            holds_max: 2_000_000,
            assets_max: 256,
            families: None,
            homes: Homes::NONE,
            checkpoint_interval_ms: 60_000,
            snapshot_bytes: 32 << 20,
            copy_mib_per_s: 8,
            retention_hours: None,
            rounds_in_flight: 24,
            round_gap_us: 1_600,
            lazy_round_us: 10_000,
            read_wait_us: 2_000,
            eager_followers: 3,
            lazy_feed_ms: 25,
            offer_frames_per_s: 600,
            lazy_frames_per_s: 300,
            ride_along_ms: 25,
            turn_gap_us: 0,
            strain_limit_percent: 160,
            simulated_rtt_us: 0,
            caps: Caps::default(),
            cap_weights: Weights::default(),
            store: None,
            store_copy: None,
        }
    }
}

impl Settings {
    /// The longest retention, which is 114 years.
    pub const RETENTION_HOURS_MAX: f64 = 1e6;
    /// The names of the settings that an earlier release had and this one lacks. Its cluster files and
    /// logs list every setting, so a name that is removed above must be added here, to be passed over.
    pub const RETIRED: &[&str] = &[];

    /// The settings that `tollgate set` can override. Only a leader goes by them, so the shard's log
    /// can carry them from one leader to the next.
    pub const CHANGEABLE: &[&str] = &[
        "caps.amount",
        "caps.total",
        "caps.count",
        "caps.age_ms",
        "caps.depth",
        "caps.incoming",
        "pending_timeout_ms",
        "funds_wait_ms",
        "window",
        "wallets_max",
        "holds_max",
        "assets_max",
        Families::SETTING,
        "checkpoint_interval_ms",
    ];

    /// The most assets that the file may give a weight, and the most that overrides may.
    pub const WEIGHTS_MAX: usize = 1_000;
    const DEFAULT_WINDOW_MIN: u32 = 2_048;

    /// The code of the asset whose weight the setting called `name` is, if it is a weight.
    pub fn weighted_asset(name: &str) -> Option<&str> {
        name.strip_prefix("cap_weights.")
    }

    /// Says why the setting called `name` cannot be overridden, if it cannot.
    pub fn check_changeable(name: &str) -> Result<(), String> {
        if Self::CHANGEABLE.contains(&name) || name == Books::RECOVERING {
            return Ok(());
        }
        if let Some(code) = Self::weighted_asset(name) {
            return code.parse::<Asset>().map(drop).map_err(|bad| bad.to_string());
        }
        Err(format!(
            "only these can change while the cluster runs: {}, cap_weights.ASSET; any other setting takes a new \
             revision of the cluster file, and a restart",
            Self::CHANGEABLE.join(", ")
        ))
    }

    /// These settings with one changed by a line such as `caps.count=10`. They may have a flaw.
    pub fn with(&self, line: &str) -> Result<Self, String> {
        let change = line.parse().map_err(|_| "write NAME=VALUE, with a number, true or false")?;
        let mut table = Table::try_from(self).map_err(|error| error.to_string())?;
        merge(&mut table, change);
        table.try_into().map_err(|error: toml::de::Error| error.message().into())
    }

    /// These settings with one overridden, unless that cannot be done or cannot work.
    pub fn with_override(&self, name: &str, value: u64) -> Result<Self, String> {
        Self::check_changeable(name)?;
        if name == Books::RECOVERING {
            return Err(format!("only a restore sets that, and `set --reset {name}` ends it"));
        }
        let changed = self.with(&format!("{name}={value}"));
        let changed = changed.map_err(|_| format!("{value} is too large for {name}"))?;
        changed.flaw().map_or(Ok(changed), |flaw| Err(flaw.into()))
    }

    /// These settings with the overrides that a shard's books hold. A leader checks each one before
    /// it logs it, so none is passed over unless a peer has lied.
    pub fn with_overrides(&self, overrides: &BTreeMap<String, u64>) -> Self {
        // The weights are kept apart, since the file's and the overrides' each have their own limit.
        let mut settings = self.clone();
        let mut cap_weights = std::mem::take(&mut settings.cap_weights);
        for (name, &value) in overrides {
            if let Some(Ok(asset)) = Self::weighted_asset(name).map(str::parse) {
                cap_weights.0.insert(asset, value);
            } else if let Ok(changed) = settings.with_override(name, value) {
                settings = changed;
            }
        }
        Self { cap_weights, ..settings }
    }

    /// These settings with the *rules* of `other`. Those are the ones that decide what a client is told
    /// or what is forgotten, so they must not depend on which replica leads.
    #[must_use]
    pub fn with_rules_of(&self, other: Self) -> Self {
        Self {
            pending_timeout_ms: other.pending_timeout_ms,
            funds_wait_ms: other.funds_wait_ms,
            window: other.window,
            wallets_max: other.wallets_max,
            holds_max: other.holds_max,
            assets_max: other.assets_max,
            families: other.families,
            checkpoint_interval_ms: other.checkpoint_interval_ms,
            retention_hours: other.retention_hours,
            caps: other.caps,
            cap_weights: other.cap_weights,
            store: other.store,
            store_copy: other.store_copy,
            homes: self.homes.clone(),
            ..*self
        }
    }

    /// What two edits come to if nothing tells which is the later. Any number of them come to the same,
    /// in whatever order and however often they meet.
    ///
    /// The longer retention wins. If only one has a retention, a shard may have begun it, which cannot be
    /// undone, so the result has the longest. All else comes from one of the two, a `strict` one if possible.
    #[must_use]
    pub fn joined(&self, other: &Self) -> Self {
        if self == other {
            return self.clone();
        }
        let retention_hours = match (self.retention_hours, other.retention_hours) {
            (Some(ours), Some(theirs)) => Some(ours.max(theirs)),
            (ours, theirs) => ours.or(theirs).and(Some(Self::RETENTION_HOURS_MAX)),
        };
        let [ours, theirs] = [self, other].map(|it| Self { retention_hours, ..it.clone() });
        let rank =
            |it: &Self| (it.strict, Self { retention_hours: None, ..it.clone() }.to_stored());
        std::cmp::max_by_key(ours, theirs, rank)
    }

    /// Becomes at least as slow to trust a disk as `other` is.
    pub fn take_caution_of(&mut self, other: &Self) {
        self.strict |= other.strict;
        self.rejoin_grace_ms = self.rejoin_grace_ms.max(other.rejoin_grace_ms);
        self.lost_after_ms = match (self.lost_after_ms, other.lost_after_ms) {
            (Some(ours), Some(theirs)) => Some(ours.max(theirs)),
            (None, _) | (_, None) => None,
        };
    }

    /// The name and value of each setting that has one.
    pub fn values(&self) -> Vec<(String, String)> {
        let flatten = |(name, value): (String, Value)| match value {
            Value::Table(inner) => {
                inner.iter().map(|(key, it)| (format!("{name}.{key}"), it.to_string())).collect()
            }
            value => vec![(name, value.to_string())],
        };
        Table::try_from(self).into_iter().flatten().flat_map(flatten).collect()
    }

    /// The window of each channel. By default a shard's peers together have room for more than
    /// four seconds of a merchant who takes 8,000 payments a second. A doubling may narrow it.
    pub fn window(&self, shards: u16) -> u32 {
        let default = (65_536 / u32::from(shards)).max(Self::DEFAULT_WINDOW_MIN);
        self.window.map_or(default, |window| window.min(Self::window_max(shards)))
    }

    /// After an outage, one thread credits all that a shard's peers hold for it. That must take far less than 10 s.
    fn window_max(shards: u16) -> u32 {
        (1_000_000 / u32::from(shards)).max(Self::DEFAULT_WINDOW_MIN)
    }

    /// Refuses a `window` that so many shards would not go by.
    pub fn check_window(&self, shards: u16) -> Result<(), String> {
        let most = Self::window_max(shards);
        if self.window > Some(most) {
            return Err(format!(
                "with {shards} shards, window must be at most {most}, so that escrow resolves soon after an outage"
            ));
        }
        Ok(())
    }

    /// The families of a cluster that has this many shards.
    pub fn families(&self, shards: u16) -> Families {
        Families::new(self.families, shards)
    }

    /// How long IDs and history are kept, unless that is for good.
    pub fn retention(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.retention_hours? * 3_600.0).ok()
    }

    /// What is wrong with these settings.
    pub fn flaw(&self) -> Option<&'static str> {
        const DAY_MS: u64 = 86_400_000;
        let times_ms = [
            self.heartbeat_ms,
            self.election_timeout_ms,
            self.rejoin_grace_ms,
            self.lost_after_ms.unwrap_or(0),
            self.pending_timeout_ms,
            self.funds_wait_ms,
            self.checkpoint_interval_ms,
            self.round_gap_us / 1_000,
            self.lazy_round_us / 1_000,
            self.read_wait_us / 1_000,
            self.lazy_feed_ms,
            self.ride_along_ms,
            self.simulated_rtt_us / 1_000,
            self.caps.age_ms,
        ];
        let rules = [
            (times_ms.iter().all(|&time| time <= DAY_MS), "no time may be longer than a day"),
            (self.heartbeat_ms > 0, "heartbeat_ms must be at least 1"),
            (
                self.election_timeout_ms / 3 >= self.heartbeat_ms,
                "election_timeout_ms must be at least three times heartbeat_ms",
            ),
            (
                self.lost_after_ms.is_none_or(|ms| ms / 4 >= self.election_timeout_ms),
                "lost_after_ms must be at least four times election_timeout_ms; leave it out to turn it off",
            ),
            (self.pending_timeout_ms > 0, "pending_timeout_ms must be at least 1"),
            (matches!(self.window, None | Some(1..=100_000)), "window must be from 1 to 100000"),
            // A page of the books then has 3 MB at most, which any frame can carry.
            (self.wallets_max <= 100_000_000, "wallets_max must be at most 100000000"),
            (self.holds_max <= 20_000_000, "holds_max must be at most 20000000"),
            (self.assets_max <= 1_000, "assets_max must be at most 1000"),
            (
                self.cap_weights.0.len() <= Self::WEIGHTS_MAX,
                "cap_weights may name at most 1000 assets",
            ),
            (
                self.cap_weights.0.iter().all(|(asset, &weight)| !asset.is_default() && weight > 0),
                "each of cap_weights needs an asset's code, and must be at least 1",
            ),
            (self.checkpoint_interval_ms >= 100, "checkpoint_interval_ms must be at least 100"),
            (self.snapshot_bytes >= 1_024, "snapshot_bytes must be at least 1024"),
            (
                self.retention_hours
                    .is_none_or(|hours| hours > 0.0 && hours <= Self::RETENTION_HOURS_MAX),
                "retention_hours must be above 0, and at most 1000000",
            ),
            (
                self.store_copy.as_deref().is_none_or(crate::store::is_url),
                "store_copy is s3://bucket/prefix or file:///folder, in at most 1024 bytes",
            ),
            (self.homes.is_within_bounds(), "homes may list 16 zones, each of 1 to 64 bytes"),
            (self.turn_gap_us <= 5_000, "turn_gap_us must be at most 5000"),
            (self.rounds_in_flight > 0, "rounds_in_flight must be at least 1"),
            (self.offer_frames_per_s > 0, "offer_frames_per_s must be at least 1"),
            (self.lazy_frames_per_s > 0, "lazy_frames_per_s must be at least 1"),
            (
                matches!(self.strain_limit_percent, 0 | 110..),
                "strain_limit_percent must be at least 110, or 0",
            ),
            (self.caps.count <= 200_000, "caps.count must be at most 200000"),
            (
                self.caps.total.0.max(self.caps.incoming.0) < Caps::UNITS_MAX,
                "caps.total and caps.incoming must be below 2^60",
            ),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map(|(_, flaw)| flaw)
    }
}

fn merge(table: &mut Table, change: Table) {
    for (name, value) in change {
        match (table.get_mut(&name), value) {
            (Some(Value::Table(inner)), Value::Table(change)) => merge(inner, change),
            (_, value) => drop(table.insert(name, value)),
        }
    }
}
