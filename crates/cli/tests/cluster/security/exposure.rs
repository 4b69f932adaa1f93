//! What is open without TLS and tokens, and what a real cluster does not have at all.

use std::{
    fs::{self, Permissions},
    net::Ipv4Addr,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use rustix::process::Signal;
use tokio::net::TcpStream;
use tollgate_local::{birth, read_cluster};
use tollgate_wire::{Call, Cluster, Fault, Node, Refusal, Reply, Request, Token, tls::SecretsDir};

use super::secure;
use crate::harness::{Daemon, Dev, Ran, Raw, SETTINGS, Scratch, files_in, tollgate, until};

const ONLY: Node = Node { shard: 0, seat: 0 };

/// Writes the file of a real cluster with one replica, at a loopback address of its own.
async fn init(dir: &Path, flags: &str) -> Cluster {
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
    let line = format!("init one={host}:17400 --base-port 17401 --shards 1 --replicas 1");
    Ran::of(tollgate(dir, &format!("{line} {SETTINGS} {flags}"))).await.says(0, "Wrote");
    read_cluster(&dir.join("cluster.toml")).unwrap()
}

fn files_with(dir: &Path, needle: &[u8]) -> Vec<std::path::PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let search = |path: std::path::PathBuf| match fs::read(&path) {
        Ok(bytes) if bytes.windows(needle.len()).any(|window| window == needle) => vec![path],
        Ok(_) => Vec::new(),
        Err(_) => files_with(&path, needle),
    };
    paths.flat_map(search).collect()
}

