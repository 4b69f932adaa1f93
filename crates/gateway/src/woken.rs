//! Spares a future the polls that are meant for others in its task.
//!
//! A connection's task is woken twice for each request. It would otherwise visit each of its timers
//! every time, and miss the cache for each.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc,
        atomic::{
            AtomicBool,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
    task::{Context, Poll, Wake, Waker},
};

struct Flag {
    is_woken: AtomicBool,
    task: Waker,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Release);
        self.task.wake_by_ref();
    }
}

/// Polls `future` only when it has itself been woken. It must stay with the task that first polls it.
///
/// It is pinned elsewhere, so that the result is two words, and shares a cache line with its neighbours.
pub fn when_woken<F: Future>(mut future: Pin<&mut F>) -> impl Future<Output = F::Output> {
    let mut flag = None;
    poll_fn(move |cx| {
        let flag = flag.get_or_insert_with(|| {
            Arc::new(Flag { is_woken: true.into(), task: cx.waker().clone() })
        });
        if flag.is_woken.load(Relaxed) && flag.is_woken.swap(false, Acquire) {
            future.as_mut().poll(&mut Context::from_waker(&flag.clone().into()))
        } else {
            Poll::Pending
        }
    })
}
