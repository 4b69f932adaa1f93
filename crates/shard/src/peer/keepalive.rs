//! A keepalive: a quiet link is probed, and given up if the probe goes unanswered.

use std::time::{Duration, Instant};

use tollgate_ledger::ShardId;

use super::UPKEEP_SHARDS_MAX;

/// How long a link may owe us an answer before it is probed, and a probe before it is given up.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a link that owes us nothing may be silent before it is probed. Among many shards it is longer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Keepalive {
    idle_timeout: Duration,
    /// When the peer was last heard to make progress, and when it was probed since.
    heard_at: Instant,
    probed_at: Option<Instant>,
    /// Whether a withdrawal has been sent since the last probe. Nothing else would show its loss.
    has_withdrawn: bool,
}

pub(super) enum Action {
    Probe,
    GiveUp,
}

impl Keepalive {
    pub fn new(now: Instant, own: ShardId, peer: ShardId, shards: u16) -> Self {
        // Pairs differ in their patience, so that a quiet shard's probes do not come in bursts.
        let idle_timeout = IDLE_TIMEOUT + ANSWER_TIMEOUT * u32::from((own ^ peer) % 8);
        let idle_timeout = idle_timeout * shards.div_ceil(UPKEEP_SHARDS_MAX).into();
        Self { idle_timeout, heard_at: now, probed_at: None, has_withdrawn: false }
    }

    pub fn reset(&mut self, now: Instant) {
        self.heard_at = now;
        self.probed_at = None;
    }

    /// A link that owed us nothing now owes an answer, so its time starts now.
    pub fn expect_answer(&mut self, now: Instant) {
        if self.probed_at.is_none() {
            self.heard_at = now;
        }
    }

    pub fn note_withdrawal(&mut self) {
        self.has_withdrawn = true;
    }

    pub fn poll(&mut self, now: Instant, owes_answer: bool) -> Option<Action> {
        let timeout =
            if owes_answer || self.has_withdrawn { ANSWER_TIMEOUT } else { self.idle_timeout };
        match self.probed_at {
            Some(at) if now >= at + ANSWER_TIMEOUT => Some(Action::GiveUp),
            // One lost frame is no reason to give a link up.
            Some(_) => Some(Action::Probe),
            None if now >= self.heard_at + timeout => {
                self.probed_at = Some(now);
                self.has_withdrawn = false;
                Some(Action::Probe)
            }
            None => None,
        }
    }
}
