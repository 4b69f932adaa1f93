//! An echo says whom a shard follows, so it counts only from the process at its seat's address.

use tollgate_replica::{
    PeerMessage,
    echo::{Echo, EchoMessage},
};

use super::{shared::seat, *};

/// Sends an echo and then another message, until that has been heard. Says whether an echo was.
fn is_echo_heard(networks: &mut [Network<PeerMessage>], sender: usize) -> bool {
    let messages = [EchoMessage::Echo(Echo::default()).into(), PeerMessage::file_check(1, 1)];
    let (deadline, mut heard) = (Instant::now() + PATIENCE, Vec::new());
    while !heard.contains(&false) {
        assert!(Instant::now() < deadline, "it was never heard");
        for message in &messages {
            networks[sender].send(Instant::now(), seat(1, 1), seat(0, 0), message);
        }
        for network in &mut *networks {
            network.wait(Instant::now() + Duration::from_micros(100)).unwrap();
            for incoming in network.receive(Instant::now(), 0) {
                if let Incoming::Peer { message, .. } = incoming {
                    heard.push(message.echo().is_some());
                }
            }
            network.flush(Instant::now());
        }
    }
    heard.contains(&true)
}

#[test]
fn an_echo_from_another_shard_is_heard_only_once_its_sender_has_been_dialled_back() {
    for is_at_address in [true, false] {
        let mut file = Cluster { shards: vec![cluster().shards[0].clone(); 2], ..cluster() };
        // The last process to take a seat gets its address.
        let mut networks = [seat(0, 0), seat(1, 1), seat(1, 1)].map(|node| {
            let unbound = Cluster { shards: vec![cluster().shards[0].clone(); 2], ..cluster() };
            let (id, machine) = (ServerId::Replica(node), format!("m{}", node.seat));
            let mut network =
                Network::new(unbound.clone().into(), id, LoopId::ONLY, &machine, None).unwrap();
            network.add_seat(&unbound, node).unwrap();
            file.shards[usize::from(node.shard)].seats[usize::from(node.seat)].port =
                network.listeners[&node].local_addr().unwrap().port();
            network
        });
        networks.iter_mut().for_each(|it| it.reconfigure(Instant::now(), file.clone().into()));
        let sender = if is_at_address { 2 } else { 1 };
        assert_eq!((0..200).any(|_| is_echo_heard(&mut networks, sender)), is_at_address);
    }
}
