//! Batches whose rows pay each other's payers, and name nothing.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tollgate_client::new_key;
use tollgate_ledger::WalletId;
use tollgate_local::Action;
use uuid::Builder;

use super::{Http, funding::send_batch};
use crate::harness::{Dev, until};

fn row(key: &str, from: WalletId, to: WalletId, amount: u64) -> Value {
    json!({"key": key, "from": from, "to": to, "amount": amount})
}

/// Sends a batch until each row is decided.
async fn decide(http: &Http, rows: &[Value]) -> Vec<String> {
    let is_decided = |word: &String| word == "completed" || word == "rejected";
    until(async || send_batch(http, rows).await, |words| words.iter().all(is_decided)).await
}

/// Bug 470. The money is split twelve ways, gathered again, and then passed on behind overdrafts.
#[tokio::test]
async fn a_row_is_paid_with_what_any_number_of_earlier_rows_bring() {
    let dev = Dev::start(3, 1).await;
    let (http, source, mut holder) =
        (Http::new(&dev), dev.wallet(0, 120).await, dev.wallet(1, 0).await);
    let (mut legs, mut rows) = (Vec::new(), Vec::new());
    for number in 0..12 {
        let wallet = dev.wallet(number % 3, 0).await;
        legs.push(json!({"to": wallet, "amount": 10}));
        rows.push(row("gather", wallet, holder, 10));
    }
    rows.insert(0, json!({"key": "split", "from": source, "legs": legs}));
    let mut expected = vec!["completed"; rows.len()];
    for number in 0..9 {
        let next = dev.wallet(number % 3, 0).await;
        rows.extend([row("over", holder, source, 500), row("on", holder, next, 120)]);
        expected.extend(["rejected", "completed"]);
        holder = next;
    }
    assert_eq!(decide(&http, &rows).await, expected);
    assert_eq!(dev.finals([holder]).await, [120]);
}

#[tokio::test]
async fn only_a_row_that_is_short_waits_for_them_and_its_payers_later_rows() {
    let dev = Dev::start(2, 1).await;
    let (http, employer) = (Http::new(&dev), dev.wallet(0, 5).await);
    let (bob, shop) = (dev.wallet(1, 10).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 0).await.unwrap();
    let rows = [
        row("salary", employer, bob, 5),
        row("tea", bob, shop, 1),
        row("cake", bob, shop, 2),
        row("rent", bob, shop, 12),
        row("coffee", bob, shop, 7),
    ];
    let is_through = |words: &Vec<String>| words[1..].iter().all(|word| word != "unavailable");
    assert_eq!(
        until(async || send_batch(&http, &rows).await, is_through).await,
        ["unavailable", "completed", "completed", "funds_pending", "funds_pending"]
    );
    dev.fault(Action::Heal, 0).await.unwrap();
    assert_eq!(decide(&http, &rows).await[3..], ["completed", "rejected"]);
}

#[tokio::test]
async fn a_row_that_names_itself_is_paid_or_keeps_its_key() {
    let dev = Dev::start(1, 1).await;
    let (http, bob, shop) = (Http::new(&dev), dev.wallet(0, 10).await, dev.wallet(0, 0).await);
    let rows = [("tea", 1), ("rent", 12)].map(|(key, amount)| {
        let mut row = row(key, bob, shop, amount);
        row["after"] = json!([format!("{bob}:{key}")]);
        row
    });
    let is_through = |words: &Vec<String>| words.iter().all(|word| word != "unavailable");
    let words = until(async || send_batch(&http, &rows).await, is_through).await;
    assert_eq!(words, ["completed", "funds_pending"]);
}

