//! A bureau pays the payrolls of several owners from one wallet, and they all have the same name.

use std::time::Duration;

use futures::future::join_all;
use tollgate_client::{
    authorization,
    runs::{Amend, Payment, Run},
};
use tollgate_ledger::{Amount, Kind, RunId, RunRecord, RunRow, Transfer, WalletId};

use super::{File, finals};
use crate::harness::{Dev, Ran};

/// Wallet 90 has 1,000, and three payees are open.
struct Bureau(Dev);

impl Bureau {
    async fn new() -> Self {
        let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
        dev.run("wallet open 90 900001-900003").await.says(0, "");
        dev.run("issue --to 90 --amount 1000 --key funds").await.says(0, "");
        Self(dev)
    }

    async fn pay(&self, text: &str, flags: &str) -> Ran {
        self.0.run(&File::new().pay(text, &format!("--from 90 --key jan {flags}"))).await
    }

    /// What a command of version 19 leaves if it is killed before its first row.
    async fn hold(&self, key: &str, sum: u64, owner: u64) {
        let id = format!("90:{key}").parse().unwrap();
        let label = format!("payroll run jan of {owner} #0123456789abcdef").parse().ok();
        let hold = authorization(id, Amount(sum), Duration::from_secs(3_600)).with_reference(label);
        self.0.client.authorize(hold).await.unwrap();
    }

    /// Replaces a revision with rows of 10 for these payees, and says whether they are paid.
    async fn amend(&self, (owner, revision): (u64, u32), payees: &[u64]) -> bool {
        let wallet = |id| WalletId::new(id).unwrap();
        let (from, amount) = (wallet(90), Amount(10));
        let row = |&to| Payment { from, to: wallet(to), amount, reference: None, key: None };
        let id = RunId { owner: WalletId::new(owner), name: "jan".parse().unwrap() };
        let run = Run::new(id, payees.iter().map(row).collect());
        let run = Run { amend: Some(Amend::Revision(revision)), ..run };
        self.0.client.pay_run(&run).await.unwrap().is_paid()
    }

    /// The flag for a token that is tied to these wallets.
    async fn tied(&self, wallets: &str) -> String {
        let line = format!("token create firm --scopes read,transfer --wallets {wallets} --json");
        format!("--token {}", self.0.run(&line).await.json()["token"].as_str().unwrap())
    }

    /// Pays rows that name their payers, of which wallets 91 to 93 have 1,000 too.
    async fn pay_rows(&self, rows: &str, flags: &str) -> Ran {
        self.0.run("wallet open 91-93").await.says(0, "");
        for payer in 91..=93 {
            self.0.run(&format!("issue --to {payer} --amount 1000 --key funds")).await.says(0, "");
        }
        self.0.run(&File::new().pay(&format!("from,to,amount\n{rows}"), flags)).await
    }

    async fn held(&self) -> u64 {
        self.0.balance("90".parse().unwrap()).await.held.0
    }
}

#[tokio::test]
async fn a_run_leaves_the_hold_of_another_owners_run_alone() {
    let bureau = Bureau::new().await;
    bureau.hold("jan.hold1", 900, 1).await;
    bureau.pay("to,amount\n900001,101\n", "--owner 2").await.says(3, "insufficient_funds");
    bureau.pay("to,amount\n900001,100\n", "--owner 2").await.says(0, "90:jan.of2.to900001");
    assert_eq!(bureau.held().await, 900);
    bureau.pay("to,amount\n900001,900\n", "--owner 1").await.says(0, "90:jan.to900001");
    assert_eq!(finals(&bureau.0, 1).await, [1_000]);
}

#[tokio::test]
async fn each_run_finds_its_own_hold_among_those_that_version_19_has_mixed() {
    let bureau = Bureau::new().await;
    bureau.hold("jan.hold1", 400, 1).await;
    bureau.hold("jan.hold2", 600, 2).await;
    bureau.pay("to,amount\n900001,400\n", "--owner 1").await.says(0, "paid now: 1 row");
    assert_eq!(bureau.held().await, 600);
    bureau.pay("to,amount\n900001,600\n", "--owner 2").await.says(0, "paid now: 1 row");
    assert_eq!((finals(&bureau.0, 1).await, bureau.held().await), (vec![1_000], 0));
}

