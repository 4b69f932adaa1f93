//! The event stream.

use std::fs;

use serde_json::{Value, json};
use tollgate_ledger::{Tier, WalletId};
use tollgate_local::Action;
use tollgate_wire::{Node, ReplicaStatus, Request};

use super::{Events, Http, has};
use crate::harness::{Dev, Load, patiently, payment, until};

fn types(messages: &[Value]) -> Vec<&str> {
    let types = messages.iter().map(|message| message["type"].as_str().unwrap());
    types.filter(|name| !["cursor", "stalled"].contains(name)).collect()
}

#[tokio::test]
async fn payer_and_payee_each_see_their_side() {
    let dev = Dev::start(2, 1).await;
    let http = Http::new(&dev);
    let (alice, bob, carol) =
        (dev.wallet(0, 100).await, dev.wallet(1, 0).await, dev.wallet(0, 0).await);
    let mut payer = http.events(&format!("wallet={alice}")).await;
    let mut payee = http.events(&format!("wallet={bob}")).await;
    let mut refunds = http.events("types=refunded").await;

    // A slow disk holds the debit back, so that the offer surely arrives first.
    http.post("/v1/faults", json!({"action": "slow-disk", "shard": 0, "hold_ms": 500})).await.ok();
    http.pay("far", alice, bob, 10, "instant").await;
    assert_eq!(types(&payer.through("completed").await), ["tentative", "debited", "completed"]);
    assert_eq!(types(&payee.through("credited").await), ["pending", "credited"]);
    http.post("/v1/faults", json!({"action": "heal", "shard": 0})).await.ok();

    http.pay("near", alice, carol, 20, "safe").await;
    has(&payer.next("completed").await, json!({"key": "near", "debit": alice, "credit": carol}));
    let mut neighbour = http.events(&format!("wallet={carol}&cursor=start")).await;
    has(&neighbour.next("credited").await, json!({"key": "near", "status": "completed"}));

    http.pay("astray", alice, dev.unopened(1), 5, "fast").await;
    assert_eq!(types(&refunds.through("refunded").await), ["refunded"]);
}

#[tokio::test]
async fn a_cascade_is_told_to_those_who_never_ask() {
    let dev = Dev::start(3, 3).await;
    let http = Http::new(&dev);
    let (alice, bob, carol) =
        (dev.wallet(0, 100).await, dev.wallet(1, 0).await, dev.wallet(2, 0).await);
    let follow = async |wallet| http.events(&format!("wallet={wallet}")).await;
    let (mut alices, mut bobs, mut carols) =
        tokio::join!(follow(alice), follow(bob), follow(carol));

    dev.strand_leader(0).await;
    let root = http.pay("a", alice, bob, 80, "instant").await;
    bobs.next("pending").await;
    let wallet = http.get(&format!("/v1/wallets/{bob}")).await.ok();
    has(&wallet, json!({"final": 0, "pending": 80, "depends_on": [root["id"]]}));
    let onward = http.pay("b", bob, carol, 50, "instant").await;
    has(&onward, json!({"status": "tentative", "depends_on": [root["id"]]}));
    carols.next("pending").await;
    dev.fault(Action::KillLeader, 0).await.unwrap();

    assert!(alices.next("term").await["term"].as_u64() > root["term"].as_u64());
    has(&alices.next("reverted").await, json!({"id": root["id"], "reason": "leader_lost"}));
    let undone = json!({"id": onward["id"], "reason": "funds_withdrawn", "caused_by": root["id"]});
    has(&bobs.next("reverted").await, undone.clone());
    has(&carols.next("withdrawn").await, json!({"id": onward["id"], "status": null}));
    let path =
        format!("/v1/transfers/{bob}:b?wait=safe&ticket={}", onward["ticket"].as_str().unwrap());
    has(&http.get(&path).await.ok(), undone);
    assert_eq!(dev.finals([alice, bob, carol]).await, [100, 0, 0]);
}

