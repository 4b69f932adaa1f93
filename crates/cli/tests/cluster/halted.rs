//! A shard loses a commit that another has acted on, and an operator overrides the evidence. Their
//! channel must halt, no key may pay twice, and no command may call the books sound.

use std::{fs, time::Duration};

use tempfile::TempDir;
use tollgate_backup::{Backup, Manifest};
use tollgate_client::Effect;
use tollgate_ledger::{Kind, Reason, Status, Tier, Torn, Transfer, WalletId};
use tollgate_wire::{Node, Refusal};

use crate::{
    backup::{replace, rows},
    harness::{Dev, Ran, copy_folder, payment, tollgate, until},
};

/// The only replicas of Alice's shard and of Bob's.
const PAYER: Node = Node { shard: 0, seat: 0 };
const PAYEE: Node = Node { shard: 1, seat: 0 };

/// Alice had 100, and has paid Bob 60. One replica's folder was copied before that.
struct Loss {
    dev: Dev,
    alice: WalletId,
    bob: WalletId,
    paid: Transfer,
    loser: Node,
}

impl Loss {
    async fn prepare(loser: Node) -> Self {
        let dev = Dev::start_with(2, 1, |config| config.settings.rejoin_grace_ms = 200).await;
        let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
        dev.terminate(loser).await;
        copy_folder(&dev.dir_of(loser), &dev.folder().path().join("copy"));
        dev.resume(loser).await;
        let paid = payment(alice, bob, 60);
        assert_eq!(send(&dev, &paid).await, Status::Completed);
        // The settlement is ahead of this checkpoint in the log.
        dev.assert_balanced().await;
        Self { dev, alice, bob, paid, loser }
    }

    async fn roll_back(&self) {
        let Self { dev, loser, .. } = self;
        dev.kill(*loser).await;
        fs::remove_dir_all(dev.dir_of(*loser)).unwrap();
        copy_folder(&dev.folder().path().join("copy"), &dev.dir_of(*loser));
        dev.resume(*loser).await;
        until(async || dev.status(*loser).await, Option::is_some).await;
        dev.run(&format!("trust-disk {loser} --yes --dir .")).await.says(0, "go by its disk");
    }

    /// Waits until either shard has halted the channel.
    async fn halts(&self) {
        until(async || self.dev.client.audit().await, |audit| !audit.halted.is_empty()).await;
    }

    /// Rolls Alice's shard back, and has it write receipts from the lost number on while Bob's is down.
    async fn reuse_the_number(&self, transfers: &[&Transfer]) {
        self.dev.kill(PAYEE).await;
        self.roll_back().await;
        for &transfer in transfers {
            let debit = self.dev.client.submit(transfer.clone(), Tier::Fast, false);
            assert_eq!(debit.acknowledged().await.unwrap().status, Status::Debited);
        }
        self.dev.resume(PAYEE).await;
    }
}

async fn send(dev: &Dev, transfer: &Transfer) -> Status {
    dev.client.submit(transfer.clone(), Tier::Safe, false).acknowledged().await.unwrap().status
}

#[tokio::test]
async fn a_lost_credit_halts_its_channel_although_no_other_payment_follows() {
    let loss = Loss::prepare(PAYEE).await;
    loss.roll_back().await;
    loss.halts().await;
    loss.dev.restart(PAYEE).await;
    loss.halts().await;
    assert_eq!(send(&loss.dev, &loss.paid).await, Status::Completed);
    assert_eq!(loss.dev.finals([loss.alice, loss.bob]).await, [40, 0]);
}

/// After a lost credit only Bob's shard can see the fault, and after a lost debit only Alice's.
#[tokio::test]
async fn neither_end_of_a_halted_channel_takes_a_payment_into_its_escrow() {
    for loser in [PAYER, PAYEE] {
        let loss = Loss::prepare(loser).await;
        loss.roll_back().await;
        let (dev, carol) = (&loss.dev, loss.dev.wallet(1, 100).await);
        until(async || dev.client.audit().await, |audit| audit.halted.len() == 2).await;
        for (payer, payee, shard) in [(loss.alice, carol, 0), (carol, loss.alice, 1)] {
            let transfer = payment(payer, payee, 1);
            for tier in Tier::ALL {
                let outcome = dev.client.submit(transfer.clone(), tier, true).acknowledged().await;
                assert_eq!(outcome.unwrap_err().refusal(), Some(&Refusal::WindowFull));
            }
            // The key is unused.
            let kind = Kind::Payment(dev.wallet(shard, 0).await);
            assert_eq!(send(dev, &Transfer { kind, ..transfer }).await, Status::Completed);
        }
    }
}

