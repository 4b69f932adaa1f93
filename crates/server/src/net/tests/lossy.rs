//! The spare of two servers whose path loses packets.

use super::{
    shared::{machine, seat},
    *,
};

/// Two servers, and the first one's connection to the second, which has just lost a packet.
fn lossy_pair() -> (Shardlet, Id) {
    let mut all = Shardlet::of_loops((0..2).map(|number| (machine(number), LoopId::ONLY)));
    all.reach((0, seat(0, 0)), (1, seat(0, 1)));
    let network = &mut all.networks[0];
    let id = network.way_to(network.server_of(seat(0, 1)).unwrap()).unwrap();
    assert_eq!(network.clients, 0, "there is no spare without a loss");
    let main = network.connection(id);
    main.losses.note_losses(Instant::now(), 1);
    main.spare_dial_at = Some(Instant::now());
    (all, id)
}

fn say(all: &mut Shardlet, sender: u8, text: &str) {
    let (from, to) = (seat(0, sender), seat(0, 1 - sender));
    all.networks[usize::from(sender)].send(Instant::now(), from, to, &text.into());
    all.turn(sender.into());
}

#[test]
fn every_message_comes_once_and_in_order_whatever_becomes_of_the_spare() {
    let (mut all, id) = lossy_pair();
    let spare = |all: &Shardlet| all.networks[0].connections[&id].spare;
    let patched = |all: &Shardlet, server: usize| {
        let spares = all.networks[server].connections.values();
        spares.filter(|it| matches!(it.party, Party::Spare(_))).any(|it| it.input.offset() > 999)
    };
    all.received.iter_mut().for_each(Vec::clear);
    let mut count = 0;
    all.run_until(|all| {
        (0..2).for_each(|sender| say(all, sender, &count.to_string()));
        count += 1;
        patched(all, 0) && patched(all, 1)
    });
    let spare_id = spare(&all);
    all.networks[0].close_spare(Instant::now(), spare_id);
    for sender in 0..2 {
        say(&mut all, sender, &count.to_string());
        let (from, to) = (seat(0, sender), seat(0, 1 - sender));
        let expected = Vec::from_iter((0..=count).map(|it| message(from, to, &it.to_string())));
        let heard = |all: &mut Shardlet| {
            let heard = &mut all.received[usize::from(1 - sender)];
            heard.retain(|it| *it != message(from, to, "there?"));
            heard.last() == expected.last()
        };
        all.run_until(heard);
        assert_eq!(all.received[usize::from(1 - sender)], expected);
    }
    all.run_until(|all| all.networks.iter().all(|it| it.clients == 0));
}

#[test]
fn the_spare_goes_when_the_losses_have() {
    let (mut all, id) = lossy_pair();
    say(&mut all, 0, "first");
    all.run_until(|all| all.networks[1].clients == 1);
    let much_later = Instant::now() + Duration::from_secs(61);
    all.networks[0].connection(id).losses.note_losses(much_later, 0);
    say(&mut all, 0, "second");
    all.run_until(|all| all.networks.iter().all(|it| it.clients == 0));
}
