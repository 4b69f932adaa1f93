//! Who can speak as a replica, and who can speak at all.

use std::{path::Path, sync::Arc};

use rustls::{
    ClientConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::{CertifiedKey, SingleCertAndKey},
};
use tollgate_local::read_cluster;
use tollgate_wire::{
    Call, Machine, Node, Reply, Request, ServerInfo,
    frame::{Accepted, Hello, Welcome},
    tls::{Secrets, SecretsDir},
};

use super::{https, secrets, secure, tls};
use crate::harness::{Dev, Raw, until};

const VICTIM: Node = Node { shard: 0, seat: 0 };
const WELCOME: Welcome = Ok(Accepted { epoch: 1, shared: None });

/// Trusts the cluster, and shows the certificate in `pem`.
fn showing(dev: &Dev, pem: &Path) -> Option<Arc<ClientConfig>> {
    let mut config = ClientConfig::clone(&tls(dev).unwrap());
    let chain = vec![CertificateDer::from_pem_file(pem).unwrap()];
    let key = PrivateKeyDer::from_pem_file(pem).unwrap();
    let identity = CertifiedKey::from_der(chain, key, config.crypto_provider()).unwrap();
    config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(identity));
    Some(config.into())
}

/// Claims to be replica 0.1, and shows the root token for good measure.
async fn pose_as_replica(dev: &Dev, tls: Option<Arc<ClientConfig>>) -> Option<Welcome> {
    let from = ServerInfo::of_replica(dev.cluster(), Node { seat: 1, ..VICTIM }, 1).map(Box::new);
    let hello = Hello { from, ..Raw::hello(dev.cluster(), VICTIM) };
    let mut raw = Raw::to_replica(dev.cluster(), VICTIM, tls).await.ok()?;
    let token = Call::Token(dev.root_token().cloned());
    raw.write(&[Raw::frame(&hello), Raw::call(token)].concat()).await.ok()?;
    raw.receive().await
}

#[tokio::test]
async fn only_the_replica_certificate_of_its_machine_speaks_for_a_seat() {
    let dev = secure(1, 3).await;
    let (ours, theirs) = (dev.folder().secrets(), dev.folder().path().join("foreign"));
    // Another authority, though the same in ID, machines and all else.
    Secrets::generate(dev.cluster()).unwrap().write(&theirs).unwrap();
    let other = Machine { name: "other".into(), ..dev.cluster().machines[0].clone() };
    secrets(&dev).certify(dev.cluster(), &other).unwrap();

    for tls in [tls(&dev), showing(&dev, &ours.join("machines/other/replica.pem"))] {
        let why = pose_as_replica(&dev, tls).await.unwrap().unwrap_err();
        assert_eq!(why, "only the replica certificate of local may speak as 0.1");
    }
    for pem in [ours.join("machines/local/gateway.pem"), theirs.join("machines/local/replica.pem")]
    {
        assert_eq!(pose_as_replica(&dev, showing(&dev, &pem)).await, None, "{pem:?}");
    }
    assert_eq!(pose_as_replica(&dev, None).await, None);
    let genuine = showing(&dev, &ours.join("machines/local/replica.pem"));
    assert_eq!(pose_as_replica(&dev, genuine).await, Some(WELCOME));
}

#[tokio::test]
async fn a_certificate_takes_no_seat_by_claiming_a_move_that_never_was() {
    let dev = secure(1, 3).await;
    dev.wallet(0, 1).await;
    let other = Machine { name: "other".into(), ..dev.cluster().machines[0].clone() };
    secrets(&dev).certify(dev.cluster(), &other).unwrap();
    let (mut forged, seat) = (dev.cluster().clone(), Node { seat: 1, ..VICTIM });
    forged.add_machine(other);
    forged.move_seat(seat, "other", 1, &[0; 32]);
    let from = ServerInfo::of_replica(&forged, seat, 1).map(Box::new);
    let hello = Hello { from, ..Raw::hello(&forged, VICTIM) };
    let tls = showing(&dev, &dev.folder().secrets().join("machines/other/replica.pem"));
    // A genuine newcomer would be welcome the second time.
    for _ in 0..2 {
        let mut raw = Raw::to_replica(dev.cluster(), VICTIM, tls.clone()).await.unwrap();
        assert!(raw.greet(&hello).await.unwrap().unwrap_err().contains("has moved to other"));
    }
    let file = dev.client.ask_node(VICTIM, Request::Describe).await.unwrap();
    assert_eq!(file, Reply::Cluster(dev.cluster().clone().into()));
}

#[tokio::test]
async fn nothing_in_the_clear_or_of_another_cluster_is_accepted() {
    let dev = secure(1, 1).await;
    let (cluster, hello) = (dev.cluster(), Raw::hello(dev.cluster(), VICTIM));
    let replica = async |tls| Raw::to_replica(cluster, VICTIM, tls).await;
    let gateway = async |tls| Raw::to_gateway(cluster, tls).await;

    assert_eq!(replica(tls(&dev)).await.unwrap().greet(&hello).await, Some(WELCOME));
    assert_eq!(replica(None).await.unwrap().greet(&hello).await, None);
    assert_eq!(https(&dev, None, "GET /healthz", "").await.0, 200);
    assert_eq!(gateway(None).await.unwrap().http("GET /healthz", &[], "").await, None);

    let theirs = dev.folder().path().join("foreign");
    Secrets::generate(cluster).unwrap().write(&theirs).unwrap();
    let foreign = SecretsDir::new(&theirs).client().ok();
    assert!(replica(foreign.clone()).await.is_err() && gateway(foreign).await.is_err());
    let astray = Hello { cluster: Some("another".into()), ..hello };
    let welcome = replica(tls(&dev)).await.unwrap().greet(&astray).await;
    assert!(welcome.unwrap().unwrap_err().contains("not \"another\""));

    let start = "replica --shard 0 --seat 0 --dir unused";
    dev.run(&format!("{start} --secrets nowhere")).await.says(1, "cannot read nowhere/ca.pem");
    dev.run(&format!("{start} --insecure")).await.says(1, "pass --secrets");
}

#[tokio::test]
async fn a_replica_that_was_replaced_while_away_is_told_so_and_remembers() {
    let dev = secure(1, 3).await;
    let away = Node { seat: 2, ..VICTIM };
    dev.kill(away).await;
    let mut later = dev.cluster().clone();
    // Elsewhere, so that nobody dials the old holder and it has to find out for itself.
    later.move_seat(away, "local", 1, &[0; 32]);
    dev.client.ask(VICTIM.shard, Request::Reconfigure(later.clone().into())).await.unwrap();
    for node in [0, 1].map(|seat| Node { seat, ..VICTIM }) {
        let saved = async || read_cluster(&dev.server_dir_of(node).join("cluster.toml")).ok();
        until(saved, |saved| saved.as_ref() == Some(&later)).await;
        // It starts from the first revision, and goes by the one in its data folder.
        dev.restart(node).await;
    }
    let start = "replica --shard 0 --seat 2 --dir replicas/0.2 --secrets secrets";
    dev.run(start).await.says(0, "seat 0.2 is in generation 1, not 0");
    dev.run(start).await.says(0, "this seat has moved");
}
