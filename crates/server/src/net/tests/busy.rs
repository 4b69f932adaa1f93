//! A loop that is flat out, and hands its writes or all its sockets to a thread.

use std::{sync::mpsc, thread};

use tollgate_replica::Haste;
use tollgate_wire::frame::ServerFrame;

use super::*;
use crate::{events, pool::Pool, socket_thread::Sockets};

#[test]
fn messages_keep_their_order_under_tls_while_writes_pass_between_the_loop_and_its_thread() {
    let mut all = Shardlet::secure([0, 1, 2]);
    let (notifier, _events) = events::channel(all.networks[0].doorbell());
    all.networks[0].set_write_thread(Pool::new("writes", 1, || {}, &notifier).unwrap()).unwrap();
    all.send(0, 1, "hello");
    all.run_until_heard(1, 0, "hello");
    for round in 0..5 {
        all.received[1].clear();
        let lengths = [3, 40_000, 700_000, 0, 9_000].into_iter().cycle();
        let texts = (0..40).zip(lengths).map(|(n, length)| format!("{n}{}", "x".repeat(length)));
        for (turn, text) in texts.clone().enumerate() {
            // A turn of many calls begins a spell, and a later one with none ends it.
            let calls = Incoming::Calls(node(0), 0, vec![ping(); 500 * (turn % 3)]);
            all.networks[0].incoming.push(calls);
            all.networks[0]
                .note_load(Instant::now() + Duration::from_secs(round * 40 + turn as u64));
            all.send(0, 1, &text);
            all.turn(0);
        }
        all.run_until(|all| all.received[1].len() == 40);
        assert!(all.received[1] == Vec::from_iter(texts.map(|it| message(node(0), node(1), &it))));
    }
}

#[test]
fn calls_and_responses_keep_their_order_whether_or_not_the_socket_thread_gets_to_run() {
    const COUNT: u64 = 20_000;
    let mut all = Shardlet::open();
    let (mut client, _) = all.client_with(&[1]);
    client.set_nonblocking(false).unwrap();
    let mut writer = client.try_clone().unwrap();
    let calls = (0..COUNT).flat_map(|number| called(Call::Request(number, Request::Ping)));
    thread::spawn(move || writer.write_all(&Vec::from_iter(calls)).unwrap());
    let reading = thread::spawn(move || {
        let mut bytes = Vec::new();
        client.read_to_end(&mut bytes).map(|_| bytes)
    });

    let mut sockets = Sockets::new(all.networks.remove(0));
    let (notifier, _events) = events::channel(sockets.get().doorbell());
    let pool = Pool::new("sockets", 1, || {}, &notifier).unwrap();
    let (release, released) = mpsc::channel::<()>();
    pool.run_quietly(move || released.recv().ok().and(None));
    sockets.set_thread(pool);
    let done = |request| Response { request, result: Ok(Reply::Done) };
    let (mut next, mut responses, deadline) = (0, Vec::new(), Instant::now() + PATIENCE);
    while next < COUNT || !responses.is_empty() {
        assert!(Instant::now() < deadline, "only {next} calls came");
        sockets.lend(&mut responses, Duration::ZERO);
        if next > COUNT / 2 {
            release.send(()).ok();
            thread::sleep(Duration::from_micros(next % 7 * 50));
        }
        for incoming in sockets.take_input().unwrap() {
            let Incoming::Calls(_, session, calls) = incoming else { continue };
            for call in calls {
                assert_eq!(call, Call::Request(next, Request::Ping));
                responses.push((session, done(next), Haste::Now));
                next += 1;
            }
        }
    }
    sockets.get().finish(deadline).unwrap();
    drop(sockets);
    let expected = (0..COUNT).flat_map(|number| framed(&ServerFrame::Response(0, done(number))));
    assert!(reading.join().unwrap().unwrap().ends_with(&Vec::from_iter(expected)));
}
