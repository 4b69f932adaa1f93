use super::*;
use crate::peer::{
    attendance::{HUB_TIMEOUT, REPLY_TIMEOUT, SEARCH_AFTER, SEARCH_TIME_MIN},
    message::{PollRequest, PollResult},
};

/// When a silent shard is absent, with the default settings.
const PATIENCE: Duration = Duration::from_secs(1);
const MS: Duration = Duration::from_millis(1);

fn wallet(number: u64) -> WalletId {
    (number + 1).to_string().parse().unwrap()
}

/// The roll of shard 0 in term 1, when every other shard has just answered.
fn roll(now: Instant, peers: &mut Peers) -> Roll {
    let mut roll = Roll::new(now, 1, peers);
    for peer in peers.ids() {
        let call = roll.call(now, peers, peer);
        roll.take_answer(now, peers, peer, call);
    }
    roll
}

fn call_hub(roll: &mut Roll, peers: &mut Peers, now: Instant) -> (ShardId, PollRequest) {
    roll.poll(now, peers).to_hub.expect("a call is due")
}

fn covers(roll: &mut Roll, peers: &mut Peers, now: Instant, number: u64) -> bool {
    roll.review(now, peers);
    roll.progress().is_over(number) && peers.missing(number).is_none()
}

#[test]
fn a_shard_is_not_absent_until_the_search_for_it_has_had_its_time() {
    let start = Instant::now();
    let peers = &mut Peers::linked(start, 0, 3, 1);
    let (mut roll, late) = (Roll::new(start, 1, peers), start + 2 * PATIENCE);
    roll.want(start, wallet(0));
    roll.review(start + SEARCH_AFTER, peers);
    assert_eq!(roll.poll_search(start + SEARCH_AFTER, peers), Some(1));
    assert!(peers.is_absent(start + PATIENCE, 1) && !peers.is_absent(late, 2));

    roll.review(late, peers);
    assert_eq!([(); 3].map(|()| roll.poll_search(late, peers)), [Some(2), Some(1), None]);
    assert!(!peers.is_absent(late, 2) && peers.is_absent(late + SEARCH_TIME_MIN, 2));
}

#[test]
fn an_absent_shard_is_waited_for_again_before_its_new_leader_has_answered() {
    let start = Instant::now();
    let peers = &mut Peers::linked(start, 0, 2, 1);
    let (mut roll, now) = (Roll::new(start, 1, peers), start + 2 * PATIENCE);
    let is_over = |roll: &mut Roll, peers: &mut Peers, now| {
        roll.review(now, peers);
        roll.progress().is_over(1)
    };
    assert_eq!(roll.want(now, wallet(0)), 1);
    let call = call_hub(&mut roll, peers, now).1.call;
    roll.take_result(now, peers, PollResult::new(call, vec![None; 2]));
    roll.forget(wallet(0));
    assert!(is_over(&mut roll, peers, now));
    roll.expect_back(now, peers, 1);
    assert!(!is_over(&mut roll, peers, now));
    assert!(is_over(&mut roll, peers, now + PATIENCE));
    assert_eq!(peers.missing(1), Some(1));
}

#[test]
fn a_result_covers_only_the_transfers_that_arrived_before_its_call() {
    let now = Instant::now();
    let peers = &mut Peers::linked(now, 0, 3, 1);
    let mut roll = roll(now, peers);
    let first = roll.want(now, wallet(0));
    let call = call_hub(&mut roll, peers, now).1.call;
    let second = roll.want(now, wallet(0));
    roll.take_result(now, peers, PollResult::new(call, vec![Some(1); 3]));
    assert!(covers(&mut roll, peers, now, first) && !covers(&mut roll, peers, now, second));
}

#[test]
fn a_call_names_the_wallets_of_the_earlier_calls_that_its_answer_would_cover() {
    let now = Instant::now();
    let peers = &mut Peers::linked(now, 0, 3, 1);
    let mut roll = roll(now, peers);
    roll.want(now, wallet(0));
    call_hub(&mut roll, peers, now);
    roll.want(now, wallet(3));
    assert_eq!(call_hub(&mut roll, peers, now + MS).1.wallets, [wallet(0), wallet(3)]);
}

