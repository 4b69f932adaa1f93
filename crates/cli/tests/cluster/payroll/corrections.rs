//! Files that could pay something else than they mean.

use std::time::Duration;

use tollgate_client::{authorization, new_key};
use tollgate_ledger::{Amount, WalletId};

use super::{File, bury_history, finals, wallets};
use crate::harness::{Dev, Ran};

/// Wallet 90 has 10,000 EUR, and three payees are open.
struct Firm(Dev, File);

impl Firm {
    async fn new() -> Self {
        let dev = Dev::start(2, 1).await;
        dev.run("wallet open 90 900001-900003 --asset EUR").await.says(0, "");
        dev.run("issue --to 90 --amount 10000 --asset EUR --key funds").await.says(0, "");
        Self(dev, File::new())
    }

    async fn held(&self) -> u64 {
        self.0.balance(WalletId::new(90).unwrap()).await.held.0
    }

    async fn pay(&self, text: &str, flags: &str) -> Ran {
        self.0.run(&self.1.pay(text, &format!("--from 90 {flags}"))).await
    }
}

const NAMED: &str = "to,amount\n900001,10\n900002,20\n";
const KEYED: &str = "key,to,amount\njan-ann,900001,10\njan-bo,900002,20\n";

#[tokio::test]
async fn a_switch_between_a_name_and_keys_pays_again_only_when_told_to() {
    let firm = Firm::new().await;
    firm.pay(NAMED, "--key jan").await.says(0, "");
    firm.pay(KEYED, "").await.says(3, "row 2  ambiguous").says(3, "90:jan.to900002 has paid");
    assert_eq!(finals(&firm.0, 2).await, [10, 20]);
    firm.pay(KEYED, "--pay-ambiguous").await.says(0, "paid now: 2 rows");
    firm.pay(&KEYED.replace("jan", "feb"), "").await.says(0, "paid now: 2 rows");
    firm.pay(NAMED, "--key feb").await.says(3, "90:feb-bo has paid");
    assert_eq!(finals(&firm.0, 2).await, [30, 60]);
}

#[tokio::test]
async fn a_paid_rows_corrected_payee_is_paid_only_when_told_to() {
    let (firm, corrected) = (Firm::new().await, NAMED.replace("900001", "900003"));
    firm.pay(NAMED, "--key jan").await.says(0, "");
    for text in [corrected.clone(), corrected.replace(",10", ",11")] {
        firm.pay(&text, "--key jan").await.says(3, "row 1  ambiguous").says(3, "90:jan.to900001");
    }
    assert_eq!(finals(&firm.0, 3).await, [10, 20, 0]);
    firm.pay(&corrected, "--key jan --pay-ambiguous").await.says(0, "paid now: 1 row");
    firm.pay(&corrected, "--key jan").await.says(0, "paid earlier: 2 rows");

    let stopped = firm.pay(&format!("{NAMED}900002,5\n"), "--key jan").await;
    assert!(!stopped.says(3, "could pay one twice").stderr.contains("paid earlier"));
}

#[tokio::test]
async fn a_row_in_another_asset_pays_nobody() {
    let firm = Firm::new().await;
    for column in ["asset", "Currency"] {
        let text = format!("to,amount,{column}\n900001,10,JPY\n");
        firm.pay(&text, "--key jan").await.says(3, "wallet 90 holds EUR");
        firm.pay(&format!("{text}900002,5,EUR\n"), "--key jan").await.says(1, "only one asset");
    }
    firm.pay("to,amount,asset\n900001,10,eur\n", "--key jan").await.says(0, "paid now: 1 row");
}

#[tokio::test]
async fn a_second_try_is_neither_shared_with_another_row_nor_overlooked() {
    let firm = Firm::new().await;
    let transfer = "transfer --from 90 --to 900001 --amount 5";
    firm.0.run(&format!("{transfer} --key inv --cancel")).await.says(3, "cancelled");
    firm.pay("key,to,amount\ninv,900001,5\ninv.try2,900001,5\n", "").await.says(3, "row 2's");
    // This is all that the recovery after a restore brings back of a row that had failed once.
    firm.0.run(&format!("{transfer} --key jan.to900001.try2")).await.says(0, "");
    firm.pay("to,amount\n900001,5\n", "--key jan").await.says(0, "paid earlier: 1 row");
    assert_eq!(finals(&firm.0, 1).await, [5]);
}