#[tokio::test]
async fn a_row_that_two_owners_have_is_paid_for_each_but_only_when_told_to() {
    let (bureau, text) = (Bureau::new().await, "to,amount\n900001,10\n900002,20\n");
    bureau.pay(text, "--owner 1").await.says(0, "");
    let other = text.replace("900002", "900003");
    bureau.pay(&other, "--owner 2").await.says(3, "row 1  repeat").says(3, "run jan of wallet 1");
    bureau.pay(&other, "--owner 2 --again").await.says(0, "paid now: 2 rows");
    bureau.pay(&other, "--owner 2").await.says(0, "paid earlier: 2 rows");
    bureau.pay(text, "--owner 1 --again").await.says(0, "paid earlier: 2 rows");
    assert_eq!(finals(&bureau.0, 3).await, [20, 20, 20]);
}

#[tokio::test]
async fn a_key_that_another_owners_run_has_paid_does_not_count_as_paid() {
    let (bureau, text) = (Bureau::new().await, "key,to,amount\n1,900001,10\n");
    bureau.pay(text, "--owner 1").await.says(0, "");
    for flags in ["--owner 2", "--owner 2 --again"] {
        bureau.pay(text, flags).await.says(3, "its key has paid a row of run jan of wallet 1");
    }
    assert_eq!(finals(&bureau.0, 1).await, [10]);
}

#[tokio::test]
async fn runs_of_several_owners_that_begin_together_are_all_paid() {
    let bureau = Bureau::new().await;
    let pay = async |owner: u64| {
        bureau.pay("to,amount\n900001,125\n", &format!("--owner {owner} --again")).await
    };
    join_all((1..=8).map(pay)).await.iter().for_each(|it| _ = it.says(0, "paid now: 1 row"));
    assert_eq!((finals(&bureau.0, 1).await, bureau.held().await), (vec![1_000], 0));
}

#[tokio::test]
async fn a_try_that_was_declined_is_not_paid_once_its_file_was_paid_under_an_owner() {
    let (bureau, text) = (Bureau::new().await, "to,amount\n900001,1500\n");
    bureau.pay(text, "").await.says(3, "insufficient_funds");
    bureau.0.run("issue --to 90 --amount 5000 --key more").await.says(0, "");
    bureau.pay(text, "--owner 90").await.says(0, "paid now: 1 row");
    bureau.pay(text, "").await.says(3, "run jan of wallet 90");
    assert_eq!((finals(&bureau.0, 1).await, bureau.held().await), (vec![1_500], 0));
}

#[tokio::test]
async fn every_firm_of_a_bureau_is_kept_from_paying_again_under_a_mistyped_owner() {
    let (bureau, text) = (Bureau::new().await, |firm| format!("to,amount\n900001,{firm}\n"));
    for firm in 1..=6 {
        bureau.pay(&text(firm), &format!("--owner {firm}")).await.says(0, "paid now: 1 row");
    }
    for firm in 1..=6 {
        for flags in ["--owner 77", ""] {
            bureau.pay(&text(firm), flags).await.says(3, &format!("run jan of wallet {firm}"));
        }
    }
    assert_eq!(finals(&bureau.0, 1).await, [21]);
}

#[tokio::test]
async fn a_mistyped_owner_does_not_pay_rows_that_an_amendment_has_numbered() {
    let (bureau, text) = (Bureau::new().await, "to,amount\n900001,300\n900001,100\n");
    bureau.pay("to,amount\n900001,300\n", "--owner 1").await.says(0, "paid now: 1 row");
    bureau.pay(text, "--owner 1 --amend").await.says(0, "paid now: 1 row");
    bureau.pay(text, "--owner 77").await.says(3, "run jan of wallet 1");
    assert_eq!(finals(&bureau.0, 1).await, [400]);
}

#[tokio::test]
async fn a_mistyped_owner_does_not_pay_rows_that_had_keys_of_their_own() {
    let bureau = Bureau::new().await;
    bureau.pay("to,amount,key\n900001,300,salary\n", "--owner 1").await.says(0, "paid now: 1 row");
    bureau.pay("to,amount\n900001,300\n", "--owner 77").await.says(3, "run jan of wallet 1");
    assert_eq!(finals(&bureau.0, 1).await, [300], "it is paid under both owners");
}

