//! The ledger records a payroll as a run, so no change to its file pays a row twice.

use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;
use tollgate_client::{authorization, new_key};
use tollgate_ledger::{Amount, Key, Kind, RunId, RunRecord, RunRow, Tier, Transfer, WalletId};
use tollgate_local::Action;
use tollgate_wire::Node;
use uuid::Builder;

use super::{File, finals};
use crate::{
    backup::replace,
    harness::{Daemon, Dev, Ran, ShiftedClock, patiently, until},
};

const HEADER: &str = "from,to,amount\n";
const ROWS: &str = "10,900001,10\n11,900002,20\n";

/// Wallets 10 to 13 have 100,000 each, and three payees are open.
struct Group(Dev);

impl Group {
    async fn new() -> Self {
        Self::of(Dev::start_with(2, 1, |config| config.secure = true).await).await
    }

    async fn of(dev: Dev) -> Self {
        dev.run("wallet open 10-13 900001-900003").await.says(0, "");
        for payer in 10..=13 {
            let line = format!("issue --to {payer} --amount 100000 --key {}", new_key());
            dev.run(&line).await.says(0, "");
        }
        Self(dev)
    }

    async fn pay(&self, rows: &str, flags: &str) -> Ran {
        self.pay_file(&format!("{HEADER}{rows}"), flags).await
    }

    async fn pay_file(&self, text: &str, flags: &str) -> Ran {
        self.0.run(&File::new().pay(text, flags)).await
    }

    async fn paid(&self) -> Vec<u64> {
        finals(&self.0, 3).await
    }

    async fn held(&self, payer: u64) -> u64 {
        self.0.balance(WalletId::new(payer).unwrap()).await.held.0
    }

    async fn token(&self, wallets: &str) -> String {
        let line =
            format!("token create t{wallets} --scopes read,transfer --wallets {wallets} --json");
        self.0.run(&line).await.json()["token"].as_str().unwrap().into()
    }

    /// What a release without runs leaves of a payer that has held `sum`, and paid one row of 10.
    async fn begin_unrecorded(&self, (hold, sum): (&str, u64), key: &str) {
        let request = authorization(hold.parse().unwrap(), Amount(sum), Duration::from_secs(3_600));
        self.0.client.authorize(request).await.unwrap();
        let capture = format!("--key {key} --hold {hold} --keep");
        self.0
            .run(&format!("transfer --from 10 --to 900001 --amount 10 {capture}"))
            .await
            .says(0, "");
    }
}

#[tokio::test]
async fn a_paid_row_is_not_paid_again_by_another_payer_or_under_another_kind_of_key() {
    let group = Group::new().await;
    group.pay(ROWS, "--key jan").await.says(0, "paid now: 2 rows");
    for text in [
        "from,to,amount\n12,900001,10\n13,900002,20\n",
        "from,to,amount\n11,900001,10\n10,900002,20\n",
        "key,from,to,amount\nann,12,900001,10\nbo,10,900002,20\n",
    ] {
        group.pay_file(text, "--key jan").await.says(3, "the run has paid it as 11:jan.to900002");
        group.pay_file(text, "--key jan --amend").await.says(0, "paid earlier: 2 rows");
    }
    for text in [
        "from,to,amount\n12,900001,11\n12,900002,21\n",
        "from,to,amount\n10,900001,10\n12,900003,20\n",
        "key,from,to,amount\nbo,10,900002,20\n",
    ] {
        for flags in ["--key jan", "--key jan --amend --again"] {
            group.pay_file(text, flags).await.says(3, "not in the file  completed earlier");
        }
    }
    assert_eq!(group.paid().await, [10, 20, 0]);
}

