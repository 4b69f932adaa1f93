//! A loop that is flat out, and hands its writes to a thread.

use super::*;
use crate::{events, pool::Pool};

#[test]
fn messages_keep_their_order_under_tls_while_writes_pass_between_the_loop_and_its_thread() {
    let mut all = Shardlet::secure([0, 1, 2]);
    let (notifier, _events) = events::channel(all.networks[0].waker().unwrap());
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
