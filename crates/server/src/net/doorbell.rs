//! How other threads end a loop's wait.
//!
//! A loop that is at work will look at its queues before it sleeps, so telling it takes no system call.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
};

use mio::Waker;

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const RUNG: u8 = 2;

#[derive(Clone)]
pub struct Doorbell(Arc<(AtomicU8, Waker)>);

impl Doorbell {
    pub fn new(waker: Waker) -> Self {
        Self(Arc::new((AtomicU8::new(AWAKE), waker)))
    }

    /// Ends the loop's present wait, or its next.
    pub fn ring(&self) -> io::Result<()> {
        let (state, waker) = &*self.0;
        if state.swap(RUNG, SeqCst) == ASLEEP { waker.wake() } else { Ok(()) }
    }

    pub(super) fn has_rung(&self) -> bool {
        self.0.0.load(SeqCst) == RUNG
    }

    /// Says whether the loop may sleep. If so, a ring will wake it.
    pub(super) fn fall_asleep(&self) -> bool {
        self.0.0.compare_exchange(AWAKE, ASLEEP, SeqCst, SeqCst).is_ok()
    }

    /// The loop must then look at all that a ring may have announced.
    pub(super) fn wake_up(&self) {
        self.0.0.swap(AWAKE, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use mio::{Events, Poll, Token};

    use super::*;

    fn doorbell() -> (Doorbell, Poll) {
        let poll = Poll::new().unwrap();
        (Doorbell::new(Waker::new(poll.registry(), Token(0)).unwrap()), poll)
    }

    fn is_woken(poll: &mut Poll, within: Duration) -> bool {
        let mut events = Events::with_capacity(1);
        poll.poll(&mut events, Some(within)).unwrap();
        !events.is_empty()
    }

    #[test]
    fn a_loop_that_is_awake_gets_no_event_and_does_not_fall_asleep() {
        let (doorbell, mut poll) = doorbell();
        doorbell.ring().unwrap();
        assert!(!is_woken(&mut poll, Duration::ZERO) && !doorbell.fall_asleep());
        doorbell.wake_up();
        assert!(doorbell.fall_asleep());
    }

    #[test]
    fn no_ring_is_lost() {
        let ((doorbell, mut poll), (work, queue)) = (doorbell(), std::sync::mpsc::sync_channel(1));
        let ringer = doorbell.clone();
        thread::spawn(move || {
            (0..10_000).for_each(|_| _ = work.send(()).map(|()| ringer.ring()));
        });
        let mut done = 0;
        while done < 10_000 {
            assert!(!doorbell.fall_asleep() || is_woken(&mut poll, Duration::from_secs(30)));
            doorbell.wake_up();
            done += queue.try_iter().count();
        }
    }
}