/// Bug 500. Such a row is first sent on trial, which has no room for its `after`.
#[tokio::test]
async fn a_capture_that_overtakes_its_hold_waits_although_an_earlier_row_pays_its_payer() {
    let dev = Dev::start(1, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 50).await, dev.wallet(0, 50).await);
    let mut rows = [row("tip", alice, bob, 1), row("parcel", bob, alice, 50)];
    let hold = format!("{bob}:cart");
    (rows[1]["hold"], rows[1]["after"]) = (json!(hold), json!([hold]));
    assert_eq!(send_batch(&http, &rows).await, ["completed", "funds_pending"]);
    dev.run(&format!("hold authorize --from {bob} --amount 50 --key cart")).await.says(0, "");
    assert_eq!(decide(&http, &rows).await, ["completed", "completed"]);
}

/// Bug 518. A key that is dated too far ahead is one of the refusals that no leader remembers.
#[tokio::test]
async fn a_capture_keeps_its_key_while_its_hold_in_the_same_batch_is_undecided() {
    let dev = Dev::start_with(1, 1, |config| config.settings.retention_hours = Some(24.0)).await;
    let (http, bob, shop) = (Http::new(&dev), dev.wallet(0, 50).await, dev.wallet(0, 0).await);
    let batch = |hold: String| {
        let mut capture = row(&new_key().to_string(), bob, shop, 20);
        capture["hold"] = json!(format!("{bob}:{hold}"));
        [json!({"kind": "hold", "key": hold, "from": bob, "amount": 20}), capture]
    };
    let rows =
        batch(Builder::from_unix_timestamp_millis(1 << 47, &[0; 10]).into_uuid().to_string());
    let is_through = |words: &Vec<String>| words.iter().all(|word| word != "unavailable");
    let words = until(async || send_batch(&http, &rows).await, is_through).await;
    assert_eq!(words, ["invalid_key", "funds_pending"]);
    assert_eq!(decide(&http, &batch(new_key().to_string())).await, ["completed", "completed"]);
}

/// Bug 532. The fee has been paid before, or stands twice. The salary's shard is down.
#[tokio::test]
async fn a_row_that_is_decided_lets_no_later_one_take_a_waiting_rows_money() {
    let dev = Dev::start(2, 1).await;
    let (http, employer, shop) = (Http::new(&dev), dev.wallet(0, 10).await, dev.wallet(1, 0).await);
    let (bob, carol) = (dev.wallet(1, 11).await, dev.wallet(1, 11).await);
    let mut rows = Vec::new();
    for payer in [bob, carol] {
        let fee = row("fee", payer, shop, 1);
        assert_eq!(decide(&http, std::slice::from_ref(&fee)).await, ["completed"]);
        rows.push(row(&format!("salary-{payer}"), employer, payer, 5));
        rows.extend((payer == carol).then(|| fee.clone()));
        rows.extend([row("rent", payer, shop, 15), fee, row("coffee", payer, shop, 7)]);
    }
    dev.fault(Action::LoseMajority, 0).await.unwrap();
    let is_through = |words: &Vec<String>| words[1] != "unavailable";
    until(async || send_batch(&http, &rows).await, is_through).await;
    assert_eq!(dev.finals([bob, carol]).await, [10, 10]);
}

/// Bug 532. A key that is dated too far ahead stands for any refusal that decides nothing, such as an overload.
#[tokio::test]
async fn nor_does_a_row_that_is_refused_on_trial_lose_its_money() {
    let dev = Dev::start_with(1, 1, |config| config.settings.retention_hours = Some(24.0)).await;
    let (http, bob, shop) = (Http::new(&dev), dev.wallet(0, 10).await, dev.wallet(0, 0).await);
    let early = Builder::from_unix_timestamp_millis(1 << 47, &[0; 10]).into_uuid().to_string();
    let rows = [early, new_key().to_string()].map(|key| {
        let mut row = row(&key, bob, shop, 8);
        row["after"] = json!([format!("{bob}:{key}")]);
        row
    });
    let is_through = |words: &Vec<String>| words.iter().all(|word| word != "unavailable");
    let words = until(async || send_batch(&http, &rows).await, is_through).await;
    assert_eq!(words, ["invalid_key", "funds_pending"]);
}