#[tokio::test]
async fn the_audit_a_backup_and_an_export_say_what_a_loss_has_left() {
    for (loser, left) in [(PAYER, 160), (PAYEE, 40)] {
        let loss = Loss::prepare(loser).await;
        loss.roll_back().await;
        let (dev, torn) = (&loss.dev, "shards 0 and 1 disagree");
        let audit = dev.run("audit --json").await.says(3, torn).json();
        assert_eq!([&audit["issued"], &audit["final"], &audit["escrow"]], [100, left, 0]);
        dev.run("backup kept").await.says(3, torn);
        dev.run("backup kept --verify").await.says(3, torn);
        dev.run("export live").await.says(3, torn);
        dev.run("export csv --from kept").await.says(3, torn);
        assert_eq!(rows(&dev.folder().path().join("csv/balances.csv")).len(), 2);
    }
}

/// The numbers and the sums of the two shards agree, and only the hashes of their receipts differ.
#[tokio::test]
async fn a_checkpoint_is_torn_if_a_lost_number_has_gone_to_another_payment_of_the_same_amount() {
    let loss = Loss::prepare(PAYER).await;
    let carol = loss.dev.wallet(1, 0).await;
    loss.reuse_the_number(&[&payment(loss.alice, carol, 60)]).await;
    loss.halts().await;
    let checkpoint = loss.dev.client.take_checkpoint().await.unwrap();
    assert_eq!(checkpoint.totals(), Err(Torn { from: 0, to: 1 }));
    assert_eq!(loss.dev.finals([loss.alice, loss.bob, carol]).await, [40, 60, 0]);
}

#[tokio::test]
async fn a_lost_debit_that_is_sent_again_behind_another_is_not_credited_twice() {
    let loss = Loss::prepare(PAYER).await;
    loss.reuse_the_number(&[&payment(loss.alice, loss.bob, 1), &loss.paid]).await;
    let client = loss.dev.client.with_deadline(Duration::from_secs(1));
    for node in [PAYER, PAYEE] {
        loss.halts().await;
        let outcome = client.submit(loss.paid.clone(), Tier::Safe, false).acknowledged().await;
        assert!(outcome.is_err(), "{outcome:?}");
        loss.dev.restart(node).await;
    }
    assert_eq!(loss.dev.finals([loss.bob]).await, [60]);
}

/// A lost debit is not credited twice either if it comes only after the halt, when its key is new.
#[tokio::test]
async fn a_halted_channel_refuses_the_resend_of_a_lost_debit_but_not_of_one_in_its_escrow() {
    let loss = Loss::prepare(PAYER).await;
    let in_escrow = payment(loss.alice, loss.bob, 1);
    loss.reuse_the_number(&[&in_escrow]).await;
    let client = loss.dev.client.with_deadline(Duration::from_secs(2));
    for node in [PAYER, PAYEE] {
        until(async || loss.dev.client.audit().await, |audit| audit.halted.len() == 2).await;
        let lost = loss.dev.client.submit(loss.paid.clone(), Tier::Safe, false);
        assert_eq!(lost.acknowledged().await.unwrap_err().refusal(), Some(&Refusal::WindowFull));
        match client.submit(in_escrow.clone(), Tier::Fast, false).acknowledged().await {
            Ok(outcome) => assert_eq!(outcome.status, Status::Debited),
            Err(error) => assert!(error.effect == Effect::Unknown, "{error}"),
        }
        loss.dev.restart(node).await;
    }
    assert_eq!(loss.dev.finals([loss.alice, loss.bob]).await, [99, 60]);
}

#[tokio::test]
async fn lost_debits_that_are_sent_again_before_any_other_mend_the_channel() {
    let loss = Loss::prepare(PAYER).await;
    loss.reuse_the_number(&[&loss.paid]).await;
    assert_eq!(send(&loss.dev, &loss.paid).await, Status::Completed);
    assert_eq!(send(&loss.dev, &payment(loss.alice, loss.bob, 1)).await, Status::Completed);
    assert_eq!(loss.dev.finals([loss.alice, loss.bob]).await, [39, 61]);
    loss.dev.assert_balanced().await;
}

