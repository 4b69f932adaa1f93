//! A removal's last check, against a leader that says what the test tells it to.

use std::sync::{Arc, Mutex};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tollgate_wire::{
    Call, Leadership, Placement, Refusal, Response, Shard,
    frame::{self, Accepted, CALL_BYTES_MAX, ClientFrame, Hello, ServerFrame, Welcome},
};

use super::*;

type Answer = Result<Reply, Refusal>;
type Script = Arc<Mutex<dyn FnMut(Request) -> Answer + Send>>;

async fn serve(mut socket: TcpStream, script: Script) -> std::io::Result<()> {
    let (mut inbound, mut outbound, mut is_greeted) = (Vec::new(), Vec::new(), false);
    while socket.read_buf(&mut inbound).await? > 0 {
        let mut rest = &inbound[..];
        if !is_greeted && frame::decode::<Hello>(&mut rest, CALL_BYTES_MAX).unwrap().is_some() {
            is_greeted = true;
            frame::encode(&Welcome::Ok(Accepted { epoch: 1, shared: None }), &mut outbound);
        }
        while let Some(frame) = frame::decode(&mut rest, CALL_BYTES_MAX).unwrap() {
            if let ClientFrame::Call(stream, Call::Request(request, asked)) = frame {
                let response = Response { request, result: script.lock().unwrap()(asked) };
                frame::encode(&ServerFrame::Response(stream, response), &mut outbound);
            }
        }
        inbound.drain(..inbound.len() - rest.len());
        socket.write_all(&std::mem::take(&mut outbound)).await?;
    }
    Ok(())
}

/// Checks the removal of machine d. `describe` answers each request for the leader's cluster file, and
/// is given the file from before the removal.
async fn check_removal(mut describe: impl FnMut(Cluster) -> Answer + Send + 'static) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let machines = [("a", 1), ("d", 2)].map(|(name, gateway_port)| Machine {
        name: name.into(),
        host: "127.0.0.1".into(),
        zone: name.into(),
        gateway_port,
    });
    let shard = Shard::new(vec![Placement::first("a", listener.local_addr().unwrap().port())]);
    let before = crate::birth::cluster(machines.into(), vec![shard], Default::default());
    let mut cluster = before.clone();
    cluster.remove_machine("d");
    let script: Script = Arc::new(Mutex::new(move |request| match request {
        Request::Ping => {
            Ok(Reply::Leadership(Leadership { term: 1, leader: Some(0), leaderless_ms: 0 }))
        }
        Request::Describe => describe(before.clone()),
        _ => Ok(Reply::Done),
    }));
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve(socket, script.clone()));
        }
    });
    let client =
        Client::new(cluster.clone(), Options { follows_moves: false, ..Options::default() })?;
    let pace = Pace { parallel: 1, at_once: false };
    Reshaper {
        cluster,
        client,
        options: Default::default(),
        file: None,
        has_ignored_edit: false,
        pace,
        say: drop,
    }
    .check_removed()
    .await
}

fn away() -> Answer {
    Err(Refusal::Invalid("it has gone away".into()))
}

#[tokio::test]
async fn one_failed_request_does_not_fail_a_removal() {
    let mut first = Some(away());
    check_removal(move |file| first.take().unwrap_or(Ok(Reply::Cluster(file.into()))))
        .await
        .unwrap();
}

#[tokio::test]
async fn a_removal_is_not_done_without_the_leaders_own_file() {
    let error = check_removal(|_| away()).await.unwrap_err().to_string();
    assert!(error.contains("may yet commit a move"), "{error}");
}