#[tokio::test]
async fn a_namesakes_row_is_noticed_whatever_its_key_and_whoever_may_read_that_run() {
    let bureau = Bureau::new().await;
    bureau.pay("to,amount\n900001,100\n900001,300\n", "--owner 1").await.says(0, "");
    let token = "token create firm --scopes read,transfer --wallets 77,90 --json";
    let token = bureau.0.run(token).await.json()["token"].as_str().unwrap().to_owned();
    for flags in ["--owner 77".into(), format!("--owner 77 --token {token}")] {
        for text in ["to,amount\n900001,300\n", "to,amount,key\n900001,100,bonus\n"] {
            bureau.pay(text, &flags).await.says(3, "row 1  repeat").says(3, "run jan of wallet 1");
        }
    }
    // Other rows are another firm's, but it cannot add a namesake's row later either.
    let (own, flags) = ("to,amount\n900002,5\n", format!("--owner 77 --token {token}"));
    bureau.pay(own, &flags).await.says(0, "paid now: 1 row");
    let both = format!("{own}900001,300\n");
    bureau.pay(&both, &format!("{flags} --amend")).await.says(3, "row 2  repeat");
    assert_eq!(finals(&bureau.0, 2).await, [400, 5]);
}

#[tokio::test]
async fn a_tied_token_notices_a_row_under_each_payer_that_its_run_has_had() {
    let bureau = Bureau::new().await;
    let (rows, tied) = ("91,900001,30\n90,900001,30\n", bureau.tied("1-2,90,92").await);
    bureau.pay_rows(rows, "--key jan --owner 1").await.says(0, "paid now: 2 rows");
    for (payer, flags) in [(90, "jan --owner 2"), (90, "Jan --owner 1"), (92, "Jan --owner 1")] {
        let (row, flags) = (format!("{payer},900001,30\n"), format!("--key {flags} {tied}"));
        bureau.pay_rows(&row, &flags).await.says(3, "row 1  repeat");
    }
    assert_eq!(finals(&bureau.0, 1).await, [60]);
}

/// Bug 623.
#[tokio::test]
async fn a_row_that_a_tied_token_has_recorded_is_compared_again_for_a_wider_one() {
    let bureau = Bureau::new().await;
    let (row, tied) = ("90,900001,30\n", bureau.tied("1,90").await);
    bureau.pay_rows("91,900001,30\n", "--key jan --owner 1").await.says(0, "paid now: 1");
    let flags = "--key Jan --owner 1";
    bureau.pay_rows("90,900002,5\n", flags).await.says(0, "paid now: 1");
    let (rows, flags) = (format!("90,900002,5\n{row}"), format!("{flags} --amend"));
    let unfunded = format!("{rows}90,900003,5000\n");
    bureau.pay_rows(&unfunded, &format!("{flags} {tied}")).await.says(3, "insufficient_funds");
    bureau.pay_rows(&rows, &flags).await.says(3, "row 2  repeat");
    assert_eq!(finals(&bureau.0, 1).await, [30]);
    bureau.pay_rows(&rows, &format!("{flags} --again")).await.says(0, "paid now: 1");
}

/// Bug 623. The row was recorded first, and a token that could not see it has paid its like.
#[tokio::test]
async fn a_recorded_row_is_compared_with_later_runs_and_namesakes_too() {
    for (later, said) in [("Jan --owner 1", "run Jan has"), ("jan --owner 2", "jan of wallet 2")] {
        let bureau = Bureau::new().await;
        let (paid, flags) = ("90,900002,5\n91,900002,6\n", "--key jan --owner 1 --amend");
        bureau.pay_rows(paid, "--key jan --owner 1").await.says(0, "paid now: 2");
        let rows = format!("{paid}91,900001,999\n");
        bureau.pay_rows(&rows, flags).await.says(3, "insufficient_funds");
        bureau.0.run("issue --to 90 --amount 10 --key more").await.says(0, "");
        let later = format!("--key {later} {}", bureau.tied("1-2,90").await);
        bureau.pay_rows("90,900001,999\n", &later).await.says(0, "paid now: 1");
        bureau.0.run("issue --to 91 --amount 10 --key more").await.says(0, "");
        bureau.pay_rows(&rows, flags).await.says(3, "row 3  repeat").says(3, said);
        assert_eq!(finals(&bureau.0, 1).await, [999]);
    }
}