#[tokio::test]
async fn a_dev_cluster_is_closed_to_the_network_and_to_web_pages() {
    let dev = Dev::start(1, 1).await;
    let (cluster, wallet) = (dev.cluster(), dev.wallet(0, 0).await);
    // What listens on every interface would take this address too.
    for port in [dev.port(), cluster.placement(ONLY).unwrap().port] {
        assert!(TcpStream::connect(("127.0.0.2", port)).await.is_err());
    }
    dev.run("gateway --machine local --listen 0.0.0.0:0").await.says(1, "loopback only");
    let exposed = cluster.to_string().replace("127.0.0.1", "192.0.2.1");
    fs::write(dev.folder().path().join("exposed.toml"), exposed).unwrap();
    let line = "replica --cluster exposed.toml --shard 0 --seat 0 --dir unused";
    dev.run(line).await.says(1, "loopback only");

    let issue = format!(r#"{{"key":"k","to":{wallet},"amount":5}}"#);
    let post = async |line, headers: &[&str], body: &str| {
        Raw::to_gateway(cluster, None).await.unwrap().http(line, headers, body).await
    };
    for headers in [
        &["Origin: https://evil.example"][..],
        &["Origin: http://localhost:3000"],
        &["Origin: null"],
        &["Sec-Fetch-Site: cross-site"],
        &["Host: rebound.example", "Origin: http://rebound.example"],
    ] {
        assert_eq!(post("POST /v1/issues", headers, &issue).await, Some(403), "{headers:?}");
        let fault = r#"{"action":"kill-leader","shard":0}"#;
        assert_eq!(post("POST /v1/faults", headers, fault).await, Some(403), "{headers:?}");
    }
    // A page can reach a replica's port too, but cannot choose the first bytes that it sends.
    let mut replica = Raw::to_replica(cluster, ONLY, None).await.unwrap();
    assert_eq!(replica.http("POST /", &[], &issue).await, None);
    assert_eq!(dev.finals([wallet]).await, [0]);
    assert_eq!(post("POST /v1/issues", &["Origin: http://localhost"], &issue).await, Some(200));
}

#[tokio::test]
async fn a_real_cluster_without_tls_starts_only_by_consent() {
    let scratch = Scratch::new().await;
    let cluster = init(scratch.path(), "--insecure").await;
    for line in [
        "up --machine one --found",
        "gateway --machine one",
        "replica --shard 0 --seat 0 --dir data",
    ] {
        Ran::of(tollgate(scratch.path(), line)).await.says(1, "--insecure");
    }
    let up = Daemon::start(tollgate(scratch.path(), "up --machine one --found --insecure"));
    until(async || Raw::to_replica(&cluster, ONLY, None).await.is_ok(), |&is_up| is_up).await;
    let asked = Raw::client(&cluster, ONLY, None).await.ask(Request::Fault(Fault::Isolate)).await;
    assert_eq!(asked, Err(Refusal::Invalid("only a dev cluster takes faults".into())));
    assert_eq!(up.stop(Signal::TERM).await, Some(0));
}

#[tokio::test]
async fn a_real_cluster_takes_no_fault_cannot_be_opened_and_keeps_no_token() {
    let scratch = Scratch::new().await;
    let (dir, secrets) = (scratch.path(), scratch.path().join("secrets"));
    let cluster = init(dir, "").await;
    let root = birth::root_token(&secrets).unwrap();
    let tls = SecretsDir::new(&secrets).client().ok();
    let mut up = tollgate(dir, "up --machine one --found");
    up.env("TOLLGATE_LOG", "trace");
    let up = Daemon::start(up);
    let gateway = async || Raw::to_gateway(&cluster, tls.clone()).await;
    until(async || gateway().await.is_ok(), |&is_up| is_up).await;
    let mut create = tollgate(dir, "token create shop --scopes read --cluster cluster.toml");
    create.env("TOLLGATE_TOKEN", root.expose()).env("TOLLGATE_CA", "secrets/ca.pem");
    let shop = Token::from(Ran::of(create).await.says(0, "tg_").stdout.as_str());

    let mut raw = Raw::client(&cluster, ONLY, tls.clone()).await;
    raw.write(&Raw::call(Call::Token(Some(root.clone())))).await.unwrap();
    assert!(matches!(raw.ask(Request::Fault(Fault::Isolate)).await, Err(Refusal::Invalid(_))));
    let next = Cluster { revision: 2, ..cluster.clone() };
    for opened in
        [Cluster { dev: true, ..next.clone() }, Cluster { root_token_hash: None, ..next.clone() }]
    {
        assert!(matches!(
            raw.ask(Request::Reconfigure(opened.into())).await,
            Err(Refusal::Invalid(_))
        ));
    }
    assert_eq!(raw.ask(Request::Reconfigure(next.into())).await, Ok(Reply::Done));

    let wrong = Token::from_entropy([7; 32]);
    for (token, line, status) in [
        (&root, "POST /v1/faults", 404),
        (&shop, "GET /v1/status", 200),
        (&wrong, "GET /v1/status", 401),
    ] {
        let header = format!("Authorization: Bearer {}", token.expose());
        assert_eq!(gateway().await.unwrap().http(line, &[&header], "").await, Some(status));
    }
    assert_eq!(up.stop(Signal::TERM).await, Some(0));
    assert!(!files_with(dir, &shop.hash()).is_empty(), "the search must reach the log");
    assert_eq!(files_with(dir, root.expose().as_bytes()), [birth::root_token_path(&secrets)]);
    for token in [shop, wrong] {
        assert_eq!(files_with(dir, token.expose().as_bytes()), [""; 0].map(Path::new));
    }
}

#[tokio::test]
async fn no_other_user_can_read_data_secrets_backups_or_exports() {
    let (dev, node) = (secure(1, 1).await, ONLY);
    dev.wallet(0, 1).await;
    // As a folder is that has been copied, or that an earlier version has made.
    fs::set_permissions(dev.server_dir_of(node), Permissions::from_mode(0o755)).unwrap();
    dev.restart(node).await;
    dev.run("backup kept").await.says(0, "issued 1");
    dev.run("export rows").await.says(0, "balances.csv");
    let root = dev.folder().path();
    for dir in [dev.server_dir_of(node), root.join("secrets"), root.join("kept"), root.join("rows")]
    {
        let files = files_in(&dir);
        assert!(!files.is_empty(), "{dir:?}");
        for file in files {
            let is_private = |path: &Path| {
                fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o077 == 0)
            };
            assert!(file.ancestors().take_while(|it| *it != root).any(is_private), "{file:?}");
        }
    }
}