/// Pays the supplier, whose shard has this fault, and then the rent with all that is left. For Carol that is all of a hold.
async fn pay_rent_behind_a_row_whose_credit_is_stuck(fault: Value) {
    let dev = Dev::start(2, 1).await;
    let (http, supplier, landlord) =
        (Http::new(&dev), dev.wallet(0, 20).await, dev.wallet(1, 0).await);
    let (bob, carol) = (dev.wallet(1, 100).await, dev.wallet(1, 100).await);
    dev.run(&format!("hold authorize --from {carol} --amount 100 --key cart")).await.says(0, "");
    let mut rows = Vec::new();
    for payer in [bob, carol] {
        rows.push(row(&format!("sale-{payer}"), supplier, payer, 10));
        for mut row in [row("goods", payer, supplier, 60), row("rent", payer, landlord, 40)] {
            if payer == carol {
                (row["hold"], row["keep"]) = (json!(format!("{carol}:cart")), json!(true));
            }
            rows.push(row);
        }
    }
    http.post("/v1/faults", fault).await.ok();
    let is_paid = |words: &Vec<String>| words[2] == "completed" && words[5] == "completed";
    let words = until(async || send_batch(&http, &rows).await, is_paid).await;
    assert_eq!([&words[1], &words[4]], ["unavailable"; 2]);
    assert_eq!(dev.finals([bob, carol, landlord]).await, [0, 0, 80]);
}

/// Bug 596.
#[tokio::test]
async fn a_row_in_escrow_for_a_shard_that_is_down_holds_up_no_later_one() {
    let fault = json!({"action": "lose-majority", "shard": 0});
    pay_rent_behind_a_row_whose_credit_is_stuck(fault).await;
}

/// Bug 596.
#[tokio::test]
async fn nor_does_one_whose_credit_outlasts_the_batch() {
    let fault = json!({"action": "slow-disk", "shard": 0, "hold_ms": 600_000});
    pay_rent_behind_a_row_whose_credit_is_stuck(fault).await;
}

/// So slow a cluster that a request can arrive while a funding from another shard is under way.
async fn start_slow() -> Dev {
    Dev::start_with(2, 3, |config| config.settings.simulated_rtt_us = 100_000).await
}

/// Bug 577. The rent is short, and the second capture cannot be tried beside the first. The first is paid at
/// once, which shows that the rows have reached their shard.
#[tokio::test]
async fn no_later_request_passes_a_row_that_waits_for_its_funding() {
    let dev = start_slow().await;
    let (http, source) = (Http::new(&dev), dev.wallet(0, 50).await);
    let (agent, buyer) = (dev.wallet(1, 0).await, dev.wallet(0, 0).await);
    let (shop, landlord) = (dev.wallet(1, 70).await, dev.wallet(1, 0).await);
    dev.run(&format!("hold authorize --from {shop} --amount 20 --key cart")).await.says(0, "");
    let capture = |key| {
        let mut row = row(key, shop, landlord, 10);
        (row["hold"], row["keep"]) = (json!(format!("{shop}:cart")), json!(true));
        row
    };
    let rows = [
        row("loan", source, agent, 50),
        row("loan", agent, buyer, 50),
        row("sale", buyer, shop, 50),
        row("rent", shop, landlord, 100),
        capture("first"),
        capture("second"),
    ];
    let later = async {
        until(async || dev.finals([landlord]).await, |&[paid]| paid > 0).await;
        let void = format!("/v1/holds/{shop}:cart/void");
        tokio::join!(
            http.post("/v1/transfers", row("later", shop, landlord, 50)),
            http.post(&void, json!({}))
        )
    };
    let (words, _) = tokio::join!(send_batch(&http, &rows), later);
    assert!(!words.contains(&"rejected".into()), "{words:?}");
}