#[tokio::test]
async fn a_rows_own_key_cannot_be_that_of_another_rows_retry() {
    let bureau = Bureau::new().await;
    let flags = format!("--owner 90 {}", bureau.tied("90").await);
    let text = "to,amount,key\n900004,30,a\n";
    bureau.pay(text, &flags).await.says(3, "unknown_payee");
    bureau.0.run("wallet open 900004").await.says(0, "");
    bureau.pay(text, &flags).await.says(0, "90:a.try2");
    let text = "to,amount,key\n900004,30,b\n900004,30,a.try2\n";
    bureau.pay(text, &format!("{flags} --amend")).await.says(3, "a retry of the row a");
    assert_eq!(finals(&bureau.0, 4).await[3], 30);
}

#[tokio::test]
async fn a_token_that_may_not_ask_a_namesake_adds_rows_only_when_told_to() {
    let bureau = Bureau::new().await;
    let flags = format!("--key jan --owner 1 {}", bureau.tied("1,90-91").await);
    bureau.pay_rows("91,900001,5\n", &flags).await.says(0, "paid now: 1 row");
    bureau.pay_rows("90,900002,30\n", "--key jan").await.says(0, "paid now: 1 row");
    let (rows, flags) = ("91,900001,5\n90,900002,30\n", format!("{flags} --amend"));
    bureau.pay_rows(rows, &flags).await.says(3, "the cluster's own run jan");
    assert_eq!(finals(&bureau.0, 2).await, [5, 30]);
    bureau.pay_rows(rows, &format!("{flags} --again")).await.says(0, "paid now: 1 row");
}

#[tokio::test]
async fn a_run_is_a_namesake_in_a_payer_from_which_it_has_held_nothing() {
    let bureau = Bureau::new().await;
    bureau.0.run("transfer --from 90 --to 900001 --amount 30 --key own").await.says(0, "");
    bureau.pay("to,amount,key\n900001,30,own\n", "--owner 1").await.says(0, "paid earlier: 1");
    bureau.pay("to,amount\n900001,30\n", "--owner 2").await.says(3, "row 1  repeat");

    bureau.pay_rows("91,900002,30\n", "--key feb --owner 1").await.says(0, "paid now: 1");
    let moved = "92,900002,30\n";
    bureau.pay_rows(moved, "--key feb --owner 1 --amend").await.says(0, "paid earlier: 1");
    bureau.pay_rows(moved, "--key feb --owner 2").await.says(3, "row 1  repeat");
    assert_eq!(finals(&bureau.0, 2).await, [30, 30]);
}

#[tokio::test]
async fn a_namesake_in_one_payer_is_asked_about_the_rows_of_all() {
    let bureau = Bureau::new().await;
    bureau.pay_rows("90,900001,30\n", "--key jan --owner 1").await.says(0, "paid now: 1");
    let rows = "91,900001,30\n90,900002,5\n";
    bureau.pay_rows(rows, "--key jan --owner 2").await.says(3, "row 1  repeat");
    assert_eq!(finals(&bureau.0, 2).await, [30, 0]);
}

#[tokio::test]
async fn a_namesake_in_a_payer_that_an_amendment_drops_is_still_asked() {
    let bureau = Bureau::new().await;
    bureau.pay_rows("90,900001,30\n", "--key jan --owner 1").await.says(0, "paid now: 1");
    bureau.pay_rows("90,900002,5\n", "--key jan --owner 2").await.says(0, "paid now: 1");
    let (rows, flags) = ("91,900002,5\n91,900001,30\n", "--key jan --owner 2 --amend");
    bureau.pay_rows(rows, flags).await.says(3, "row 2  repeat");
    assert_eq!(finals(&bureau.0, 2).await, [30, 5]);
}

/// Bug 639.
#[tokio::test]
async fn a_run_that_lacked_funds_is_a_namesake_for_the_rows_that_a_program_has_paid() {
    let bureau = Bureau::new().await;
    bureau.0.run("transfer --from 90 --to 900001 --amount 30 --key z1").await.says(0, "");
    let text = "to,amount,key\n900001,30,z1\n900002,5000,z2\n";
    bureau.pay(text, "--owner 1").await.says(3, "insufficient_funds");
    for flags in ["jan --owner 2", "Jan --owner 1"] {
        let ran = bureau.pay_rows("90,900001,30\n", &format!("--key {flags}")).await;
        ran.says(3, "row 1  repeat");
    }
    bureau.0.run("issue --to 90 --amount 5000 --key more").await.says(0, "");
    bureau.pay(text, "--owner 1").await.says(0, "paid now: 1 row");
    assert_eq!(finals(&bureau.0, 2).await, [30, 5_000]);
}

