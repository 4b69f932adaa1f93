//! Notices that a socket's path loses packets, and keeps that from throttling it.
//!
//! Cubic takes each loss for congestion. A loss of 0.1% at a round trip of 30 ms, or of 1% at 2 ms, holds
//! it to a few MB a second, which is less than a payroll's burst. BBR goes by what gets through instead.
//! But once it has settled, it paces a burst at the average rate, and pauses for 200 ms in every ten
//! seconds. So it is used only on a long and lossy path, and is started afresh before it can settle. Each
//! start still ends as soon as the path is full. See `journal/lost-packets.md`.

use std::{
    os::fd::AsFd,
    time::{Duration, Instant},
};

use crate::tcp;

/// How often a socket in use asks the kernel for its losses, and how long one makes its path lossy.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const LOSSY_FOR: Duration = Duration::from_secs(60);
/// On a shorter path, even a window of a few packets carries a burst.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(1);
const RESTART_INTERVAL: Duration = Duration::from_secs(2);

/// What one socket knows of its losses.
#[derive(Default)]
pub struct LossWatch {
    /// The kernel's last count.
    unsettled: u32,
    /// The count that has lasted for two checks, when the next check is, and when that count last rose.
    losses: u32,
    check_at: Option<Instant>,
    lost_at: Option<Instant>,
    /// When BBR was last started, while it is in use.
    bbr_since: Option<Instant>,
}

impl LossWatch {
    /// To be called with each write.
    #[inline]
    pub fn poll(&mut self, now: Instant, socket: &impl AsFd) {
        if self.check_at.is_none_or(|at| now >= at) {
            self.check_at = Some(now + CHECK_INTERVAL);
            self.note_count(now, tcp::losses(socket));
            if let Some(is_bbr) = self.next_restart(now, || tcp::round_trip(socket)) {
                tcp::restart_congestion_control(socket, is_bbr);
            }
        }
    }

    /// Whether its path has lately lost a packet.
    pub fn is_lossy(&self) -> bool {
        self.lost_at.is_some()
    }

    /// A packet that is merely late is sent again too, and counts until the other end says that it got both.
    /// To take that for a loss would double the packets of a network that is late because it has too many.
    fn note_count(&mut self, now: Instant, count: u32) {
        let lasting = std::mem::replace(&mut self.unsettled, count).min(count);
        self.note_losses(now, lasting);
    }

    /// Takes the count of real losses.
    pub fn note_losses(&mut self, now: Instant, losses: u32) {
        let lately = self.lost_at.filter(|&at| now < at + LOSSY_FOR);
        self.lost_at = if losses > self.losses { Some(now) } else { lately };
        self.losses = losses;
    }

    /// If congestion control is to start afresh, says whether as BBR.
    fn next_restart(
        &mut self,
        now: Instant,
        round_trip: impl FnOnce() -> Option<Duration>,
    ) -> Option<bool> {
        let needs_bbr = self.is_lossy() && round_trip() >= Some(LONG_ROUND_TRIP);
        let is_due =
            self.bbr_since.map_or(needs_bbr, |at| !needs_bbr || now >= at + RESTART_INTERVAL);
        is_due.then(|| {
            self.bbr_since = needs_bbr.then_some(now);
            needs_bbr
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_that_was_only_late_is_no_loss() {
        let (now, mut watch) = (Instant::now(), LossWatch::default());
        let is_lossy = [0, 1, 0, 2, 0, 1, 1].map(|count| {
            watch.note_count(now, count);
            watch.is_lossy()
        });
        assert_eq!(is_lossy, [false, false, false, false, false, false, true]);
    }

    #[test]
    fn losses_bring_bbr_between_zones_too_but_not_within_one() {
        let restarts = [30_000, 2_000, 200].map(|round_trip_us| {
            let (now, mut watch) = (Instant::now(), LossWatch::default());
            watch.note_losses(now, 1);
            watch.next_restart(now, || Some(Duration::from_micros(round_trip_us)))
        });
        assert_eq!(restarts, [Some(true), Some(true), None]);
    }

    #[test]
    fn bbr_is_restarted_only_while_losses_are_recent() {
        let (start, mut watch) = (Instant::now(), LossWatch::default());
        let mut step = |seconds, losses| {
            let now = start + Duration::from_secs(seconds);
            watch.note_losses(now, losses);
            watch.next_restart(now, || Some(Duration::from_millis(30)))
        };
        let steps = [(0, 0), (1, 1), (1, 1), (9, 1), (61, 1), (62, 1), (63, 0)];
        let restarts = [None, Some(true), None, Some(true), Some(false), None, None];
        assert_eq!(steps.map(|(seconds, losses)| step(seconds, losses)), restarts);
    }
}