/// Bug 610. The guest pays at once, which shows that the rows have reached their shard. The tip's key has no date.
#[tokio::test]
async fn nor_one_behind_a_row_that_can_never_be_paid() {
    let dev = Dev::start_with(2, 3, |config| {
        (config.settings.simulated_rtt_us, config.settings.retention_hours) = (100_000, Some(24.0));
    })
    .await;
    let (http, agent) = (Http::new(&dev), dev.wallet(1, 100).await);
    let buyer = dev.wallet(0, 0).await;
    let (shop, landlord) = (dev.wallet(1, 50).await, dev.wallet(1, 0).await);
    let guest = dev.wallet(1, 1).await;
    let dated = |from, to, amount| row(&new_key().to_string(), from, to, amount);
    let rows = [
        dated(agent, buyer, 100),
        dated(buyer, shop, 100),
        dated(shop, landlord, 100),
        row("tip", shop, landlord, 1),
        dated(shop, landlord, 50),
        dated(guest, landlord, 1),
    ];
    let later = async {
        until(async || dev.finals([landlord]).await, |&[paid]| paid > 0).await;
        let mut later = dated(shop, landlord, 50);
        later["after"] = json!([format!("{buyer}:{}", rows[1]["key"].as_str().unwrap())]);
        http.post("/v1/transfers", later).await
    };
    let (words, _) = tokio::join!(send_batch(&http, &rows), later);
    assert!(!words.contains(&"rejected".into()), "{words:?}");
}

/// Bug 611. The fee is paid at once, and the others are tried again.
#[tokio::test]
async fn a_row_that_stands_twice_keeps_its_place() {
    let dev = start_slow().await;
    let (http, buyer) = (Http::new(&dev), dev.wallet(0, 50).await);
    let (agent, source) = (dev.wallet(1, 0).await, dev.wallet(0, 0).await);
    let (shop, landlord) = (dev.wallet(1, 51).await, dev.wallet(1, 0).await);
    let rent = row("rent", shop, landlord, 100);
    let rows = [
        row("loan", buyer, agent, 50),
        row("loan", agent, source, 50),
        row("sale", source, shop, 50),
        row("fee", shop, landlord, 1),
        rent.clone(),
        rent,
        row("coffee", shop, landlord, 7),
    ];
    assert_eq!(decide(&http, &rows).await[4..], ["completed", "completed", "rejected"]);
}

/// Bug 577.
#[tokio::test]
async fn rows_that_are_given_up_hold_up_no_other_payment() {
    let dev = Dev::start(1, 1).await;
    let (http, bob, shop) = (Http::new(&dev), dev.wallet(0, 10).await, dev.wallet(0, 0).await);
    let mut rows = [row("rent", bob, shop, 12), row("coffee", bob, shop, 7)];
    rows[0]["after"] = json!([format!("{bob}:rent")]);
    assert_eq!(send_batch(&http, &rows).await, ["funds_pending"; 2]);
    assert_eq!(send_batch(&http, &[row("tea", bob, shop, 10)]).await, ["completed"]);
}

/// Bug 673. The supplier's window is full, so the shop's first row is refused, with or without a funding before it.
#[tokio::test]
async fn no_later_row_spends_what_a_refused_row_needs() {
    let dev = Dev::start_with(2, 1, |config| config.settings.window = Some(1)).await;
    let (http, supplier, till) = (Http::new(&dev), dev.wallet(1, 0).await, dev.wallet(0, 0).await);
    let (buyer, rich) = (dev.wallet(0, 101).await, dev.wallet(0, 100).await);
    let poor = dev.wallet(0, 0).await;
    dev.fault(Action::LoseMajority, 1).await.unwrap();
    let mut filler = row("filler", buyer, supplier, 1);
    filler["tier"] = json!("fast");
    until(async || send_batch(&http, &[filler.clone()]).await, |it| it == &["debited"]).await;
    // Until that shard counts as absent, a row would wait for the window, and keep its place.
    let overdraft =
        async || http.post("/v1/transfers/batch", json!([row("k", till, poor, 1)])).await.ok();
    until(overdraft, |it| it["results"][0]["shard"] == 1).await;

    let mut rows = vec![row("sale", buyer, poor, 100)];
    for shop in [poor, rich] {
        let refund = row(&format!("refund-{shop}"), supplier, shop, 100);
        rows.extend([row("order", shop, supplier, 100), refund, row("sweep", shop, till, 100)]);
    }
    let words = until(async || send_batch(&http, &rows).await, |it| it[1] == "window_full").await;
    assert_eq!([&words[3], &words[6]], ["funds_pending"; 2], "{words:?}");
    dev.fault(Action::Heal, 1).await.unwrap();
    assert_eq!(decide(&http, &rows).await, ["completed"; 7]);
}