#[tokio::test]
async fn a_row_that_another_payroll_has_had_is_paid_only_when_told_to() {
    let group = Group::new().await;
    group.pay(ROWS, "--key jan").await.says(0, "");
    for text in [
        format!("{HEADER}{ROWS}"),
        format!("{HEADER}12,900002,20\n12,900003,30\n"),
        "key,from,to,amount\nbo,10,900002,20\n".into(),
    ] {
        group.pay_file(&text, "--key Jan").await.says(3, "run jan has the same payee");
    }
    // A refused payroll has left no trace, and a reference tells one month from the next.
    group
        .pay(&format!("{ROWS}12,900003,30\n"), "--key jan --amend")
        .await
        .says(0, "paid now: 1 row");
    group.pay_file("from,to,amount,reference\n10,900001,10,Feb\n", "--key feb").await.says(0, "");
    group.pay(ROWS, "--key mar --again").await.says(0, "paid now: 2 rows");
    group.pay(ROWS, "--key mar").await.says(0, "paid earlier: 2 rows");
    assert_eq!(group.paid().await, [30, 40, 30]);
}

#[tokio::test]
async fn of_two_files_that_begin_together_only_one_pays() {
    let group = Group::new().await;
    let mut sum = 0;
    for amount in 1..=30 {
        let [one, other] = [10, 11].map(|payer| format!("{payer},900001,{amount}\n"));
        let names = [0, amount % 2].map(|it| format!("--key run{amount}-{it}"));
        let ran = tokio::join!(group.pay(&one, &names[0]), group.pay(&other, &names[1]));
        let mut codes = [ran.0.code, ran.1.code];
        codes.sort_unstable();
        sum += amount;
        assert_eq!((codes, group.paid().await[0]), ([Some(0), Some(3)], sum), "{ran:?}");
    }
    assert_eq!((group.held(10).await, group.held(11).await), (0, 0));
}

#[tokio::test]
async fn a_paused_command_pays_no_row_that_an_amendment_has_moved() {
    let (group, file) = (Group::new().await, File::new());
    let (head, tail) =
        ("10,900001,1\n".repeat(30_000), |payer| format!("{payer},900002,1\n").repeat(100));
    let first = file.pay(&format!("{HEADER}{head}{}", tail(10)), "--key jan");
    let paused = Daemon::start(group.0.command(&first));
    patiently(async { while group.paid().await[0] == 0 {} }).await;
    paused.signal(Signal::STOP);
    assert_eq!(group.paid().await[1], 0, "it was stopped too late");

    let moved = format!("{head}{}", tail(11));
    group.pay(&moved, "--key jan").await.says(3, "the recorded run has no such row");
    group.pay(&moved, "--key jan --amend").await.says(0, "");
    // Nor could it if it still had a hold to pay from.
    group
        .0
        .run("transfer --from 10 --to 900002 --amount 1 --key jan.to900002")
        .await
        .says(3, "cancelled");
    assert_eq!(paused.stop(Signal::CONT).await, Some(3));
    assert_eq!((group.paid().await, group.held(10).await), (vec![30_000, 100, 0], 0));
}

#[tokio::test]
async fn a_row_that_has_failed_is_corrected_or_retried_under_its_next_key() {
    let group = Group::new().await;
    // This token cannot read the payees, so it cannot check them first.
    let flags = format!("--key jan --owner 10 --token {}", group.token("10-13").await);
    let amend = format!("{flags} --amend");
    let rows = "10,900001,10\n10,900004,20\n10,900005,30\n";
    group.pay(rows, &flags).await.says(3, "20 to 900004: unknown_payee");
    group.0.run("wallet open 900004").await.says(0, "");
    let corrected = rows.replace("900005", "900003");
    group.pay(&corrected, &flags).await.says(3, "not in the file  unpaid");
    group.pay(&corrected, &amend).await.says(0, "row 2  completed  10:jan.to900004.try2");
    group.pay(&corrected, &flags).await.says(0, "paid earlier: 3 rows");
    group.pay(rows, &amend).await.says(3, "a paid row cannot be changed");
    assert_eq!((finals(&group.0, 4).await, group.held(10).await), (vec![10, 0, 30, 20], 0));
}