#[tokio::test]
async fn a_ticket_outlives_both_its_leader_and_its_gateway() {
    let dev = Dev::start(1, 3).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    dev.strand_leader(0).await;
    let paid = http.pay("k", alice, bob, 80, "instant").await;
    dev.gateway().unwrap().kill().await;
    dev.fault(Action::KillLeader, 0).await.unwrap();
    let http = revive_gateway(&dev).await;

    let path = format!("/v1/transfers/{alice}:k");
    http.get(&path).await.problem(404, "not_found");
    let found = http.get(&format!("{path}?ticket={}", paid["ticket"].as_str().unwrap())).await;
    has(&found.ok(), json!({"status": "reverted", "reason": "leader_lost"}));
    assert_eq!(http.pay("k", alice, bob, 80, "safe").await["status"], "reverted");
}

#[tokio::test]
async fn payer_and_payee_hear_of_a_revert_whose_resend_was_rejected() {
    let dev = Dev::start(1, 3).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let mut payer = http.events(&format!("wallet={alice}&types=rejected,reverted")).await;
    let mut payee = http.events(&format!("wallet={bob}")).await;
    dev.strand_leader(0).await;
    // The command ends at once, so nobody follows this ticket.
    let pay = format!("transfer --from {alice} --to {bob} --amount 80 --key k --tier instant");
    let ticket = dev.run(&format!("{pay} --json")).await.json()["ticket"].take();
    payee.next("pending").await;
    dev.fault(Action::KillLeader, 0).await.unwrap();
    assert_eq!(types(&payee.through("term").await), ["withdrawn", "term"]);

    http.post("/v1/redemptions", json!({"key": "all", "from": alice, "amount": 100})).await.ok();
    assert_eq!(http.pay("k", alice, bob, 80, "fast").await["status"], "rejected");
    let path = format!("/v1/transfers/{alice}:k?wait=safe&ticket={}", ticket.as_str().unwrap());
    let reverted = json!({"key": "k", "status": "reverted", "reason": "superseded"});
    has(&http.get(&path).await.ok(), reverted.clone());
    payer.next("rejected").await;
    has(&payer.next("reverted").await, reverted.clone());
    has(&payee.next("reverted").await, reverted);
}

pub(super) async fn revive_gateway(dev: &Dev) -> Http {
    dev.gateway().unwrap().start().await;
    let http = Http::new(dev);
    until(async || http.request("GET /healthz").send().await, Result::is_ok).await.unwrap();
    http
}

/// Reads at least `count` committed events, and asserts that each is its shard's next.
async fn read_on(events: &mut Events, last: &mut [u64; 2], count: usize) {
    let mut read = 0;
    while read < count {
        let event = events.message().await.expect("the stream has ended");
        let Some(number) = event["number"].as_u64() else { continue };
        let last = &mut last[event["shard"].as_u64().unwrap() as usize];
        assert_eq!(number, *last + 1, "{event}");
        (*last, read) = (number, read + 1);
    }
}

#[tokio::test]
async fn a_reader_misses_and_repeats_nothing_through_failovers_and_reconnections() {
    let dev = Dev::start(2, 3).await;
    let (http, load, mut last) = (Http::new(&dev), Load::start(&dev.client).await, [0; 2]);
    let mut events = http.events("cursor=start").await;
    read_on(&mut events, &mut last, 101).await;

    dev.fault(Action::KillLeader, 0).await.unwrap();
    load.advance(200).await;
    read_on(&mut events, &mut last, 300).await;

    // As a browser does it: the same address, and a header.
    dev.gateway().unwrap().kill().await;
    dev.fault(Action::KillLeader, 1).await.unwrap();
    let http = revive_gateway(&dev).await;
    events = http.with("last-event-id", &events.last_id).events("cursor=start").await;
    for count in [1, 2, 3, 50] {
        read_on(&mut events, &mut last, count).await;
        events = http.events(&format!("cursor={}", events.last_id)).await;
    }

    load.finish().await;
    let leaders = dev.client.leaders().await.unwrap();
    while leaders.iter().zip(last).any(|(leader, last)| last < leader.last_event) {
        patiently(read_on(&mut events, &mut last, 1)).await;
    }
}

