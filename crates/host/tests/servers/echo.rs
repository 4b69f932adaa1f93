//! Heartbeats and direct calls would hide an echo that fails, so these tests count which way was taken.

use super::*;

const SHARD: u16 = 2;

/// Four shards, and two empty wallets on one of them.
fn with_wallets(seats: u8) -> (Servers, Vec<WalletId>) {
    let mut servers = Servers::new(4, seats, Pools::default());
    let wallets: Vec<_> = servers.new_wallets(SHARD).take(2).collect();
    servers.ask(SHARD, 1, Request::Open(wallets.clone()));
    servers.run(20);
    (servers, wallets)
}

fn counters(servers: &Servers) -> tollgate_wire::Counters {
    let leader = servers.hosts[0].replica(Node { shard: SHARD, seat: 0 }).unwrap();
    leader.status(servers.now).counters
}

/// Gives the number of steps that it took.
fn decline(servers: &mut Servers, wallets: &[WalletId]) -> usize {
    let key = format!("k{}", servers.requests).parse().unwrap();
    let id = TransferId { wallet: wallets[0], key };
    let transfer = Transfer::new(id, Kind::Payment(wallets[1]), Amount(1));
    let (rejected, after) = (counters(servers).rejected, Vec::new());
    servers.ask(
        SHARD,
        1,
        Request::Submit { transfer, tier: Tier::Fast, handling: false.into(), after },
    );
    servers.run_until(|it| counters(it).rejected > rejected)
}

#[test]
fn a_decline_takes_one_echo_and_a_commit_also_while_a_machine_is_away() {
    let (mut servers, wallets) = with_wallets(3);
    for round in 0..20 {
        servers.is_cut = Box::new(move |node| round >= 10 && node.seat == 2);
        let steps = decline(&mut servers, &wallets);
        assert!(steps <= 6, "{steps} steps in round {round}");
    }
    let counters = counters(&servers);
    assert_eq!((counters.echoed_roll_calls, counters.direct_roll_calls), (20, 0));
}

#[test]
fn a_read_pings_three_of_four_followers_and_finds_others_if_those_go_silent() {
    let (mut servers, wallets) = with_wallets(5);
    let read = |servers: &mut Servers, count| {
        let (echoed, messages) = (counters(servers).echoed_read_indexes, servers.echo_messages);
        for _ in 0..count {
            servers.ask(SHARD, 1, Request::Balances(vec![wallets[0]]));
            servers.run(7);
        }
        (counters(servers).echoed_read_indexes - echoed, servers.echo_messages - messages)
    };
    assert_eq!(read(&mut servers, 10), (10, 60));
    servers.is_cut = Box::new(|node| matches!(node.seat, 1 | 2));
    read(&mut servers, 1);
    assert_eq!(read(&mut servers, 10), (10, 50));
}