#[tokio::test]
async fn a_row_whose_key_was_cancelled_is_paid_only_by_an_amendment() {
    let (group, text) = (Group::new().await, "key,from,to,amount\ninv,10,900001,5\n");
    group.0.run("transfer --from 10 --to 900001 --amount 5 --key inv --cancel").await.says(3, "");
    group.pay_file(text, "--key jan").await.says(3, "its last key was cancelled");
    group
        .pay_file(&format!("{text}inv.try2,10,900001,5\n"), "--key jan")
        .await
        .says(1, "a retry may need");
    group.pay_file(text, "--key jan --amend").await.says(0, "10:inv.try2");
    group.pay_file(text, "--key jan").await.says(0, "paid earlier: 1 row");
    assert_eq!(group.paid().await, [5, 0, 0]);
}

#[tokio::test]
async fn a_dry_run_and_a_wrong_control_total_change_nothing() {
    let group = Group::new().await;
    let events = async || {
        let cuts = group.0.client.take_checkpoint().await.unwrap().cuts;
        Vec::from_iter(cuts.iter().map(|it| it.last_event))
    };
    let before = events().await;
    group.pay(ROWS, "--key jan --count 3 --total 30").await.says(1, "is 2, and not 3");
    group.pay(ROWS, "--key jan --count 2 --total 31").await.says(1, "add up to 30, and not to 31");
    group.pay(ROWS, "--key jan --dry-run").await.says(0, "row 2  unpaid").says(0, "To pay: 2 rows");
    group.pay("10,900001,100001\n", "--key jan --dry-run").await.says(3, "insufficient_funds");
    group.pay("10,900009,1\n", "--key jan --dry-run").await.says(3, "unknown_payee");
    assert_eq!(events().await, before);

    group.pay(ROWS, "--key jan --count 2 --total 30").await.says(0, "paid now: 2 rows");
    let longer = format!("{ROWS}10,900003,5\n");
    group.pay(ROWS, "--key feb --dry-run").await.says(3, "row 1  repeat");
    group.pay(&longer, "--key jan --amend --dry-run").await.says(0, "To pay: 1 row");
    group.pay(ROWS, "--key jan").await.says(0, "paid earlier: 2 rows");
    assert_eq!(group.paid().await, [10, 20, 0]);
}

#[tokio::test]
async fn each_owner_has_its_own_runs_and_learns_nothing_of_anothers() {
    let group = Group::new().await;
    let (firm, clerk, other) =
        (group.token("10-11").await, group.token("10").await, group.token("12-13").await);
    group.pay(ROWS, &format!("--key jan --token {firm}")).await.says(1, "--owner");
    group.pay(ROWS, &format!("--key jan --owner 10 --token {firm}")).await.says(0, "");
    for (row, token) in [("12,900001,10\n", &other), ("10,900001,10\n", &clerk)] {
        let refused = group.pay(row, &format!("--key jan --owner 10 --token {token}")).await;
        assert!(!format!("{:?}", refused.says(1, "token")).contains("900002"));
    }
    group.pay("12,900001,10\n", &format!("--key jan --owner 12 --token {other}")).await.says(0, "");
    // Another owner does not hide what the same payer has paid under this name.
    group
        .pay("10,900003,10\n", "--key jan")
        .await
        .says(3, "another owner has paid under this name");
    assert_eq!(group.paid().await, [20, 20, 0]);
}

#[tokio::test]
async fn a_payroll_that_an_earlier_release_began_is_finished_only_as_it_was() {
    let group = Group::new().await;
    group.begin_unrecorded(("10:jan.hold1", 30), "jan.to900001").await;
    let rows = "10,900001,10\n10,900002,20\n";
    for changed in [
        rows.replace("900001", "900003"),
        format!("{rows}10,900003,1\n"),
        format!("{rows}11,900003,1\n"),
    ] {
        group.pay(&changed, "--key jan").await.says(3, "Run the file as it was first");
    }
    group.pay(rows, "--key jan").await.says(0, "paid now: 1 row of 20");
    group.pay(&rows.replace("10,9", "11,9"), "--key jan").await.says(3, "the run has paid it as");

    group.begin_unrecorded(("10:ann.hold1", 15), "ann").await;
    let keyed = "key,from,to,amount\nbo,10,900003,5\nann,10,900001,10\n";
    group.pay_file(keyed, "--key feb").await.says(0, "paid now: 1 row of 5");
    assert_eq!((group.paid().await, group.held(10).await), (vec![20, 20, 5], 0));
}