#[tokio::test]
async fn a_shard_that_is_away_stops_no_other_and_loses_nothing() {
    let dev = Dev::start(2, 3).await;
    let http = Http::new(&dev);
    let (alice, bob, carol) =
        (dev.wallet(0, 100).await, dev.wallet(1, 0).await, dev.wallet(0, 0).await);
    let cursor = http.events("").await.last_id;
    dev.fault(Action::LoseMajority, 1).await.unwrap();

    let mut events = http.events(&format!("cursor={cursor}")).await;
    http.pay("far", alice, bob, 10, "fast").await;
    http.pay("near", alice, carol, 10, "safe").await;
    assert_eq!(events.next("completed").await["key"], "near");
    assert_eq!(events.next("stalled").await["shard"], 1);

    dev.fault(Action::Heal, 1).await.unwrap();
    has(&events.next("credited").await, json!({"key": "far", "shard": 1}));
}

#[tokio::test]
async fn a_stream_that_is_resumed_on_a_leaderless_shard_skips_nothing() {
    let dev = Dev::start(3, 3).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 100).await);
    let payees = [dev.wallet(1, 1).await, dev.wallet(2, 1).await];
    let leaders = dev.client.leaders().await.unwrap();
    let cursor = http.events("").await.last_id;
    // One shard has a replica left to ask, and the other has none.
    dev.fault(Action::LoseMajority, 1).await.unwrap();
    for seat in 0..3 {
        dev.kill(Node { shard: 2, seat }).await;
    }
    let live = http.events(&format!("cursor={cursor}")).await;
    let cursor = live.last_id.clone();

    // These are credited the moment that the shards are back, before any reader can have asked.
    for payee in payees {
        dev.pay(alice, payee, 10, Tier::Fast).await;
    }
    dev.fault(Action::Heal, 1).await.unwrap();
    for seat in 0..3 {
        dev.resume(Node { shard: 2, seat }).await;
    }
    patiently(assert_none_skipped(live, &leaders)).await;
    let resumed = http.events(&format!("cursor={cursor}")).await;
    patiently(assert_none_skipped(resumed, &leaders)).await;
}

/// Reads until shards 1 and 2 have each credited a payment, and asserts that no event is missing
/// after the last one that the shard's leader had `before`.
async fn assert_none_skipped(mut events: Events, before: &[ReplicaStatus]) {
    let mut seen: Vec<_> = before.iter().map(|leader| leader.last_event).collect();
    let mut uncredited = vec![1, 2];
    while !uncredited.is_empty() {
        let event = events.message().await.expect("the stream has ended");
        let Some(number) = event["number"].as_u64() else { continue };
        let shard = event["shard"].as_u64().unwrap() as usize;
        assert!(number <= seen[shard] + 1, "{event} follows number {}", seen[shard]);
        seen[shard] = number.max(seen[shard]);
        uncredited.retain(|&each| each != shard || event["type"] != "credited");
    }
}

#[tokio::test]
async fn streams_are_bounded_and_one_that_closes_makes_room() {
    let dev = Dev::start(16, 1).await;
    let http = Http::new(&dev);
    let mut open = futures::future::join_all((0..2_048 / 16).map(|_| http.events(""))).await;
    http.get("/v1/events?wallet=1").await.problem(429, "overloaded");
    open.pop();
    let another = async || http.request("GET /v1/events").send().await.unwrap().status();
    until(another, |status| status.is_success()).await;
}

