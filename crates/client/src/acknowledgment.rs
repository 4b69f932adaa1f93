//! The first answers to transfers, for callers who want no later ones.

use std::{
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
};

use crate::{Error, News, Outcome};

/// Takes the first answers to any number of transfers, as they arrive and without a copy.
pub trait Collector: Send + Sync {
    /// Takes the answer for the `place` that its transfer was
    /// [submitted](crate::Client::submit_to) with. It runs on the client's one task, so it must be quick.
    fn collect(&self, place: usize, answer: Result<News<'_>, Error>);
}

/// The first answer to a transfer that has been sent.
#[derive(Debug)]
pub struct Acknowledgment(pub(crate) Arc<Slot>);

#[derive(Debug, Default)]
pub(crate) struct Slot(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    answer: Option<Result<Outcome, Error>>,
    waker: Option<Waker>,
}

impl Slot {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Collector for Slot {
    fn collect(&self, _: usize, answer: Result<News<'_>, Error>) {
        let mut state = self.lock();
        state.answer = Some(answer.map(Outcome::from));
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Future for Acknowledgment {
    type Output = Result<Outcome, Error>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let mut state = self.0.lock();
        let Some(answer) = state.answer.take() else {
            state.waker = Some(cx.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready(answer)
    }
}
