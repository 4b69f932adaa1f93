//! A checkpoint waits for as long as a shard adds up its books, but not for one that never cuts them (bug 560).

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use tollgate_client::{Checkpoint, Client, ErrorKind, Missing, Options};
use tollgate_ledger::{Books, Cut};
use tollgate_wire::{Leadership, Refusal, Reply, Request, frame::Accepted};

mod scripted;

const DEADLINE: Duration = Duration::from_secs(1);

async fn take_checkpoint(is_cut: bool) -> Result<Checkpoint, Missing> {
    let asked = OnceLock::new();
    let script = move |request| match request {
        Request::Ping => {
            Ok(Reply::Leadership(Leadership { term: 1, leader: Some(0), leaderless_ms: 0 }))
        }
        Request::Status => {
            let mut status = scripted::status(Default::default());
            status.checkpoint += u64::from(is_cut && asked.get().is_some());
            Ok(Reply::Status(status.into()))
        }
        Request::Checkpoint(number) => {
            let is_summed = is_cut && asked.get_or_init(Instant::now).elapsed() > 3 * DEADLINE;
            let cut = Cut { number, ..Books::new(0, 1).cut() };
            is_summed.then(|| Reply::Cut(cut.into(), None)).ok_or(Refusal::Undecided)
        }
        _ => Ok(Reply::Done),
    };
    let port = scripted::listen(Ok(Accepted { epoch: 1, shared: None }), Arc::new(script)).await;
    let options = Options { deadline: DEADLINE, ..Options::default() };
    Client::new(scripted::cluster(&[&[port]]), options).unwrap().take_checkpoint().await
}

#[tokio::test]
async fn sums_may_take_longer_than_the_deadline() {
    assert_eq!(take_checkpoint(true).await.unwrap().number, 7);
}

#[tokio::test]
async fn but_the_cut_may_not() {
    assert_eq!(take_checkpoint(false).await.unwrap_err().0[0].1.kind, ErrorKind::Deadline);
}