#[tokio::test]
async fn totals_are_found_in_any_column_and_above_the_rows() {
    let firm = Firm::new().await;
    for rows in [
        "900001,10,Ann\n900002,20,Bo\n900003,30,Total January",
        "900003,30,Summe\n900001,10,Ann\n900002,20,Bo",
        "900001,10,Ann\n900002,20,Bo\n900003,40,Cy\n3,70,",
    ] {
        firm.pay(&format!("to,amount,name\n{rows}\n"), "--key jan").await.says(1, "the total");
    }
    let by_chance = "to,amount,name\n900001,10,Total SE\n900002,20,Bo\n900003,31,Cy\n";
    firm.pay(by_chance, "--key jan").await.says(0, "paid now: 3 rows");
}

#[tokio::test]
async fn a_tied_token_checks_the_payees_that_it_can_read_and_awaits_the_others() {
    let (dev, file) = (Dev::start_with(2, 1, |config| config.secure = true).await, File::new());
    dev.run("wallet open 90 91").await.says(0, "");
    dev.client.open(wallets(1)).await.unwrap();
    dev.run("issue --to 90 --amount 100 --key funds").await.says(0, "");
    let token = dev.run("token create hr --scopes read,transfer --wallets 90-99 --json").await;
    let flags = format!(
        "--from 90 --key jan --tier fast --token {}",
        token.json()["token"].as_str().unwrap()
    );
    let pay = async |text| dev.run(&file.pay(text, &flags)).await;
    pay("to,amount\n92,5\n900001,5\n").await.says(3, "5 to 92: unknown_payee");
    assert_eq!(finals(&dev, 1).await, [0]);
    pay("to,amount\n91,5\n900003,5\n").await.says(3, "5 to 900003: unknown_payee");
}

#[tokio::test]
async fn a_switch_of_keys_is_stopped_however_much_the_payer_has_done_since() {
    let (dev, file) = (Dev::start_with(1, 1, |config| config.secure = true).await, File::new());
    dev.run("wallet open 90 91 900001 900002").await.says(0, "");
    dev.run("issue --to 90 --amount 1000000 --key funds").await.says(0, "");
    let token = dev.run("token create hr --scopes read,transfer --wallets 90-99 --json").await;
    dev.run(&file.pay(NAMED, "--from 90 --key jan")).await.says(0, "");

    bury_history(&dev, 90, 91).await;

    // A tied token cannot read the payees' side.
    for flags in [String::new(), format!("--token {}", token.json()["token"].as_str().unwrap())] {
        let stopped = dev.run(&file.pay(KEYED, &format!("--from 90 {flags}"))).await;
        stopped.says(3, "90:jan.to900002 has paid").says(3, "searching the older payments");
    }
    assert_eq!(finals(&dev, 2).await, [10, 20]);
    dev.run(&file.pay(NAMED, "--from 90 --key feb")).await.says(0, "paid now: 2 rows");
}

#[tokio::test]
async fn a_row_whose_key_was_cancelled_or_renamed_is_paid_only_when_told_to() {
    let (firm, transfer) = (Firm::new().await, "transfer --from 90 --to 900001 --amount 5");
    firm.0.run(&format!("{transfer} --key inv --cancel")).await.says(3, "cancelled");
    firm.pay("key,to,amount\ninv,900001,5\n", "").await.says(3, "its last key was cancelled");
    firm.0.run(&format!("{transfer} --key 007")).await.says(0, "");
    firm.pay("key,to,amount\n007,900001,5\n", "").await.says(1, "pay-007");
    firm.pay("key,to,amount\npay-007,900001,5\n", "").await.says(3, "90:007 has paid");
    assert_eq!(finals(&firm.0, 1).await, [5]);
    firm.pay("key,to,amount\npay-008,900001,5\n", "").await.says(0, "paid now: 1 row");
    firm.pay("key,to,amount\ninv,900001,5\n", "--pay-ambiguous").await.says(0, "paid now: 1 row");
    firm.pay("key,to,amount\ninv,900001,5\n", "").await.says(0, "paid earlier: 1 row");
}

/// Wallets 10 to 15 may pay 900001 to 900003.
struct Group(Dev, File);

impl Group {
    async fn new() -> Self {
        let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
        dev.run("wallet open 10-15 900001-900003").await.says(0, "");
        for payer in 10..=15 {
            dev.run(&format!("issue --to {payer} --amount 900 --key funds")).await.says(0, "");
        }
        Self(dev, File::new())
    }

    /// The Nth of the `payers` pays the Nth payee 10 times N. Without `--key`, the rows have keys.
    async fn pay(&self, payers: &[u64], flags: &str) -> Ran {
        let mut text =
            format!("from,to,amount,{}\n", if flags.contains("--key") { "note" } else { "key" });
        for (nth, payer) in (1..).zip(payers) {
            // A later row has a lesser key, and so renames its payer's holds.
            text += &format!("{payer},90000{nth},{nth}0,row{}\n", 9 - nth);
        }
        self.0.run(&self.1.pay(&text, flags)).await
    }
}

