//! A timer that is exact to microseconds, without spinning.
//!
//! Tokio's own rounds up to a millisecond, a fifth of the instant tier's budget. Linux has a
//! timer that is a file, which the runtime can wait for along with its sockets. Elsewhere the
//! generator is a little late, and its report says so.

pub use imp::Pacer;

#[cfg(target_os = "linux")]
mod imp {
    use std::{
        io,
        os::fd::OwnedFd,
        task::{Context, Poll},
        time::Duration,
    };

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::io::{Interest, unix::AsyncFd};

    pub struct Pacer(AsyncFd<OwnedFd>);

    impl Pacer {
        #[allow(deprecated, reason = "its hazard is a borrowed descriptor, and this is owned")]
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
            AsyncFd::with_interest(timer, Interest::READABLE).map(Self)
        }

        /// Sets it to ring once. That also clears its last ring, so it never has to be read.
        pub fn set(&mut self, wait: Duration) -> io::Result<()> {
            // Zero would switch it off.
            let it_value =
                wait.max(Duration::from_nanos(1)).try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            Ok(())
        }

        pub fn poll_rung(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
            self.0.poll_read_ready(cx).map_ok(|mut ready| ready.clear_ready())
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod imp {
    use std::{
        io,
        pin::Pin,
        task::{Context, Poll},
        time::Duration,
    };

    use tokio::time::{Instant, Sleep, sleep};

    pub struct Pacer(Pin<Box<Sleep>>);

    impl Pacer {
        pub fn new() -> io::Result<Self> {
            Ok(Self(Box::pin(sleep(Duration::ZERO))))
        }

        pub fn set(&mut self, wait: Duration) -> io::Result<()> {
            self.0.as_mut().reset(Instant::now() + wait);
            Ok(())
        }

        pub fn poll_rung(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
            self.0.as_mut().poll(cx).map(Ok)
        }
    }
}