/// Both have redeemed the same 60, so no books can hold all that clients were told. A restore
/// conserves every unit, and names the transfer that does not stand.
#[tokio::test]
async fn a_restore_and_a_replay_end_a_halt_and_reject_what_was_spent_twice() {
    let (loss, kept) = (Loss::prepare(PAYER).await, TempDir::new().unwrap());
    let (alice, bob, backup) = (loss.alice, loss.bob, kept.path().join("backup"));
    loss.dev.run(&format!("backup {}", backup.display())).await.says(0, "balanced");
    loss.roll_back().await;
    loss.halts().await;
    let redeem =
        |wallet, amount| Transfer { kind: Kind::Redemption, ..payment(wallet, wallet, amount) };
    let records = [loss.paid, redeem(bob, 60), redeem(alice, 100), payment(alice, bob, 1)];
    for redemption in &records[1..3] {
        assert_eq!(send(&loss.dev, redemption).await, Status::Completed);
    }
    assert_eq!(loss.dev.run("audit --json").await.says(3, "halted").json()["issued"], -60);

    let dev = replace(loss.dev, &backup).await;
    dev.run("set --reset recovering").await.says(0, "");
    let (done, declined) = (Status::Completed, Status::Rejected(Reason::InsufficientFunds));
    for (transfer, status) in records.iter().zip([&done, &done, &declined, &done]) {
        assert_eq!(&send(&dev, transfer).await, status);
    }
    assert_eq!(dev.finals([alice, bob]).await, [39, 1]);
    dev.assert_balanced().await;
}

/// Its books have made 60 units, or lost them. The second restore has only the files that one
/// machine may have, and so relies on the manifest.
#[tokio::test]
async fn a_backup_of_a_halted_cluster_is_restored_only_on_an_operators_word() {
    for loser in [PAYER, PAYEE] {
        let (loss, kept) = (Loss::prepare(loser).await, TempDir::new().unwrap());
        let (dev, root, torn) = (&loss.dev, kept.path().display(), "shards 0 and 1 disagree");
        loss.roll_back().await;
        dev.run(&format!("backup {root}/whole")).await.says(3, torn);
        copy_folder(&kept.path().join("whole"), &kept.path().join("part"));
        fs::remove_file(kept.path().join("part/shard-1.books")).unwrap();
        let restore = |name| format!("restore {root}/{name} --dev --replicas 1 --dir {root}/new");
        dev.run(&restore("whole")).await.says(3, torn);
        dev.run(&restore("part")).await.says(3, torn);
        assert!(!kept.path().join("new").exists());

        dev.run(&(restore("whole") + " --unbalanced")).await.says(0, torn);
        drop(loss);
        let dir = kept.path().join("new");
        let log = |node| fs::read_to_string(dir.join(format!("logs/replica-{node}.log")));
        let logs = async || [PAYER, PAYEE].map(|node| log(node).unwrap_or_default()).concat();
        let halts_once_vouched_for = async {
            until(&logs, |logs| logs.contains("books_disagree")).await;
            assert!(!logs().await.contains("a channel has halted"));
            Ran::of(tollgate(&dir, "vouch --dir .")).await.says(0, "spent twice");
            until(&logs, |logs| logs.contains("a channel has halted")).await;
        };
        tokio::select! {
            _ = Dev::start_with(2, 1, |config| config.dir = dir.clone()) => panic!("it is ready"),
            () = halts_once_vouched_for => {}
        }
    }
}

/// Its manifest names no flaw, and no machine need have all its books. So `init` must find it.
#[tokio::test]
async fn nor_is_one_that_an_earlier_release_has_taken() {
    let (loss, kept) = (Loss::prepare(PAYER).await, TempDir::new().unwrap());
    let (root, torn) = (kept.path(), "shards 0 and 1 disagree");
    loss.roll_back().await;
    loss.dev.run(&format!("backup {}/old", root.display())).await.says(3, torn);
    let taken = Backup::open(&root.join("old")).unwrap();
    let manifest = Manifest { flaw: None, ..taken.manifest().clone() };
    let file = serde_json::json!({ "format": 6, "id": manifest.id(), "backup": manifest });
    fs::write(root.join("old/manifest.json"), file.to_string()).unwrap();

    let init =
        format!("init a b --replicas 1 --insecure --restore {0}/old --out {0}", root.display());
    loss.dev.run(&init).await.says(3, torn);
    fs::remove_file(root.join("old/shard-1.books")).unwrap();
    loss.dev.run(&init).await.says(1, "cannot add up the books");
    assert!(!root.join("cluster.toml").exists());
    loss.dev.run(&(init + " --unbalanced")).await.says(0, "tollgate restore");
}
