//! What another release wrote or says is refused in plain words, and is not taken for damage.

use std::fs;

use tollgate_ledger::Versions;
use tollgate_wire::{Node, ServerInfo, frame::Hello};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Dev, Raw, files_in, until};

const NODE: Node = Node { shard: 0, seat: 1 };

#[tokio::test]
async fn another_version_of_the_protocol_or_of_the_folder_is_named() {
    let dev = Dev::start(1, 3).await;
    let cluster = dev.cluster();
    dev.caught_up(NODE).await;
    let peer = ServerInfo::of_replica(cluster, Node { seat: 2, ..NODE }, 1).unwrap();
    for from in [None, Some(peer.into())] {
        let versions = Versions { oldest: 99, newest: 99 };
        let hello = Hello { versions, from, ..Raw::hello(cluster, NODE) };
        let mut raw = Raw::to_replica(cluster, NODE, None).await.unwrap();
        let why = raw.greet(&hello).await.unwrap().unwrap_err();
        let both = format!("version {} of the protocol, not 99", Versions::OURS.newest);
        assert!(why.contains(&both), "{why}");
    }

    let hello = Hello { versions: Versions { oldest: 18, newest: 3 }, ..Raw::hello(cluster, NODE) };
    let mut raw = Raw::to_replica(cluster, NODE, None).await.unwrap();
    let why = raw.greet(&hello).await.unwrap().unwrap_err();
    assert!(why.contains("not 18 to 3"), "{why}");

    dev.kill(NODE).await;
    let (dir, identity) = (dev.dir_of(NODE), "Tollgate data folder, format 99\nwho knows");
    let signed = format!("{identity}\n{:016x}\n", xxh3_64(identity.as_bytes()));
    fs::write(dir.join("identity"), signed).unwrap();
    let contents = || files_in(&dir).into_iter().map(|file| (fs::read(&file).unwrap(), file));
    let before: Vec<_> = contents().collect();
    dev.resume(NODE).await;
    let log = async || fs::read_to_string(dev.process(NODE).log()).unwrap();
    until(log, |log| log.contains("has format 99 and this program reads format")).await;
    assert!(contents().eq(before), "the folder was changed");
}
