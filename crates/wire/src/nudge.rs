//! Reveals a lost packet on a thin stream, with no help from the kernel.
//!
//! TCP repairs a loss within a round trip if a later packet gets through, and otherwise waits
//! 200 ms. So a write that is still unacknowledged a moment later is followed by an empty frame,
//! the [`NUDGE`](crate::frame::NUDGE). A stream that is busy, or that is answered, sends none.

use std::{
    os::fd::AsFd,
    sync::LazyLock,
    time::{Duration, Instant},
};

/// From a write to its first nudge, and from there to the second, which is for a lost repair.
const WAITS: [Duration; 2] = [Duration::from_millis(3), Duration::from_millis(12)];

/// While this is on trial, it is switched on by the environment.
pub(crate) static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("TOLLGATE_NUDGE").is_some());

/// When one connection is to be nudged.
#[derive(Debug, Default)]
pub struct Nudger {
    due: Option<Instant>,
    sent: usize,
}

impl Nudger {
    /// Takes note of a write that was more than a nudge.
    pub fn handle_write(&mut self, now: Instant) {
        *self = Self { due: IS_ON.then(|| now + WAITS[0]), sent: 0 };
    }

    /// When to [`poll`](Self::poll).
    pub fn next_wake(&self) -> Option<Instant> {
        self.due
    }

    /// Whether to send a nudge now.
    pub fn poll(&mut self, now: Instant, socket: &impl AsFd) -> bool {
        if self.due.take_if(|due| *due <= now).is_none() || !has_unacknowledged(socket) {
            return false;
        }
        self.sent += 1;
        self.due = WAITS.get(self.sent).map(|&wait| now + wait);
        true
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library that we use makes this call")]
fn has_unacknowledged(socket: &impl AsFd) -> bool {
    use std::os::fd::AsRawFd;
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and the kernel writes one `int`.
    unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes > 0
}

#[cfg(not(target_os = "linux"))]
fn has_unacknowledged(_: &impl AsFd) -> bool {
    true
}
