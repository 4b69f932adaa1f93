//! Files with a `key` column and several payers, beside a run that is paused or killed.

use std::{ops::Range, time::Duration};

use futures::TryStreamExt;
use rustix::process::Signal;
use tollgate_client::{authorization, new_key};
use tollgate_ledger::{Amount, Fact, Period, Step, Tier, WalletId};
use tollgate_wire::{Balance, Order, StatementQuery};

use super::{File, bury_history, finals};
use crate::harness::{Daemon, Dev, Ran, patiently};

/// So many rows take long enough for a run to be stopped before it has sent the `TAIL`.
const HEAD: Range<u64> = 0..40_000;
const TAIL: Range<u64> = HEAD.end..HEAD.end + 100;

/// Rows of 1. Those of the `TAIL` pay 900002, and the others 900001.
fn rows(payer: u64, numbers: impl IntoIterator<Item = u64>) -> String {
    let payee = |number| 900_001 + u64::from(TAIL.contains(&number));
    numbers.into_iter().map(|it| format!("k{it:05},{payer},{},1\n", payee(it))).collect()
}

/// Wallets from 10 on, each with its funds.
struct Payers(Dev, File);

impl Payers {
    async fn new(funds: &[u64]) -> Self {
        let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
        dev.run("wallet open 10-15 900001-900003").await.says(0, "");
        for (payer, amount) in (10..).zip(funds) {
            dev.run(&format!("issue --to {payer} --amount {amount} --key funds")).await.says(0, "");
        }
        Self(dev, File::new())
    }

    fn line(&self, rows: &str) -> String {
        self.1.pay(&format!("key,from,to,amount\n{rows}"), "")
    }

    async fn pay(&self, rows: &str) -> Ran {
        self.0.run(&self.line(rows)).await
    }

    async fn balance(&self, payer: u64) -> Balance {
        self.0.balance(WalletId::new(payer).unwrap()).await
    }

    async fn paused(&self, rows: &str) -> Daemon {
        let run = Daemon::start(self.0.command(&self.line(rows)));
        patiently(async { while finals(&self.0, 1).await[0] < 100 {} }).await;
        run.signal(Signal::STOP);
        assert_eq!(finals(&self.0, 2).await[1], 0, "it was stopped too late");
        run
    }

    /// Gives a payer what a killed run would have left, as a copy of another wallet's hold.
    async fn copy_hold(&self, id: &str, payer: u64) {
        let mut hold = self.0.client.hold(id.parse().unwrap()).await.unwrap().transfer;
        hold.id.wallet = WalletId::new(payer).unwrap();
        assert!(self.0.client.authorize(hold).await.unwrap().hold.is_some());
    }
}

/// Of a `paused` run's file only the rows that are `kept` stay, and the `TAIL` moves to wallet 11.
async fn assert_moved_rows_are_paid_once(payers: &Payers, paused: Daemon, kept: String) {
    payers.pay(&(kept + &rows(11, TAIL))).await.says(0, "");
    assert!(payers.balance(10).await.held.0 > 100);
    let code = paused.stop(Signal::CONT).await;
    assert_eq!((finals(&payers.0, 2).await[1], code), (100, Some(3)));
}

#[tokio::test]
async fn a_paused_run_pays_no_moved_row_if_its_payers_keep_only_paid_rows_outside_the_samples() {
    let payers = Payers::new(&[TAIL.end, 120]).await;
    payers.pay(&rows(10, [1])).await.says(0, "");
    let paused = payers.paused(&(rows(11, 50_000..50_020) + &rows(10, 0..TAIL.end))).await;
    assert_moved_rows_are_paid_once(&payers, paused, rows(10, [1]) + &rows(11, [50_018])).await;
}

#[tokio::test]
async fn nor_if_the_old_payer_has_a_killed_extract() {
    let (payers, stays) = (Payers::new(&[TAIL.end + 1, 101, 1]).await, HEAD.end - 1);
    let other = "a,11,900003,1\n";
    let paused = payers.paused(&(rows(10, 0..TAIL.end) + other)).await;
    payers.pay(&rows(12, [stays])).await.says(0, "");
    payers.copy_hold(&format!("12:k{stays}.hold1"), 10).await;
    assert_moved_rows_are_paid_once(&payers, paused, rows(10, [stays]) + other).await;
}

