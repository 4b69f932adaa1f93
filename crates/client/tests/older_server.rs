//! A server of version 19 hangs up on a request that it cannot read, so the client must not send one.

use std::sync::Arc;

use tollgate_client::{Client, Effect, Options};
use tollgate_ledger::{Amount, Kind, RunId, Status, Tier, Transfer, VERSION_20};
use tollgate_wire::{Leadership, Refusal, Reply, Request, frame::Accepted};

mod scripted;

#[tokio::test]
async fn a_request_of_version_20_is_refused_without_being_sent() {
    let script = |request| match request {
        Request::Ping => {
            Ok(Reply::Leadership(Leadership { term: 1, leader: Some(0), leaderless_ms: 0 }))
        }
        _ => Ok(Reply::Answer(Status::Completed.into())),
    };
    let port = scripted::listen(Ok(Accepted { epoch: 1, shared: None }), Arc::new(script)).await;
    let client = Client::new(scripted::cluster(&[&[port]]), Options::default()).unwrap();
    let payment =
        Transfer::new("1:a".parse().unwrap(), Kind::Payment("2".parse().unwrap()), Amount(5));

    let hold =
        Transfer::new("1:b".parse().unwrap(), Kind::Hold { expires_in_ms: 1_000 }, Amount(5));
    let hold = hold.with_run(Some(RunId { owner: None, name: "jan".parse().unwrap() }));
    let error = client.submit(hold, Tier::Safe, true).acknowledged().await.unwrap_err();
    assert_eq!(error.refusal(), Some(&Refusal::needs_version(VERSION_20)));
    assert_eq!(error.effect, Effect::None);
    assert!(client.submit(payment, Tier::Safe, true).acknowledged().await.is_ok());
}
