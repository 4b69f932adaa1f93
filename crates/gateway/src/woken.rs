//! Spares a future the polls that are meant for others in its task.
//!
//! A connection's task is woken twice for each request. It would otherwise visit each of its timers
//! every time, and miss the cache for each.

use std::{
    future::poll_fn,
    pin::pin,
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
pub async fn when_woken<F: Future>(future: F) -> F::Output {
    let task = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
    let flag = Arc::new(Flag { is_woken: true.into(), task });
    let (waker, mut future) = (Waker::from(flag.clone()), pin!(future));
    poll_fn(|_| {
        if flag.is_woken.load(Relaxed) && flag.is_woken.swap(false, Acquire) {
            future.as_mut().poll(&mut Context::from_waker(&waker))
        } else {
            Poll::Pending
        }
    })
    .await
}