#[test]
fn an_answer_to_an_earlier_leader_of_the_same_shard_is_ignored() {
    let now = Instant::now();
    let peers = &mut Peers::linked(now, 0, 2, 1);
    let mut roll = roll(now, peers);
    let number = roll.want(now, wallet(0));
    let call = RollCall { term: 0, ..call_hub(&mut roll, peers, now).1.call };
    roll.take_result(now, peers, PollResult::new(call, vec![Some(1); 2]));
    roll.take_answer(now, peers, 1, call);
    assert!(!covers(&mut roll, peers, now, number));
}

#[test]
fn a_shard_is_called_directly_if_the_hub_has_no_word_from_its_latest_leader() {
    let now = Instant::now();
    let peers = &mut Peers::linked(now, 0, 4, 2);
    let mut roll = roll(now, peers);
    let number = roll.want(now, wallet(0));
    let call = call_hub(&mut roll, peers, now).1.call;
    roll.take_result(now, peers, PollResult::new(call, vec![None, Some(2), Some(1), None]));
    assert!(!covers(&mut roll, peers, now, number));
    assert_eq!(roll.poll(now, peers).direct, [2, 3]);
}

#[test]
fn a_silent_hub_is_done_without_and_the_next_call_goes_to_another() {
    let start = Instant::now();
    let peers = &mut Peers::linked(start, 0, 4, 1);
    let (mut roll, now) = (roll(start, peers), start + HUB_TIMEOUT);
    roll.want(start, wallet(0));
    assert_eq!(call_hub(&mut roll, peers, start).0, 1);
    assert_eq!(roll.poll(now, peers).direct, [1, 2, 3]);
    roll.want(now, wallet(0));
    assert_eq!(call_hub(&mut roll, peers, now).0, 2);
}

#[test]
fn a_flood_of_overdrafts_costs_a_thousand_calls_a_second_at_most() {
    for wallets in [1, 64, 10_000] {
        let start = Instant::now();
        let peers = &mut Peers::linked(start, 0, 64, 1);
        let (mut roll, mut cost) = (roll(start, peers), 0);
        for step in 1..=100_000 {
            let now = start + Duration::from_micros(100) * step;
            roll.review(now, peers);
            roll.want(now, wallet(u64::from(step) % wallets));
            let calls = roll.poll(now, peers);
            if let Some((hub, PollRequest { call, wallets, .. })) = calls.to_hub {
                roll.take_answer(now, peers, hub, call);
                roll.take_result(now, peers, PollResult::new(call, vec![Some(1); 64]));
                cost += wallets.len();
            }
            for peer in calls.direct {
                let call = roll.call(now, peers, peer);
                roll.take_answer(now, peers, peer, call);
                cost += 1;
            }
        }
        assert!((9_000..=10_000 + 2 * 64).contains(&cost), "{cost} in 10 s for {wallets} wallets");
    }
}

#[test]
fn a_burst_of_declines_neither_pauses_a_leaders_own_echo_nor_leaves_it_out() {
    let now = Instant::now();
    let peers = &mut Peers::linked(now, 0, 15, 1);
    let mut roll = roll(now, peers);
    roll.polling = Polling::OwnEcho;
    for count in 1..=200 {
        roll.want(now, wallet(count));
        let (hub, PollRequest { wallets, .. }) = call_hub(&mut roll, peers, now);
        assert_eq!((hub, wallets.len() as u64), (0, count));
    }
}

fn request(number: u64) -> PollRequest {
    let call = RollCall { term: 1, number: 1 };
    PollRequest { call, wallets: vec![wallet(number)] }
}

fn reply(hub: &mut Hub, peers: &mut Peers, shard: ShardId, poll: &Poll, except: &[ShardId]) {
    hub.take_reply(peers, (shard, 1), PollReply { number: poll.number, except: except.to_vec() });
}

/// For each result: its caller, and the shards that are clear.
fn finish(hub: &mut Hub, peers: &mut Peers, now: Instant) -> Vec<(ShardId, Vec<ShardId>)> {
    let clear =
        |it: PollResult| (0..).zip(it.clear).filter_map(|(shard, term)| term.and(Some(shard)));
    hub.finish(now, peers).into_iter().map(|(caller, it)| (caller, clear(it).collect())).collect()
}

