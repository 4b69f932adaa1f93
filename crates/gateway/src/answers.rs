//! The answers to one request's payments, each written as JSON the moment that it arrives.
//!
//! Its transfer is in the cache just then, and the text goes to the end of one buffer. An outcome that
//! is kept until the request's task wakes would be copied several times, through cold memory.

mod news;

use std::{
    future::poll_fn,
    mem,
    ops::Range,
    sync::{Arc, Mutex},
    task::{Poll, Waker},
};

use serde::Serialize;
use smallvec::{SmallVec, smallvec};
use tollgate_client::{Collector, Error, News};

use crate::{
    json::{self, OUTCOME_BYTES},
    lock::lock,
};

/// Has a place for each payment. Dropping it frees its memory, even while payments are under way.
pub struct Answers(Arc<Shared>);

struct Shared(Mutex<State>);

#[derive(Default)]
struct State {
    /// In the order of arrival.
    json: Vec<u8>,
    places: SmallVec<[Place; 1]>,
}

#[derive(Clone)]
enum Place {
    Empty(Option<Waker>),
    Failed(Box<Error>),
    Written(Range<usize>),
}

impl Answers {
    pub fn new(count: usize) -> Self {
        let (json, places) =
            (Vec::with_capacity(count * OUTCOME_BYTES), smallvec![Place::Empty(None); count]);
        Self(Arc::new(Shared(Mutex::new(State { json, places }))))
    }

    pub fn collector(&self) -> Arc<dyn Collector> {
        self.0.clone()
    }

    /// Waits until a payment's outcome has been written, or it has failed.
    pub fn written(&self, place: usize) -> impl Future<Output = Result<(), Error>> {
        poll_fn(move |cx| match &mut lock(&self.0.0).places[place] {
            Place::Empty(waker) => {
                *waker = Some(cx.waker().clone());
                Poll::Pending
            }
            Place::Failed(error) => Poll::Ready(Err(Error::clone(error))),
            Place::Written(_) => Poll::Ready(Ok(())),
        })
    }

    /// Writes a payment's answer, whatever has arrived for it or still does.
    pub fn put(&self, place: usize, answer: &impl Serialize) {
        lock(&self.0.0).write(place, |json| json::append(json, answer));
    }

    /// The answer to the only payment.
    pub fn into_only(self) -> Vec<u8> {
        mem::take(&mut lock(&self.0.0).json)
    }

    /// The JSON of a batch's [results](crate::api::BatchResults).
    pub fn into_results(self) -> Vec<u8> {
        const HEAD: &[u8] = br#"{"results":["#;
        let State { json, places, .. } = mem::take(&mut *lock(&self.0.0));
        let mut results = Vec::with_capacity(HEAD.len() + json.len() + places.len() + 1);
        results.extend_from_slice(HEAD);
        for place in places {
            let Place::Written(range) = place else { unreachable!("each row has been answered") };
            results.extend_from_slice(&json[range]);
            results.push(b',');
        }
        results.pop_if(|last| *last == b',');
        results.extend_from_slice(b"]}");
        results
    }
}

impl Drop for Answers {
    fn drop(&mut self) {
        *lock(&self.0.0) = State::default();
    }
}

impl State {
    fn write(&mut self, place: usize, append: impl FnOnce(&mut Vec<u8>)) {
        let start = self.json.len();
        append(&mut self.json);
        self.places[place] = Place::Written(start..self.json.len());
    }
}

impl Collector for Shared {
    fn collect(&self, place: usize, answer: Result<News<'_>, Error>) {
        let mut state = lock(&self.0);
        let Some(Place::Empty(waker)) = state.places.get_mut(place) else { return };
        let waker = waker.take();
        match answer {
            Ok(news) => {
                state.write(place, |json| news::append(json, news));
            }
            Err(error) => state.places[place] = Place::Failed(error.into()),
        }
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use tollgate_client::{Effect, ErrorKind};

    use super::*;

    const LATE: Error = Error { kind: ErrorKind::Closed, effect: Effect::Unknown };

    #[test]
    fn results_are_in_the_order_sent_and_a_late_answer_changes_none() {
        let answers = Answers::new(2);
        answers.put(1, &"second");
        answers.put(0, &"first");
        answers.collector().collect(0, Err(LATE));
        assert_eq!(answers.into_results(), br#"{"results":["first","second"]}"#);
    }

    #[test]
    fn a_payment_that_outlasts_its_batch_keeps_none_of_its_memory() {
        let shared = Answers::new(10_000).0.clone();
        shared.collect(7, Err(LATE));
        let state = lock(&shared.0);
        assert!(state.json.capacity() == 0 && !state.places.spilled());
    }
}
