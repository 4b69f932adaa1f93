//! Bug 437: a leader is replaced between its answer and the response.

use std::sync::Arc;

use axum::http::{Request, StatusCode};
use tokio::sync::watch;
use tollgate_ledger::Status;
use tollgate_wire::{self as wire, Leadership, Machine, Refusal, Reply, frame::Accepted};

use super::HEADER;
use crate::scripted;
use crate::{
    Options,
    extract::Raw,
    routes::transfers::pay,
    state::{Gateway, Shared},
};

/// Its one shard has the `leader` that the test says. The gateway beside seat N has the port N + 1.
async fn gateway(leader: &watch::Sender<u8>) -> Gateway {
    let mut ports = Vec::new();
    for seat in 0..3 {
        let leader = leader.subscribe();
        let script = move |request| {
            let leader = *leader.borrow();
            let opinion =
                Leadership { term: u64::from(leader) + 1, leader: Some(leader), leaderless_ms: 0 };
            match request {
                wire::Request::Ping => Ok(Reply::Leadership(opinion)),
                _ if seat == leader => Ok(Reply::Answer(Status::Completed.into())),
                _ => Err(Refusal::NotLeader(opinion)),
            }
        };
        ports.push(
            scripted::listen(Ok(Accepted { epoch: 1, shared: None }), Arc::new(script)).await,
        );
    }
    let mut cluster = scripted::cluster(&[&ports]);
    let model = cluster.machines.remove(0);
    for (gateway_port, seat) in (1..).zip(&mut cluster.shards[0].seats) {
        seat.machine = format!("m{gateway_port}");
        cluster.machines.push(Machine {
            name: seat.machine.clone(),
            gateway_port,
            ..model.clone()
        });
    }
    let options = Options {
        cluster,
        watch: None,
        listen: "127.0.0.1:0".parse().unwrap(),
        connections_max: 10.try_into().unwrap(),
        machine: None,
        secrets: None,
        company_certificate: None,
        no_gateways: Default::default(),
        insecure: false,
        dev_control: None,
        data: None,
    };
    let shared = Shared::new(options, 10).unwrap();
    Gateway::new(shared.client.clone(), shared.into())
}

#[tokio::test]
async fn a_hint_never_names_the_successor_of_the_leader_that_answered() {
    let leader = watch::Sender::new(0);
    let gateway = gateway(&leader).await;
    let send = |key: &str| {
        let json = format!(r#"{{"key":"{key}","from":"1","to":"2","amount":"5","tier":"safe"}}"#);
        let response = pay(&gateway, &Request::new(()).into_parts().0, Raw(json.into())).unwrap();
        async {
            let response = response.await.unwrap();
            assert_eq!(response.status(), StatusCode::OK);
            response.headers().get(HEADER).cloned()
        }
    };
    let held_up = send("a");
    // Answers come in order, so the first leader has answered both.
    assert_eq!(send("b").await.unwrap(), "127.0.0.1:1; shard=0; shards=1");
    leader.send_replace(1);
    send("c").await;
    assert_eq!(send("d").await.unwrap(), "127.0.0.1:2; shard=0; shards=1");
    assert_eq!(held_up.await, None);
}