/// The more feeds a gateway follows, the smaller the pages that it asks for.
#[tokio::test]
async fn small_pages_have_the_same_events_and_notices_in_the_same_order() {
    let dev = Dev::start(2, 1).await;
    let (alice, bob, carol) =
        (dev.wallet(0, 100).await, dev.wallet(1, 0).await, dev.wallet(0, 100).await);
    let start = dev.client.feed(0, None, None).await.unwrap().cursor;
    let pay = |payer| dev.client.submit(payment(payer, bob, 1), Tier::Instant, true);
    for handle in [alice, carol, alice, alice, carol].map(pay) {
        handle.settled().await.unwrap();
    }
    for wallet in [None, Some(alice)] {
        let whole = dev.client.feed(0, Some(start), wallet).await.unwrap().items;
        for limit in [1, 2] {
            let (mut cursor, mut items) = (start, Vec::new());
            while items.len() < whole.len() {
                let page = dev.client.feed_up_to(0, Some(cursor), wallet, limit).await.unwrap();
                assert!((1..=limit.into()).contains(&page.items.len()), "{page:?}");
                cursor = page.cursor;
                items.extend(page.items);
            }
            assert_eq!(items[..whole.len()], whole);
        }
    }
}

/// Shard 0 has lost commits by the override. Gives the replica that still has them, which is up and
/// has far more events than its shard, and two wallets of that shard.
async fn lose_commits() -> (Dev, Node, [WalletId; 2]) {
    lose_commits_after(async |_, _| {}).await
}

/// The same, but `look` first sees the history that is about to be lost, and the paying wallet.
async fn lose_commits_after(look: impl AsyncFnOnce(&Dev, WalletId)) -> (Dev, Node, [WalletId; 2]) {
    let dev = Dev::start_with(2, 3, |config| {
        (config.settings.snapshot_bytes, config.settings.rejoin_grace_ms) = (1_024, 200);
    })
    .await;
    let [holder, wiped, behind] = [0, 1, 2].map(|seat| Node { shard: 0, seat });
    let (alice, bob) = (dev.wallet(0, 1_000_000).await, dev.wallet(0, 0).await);
    dev.caught_up(behind).await;
    dev.kill(behind).await;
    let pay = async || _ = dev.pay(alice, bob, 1, Tier::Safe).await;
    for _ in 0..100 {
        pay().await;
    }
    // A replica starts from its snapshot, and the first of these may have been begun much earlier.
    dev.caught_up(holder).await;
    let snapshot = || fs::read(dev.dir_of(holder).join("snapshot")).unwrap();
    for _ in 0..2 {
        let before = snapshot();
        until(pay, |()| snapshot() != before).await;
    }
    look(&dev, alice).await;
    dev.kill(holder).await;
    dev.wipe(wiped).await.unwrap();
    for node in [wiped, behind] {
        dev.resume(node).await;
        until(async || dev.status(node).await, Option::is_some).await;
    }
    // Both need it, since shard 1 may have heard of the later commits by now.
    dev.run("trust-disk 0.1 0.2 --yes --dir .").await.says(0, "go by its disk");
    assert_eq!(dev.finals([bob]).await, [0]);
    dev.resume(holder).await;
    until(async || dev.status(holder).await, |it| it.as_ref().is_some_and(|it| it.diverged)).await;
    (dev, holder, [alice, bob])
}

/// Asserts that the stream has a payment that is made now. Later ones follow, so that this ends.
async fn assert_tells_the_next_payment(dev: &Dev, mut events: Events, [from, to]: [WalletId; 2]) {
    let id = dev.pay(from, to, 1, Tier::Safe).await.0.transfer.id;
    let keep_paying = async {
        loop {
            dev.pay(from, to, 1, Tier::Safe).await;
        }
    };
    // A stream that starts early repeats the issue.
    let first_payment = async {
        loop {
            let event = events.next("completed").await;
            if event["kind"] == "payment" {
                return event;
            }
        }
    };
    let first = tokio::select! { first = first_payment => first, never = keep_paying => never };
    assert_eq!(first["id"], id.to_string());
}