#[tokio::test]
async fn a_paid_rows_corrected_payer_pays_only_when_told_to() {
    for (flags, paid) in [("--key jan", "11:jan.to900002 has paid"), ("", "11:row7 has paid")] {
        let group = Group::new().await;
        group.pay(&[10, 11], flags).await.says(0, "");
        for payers in [[10, 12], [10, 10], [12, 10], [11, 12], [11, 10]] {
            let ran = group.pay(&payers, flags).await;
            assert_eq!(finals(&group.0, 2).await, [10, 20], "both have paid");
            ran.says(3, if payers[0] == 10 { paid } else { "has paid" });
        }
        group.pay(&[10, 12], &format!("{flags} --pay-ambiguous")).await.says(0, "paid now: 1 row");
        // Under a name, the row that 11 has paid is still missing from the file.
        let (code, words, third) =
            if flags.is_empty() { (0, "paid now: 1 row", 30) } else { (3, paid, 0) };
        group.pay(&[10, 12, 13], flags).await.says(code, words);
        assert_eq!(finals(&group.0, 3).await, [10, 40, third]);
        if !flags.is_empty() {
            group.pay(&[10, 11], "--key feb").await.says(0, "paid now: 2 rows");
            group.pay(&[12, 12], "--key mar").await.says(0, "paid now: 2 rows");
        }
    }
}

#[tokio::test]
async fn also_if_that_payer_came_later_and_is_reached_through_one_that_has_left() {
    for flags in ["--key jan", ""] {
        let group = Group::new().await;
        for count in 1..=3 {
            group.pay(&[10, 11, 12][..count], flags).await.says(0, "paid now: 1 row");
        }
        group.pay(&[10, 11, 13], flags).await.says(3, " 12:");
        group.pay(&[10, 14, 13], flags).await.says(3, " 11:").says(3, " 12:");
        assert_eq!(finals(&group.0, 3).await, [10, 20, 30]);
    }
}

#[tokio::test]
async fn a_token_that_cannot_read_a_former_payer_pays_nobody() {
    let group = Group::new().await;
    group.pay(&[10, 15], "--key jan").await.says(0, "");
    let made =
        group.0.run("token create clerk --scopes read,transfer --wallets 10-11 --json").await;
    let flags = format!("--key jan --token {}", made.json()["token"].as_str().unwrap());
    group.pay(&[10, 11], &flags).await.says(3, "wallet 15 may have paid");
    assert_eq!(finals(&group.0, 2).await, [10, 20]);
}

/// A known issue (bug 353).
#[tokio::test]
#[should_panic(expected = "both have paid")]
async fn a_file_whose_payers_are_all_corrected_pays_once() {
    let group = Group::new().await;
    group.pay(&[10, 11], "--key jan").await.says(0, "");
    group.pay(&[12, 12], "--key jan").await;
    assert_eq!(finals(&group.0, 2).await, [10, 20], "both have paid");
}

#[tokio::test]
async fn a_file_that_is_run_with_a_name_and_with_keys_at_once_pays_once() {
    let (firm, other) = (Firm::new().await, File::new());
    for amount in 1..=90 {
        let (named, flags) =
            (format!("to,amount\n900001,{amount}\n"), format!("--key run{amount}"));
        let keyed =
            other.pay(&format!("key,to,amount\nrow{amount},900001,{amount}\n"), "--from 90");
        let (one, two) = tokio::join!(firm.pay(&named, &flags), firm.0.run(&keyed));
        assert!(one.code != Some(0) || two.code != Some(0), "both have paid");
        assert_eq!(finals(&firm.0, 1).await, [amount * (amount + 1) / 2]);
    }
    assert_eq!(firm.held().await, 0);
}

#[tokio::test]
async fn a_stalled_run_with_the_other_kind_of_key_stops_a_payroll() {
    let firm = Firm::new().await;
    let hold =
        authorization("90:jan.hold1".parse().unwrap(), Amount(30), Duration::from_secs(3_600));
    firm.0.client.authorize(hold.with_reference("payroll run 1".parse().ok())).await.unwrap();
    firm.pay(KEYED, "").await.says(3, "holds money under 90:jan.hold1");
    assert_eq!((finals(&firm.0, 2).await, firm.held().await), (vec![0, 0], 30));
    firm.pay(NAMED, "--key feb").await.says(0, "paid now: 2 rows");
    firm.pay(KEYED, "--pay-ambiguous").await.says(0, "paid now: 2 rows");
}

