//! Replicas on real sockets that say what a test tells them to. Other crates' tests use them too.

#![allow(dead_code, reason = "each crate uses a part")]

use std::sync::{Arc, LazyLock};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};
use tollgate_wire::{
    Call, Cluster, LeaderStatus, Leadership, Machine, Node, Placement, Refusal, ReplicaStatus,
    Reply, Request, Response, Role, Settings, Shard,
    frame::{self, CALL_BYTES_MAX, ClientFrame, Hello, ServerFrame, Welcome},
};

pub type Script = Arc<dyn Fn(Request) -> Result<Reply, Refusal> + Send + Sync>;

/// The last shard that any replica here was told to hurry towards.
pub static HURRIED: LazyLock<watch::Sender<Option<u16>>> = LazyLock::new(Default::default);

pub async fn listen(welcome: Welcome, script: Script) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve(socket, welcome.clone(), script.clone()));
        }
    });
    port
}

async fn serve(mut socket: TcpStream, welcome: Welcome, script: Script) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let (mut inbound, mut outbound, mut greeted) = (Vec::with_capacity(1 << 16), Vec::new(), false);
    while socket.read_buf(&mut inbound).await? > 0 {
        let mut rest = &inbound[..];
        if !greeted && frame::decode::<Hello>(&mut rest, CALL_BYTES_MAX).unwrap().is_some() {
            greeted = true;
            frame::encode(&welcome, &mut outbound);
        }
        while let Some(frame) = frame::decode(&mut rest, CALL_BYTES_MAX).unwrap() {
            let ClientFrame::Call(stream, call) = frame else { continue };
            match call {
                Call::Request(request, asked) => {
                    let response = Response { request, result: script(asked) };
                    frame::encode(&ServerFrame::Response(stream, response), &mut outbound);
                }
                Call::Hurry(to) => _ = HURRIED.send_replace(Some(to)),
                Call::Token(_) => {}
            }
        }
        inbound.drain(..inbound.len() - rest.len());
        socket.write_all(&std::mem::take(&mut outbound)).await?;
    }
    Ok(())
}

/// A cluster whose shards' seats are at these ports.
pub fn cluster(shards: &[&[u16]]) -> Cluster {
    let seat = |&port: &u16| Placement::first("here", port);
    let (name, host, zone) = ("here".into(), "127.0.0.1".into(), "a".into());
    Cluster {
        id: "test".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Settings { pending_timeout_ms: 100, ..Settings::default() },
        machines: vec![Machine { name, host, zone, gateway_port: u16::MAX }],
        shards: shards.iter().map(|ports| Shard::new(ports.iter().map(seat).collect())).collect(),
    }
}

/// The status of a leader with empty books.
pub fn status(leader: LeaderStatus) -> ReplicaStatus {
    ReplicaStatus {
        resharding: None,
        predates_doubling: false,
        versions: Default::default(),
        trouble: None,
        silent: Vec::new(),
        settings: Default::default(),
        overridden: Vec::new(),
        store: None,
        unread_history: None,
        unread_log: None,
        node: Node { shard: 0, seat: 0 },
        role: Role::Leader,
        leadership: Leadership::default(),
        last_index: 0,
        applied_index: 0,
        last_event: 0,
        last_event_leader: (0, 0),
        forks: Vec::new(),
        wallets: 0,
        holds: 0,
        checkpoint: 6,
        diverged: false,
        keeps_mark: true,
        is_disk_full: false,
        vacant: Vec::new(),
        room: None,
        is_reconciled: true,
        leader: Some(leader),
        counters: Default::default(),
    }
}