/// Bug 675. The rent's places would last for 5 s, and the loan's answer takes seconds too.
#[tokio::test]
async fn nor_do_the_rows_of_a_caller_that_has_hung_up() {
    let dev = Dev::start_with(2, 1, |config| config.settings.funds_wait_ms = 60_000).await;
    let (http, bob, shop) = (Http::new(&dev), dev.wallet(0, 11).await, dev.wallet(0, 0).await);
    let bank = dev.wallet(1, 100).await;
    dev.fault(Action::PauseLeader, 1).await.unwrap();
    let rows = [row("loan", bank, bob, 5), row("fee", bob, shop, 1), row("rent", bob, shop, 12)];
    let began = std::time::Instant::now();
    tokio::select! {
        words = send_batch(&http, &rows) => panic!("{words:?}"),
        _ = until(async || dev.finals([shop]).await, |it| it == &[1]) => {}
    }
    assert_eq!(decide(&http, &[row("tea", bob, shop, 10)]).await, ["completed"]);
    assert!(began.elapsed().as_secs() < 5);
}

/// Bug 612. The loan names a payment that was never sent, so it is put off at once, as if by another batch.
#[tokio::test]
async fn batches_whose_fundings_are_put_off_are_answered_at_different_times() {
    let dev = Dev::start(1, 1).await;
    let (http, agent, bob) = (Http::new(&dev), dev.wallet(0, 0).await, dev.wallet(0, 0).await);
    let mut rows = [row("loan", agent, bob, 10), row("back", bob, agent, 10)];
    rows[0]["after"] = json!([format!("{bob}:unsent")]);
    until(async || send_batch(&http, &rows).await, |words| words == &["funds_pending"; 2]).await;
    let mut times = Vec::new();
    for _ in 0..40 {
        let sent = Instant::now();
        assert_eq!(send_batch(&http, &rows).await, ["funds_pending"; 2]);
        times.push(sent.elapsed());
        times.sort();
        if times[times.len() - 1] - times[0] > Duration::from_millis(200) {
            return;
        }
    }
    panic!("{times:?}");
}

/// Bug 579. The group's ID is that of its fee, and it waits for a loan that is two payments away.
#[tokio::test]
async fn a_spend_that_names_a_group_waits_for_all_its_members() {
    let dev = start_slow().await;
    let (http, source) = (Http::new(&dev), dev.wallet(0, 51).await);
    let (agent, buyer) = (dev.wallet(1, 0).await, dev.wallet(0, 0).await);
    let (shop, house) = (dev.wallet(1, 0).await, dev.wallet(0, 0).await);
    let after = |mut row: Value, wallet: WalletId| {
        row["after"] = json!([format!("{wallet}:k")]);
        row
    };
    let order = [after(row("k", buyer, house, 1), agent), row("price", buyer, shop, 50)];
    let (.., spend) = tokio::join!(
        http.post("/v1/transfers", row("k", source, agent, 51)),
        http.post("/v1/transfers", after(row("k", agent, buyer, 51), source)),
        http.post("/v1/transfers/batch", json!({"atomic": true, "transfers": order})),
        async { send_batch(&http, &[after(row("k", shop, house, 50), buyer)]).await },
    );
    assert_ne!(spend, ["rejected"]);
}