/// Bug 708.
#[tokio::test]
async fn nor_does_that_run_pay_such_a_row_from_another_payer_or_under_another_key() {
    let bureau = Bureau::new().await;
    bureau.0.run("wallet open 91").await.says(0, "");
    bureau.0.run("issue --to 91 --amount 10000 --key funds").await.says(0, "");
    let files = [
        "to,amount,key\n900001,30,a0\n900001,30,b0\n900002,5000,c0\n",
        "to,amount\n900001,30\n900001,30\n900002,2000\n",
    ];
    for (number, text) in files.into_iter().enumerate() {
        let line = format!("transfer --from 90 --to 900001 --amount 30 --key a{number}");
        bureau.0.run(&line).await.says(0, "");
        let pay = async |text: &str, payer| {
            let flags = format!("--from {payer} --key m{number} --owner 1 --again");
            bureau.0.run(&File::new().pay(text, &flags)).await
        };
        let unfunded = format!("to,amount,key\n900001,30,a{number}\n900002,5000,c0\n");
        pay(&unfunded, 90).await.says(3, "insufficient_funds");
        pay(text, 91).await.says(0, "paid now: 2 rows");
        pay(text, 91).await.says(0, "paid earlier: 3 rows");
    }
    assert_eq!(finals(&bureau.0, 2).await, [120, 7_000]);
}

/// Bug 724.
#[tokio::test]
async fn nor_if_that_row_has_been_corrected_too() {
    let bureau = Bureau::new().await;
    bureau.0.run("wallet open 91").await.says(0, "");
    bureau.0.run("issue --to 91 --amount 10000 --key funds").await.says(0, "");
    bureau.0.run("transfer --from 90 --to 900001 --amount 30 --key a1").await.says(0, "");
    let pay = async |row: &str, payer| {
        let text = format!("to,amount,key,reference\n900001,{row}\n900002,5000,a2,\n");
        bureau.0.run(&File::new().pay(&text, &format!("--from {payer} --key jan --owner 1"))).await
    };
    pay("30,a1,", 90).await.says(3, "insufficient_funds");
    for corrected in ["35,a1,", "30,a1,January"] {
        pay(corrected, 91).await.says(3, "row 1");
        assert_eq!(finals(&bureau.0, 2).await, [30, 0]);
    }
    pay("30,a1,", 91).await.says(0, "paid now: 1 row");
}

/// Bug 726.
#[tokio::test]
#[should_panic(expected = "the program and the run have both paid")]
async fn nor_if_the_program_has_paid_that_row_since_the_last_try() {
    let bureau = Bureau::new().await;
    bureau.0.run("wallet open 91").await.says(0, "");
    bureau.0.run("issue --to 91 --amount 10000 --key funds").await.says(0, "");
    let pay = async |payer| {
        let text = "to,amount,key\n900001,30,a1\n900002,5000,a2\n";
        bureau.0.run(&File::new().pay(text, &format!("--from {payer} --key jan --owner 1"))).await
    };
    pay(90).await.says(3, "insufficient_funds");
    bureau.0.run("transfer --from 90 --to 900001 --amount 30 --key a1").await.says(0, "");
    pay(91).await;
    assert_ne!(finals(&bureau.0, 2).await[0], 60, "the program and the run have both paid");
}

/// Bug 709.
#[tokio::test]
async fn a_try_that_forgot_its_owner_and_paid_nobody_does_not_stop_the_right_one() {
    let bureau = Bureau::new().await;
    bureau.0.run("transfer --from 90 --to 900001 --amount 30 --key z1").await.says(0, "");
    let text = "to,amount,key\n900001,30,z1\n900002,5000,z2\n";
    bureau.pay(text, "").await.says(3, "insufficient_funds");
    bureau.0.run("issue --to 90 --amount 5000 --key more").await.says(0, "");
    bureau.pay("to,amount\n900001,30\n", "--owner 1").await.says(3, "row 1  repeat");
    bureau.pay(text, "--owner 1").await.says(0, "paid now: 1 row");
    assert_eq!(finals(&bureau.0, 2).await, [30, 5_000]);
}