#[tokio::test]
async fn a_cursor_is_not_taken_from_a_replica_with_commits_that_its_shard_has_lost() {
    let (dev, holder, wallets @ [alice, _]) = lose_commits().await;
    let http = Http::new(&dev);
    let shows_both = |status: &Value| {
        let shard = &status["shards"][0];
        shard["leader"].is_u64() && shard["replicas"][usize::from(holder.seat)]["diverged"] == true
    };
    let shows_all = |status: &Value| {
        let follows = |it: &Value| it["role"] == "follower" && it["diverged"] == false;
        shows_both(status)
            && status["shards"][0]["replicas"].as_array().unwrap().iter().any(follows)
    };
    let ask = async || http.get("/v1/status").await.ok();
    let query =
        |status: &Value| format!("wallet={alice}&cursor={}", status["cursor"].as_str().unwrap());

    // A status that shows no majority may have no place on the shard, but must then say so.
    let first = until(ask, shows_both).await;
    let open =
        async || http.request(&format!("GET /v1/events?{}", query(&first))).send().await.unwrap();
    if until(open, |it| it.status() != 503).await.status() != 410 || shows_all(&first) {
        return assert_tells_the_next_payment(&dev, http.events(&query(&first)).await, wallets)
            .await;
    }
    let status = until(ask, shows_all).await;
    assert_tells_the_next_payment(&dev, http.events(&query(&status)).await, wallets).await;
}

#[tokio::test]
async fn nor_is_the_start_of_a_stream_while_that_shard_has_no_leader() {
    let (dev, _, wallets) = lose_commits().await;
    let others = [1, 2].map(|seat| Node { shard: 0, seat });
    // The wiped disk must have recorded that it has rejoined, or the shard rightly waits afterwards.
    dev.caught_up(others[0]).await;
    dev.wallet(0, 1).await;
    for node in others {
        dev.kill(node).await;
    }
    let http = Http::new(&dev);
    http.once("GET /v1/events", "").await.problem(503, "unavailable");
    for node in others {
        dev.resume(node).await;
    }
    assert_tells_the_next_payment(&dev, http.events("").await, wallets).await;
}

#[tokio::test]
async fn a_cursor_from_a_history_that_its_shard_has_lost_expires_and_an_earlier_one_does_not() {
    let (mut lost, mut kept, mut open, mut end) = (Vec::new(), String::new(), None, 0);
    let (dev, _, [alice, bob]) = lose_commits_after(async |dev, alice| {
        let http = Http::new(dev);
        end = dev.client.history(alice, None, 1).await.unwrap().events[0].0;
        let mut whole = http.events("shard=0&cursor=start").await;
        let issue = whole.next("completed").await;
        assert_eq!(issue["kind"], "issue");
        kept = whole.last_id.clone();
        while whole.next("completed").await["number"] != end {}
        let new = http.events(&format!("wallet={alice}")).await;
        let status = http.get("/v1/status").await.ok();
        lost = vec![whole.last_id, new.last_id.clone(), status["cursor"].as_str().unwrap().into()];
        open = Some(new);
    })
    .await;

    // Payments go on meanwhile, so that a stream which does not end shows what it has skipped.
    let keep_paying = async || loop {
        dev.pay(alice, bob, 1, Tier::Safe).await;
    };
    let assert_expires = async |mut events: Events| loop {
        let message =
            tokio::select! { it = events.message() => it.unwrap(), never = keep_paying() => never };
        assert_ne!(message["type"], "completed", "it skipped all before {message}");
        if message["code"] == "cursor_expired" {
            break;
        }
    };
    let http = Http::new(&dev);
    let assert_all_expire = async || {
        for cursor in &lost {
            for filter in ["shard=0".into(), format!("wallet={alice}")] {
                assert_expires(http.events(&format!("{filter}&cursor={cursor}")).await).await;
            }
        }
    };
    assert_all_expire().await;

    // The same holds when the numbers have been used again, and under a later leader.
    for _ in 0..end {
        dev.pay(alice, bob, 1, Tier::Safe).await;
    }
    assert_expires(open.unwrap()).await;
    let leader = dev.leader(0).await.unwrap();
    dev.kill(leader).await;
    dev.resume(leader).await;
    dev.pay(alice, bob, 1, Tier::Safe).await;
    assert_all_expire().await;

    let mut events = http.events(&format!("shard=0&cursor={kept}")).await;
    assert_eq!(events.next("completed").await["kind"], "payment");
}