/// The ledger and the command get just the same from the next test, which wants the opposite.
#[tokio::test]
async fn two_firms_may_pay_one_payee_under_one_name() {
    assert_eq!(paid_by_two_payers_under_one_name().await, [21]);
}

async fn paid_by_two_payers_under_one_name() -> Vec<u64> {
    let firm = Firm::new().await;
    firm.0.run("issue --to 900003 --amount 99 --asset EUR --key funds").await.says(0, "");
    firm.pay(NAMED, "--key jan").await.says(0, "");
    firm.0.run(&firm.1.pay("to,amount\n900001,11\n", "--from 900003 --key jan")).await;
    finals(&firm.0, 1).await
}

/// A known issue (bug 353).
#[tokio::test]
#[should_panic(expected = "both have paid")]
async fn a_row_whose_payer_and_amount_are_both_corrected_pays_once() {
    assert_eq!(paid_by_two_payers_under_one_name().await, [10], "both have paid");
}

#[tokio::test]
async fn a_payer_that_has_left_with_money_held_stops_the_payroll() {
    let group = Group::new().await;
    for (payer, next) in [(10, 11), (11, 10)] {
        let hold = authorization(
            format!("{payer}:jan.hold1").parse().unwrap(),
            Amount(20),
            Duration::from_secs(3_600),
        );
        let reference = format!("payroll run 1 with {next}").parse().ok();
        group.0.client.authorize(hold.with_reference(reference)).await.unwrap();
    }
    group.pay(&[10, 12], "--key jan").await.says(3, "from 11:jan.hold1");
    group.0.run("hold void 11:jan.hold1").await.says(0, "");
    group.pay(&[10, 12], "--key jan").await.says(0, "paid now: 2 rows");
}

impl Group {
    async fn pay_rows(&self, rows: &str, flags: &str) -> Ran {
        self.0.run(&self.1.pay(&Self::text(rows, flags), flags)).await
    }

    fn text(rows: &str, flags: &str) -> String {
        format!("{},from,to,amount\n{rows}", if flags.contains("--key") { "note" } else { "key" })
    }
}

#[tokio::test]
async fn a_paid_row_that_leaves_with_its_payer_makes_the_others_ambiguous() {
    let group = Group::new().await;
    group.pay(&[10, 11], "--key jan").await.says(0, "");
    group
        .pay_rows("a,10,900001,10\nb,10,900003,20\n", "--key jan")
        .await
        .says(3, "11:jan.to900002");
}

#[tokio::test]
async fn a_later_payer_is_found_although_its_row_renames_the_holds() {
    let group = Group::new().await;
    group.pay(&[10], "").await.says(0, "");
    group.pay(&[10, 11], "").await.says(0, "");
    group.pay(&[10, 10], "").await.says(3, "11:row7 has paid");
}

#[tokio::test]
async fn every_payer_records_each_run_with_one_nonce_in_a_hold_that_a_recovery_brings_back() {
    let group = Group::new().await;
    group.pay(&[10, 11], "--key jan").await.says(0, "");
    group.pay(&[10, 11, 11], "--key jan").await.says(0, "");
    let nonce = async |payer| {
        let hold =
            group.0.client.hold(format!("{payer}:jan.hold2").parse().unwrap()).await.unwrap();
        assert!(hold.hold.unwrap().remaining.is_zero());
        hold.transfer.reference().unwrap().as_str()[.."payroll run 123456".len()].to_owned()
    };
    assert_eq!(nonce(10).await, nonce(11).await);
}

#[tokio::test]
async fn a_hold_ends_if_half_its_rows_move_to_another_payer() {
    let group = Group::new().await;
    group.pay(&[14, 14], "").await.says(0, "");
    // What a paused run of that file from another payer would have left.
    let mut paused = group.0.client.hold("14:row7.hold1".parse().unwrap()).await.unwrap().transfer;
    paused.id.wallet = WalletId::new(10).unwrap();
    group.0.client.authorize(paused.clone()).await.unwrap();
    group
        .pay_rows("row7,11,900002,20\nrow9,10,900003,30\nrow8,10,900001,10\n", "")
        .await
        .says(0, "");
    assert!(group.0.client.hold(paused.id).await.unwrap().hold.unwrap().remaining.is_zero());
}