#[tokio::test]
async fn of_two_namesakes_that_begin_together_at_most_one_pays_a_row() {
    let (bureau, file) = (Bureau::new().await, File::new());
    for name in 1..=20 {
        let line =
            file.pay(&format!("to,amount\n900001,{name}\n"), &format!("--from 90 --key {name}"));
        let pay = async |owner| bureau.0.run(&format!("{line} --owner {owner}")).await.code;
        let before = finals(&bureau.0, 1).await[0];
        let codes = join_all([1, 2].map(pay)).await;
        assert!(codes.contains(&Some(3)) && finals(&bureau.0, 1).await[0] <= before + name);
    }
}

#[tokio::test]
async fn a_recorded_run_that_has_paid_nobody_still_notices_its_namesake() {
    let (bureau, text) = (Bureau::new().await, "to,amount\n900001,10\n900004,10\n");
    assert!(!bureau.amend((0, 0), &[900_001, 900_004]).await);
    bureau.0.run("wallet open 900004").await.says(0, "");
    bureau.pay(text, "--owner 90").await.says(0, "90:jan.of90.to900001");
    bureau.pay(text, "").await.says(3, "run jan of wallet 90");
    assert_eq!(finals(&bureau.0, 4).await, [10, 0, 0, 10]);
}

#[tokio::test]
async fn a_run_that_was_given_up_has_cancelled_no_key_of_another_owner() {
    let bureau = Bureau::new().await;
    for owner in [1, 2] {
        assert!(!bureau.amend((owner, 0), &[900_001, 900_004]).await);
        assert!(bureau.amend((owner, 1), &[]).await);
    }
    bureau.pay("to,amount\n900001,10\n", "--owner 3").await.says(0, "paid now: 1 row");
    assert_eq!((finals(&bureau.0, 1).await, bureau.held().await), (vec![10], 0));
}

#[tokio::test]
async fn a_row_that_was_paid_before_the_upgrade_is_finalized_counts_only_for_its_owner() {
    let bureau = Bureau::new().await;
    assert!(!bureau.amend((1, 0), &[900_001, 900_004]).await);
    // At version 19 a hold names its run only in its label.
    let label = "payroll run jan of 2 #0123456789abcdef+".parse().ok();
    let hold = authorization("90:h".parse().unwrap(), Amount(10), Duration::from_secs(3_600));
    bureau.0.client.authorize(hold.with_reference(label)).await.unwrap();
    let capture = "hold capture 90:h --to 900001 --amount 10 --key jan.to900001";
    bureau.0.run(capture).await.says(0, "completed");
    bureau.pay("to,amount\n900001,10\n", "--owner 1 --amend --again").await.says(0, "paid now: 1");
    assert_eq!(finals(&bureau.0, 1).await, [20]);
}

/// The part of bug 530 that has no fix, since one payroll that was run under two owners leaves the same.
#[tokio::test]
#[should_panic(expected = "it counts as paid for both")]
async fn a_row_that_version_19_has_recorded_for_two_owners_is_paid_for_each() {
    let bureau = Bureau::new().await;
    bureau.hold("jan.hold1", 10, 1).await;
    let capture = "hold capture 90:jan.hold1 --to 900001 --amount 10 --key jan.to900001";
    bureau.0.run(capture).await.says(0, "completed");
    let (id, to) = ("90:jan.to900001".parse().unwrap(), "900001".parse().unwrap());
    let payment = Transfer::new(id, Kind::Payment(to), Amount(10));
    let first_key = payment.id.key.clone();
    let rows = vec![RunRow { payment, first_key, attempt: 1, is_withdrawn: false }];
    let page = RunRecord::Page { draft: 7, number: 0, rows };
    let run = RunId { owner: "2".parse().ok(), name: "jan".parse().unwrap() };
    let records = vec![page, RunRecord::Revision { number: 1, draft: 7, pages: 1 }];
    bureau.0.client.recover_run(&run, records).await.unwrap();
    bureau.pay("to,amount\n900001,10\n", "--owner 2 --again").await.says(0, "");
    assert_eq!(finals(&bureau.0, 1).await, [20], "it counts as paid for both");
}