#[tokio::test]
async fn a_run_outlasts_a_failover_and_a_restore() {
    let (kept, group) = (TempDir::new().unwrap(), Group::of(Dev::start(2, 3).await).await);
    let (moved, backup) = ("12,900001,11\n", kept.path().join("backup"));
    group.pay(ROWS, "--key jan").await.says(0, "");
    group.0.fault(Action::KillLeader, 0).await.unwrap();
    group.pay(moved, "--key jan").await.says(3, "not in the file");
    group.0.run(&format!("backup {}", backup.display())).await.says(0, "");

    let group = Group(replace(group.0, &backup).await);
    group.pay(ROWS, "--key jan").await.says(1, "once the recovery has ended");
    group.0.run("set --reset recovering").await.says(0, "");
    group.pay(moved, "--key jan").await.says(3, "not in the file");
    group.pay(ROWS, "--key Jan").await.says(3, "run jan has the same payee");
    group.pay(ROWS, "--key jan").await.says(0, "paid earlier: 2 rows");
}

#[tokio::test]
async fn with_a_retention_a_run_is_remembered_until_its_name_is_refused() {
    let dev = Dev::start_with(1, 1, |it| it.settings.retention_hours = Some(20.0 / 3_600.0)).await;
    let group = Group::of(dev).await;
    let (alice, bob) = (group.0.wallet(0, 1 << 30).await, group.0.wallet(0, 0).await);
    group.0.pay_until_forgotten((alice, bob), alice).await;
    // So the name outlasts the events that were written with it.
    let name = Builder::from_unix_timestamp_millis(new_key().date_ms() + 10_000, &[0; 10]);
    let id = RunId { owner: None, name: Key::from(name.into_uuid()) };
    group.pay(ROWS, &format!("--key {}", id.name)).await.says(0, "");
    group.pay(ROWS, &format!("--key {}", new_key())).await.says(3, "row 2  repeat");

    let read = async || {
        group.0.pay(alice, bob, 1, tollgate_ledger::Tier::Fast).await;
        group.0.client.read_run(&id, &()).await.map(|it| it.expect("it has vanished").revision)
    };
    until(read, Result::is_err).await.unwrap_err();
    group.pay("12,900001,10\n", &format!("--key {}", id.name)).await.says(1, "retention");
    assert_eq!(group.paid().await, [10, 20, 0]);
}

#[tokio::test]
async fn a_payroll_of_an_earlier_release_whose_payers_are_all_corrected_pays_once() {
    let group = Group::new().await;
    group.begin_unrecorded(("10:jan.hold1", 10), "jan.to900001").await;
    group.pay("11,900001,10\n", "--key jan").await;
    assert_eq!(group.paid().await, [10, 0, 0], "both have paid");
}

