//! The first answers to transfers, for callers who want no later ones.

use std::{
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
};

use crate::{Error, Outcome};

/// Where a transfer's [first answer](crate::Handle::acknowledged) will be put.
#[derive(Debug)]
pub struct AnswerSlot(Arc<[Mutex<Slot>]>, usize);

#[derive(Debug, Default)]
struct Slot {
    answer: Option<Result<Outcome, Error>>,
    waker: Option<Waker>,
}

/// The first answer to a transfer that has been sent.
#[derive(Debug)]
pub struct Acknowledgment(AnswerSlot);

impl Default for AnswerSlot {
    fn default() -> Self {
        Self(Arc::new([Mutex::default()]), 0)
    }
}

impl AnswerSlot {
    /// So many, in blocks within which the processor can fetch ahead. A transfer that waits keeps its
    /// whole block, so the blocks are small.
    pub fn many(count: usize) -> impl Iterator<Item = Self> {
        const BLOCK: usize = 64;
        (0..count).step_by(BLOCK).flat_map(move |first| {
            let block: Arc<[_]> = (first..count).take(BLOCK).map(|_| Mutex::default()).collect();
            (0..block.len()).map(move |index| Self(block.clone(), index))
        })
    }

    pub(crate) fn acknowledgment(&self) -> Acknowledgment {
        Acknowledgment(Self(self.0.clone(), self.1))
    }

    pub(crate) fn fill(self, answer: Result<Outcome, Error>) {
        let mut slot = self.lock();
        slot.answer = Some(answer);
        let waker = slot.waker.take();
        drop(slot);
        waker.into_iter().for_each(Waker::wake);
    }

    fn lock(&self) -> MutexGuard<'_, Slot> {
        self.0[self.1].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Future for Acknowledgment {
    type Output = Result<Outcome, Error>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let mut slot = self.0.lock();
        let Some(answer) = slot.answer.take() else {
            slot.waker = Some(cx.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready(answer)
    }
}