#[tokio::test]
async fn cursors_are_told_apart_likewise_after_thousands_of_leaders() {
    let (mut lost, mut kept, mut lost_end) = (String::new(), String::new(), 0);
    let (dev, _, [alice, bob]) = lose_commits_after(async |dev, _| {
        let http = Http::new(dev);
        let mut whole = http.events("shard=0&cursor=start").await;
        whole.next("completed").await;
        (kept, lost) = (whole.last_id, http.events("shard=0").await.last_id);
        lost_end = dev.client.feed(0, None, None).await.unwrap().cursor.event;
    })
    .await;
    for _ in 0..lost_end {
        dev.pay(alice, bob, 1, Tier::Safe).await;
    }
    let (mut leaders, mut term) = (0, 0);
    while leaders < 4_100 {
        _ = dev.client.ask(0, Request::HandOver(None)).await;
        let feed = until(async || dev.client.feed(0, None, None).await, Result::is_ok).await;
        let end = feed.unwrap().cursor;
        leaders += usize::from(std::mem::replace(&mut term, end.term) < end.term);
    }
    // So that the events which lead to a cursor's term are read from disk.
    for seat in [1, 2] {
        dev.restart(Node { shard: 0, seat }).await;
    }
    dev.pay(alice, bob, 1, Tier::Safe).await;

    let http = Http::new(&dev);
    for filter in ["shard=0".into(), format!("wallet={alice}")] {
        let mut events = http.events(&format!("{filter}&cursor={lost}")).await;
        loop {
            let message = events.message().await.unwrap();
            assert!(message["number"].is_null(), "it skipped all before {message}");
            if message["code"] == "cursor_expired" {
                break;
            }
        }
        let mut events = http.events(&format!("{filter}&cursor={kept}")).await;
        assert_eq!(events.next("completed").await["kind"], "payment");
    }
}

#[tokio::test]
async fn a_restored_cluster_refuses_the_cursors_of_its_ancestor() {
    let (kept, dev) = (tempfile::TempDir::new().unwrap(), Dev::start(1, 3).await);
    let backup = kept.path().join("backup");
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    dev.run(&format!("backup {}", backup.display())).await.says(0, "balanced");
    dev.pay(alice, bob, 1, Tier::Safe).await;
    let events = Http::new(&dev).events("").await;

    let dev = crate::backup::replace(dev, &backup).await;
    let path = format!("/v1/events?cursor={}", events.last_id);
    Http::new(&dev).get(&path).await.problem(422, "invalid_cursor");
}

#[tokio::test]
async fn a_cursor_expires_if_its_shard_was_founded_again_and_has_the_same_term() {
    let (dev, node) = (Dev::start(1, 1).await, Node { shard: 0, seat: 0 });
    let http = Http::new(&dev);
    for _ in 0..3 {
        dev.wallet(0, 1).await;
    }
    // These come from within a page, from a leader's end and from a status.
    let mut events = http.events("cursor=start").await;
    events.next("completed").await;
    let status = http.get("/v1/status").await.ok();
    let lost =
        [events.last_id, http.events("").await.last_id, status["cursor"].as_str().unwrap().into()];

    dev.kill(node).await;
    fs::remove_dir_all(dev.dir_of(node)).unwrap();
    dev.forget_mark(node);
    let machine = &dev.cluster().machines[0].name;
    let found =
        format!("format --cluster cluster.toml --machine {machine} --dir . --process-per-replica");
    dev.run(&found).await.says(0, "");
    dev.resume(node).await;
    for _ in 0..5 {
        dev.wallet(0, 2).await;
    }

    for cursor in lost {
        let mut events = http.events(&format!("cursor={cursor}")).await;
        loop {
            let message = events.message().await.unwrap();
            assert_ne!(message["type"], "completed", "it skipped all before {message}");
            if message["code"] == "cursor_expired" {
                break;
            }
        }
    }
}