#[tokio::test]
async fn nor_if_nothing_shows_that_the_files_are_one_payroll() {
    let payers = Payers::new(&[TAIL.end + 1, 100]).await;
    let paused = payers.paused(&rows(10, 0..TAIL.end)).await;
    assert_moved_rows_are_paid_once(&payers, paused, rows(10, [HEAD.end - 1])).await;
}

#[tokio::test]
async fn nor_if_the_old_payer_has_done_much_since() {
    let payers = Payers::new(&[400_000, 100]).await;
    let paused = payers.paused(&rows(10, 0..TAIL.end)).await;
    bury_history(&payers.0, 10, 12).await;
    payers.pay(&(rows(10, [HEAD.end - 1]) + &rows(11, TAIL))).await.says(0, "");
    let hold = payers.0.client.hold("10:k00000.hold1".parse().unwrap()).await.unwrap();
    assert!(hold.hold.unwrap().remaining.is_zero(), "the paused run can still pay");
    paused.stop(Signal::KILL).await;
}

#[tokio::test]
async fn a_paused_run_that_an_unrelated_payroll_has_parked_finishes_with_its_own_money() {
    let payers = Payers::new(&[TAIL.end + 1, 1]).await;
    let paused = payers.paused(&rows(10, 0..TAIL.end)).await;
    let other = payers.pay("a,10,900003,1\nb,11,900003,1\n").await;
    other.says(0, "now held under 10:k00000.hold1.parked");
    let left = payers.balance(10).await;
    assert_eq!(left.held, left.r#final);
    assert_eq!(paused.stop(Signal::CONT).await, Some(0));
    assert_eq!(finals(&payers.0, 3).await, [HEAD.end, 100, 2]);
}

#[tokio::test]
async fn a_refused_correction_frees_no_money() {
    let payers = Payers::new(&[20, 1, 20]).await;
    payers.pay(&rows(12, 0..20)).await.says(0, "");
    payers.copy_hold("12:k00000.hold1", 10).await;
    payers.pay(&(rows(10, 0..15) + &rows(11, 15..20))).await.says(3, "insufficient_funds");
    assert_eq!(payers.balance(10).await.held.0, 20);
    payers.pay(&rows(10, 0..15)).await.says(0, "still holds money");
    assert_eq!(payers.balance(10).await.held.0, 5);
    payers.pay(&rows(10, 0..20)).await.says(0, "paid now: 5 rows");
}

#[tokio::test]
async fn an_extract_frees_no_money_although_payers_number_their_rows_alike() {
    let payers = Payers::new(&[20, 20, 20]).await;
    payers.pay(&rows(12, 0..20)).await.says(0, "");
    payers.copy_hold("12:k00000.hold1", 10).await;
    payers.pay(&(rows(10, [19]) + &rows(11, 0..20).replace("900001", "900003"))).await.says(0, "");
    assert_eq!(payers.balance(10).await.held.0, 19);
}

#[tokio::test]
async fn nothing_stays_held_once_a_run_that_was_paused_beside_an_extract_has_ended() {
    let (payers, other) = (Payers::new(&[TAIL.end + 100, 1]).await, "a,11,900003,1\n");
    let paused = payers.paused(&(rows(10, 0..TAIL.end) + other)).await;
    payers.pay(&(rows(10, TAIL) + other)).await.says(0, "paid now: 101 rows");
    assert_eq!(paused.stop(Signal::CONT).await, Some(0));
    assert_eq!(finals(&payers.0, 3).await, [HEAD.end, 100, 1]);
    assert_eq!(payers.balance(10).await.held.0, 0);
}

#[tokio::test]
async fn a_run_makes_way_for_a_rival_that_may_be_waiting_for_it() {
    assert_makes_way_for("zzzzzz").await;
}

#[tokio::test]
async fn a_run_that_goes_first_does_not_look_stalled_while_it_waits() {
    assert_makes_way_for("------").await;
}

async fn assert_makes_way_for(nonce: &str) {
    let payers = Payers::new(&[301, 1]).await;
    let (dev, client) = (&payers.0, &payers.0.client);
    let rival =
        authorization("10:jan.hold1".parse().unwrap(), Amount(300), Duration::from_secs(600));
    client
        .authorize(rival.clone().with_reference(format!("payroll run {nonce}").parse().ok()))
        .await
        .unwrap();
    let wait_at_11 = async {
        let hold = async || client.hold("11:b.hold1".parse().unwrap()).await.ok()?.hold;
        while hold().await.is_none_or(|it| it.end.is_none()) {
            let capture = format!("--key {} --hold {} --keep", new_key(), rival.id);
            dev.run(&format!("transfer --from 10 --to 15 --amount 1 {capture}")).await.says(0, "");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        assert_eq!(finals(dev, 1).await, [0]);
        client.void(rival.id.clone()).await.unwrap();
    };
    tokio::join!(payers.pay("a,10,900001,1\nb,11,900001,1\n"), wait_at_11).0.says(0, "paid now: 2");
}

#[tokio::test]
async fn a_later_payer_is_found_after_a_recovery_although_the_others_had_no_money() {
    for (header, flags) in [("note", "--key jan"), ("key", "")] {
        assert_later_payer_is_found(header, flags, Payee::Same).await;
    }
}

/// A known issue (bug 448).
#[tokio::test]
#[should_panic(expected = "both have paid")]
async fn even_by_a_token_that_cannot_read_the_payee() {
    assert_later_payer_is_found("note", "--key jan", Payee::Unreadable).await;
}

/// A known issue (bug 448).
#[tokio::test]
#[should_panic(expected = "both have paid")]
async fn even_if_the_payee_is_corrected_too() {
    assert_later_payer_is_found("note", "--key jan", Payee::Corrected).await;
}

#[tokio::test]
async fn even_if_the_payee_has_done_much_since() {
    assert_later_payer_is_found("note", "--key jan", Payee::Busy).await;
}

#[derive(PartialEq)]
enum Payee {
    Same,
    Unreadable,
    Corrected,
    Busy,
}

async fn assert_later_payer_is_found(header: &str, flags: &str, payee: Payee) {
    let readable = if payee == Payee::Unreadable { "10-15" } else { "1-900003" };
    let lost = Payers::new(&[9, 2, 2]).await;
    let pay = async |payers: &Payers, rows: &str| {
        let create = format!(
            "token create t{} --scopes read,transfer --wallets {readable} --json",
            new_key()
        );
        let flags = format!(
            "{flags} --token {}",
            payers.0.run(&create).await.json()["token"].as_str().unwrap()
        );
        payers.0.run(&payers.1.pay(&format!("{header},from,to,amount\n{rows}"), &flags)).await
    };
    pay(&lost, "a,10,900001,9\n").await.says(0, "");
    pay(&lost, "a,10,900001,9\nb,11,900002,2\n").await.says(0, "");
    // A recovery brings back all but the failures.
    let mut kept = Vec::new();
    for payer in [10, 11].map(|it| WalletId::new(it).unwrap()) {
        let all = StatementQuery::new(payer, Period { from_ms: None, to_ms: None }, Order::Oldest);
        let pages: Vec<_> = lost.0.client.statement_pages(all).try_collect().await.unwrap();
        for line in pages.into_iter().flat_map(|it| it.lines) {
            if let Fact::Transfer {
                transfer,
                step: Step::Held(_) | Step::Completed | Step::Debited(_),
                ..
            } = line.event.fact
            {
                kept.push(transfer);
            }
        }
    }
    // A test that waited for a second cluster while it had one could block all the others.
    lost.0.stop().await;
    let recovered = Payers::new(&[9, 2, 2, 2, 300_000]).await;
    for transfer in kept {
        let client = &recovered.0.client;
        client.submit_for_acknowledgment(transfer, Tier::Safe, false, Vec::new()).await.unwrap();
    }
    assert_eq!(finals(&recovered.0, 2).await, [9, 2]);
    if payee == Payee::Busy {
        bury_history(&recovered.0, 14, 900_002).await;
    }
    let to = if payee == Payee::Corrected { 15 } else { 900_002 };
    let corrected = pay(&recovered, &format!("a,10,900001,9\nb,12,{to},2\n")).await;
    assert_eq!(recovered.balance(12).await.r#final.0, 2, "both have paid");
    assert!(payee == Payee::Busy || finals(&recovered.0, 2).await == [9, 2]);
    corrected.says(3, " 11:");

    // A wallet that has only used the same keys stops nothing.
    pay(&recovered, "c,13,900003,2\n").await.says(0, "");
    pay(&recovered, "a,10,900001,9\nb,11,900002,2\nc,12,900003,2\n").await.says(0, "paid now: 1");
}

#[tokio::test]
async fn a_named_run_that_is_paused_between_its_holds_pays_no_moved_row() {
    let dev = Dev::start_with(1, 3, |config| config.settings.simulated_rtt_us = 40_000).await;
    // A busy machine may let a run slip past that point.
    for first in (10..100).step_by(10) {
        let [a, b, ann, bo] = [0, 1, 2, 3].map(|it| WalletId::new(first + it).unwrap());
        dev.client.open([a, b, ann, bo]).await.unwrap();
        for payer in [a, b] {
            dev.run(&format!("issue --to {payer} --amount 9 --key funds")).await.says(0, "");
        }
        let file = File::new();
        let line = |payer| {
            file.pay(&format!("from,to,amount\n{a},{ann},1\n{payer},{bo},2\n"), "--key jan")
        };
        let held = async |payer| dev.balance(payer).await.held.0;
        let paused = Daemon::start(dev.command(&line(b)));
        paused
            .step_until(Duration::from_millis(80), async || {
                dev.client.hold(format!("{a}:jan.hold1").parse().unwrap()).await.is_ok()
            })
            .await;
        let corrected = dev.run(&line(a)).await;
        if dev.client.hold(format!("{b}:jan.hold1").parse().unwrap()).await.is_ok() {
            paused.stop(Signal::KILL).await;
            continue;
        }
        corrected.says(0, "paid now: 2 rows");
        let code = paused.stop(Signal::CONT).await;
        assert_eq!((dev.finals([bo]).await, held(b).await, code), ([2], 0, Some(3)));
        return;
    }
    panic!("no run was paused there");
}

#[tokio::test]
async fn runs_that_begin_together_need_their_money_once_although_their_least_keys_differ() {
    let dev = Dev::start_with(1, 3, |config| config.settings.simulated_rtt_us = 40_000).await;
    for _ in 0..3 {
        let (from, to) = (dev.wallet(0, 4).await, dev.wallet(0, 1).await);
        let pay = async |keys: &str| {
            let rows = String::from_iter(keys.chars().map(|key| format!("{key},{from},{to},1\n")));
            dev.run(&File::new().pay(&format!("key,from,to,amount\n{rows}"), "")).await.says(0, "");
        };
        tokio::join!(pay("bcd"), pay("bcda"));
        assert_eq!(dev.finals([from, to]).await, [0, 5]);
    }
}

/// A known issue (bug 467).
#[tokio::test]
#[should_panic(expected = "both have paid")]
async fn a_row_whose_payer_and_kind_of_key_both_change_pays_once() {
    let payers = Payers::new(&[9, 9]).await;
    let named = payers.1.pay("from,to,amount\n10,900001,1\n11,900002,2\n", "--key jan");
    payers.0.run(&named).await.says(0, "");
    payers.pay("a,10,900001,1\nb,10,900002,2\n").await.says(3, "ambiguous");
    payers.pay("b,10,900002,2\n").await;
    assert_eq!(finals(&payers.0, 2).await, [1, 2], "both have paid");
}