#[test]
fn one_poll_serves_all_who_asked_before_it_began_and_nobody_who_asked_later() {
    let now = Instant::now();
    let peers = &mut Peers::linked(now, 3, 4, 1);
    let mut hub = Hub::new(now);
    hub.request(0, request(2));
    hub.request(1, request(0));
    let poll = hub.begin(now, peers).unwrap();
    hub.request(2, request(1));
    assert!(hub.begin(now + MS, peers).is_none());
    assert_eq!([0, 1, 2].map(|it| poll.names(wallet(it))), [true, false, true]);

    reply(&mut hub, peers, 0, &poll, &[]);
    reply(&mut hub, peers, 1, &poll, &[]);
    assert_eq!(finish(&mut hub, peers, now), []);
    reply(&mut hub, peers, 2, &poll, &[1]);
    assert_eq!(finish(&mut hub, peers, now), [(0, vec![0, 1, 2]), (1, vec![0, 1])]);
}

#[test]
fn a_hub_waits_only_once_for_a_shard_that_does_not_reply() {
    let start = Instant::now();
    let peers = &mut Peers::linked(start, 3, 4, 1);
    let (mut hub, now) = (Hub::new(start), start + REPLY_TIMEOUT);
    let poll_at = |hub: &mut Hub, peers: &mut Peers, now| {
        hub.request(0, request(2));
        let poll = hub.begin(now, peers).unwrap();
        reply(hub, peers, 1, &poll, &[]);
        poll
    };
    let first = poll_at(&mut hub, peers, start);
    assert_eq!(
        [finish(&mut hub, peers, start), finish(&mut hub, peers, now)],
        [vec![], vec![(0, vec![1])]]
    );
    poll_at(&mut hub, peers, now);
    assert_eq!(finish(&mut hub, peers, now), [(0, vec![1])]);

    // Its late reply counts for no later poll, but it is waited for again.
    poll_at(&mut hub, peers, now + REPLY_TIMEOUT);
    reply(&mut hub, peers, 2, &first, &[]);
    assert_eq!(finish(&mut hub, peers, now + REPLY_TIMEOUT), [(0, vec![1])]);
    poll_at(&mut hub, peers, now + 2 * REPLY_TIMEOUT);
    assert_eq!(finish(&mut hub, peers, now + 2 * REPLY_TIMEOUT), []);
}

#[test]
fn a_hub_waits_again_for_a_shard_that_has_a_new_leader() {
    let start = Instant::now();
    let peers = &mut Peers::linked(start, 3, 4, 1);
    let (mut hub, now) = (Hub::new(start), start + REPLY_TIMEOUT);
    for at in [start, now] {
        hub.request(0, request(2));
        let poll = hub.begin(at, peers).unwrap();
        reply(&mut hub, peers, 1, &poll, &[]);
        assert_eq!(finish(&mut hub, peers, at), []);
        assert_eq!(finish(&mut hub, peers, at + REPLY_TIMEOUT), [(0, vec![1])]);
        peers.get_mut(2).attendance.expect_back(at);
    }
}

/// Shard 3 never answers directly, and only the hub of shard 2 can reach it.
#[test]
fn a_hub_brings_the_word_of_an_absent_shard_for_more_wallets_than_there_are_shards() {
    let start = Instant::now();
    let peers = &mut Peers::linked(start, 0, 4, 1);
    let mut roll = roll(start, peers);
    peers.get_mut(3).attendance.miss(start);
    let mut ask = |now| {
        let number = (0..100).map(|number| roll.want(now, wallet(number))).max().unwrap();
        let (hub, PollRequest { call, .. }) = call_hub(&mut roll, peers, now);
        let clear = vec![Some(1), Some(1), Some(1), (hub == 2).then_some(1)];
        roll.take_answer(now, peers, hub, call);
        roll.take_result(now, peers, PollResult::new(call, clear));
        peers.missing(number)
    };
    let missing = [2, 3, 4, 5].map(|waits| ask(start + waits * PATIENCE));
    assert_eq!(missing, [Some(3), Some(3), None, None]);
}
