//! Who is believed about the cluster file.

use std::{sync::Arc, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};
use tokio_rustls::TlsAcceptor;
use tollgate_client::{Client, Options};
use tollgate_local::write_cluster;
use tollgate_wire::{Cluster, Machine, Node, Reply, Request};

use super::{create_token, secrets, secure};
use crate::harness::{Dev, PATIENCE};

/// The URL of something that has a gateway's certificate, and answers every request with `file`.
async fn lying_gateway(dev: &Dev, file: &Cluster) -> String {
    let config = secrets(dev).gateway(&dev.cluster().machines[0].name).unwrap();
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let body = serde_json::to_string(file).unwrap();
    let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    tokio::spawn(async move {
        loop {
            let mut stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
            let mut head = Vec::new();
            while !head.ends_with(b"\r\n\r\n") {
                head.push(stream.read_u8().await.unwrap());
            }
            stream.write_all(answer.as_bytes()).await.unwrap();
            stream.shutdown().await.ok();
        }
    });
    url
}

#[tokio::test]
async fn nothing_that_a_gateway_says_of_the_cluster_is_kept() {
    let dev = secure(2, 3).await;
    let operator = create_token(&dev, "operator", "admin").await;
    let other_root = Cluster { root_token_hash: Some("ab".repeat(32)), ..dev.cluster().clone() };
    let mut later = other_root.clone();
    later.add_machine(Machine { name: "planted".into(), ..later.machines[0].clone() });
    for forged in [&other_root, &later] {
        let options = Options { ca_pem: secrets(&dev).ca_pem().ok(), ..Options::default() };
        let client = Client::connect(&lying_gateway(&dev, forged).await, options).await.unwrap();
        assert_eq!(*client.cluster(), *dev.cluster());
    }

    write_cluster(&dev.folder().path().join("edited.toml"), &other_root).unwrap();
    dev.run("token revoke root --cluster edited.toml").await.says(1, "root_token_hash");

    let url = lying_gateway(&dev, &other_root).await;
    let revoke = format!("token revoke root --url {url} --token {}", operator.expose());
    dev.run(&revoke).await.says(0, "revoked");
    dev.run("token list").await.says(1, "a valid token is needed");
}

#[tokio::test]
async fn a_bad_file_changes_nothing_and_one_without_seats_changes_only_the_machines() {
    let dev = secure(1, 1).await;
    let send = async |file: &Cluster| {
        let without_seats = Cluster { shards: Vec::new(), ..file.clone() };
        let answer = dev.client.ask(0, Request::Reconfigure(without_seats.into())).await;
        (
            answer.map_err(|error| error.to_string()),
            dev.client.ask(0, Request::Describe).await.unwrap(),
        )
    };
    let mut next = dev.cluster().clone();
    next.add_machine(Machine { name: "new".into(), ..next.machines[0].clone() });
    let mut bad = next.clone();
    bad.machines[1].zone = "z".repeat(3_000);
    let (answer, file) = send(&bad).await;
    assert!(answer.unwrap_err().contains("the zone of machine new"));
    assert_eq!(file, Reply::Cluster(dev.cluster().clone().into()));
    assert_eq!(send(&next).await, (Ok(Reply::Done), Reply::Cluster(next.into())));
}

#[tokio::test]
async fn a_client_that_connects_while_every_replica_is_down_waits_for_one() {
    let (dev, only) = (secure(1, 1).await, Node { shard: 0, seat: 0 });
    dev.kill(only).await;
    let ca_pem = secrets(&dev).ca_pem().ok();
    let (url, options) = (dev.url(), Options { ca_pem, deadline: PATIENCE, ..Options::default() });
    let start_late = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        dev.resume(only).await;
    };
    tokio::join!(Client::connect(&url, options), start_late).0.unwrap();
}