#[tokio::test]
async fn a_run_that_the_backup_lacks_is_recovered_from_its_events() {
    let (kept, group) = (TempDir::new().unwrap(), Group::of(Dev::start(2, 1).await).await);
    let [backup, events] = ["backup", "events"].map(|name| kept.path().join(name));
    let (first, flags) = ("10,900001,1\n".repeat(100), "--key jan --owner 11");
    let (all, amend) = (format!("{first}11,900002,20\n"), format!("{flags} --amend"));
    group.0.run(&format!("backup {}", backup.display())).await.says(0, "");
    group.pay(&first, flags).await.says(0, "");
    group.pay(&all, &amend).await.says(0, "");
    group.0.run(&format!("export {}", events.display())).await.says(0, "");

    let group = Group(replace(group.0, &backup).await);
    let lines = std::fs::read_to_string(events.join("events.jsonl")).unwrap();
    let torn = kept.path().join("torn.jsonl");
    let whole = lines.lines().filter(|it| !it.contains(r#""first_key":"jan.to900001_64""#));
    std::fs::write(&torn, Vec::from_iter(whole).join("\n")).unwrap();
    group
        .0
        .run(&format!("recover {}", torn.display()))
        .await
        .says(3, "lack rows of its revision 1");
    for _ in 0..2 {
        let ran = group.0.run(&format!("recover {}", events.display())).await;
        assert!(!ran.says(0, "0 refused").stderr.contains("lack"), "{ran:?}");
    }
    group.0.run("set --reset recovering").await.says(0, "");
    let corrected = format!("{first}12,900003,20\n");
    group.pay(&corrected, &amend).await.says(3, "not in the file  completed earlier  11:");
    group.pay("12,900002,20\n", "--key Jan --owner 11").await.says(3, "run jan has the same payee");
    group.pay(&all, flags).await.says(0, "paid earlier: 101 rows");
    assert_eq!(group.paid().await, [100, 20, 0]);
}

#[tokio::test]
async fn the_first_payroll_to_have_had_a_row_sees_that_a_later_one_has_paid_it() {
    let group = Group::new().await;
    let flags = format!("--owner 10 --token {}", group.token("10-13").await);
    let pay = async |rows, more| group.pay(rows, &format!("{flags} {more}")).await;
    let (bo, ann) = ("10,900001,10\n", "10,900004,20\n");
    let both = format!("{bo}{ann}");
    pay(both.as_str(), "--key jan").await.says(3, "unknown_payee");
    pay(bo, "--key jan --amend").await.says(0, "");
    group.0.run("wallet open 900004").await.says(0, "");
    pay(ann, "--key extra --again").await.says(0, "paid now: 1 row");
    pay(both.as_str(), "--key jan --amend").await.says(3, "run extra has the same payee");
    assert_eq!(finals(&group.0, 4).await, [10, 0, 0, 20]);
}

#[tokio::test]
async fn nor_is_an_earlier_releases_row_paid_again_if_its_key_had_named_the_hold() {
    let group = Group::new().await;
    group.begin_unrecorded(("10:ann.hold1", 15), "ann").await;
    let capture = "transfer --from 10 --to 900002 --amount 5 --key bo --hold 10:ann.hold1";
    group.0.run(capture).await.says(0, "");
    let moved = "key,from,to,amount\nann,11,900001,10\nbo,10,900002,5\n";
    group.pay_file(moved, "--key jan").await.says(3, "Run the file as it was first");
    assert_eq!(group.paid().await, [10, 5, 0]);
}

#[tokio::test]
async fn a_hold_that_was_only_just_granted_is_left_to_its_command_for_a_while() {
    let group = Group::new().await;
    let began = std::time::Instant::now();
    group.begin_unrecorded(("10:jan.hold1", 30), "jan.to900001").await;
    group.pay("10,900001,10\n10,900002,20\n", "--key jan").await.says(0, "paid now: 1 row");
    assert!(began.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn an_earlier_releases_larger_hold_is_released_by_a_file_with_keys() {
    let group = Group::new().await;
    group.begin_unrecorded(("10:ann.hold1", 30), "ann").await;
    let lowered = "key,from,to,amount\nann,10,900001,10\nbo,10,900002,5\n";
    group.pay_file(lowered, "--key jan").await.says(0, "paid now: 1 row");
    assert_eq!(group.held(10).await, 0, "it stays held");
}

#[tokio::test]
async fn a_former_payer_is_found_whatever_the_keys_and_the_token() {
    let group = Group::new().await;
    group.begin_unrecorded(("10:jan.hold1", 10), "jan.to900001").await;
    group.begin_unrecorded(("10:ann.hold1", 10), "ann").await;
    let tied = format!("--owner 12 --token {}", group.token("10-12").await);
    let (named, keyed) =
        ("from,to,amount\n11,900001,12\n", "key,from,to,amount\nann,11,900001,10\n");
    for text in [named, keyed] {
        for flags in ["", "--owner 12", &tied] {
            group.pay_file(text, &format!("--key jan {flags}")).await.says(3, "of wallet 10");
        }
    }
    assert_eq!(group.paid().await, [20, 0, 0]);

    // Another firm is not stopped, whether by an earlier release's payment or by a run's.
    let other = format!("--key jan --owner 13 --token {}", group.token("13").await);
    group.pay("13,900001,10\n13,900002,10\n", &other).await.says(0, "paid now: 2 rows");
    group.pay("12,900002,10\n", "--key jan --owner 12").await.says(0, "paid now: 1 row");
    group.pay_file(named, "--key jan --again").await.says(0, "paid now: 1 row");
}

#[tokio::test]
async fn an_earlier_releases_hold_is_released_only_by_a_file_with_all_its_rows() {
    let group = Group::new().await;
    let hold =
        authorization("10:ann.hold1".parse().unwrap(), Amount(30), Duration::from_secs(3_600));
    // What f6c168bc wrote for the rows of `both`.
    let label = "payroll keys fSUgkZ-e_dpueN run CIWtwuecc12286000002ecc12286".parse().unwrap();
    group.0.client.authorize(hold.with_reference(Some(label))).await.unwrap();
    let extract = "key,from,to,amount\nann,10,900001,10\n";
    group.pay_file(extract, "--key part").await.says(0, "paid now: 1 row");
    assert_eq!(group.held(10).await, 30);
    let both = format!("{extract}bo,10,900002,5\n");
    group.pay_file(&both, "--key jan").await.says(0, "paid now: 1 row");
    assert_eq!((group.paid().await, group.held(10).await), (vec![10, 5, 0], 0));
}

#[tokio::test]
async fn a_token_cannot_confirm_a_guess_at_a_row_that_it_may_not_read() {
    let group = Group::new().await;
    for name in ["jan", "feb"] {
        group.pay("11,900001,777\n", &format!("--key {name} --owner 10 --again")).await.says(0, "");
    }
    let clerk = format!("--owner 10 --token {}", group.token("10").await);
    let pay = async |flags| group.pay("10,900001,777\n", &format!("{flags} {clerk}")).await;
    pay("--key guess --dry-run").await.says(0, "To pay: 1 row");
    // Its own rows are still noticed under a retyped name.
    pay("--key mar").await.says(0, "paid now: 1 row");
    pay("--key Mar").await.says(3, "run mar has the same payee");
}

#[tokio::test]
async fn a_hold_names_its_run_only_for_a_token_that_reaches_the_owner() {
    let group = Group::new().await;
    let token = group.token("10-11").await;
    group.pay(ROWS, &format!("--key jan --owner 11 --token {token}")).await.says(0, "");
    let of = |owner| RunId { owner: WalletId::new(owner), name: "jan".parse().unwrap() };
    let made = group.0.client.hold("10:jan.hold1".parse().unwrap()).await.unwrap();
    assert_eq!(made.transfer.run(), Some(&of(11)));

    let client = group.0.client.with_token(Some(token.as_str().into()));
    for (owner, stranger) in [(12, WalletId::new(12)), (0, None)] {
        let hold = authorization("10:h".parse().unwrap(), Amount(1), Duration::from_secs(60));
        let error = client.authorize(hold.with_run(Some(of(owner)))).await.unwrap_err();
        assert_eq!(error.refusal(), Some(&tollgate_wire::Refusal::OutOfRange(stranger)));
    }
}

/// A command with `--amend` waits for its file, while another amends the run, and then this happens.
async fn hold_up_an_amendment(group: &Group, meanwhile: impl Future<Output = ()>) {
    let folder = TempDir::new().unwrap();
    group.pay("10,900001,10\n", "--key jan").await.says(0, "");
    // The command has begun once its file is open.
    let path = folder.path().join("slow.csv");
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let line = format!("transfer --csv {} --key jan --amend", path.display());
    let amend = async {
        let open = tokio::task::spawn_blocking(|| std::fs::File::create(path));
        let mut file = open.await.unwrap().unwrap();
        group.pay(ROWS, "--key jan --amend").await.says(0, "paid now: 1 row");
        meanwhile.await;
        std::io::Write::write_all(&mut file, format!("{HEADER}{ROWS}10,900003,5\n").as_bytes())
            .unwrap();
    };
    tokio::join!(group.0.run(&line), amend).0.says(3, "It has changed meanwhile");
    assert_eq!(group.paid().await, [10, 20, 0]);
}

#[tokio::test]
async fn an_amending_command_that_was_held_up_does_not_undo_a_later_amendment() {
    hold_up_an_amendment(&Group::new().await, async {}).await;
}

#[tokio::test]
async fn nor_does_it_if_the_leaders_clock_is_set_forward() {
    let clock = ShiftedClock::new("CLOCK_REALTIME");
    let dev = Dev::start_with(1, 1, |config| config.binary = clock.binary()).await;
    let (leader, group) = (dev.pid_of(Node { shard: 0, seat: 0 }).unwrap(), Group::of(dev).await);
    hold_up_an_amendment(&group, async { clock.shift(leader, 3_600_000_000_000) }).await;
}

#[tokio::test]
async fn an_amending_command_is_not_refused_because_it_has_waited_for_an_election() {
    let group = Group::of(Dev::start(1, 3).await).await;
    group.pay("10,900001,10\n", "--key jan").await.says(0, "");
    for seat in 0..3 {
        group.0.caught_up(Node { shard: 0, seat }).await;
    }
    group.0.fault(Action::KillLeader, 0).await.unwrap();
    group.pay(ROWS, "--key jan --amend").await.says(0, "paid now: 1 row");
}

#[tokio::test]
async fn an_amendment_of_no_run_pays_nobody() {
    let group = Group::new().await;
    group.pay(ROWS, "--key jan").await.says(0, "");
    for flags in ["--key jan --owner 12", "--key Jan", "--key Jan --again", "--key Jan --dry-run"] {
        let ran = group.pay("12,900001,11\n", &format!("{flags} --amend")).await;
        ran.says(3, "no run to amend");
    }
    assert_eq!((group.paid().await, group.held(12).await), (vec![10, 20, 0], 0));
}

/// The part of bug 353 that has no fix, since no index leads from a key to its payer.
#[tokio::test]
#[should_panic(expected = "both payers have paid")]
async fn a_former_payer_is_found_however_busy_the_payee_has_been() {
    let group = Group::new().await;
    group.begin_unrecorded(("10:jan.hold1", 10), "jan.to900001").await;
    group.pay(&"13,900001,1\n".repeat(10_000), "--key trade").await.says(0, "");
    group.pay("11,900001,10\n", "--key jan").await;
    assert_eq!(group.paid().await[0], 10_010, "both payers have paid");
}

#[tokio::test]
async fn a_recovery_adds_each_paid_attempt_whichever_the_record_has() {
    let group = Group::new().await;
    let client = &group.0.client;
    for (name, recorded, paid) in [("a", 2, &[1][..]), ("b", 2, &[1, 2]), ("c", 1, &[1, 2, 3])] {
        let run = RunId { owner: None, name: name.parse().unwrap() };
        let attempt = |nth: u32| {
            let id = if nth == 1 { format!("10:{name}") } else { format!("10:{name}.try{nth}") };
            Transfer::new(id.parse().unwrap(), Kind::Payment("900001".parse().unwrap()), Amount(5))
        };
        let (payment, first_key) = (attempt(recorded), run.name.clone());
        let rows = vec![RunRow { payment, first_key, attempt: recorded, is_withdrawn: false }];
        let revision = RunRecord::Revision { number: 1, draft: 7, pages: 1 };
        let records = vec![RunRecord::Page { draft: 7, number: 0, rows }, revision];
        client.recover_run(&run, records).await.unwrap();
        let paid = Vec::from_iter(paid.iter().copied().map(attempt));
        for payment in &paid {
            client.submit(payment.clone(), Tier::Safe, false).settled().await.unwrap();
        }
        client.recover_paid_rows(&run, paid.clone()).await.unwrap();
        assert_eq!(client.recover_paid_rows(&run, paid.clone()).await, Ok(0));
        let report = client.read_run(&run, &()).await.unwrap().unwrap();
        assert!(report.is_paid(), "{report:?}");
        assert_eq!(Vec::from_iter(report.rows.into_iter().map(|it| it.payment)), paid);
    }
}
