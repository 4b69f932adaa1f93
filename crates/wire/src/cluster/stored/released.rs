//! The settings in a move of version 1, which d3b4137 wrote by position. They are only read, and
//! then given these names.

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct SettingsV1 {
    heartbeat_ms: u64,
    election_timeout_ms: u64,
    strict: bool,
    rejoin_grace_ms: u64,
    pending_timeout_ms: u64,
    funds_wait_ms: u64,
    window: Option<u32>,
    wallets_max: u64,
    checkpoint_interval_ms: u64,
    snapshot_bytes: u64,
    copy_mib_per_s: u32,
    retention_hours: Option<f64>,
    rounds_in_flight: u8,
    round_gap_us: u64,
    lazy_round_us: u64,
    read_wait_us: u64,
    eager_followers: u8,
    lazy_feed_ms: u64,
    offer_frames_per_s: u32,
    lazy_frames_per_s: u32,
    ride_along_ms: u64,
    turn_gap_us: u64,
    strain_limit_percent: u16,
    simulated_rtt_us: u64,
    caps: CapsV1,
}

#[derive(Serialize, Deserialize)]
struct CapsV1 {
    amount: u64,
    total: u64,
    count: u32,
    age_ms: u64,
    depth: u8,
    incoming: u64,
}