#[tokio::test]
async fn a_hold_is_taken_over_and_released_however_few_of_its_rows_stay() {
    // The last row is in the hold's sample, and the one before it is not.
    for stays in [29, 28] {
        let group = Group::new().await;
        let rows = |payer, other, moved_to| {
            let from = |row| if row == stays { payer } else { moved_to };
            let rows = (10..30).map(|row| format!("row{row},{},900001,45\n", from(row)));
            format!("a,{other},900002,1\n{}", String::from_iter(rows))
        };
        group.pay_rows(&rows(14, 15, 14), "").await.says(0, "");
        // What a paused run of that file from wallets 10 and 11 would have left.
        for (id, payer, next) in [("14:row10.hold1", 10, 11), ("15:a.hold1", 11, 10)] {
            let mut hold = group.0.client.hold(id.parse().unwrap()).await.unwrap().transfer;
            hold.id.wallet = WalletId::new(payer).unwrap();
            let (label, _) = hold.reference().unwrap().as_str().rsplit_once(' ').unwrap();
            let label = format!("{label} {next}").parse().ok();
            group.0.client.authorize(hold.with_reference(label)).await.unwrap();
        }
        group.pay_rows(&rows(10, 11, 11), "").await.says(0, "paid now: 21 rows");
        assert_eq!(group.0.balance(WalletId::new(10).unwrap()).await.held.0, 0);
    }
}

#[tokio::test]
async fn even_if_the_file_had_no_other_payer() {
    let group = Group::new().await;
    let rows = |payer, moved_to| {
        let from = |row| if row == 28 { payer } else { moved_to };
        String::from_iter((10..30).map(|row| format!("row{row},{},900001,1\n", from(row))))
    };
    group.pay_rows(&rows(14, 14), "").await.says(0, "");
    let mut paused = group.0.client.hold("14:row10.hold1".parse().unwrap()).await.unwrap().transfer;
    paused.id.wallet = WalletId::new(10).unwrap();
    group.0.client.authorize(paused.clone()).await.unwrap();
    let code = group.pay_rows(&rows(10, 11), "").await.code;
    let held = group.0.balance(paused.id.wallet).await.held;
    assert!(code != Some(0) || held.is_zero(), "the paused run can still pay");
}

#[tokio::test]
async fn a_payer_of_last_months_file_may_use_this_months_name() {
    let group = Group::new().await;
    group.pay(&[10, 11, 12], "--key dec").await.says(0, "");
    group.pay_rows("c,12,900003,30\n", "--key jan").await.says(0, "");
    let pay = async |row| group.pay_rows(&format!("a,10,900001,1\n{row}\n"), "--key jan").await;
    pay("b,11,900002,885").await.says(3, "insufficient_funds");
    pay("b,10,900002,885").await.says(0, "paid now: 2 rows");
}

#[tokio::test]
async fn another_payroll_of_a_payer_without_due_rows_stops_nothing() {
    let group = Group::new().await;
    group.pay(&[10, 11], "").await.says(0, "");
    let hold =
        authorization("10:jan.hold1".parse().unwrap(), Amount(7), Duration::from_secs(3_600));
    group.0.client.authorize(hold.with_reference("payroll run 1".parse().ok())).await.unwrap();
    group.pay(&[10, 11, 11], "").await.says(0, "paid now: 1 row");
}

#[tokio::test]
async fn two_live_payrolls_that_share_payers_take_turns() {
    let (group, other) = (Group::new().await, File::new());
    let (named, keyed) = ("a,10,900001,1\nb,11,900001,2\n", "a,10,900002,3\nb,11,900002,4\n");
    group.pay_rows(named, "--key jan").await.says(0, "");
    group.pay_rows(keyed, "").await.says(0, "");
    // A third run keeps the first waiting until the second has its hold too.
    let third =
        authorization("10:old.hold1".parse().unwrap(), Amount(800), Duration::from_secs(3_600));
    group.0.client.authorize(third.clone().with_reference("payroll".parse().ok())).await.unwrap();
    let pay_until_held = async |id: &str| {
        while group.0.client.hold(id.parse().unwrap()).await.is_err() {
            let capture = format!("--key {} --hold {} --keep", new_key(), third.id);
            group
                .0
                .run(&format!("transfer --from 10 --to 15 --amount 1 {capture}"))
                .await
                .says(0, "");
        }
    };
    let second = async {
        pay_until_held("10:jan.hold2").await;
        let line = other.pay(&Group::text(&format!("{keyed}c,11,900003,6\n"), ""), "");
        let end_third = async {
            pay_until_held("11:b.hold2").await;
            group.0.client.void(third.id.clone()).await.unwrap();
        };
        tokio::join!(group.0.run(&line), end_third).0
    };
    let longer = format!("{named}c,10,900003,5\n");
    let (first, second) = tokio::join!(group.pay_rows(&longer, "--key jan"), second);
    first.says(0, "");
    second.says(0, "");
}
