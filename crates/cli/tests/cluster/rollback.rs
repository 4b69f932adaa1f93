//! The classic trap. A payment is on A, B and C only. A and B go away, and C comes back with a disk
//! from before it. C, D and E are a majority, and must not elect a leader that has forgotten it.
//!
//! With an honest disk the same three must carry on, which shows that the trap is really set.

use std::{fs, path::Path, time::Duration};

use tollgate_ledger::{Kind, Status, Tier, Transfer, WalletId};
use tollgate_wire::{Fault, Node, ReplicaStatus, Request, Role};

use crate::harness::{Dev, SavedLog, copy_folder, files_in, payment, until};

const A: Node = Node { shard: 0, seat: 0 };
const B: Node = Node { shard: 0, seat: 1 };
const C: Node = Node { shard: 0, seat: 2 };
const D: Node = Node { shard: 0, seat: 3 };
const E: Node = Node { shard: 0, seat: 4 };

/// Many times the grace and the election timeout below.
const LONG_ENOUGH: Duration = Duration::from_secs(4);

struct Trap {
    dev: Dev,
    wallets: [WalletId; 2],
}

impl Trap {
    async fn new(strict: bool) -> Self {
        Self::with(strict, None).await
    }

    async fn with(strict: bool, lost_after_ms: Option<u64>) -> Self {
        let dev = Dev::start_with(1, 5, |config| {
            let settings = &mut config.settings;
            (settings.strict, settings.rejoin_grace_ms, settings.election_timeout_ms) =
                (strict, 200, 500);
            settings.lost_after_ms = lost_after_ms;
        })
        .await;
        let wallets = [dev.wallet(0, 100).await, dev.wallet(0, 0).await];
        for node in [A, B, C, D, E] {
            dev.caught_up(node).await;
        }
        Self { dev, wallets }
    }

    async fn tell_d_and_e(&self, fault: Fault) {
        for node in [D, E] {
            self.dev.client.ask_node(node, Request::Fault(fault)).await.unwrap();
        }
    }

    /// Commits the payment without D and E, kills the other three, and brings back only C, with
    /// `roll_back` done to its folder.
    async fn spring(&self, roll_back: impl FnOnce(&Path)) {
        let Self { dev, wallets: [alice, bob] } = self;
        self.tell_d_and_e(Fault::Isolate).await;
        assert_eq!(dev.pay(*alice, *bob, 60, Tier::Safe).await.0.status, Status::Completed);
        for node in [A, B, C] {
            dev.kill(node).await;
        }
        roll_back(&dev.dir_of(C));
        self.tell_d_and_e(Fault::Heal).await;
        dev.resume(C).await;
    }

    async fn reboot(&self) {
        for node in [A, B, C, D, E] {
            self.dev.kill(node).await;
            self.dev.forget_mark(node);
        }
    }

    async fn resume_all_but_a(&self) {
        for node in [B, C, D, E] {
            self.dev.resume(node).await;
        }
    }

    async fn assert_waits(&self) {
        until(async || self.dev.status(C).await, Option::is_some).await;
        let answer = self.dev.client.with_deadline(LONG_ENOUGH).balance(self.wallets[1]).await;
        assert!(answer.is_err(), "{answer:?}");
        assert_eq!(self.dev.status(C).await.unwrap().role, Role::Rejoining);
    }

    async fn assert_remembers(&self) {
        assert_eq!(self.dev.finals(self.wallets).await, [40, 60]);
        self.dev.assert_balanced().await;
    }

    async fn restored_from_a_copy(self, is_running: bool) {
        let copy = self.dev.folder().path().join("copy");
        if !is_running {
            self.dev.terminate(C).await;
        }
        copy_folder(&self.dev.dir_of(C), &copy);
        self.dev.resume(C).await;
        self.dev.caught_up(C).await;

        self.spring(|dir| {
            fs::remove_dir_all(dir).unwrap();
            copy_folder(&copy, dir);
        })
        .await;
        self.assert_waits().await;
        self.dev.resume(A).await;
        self.assert_remembers().await;
    }
}

#[tokio::test]
async fn an_honest_disk_carries_on() {
    let trap = Trap::new(false).await;
    trap.spring(|_| trap.dev.forget_mark(C)).await;
    trap.assert_remembers().await;
}

#[tokio::test]
async fn a_copy_taken_while_stopped_waits() {
    Trap::new(false).await.restored_from_a_copy(false).await;
}

#[tokio::test]
async fn a_copy_taken_while_running_waits() {
    Trap::new(false).await.restored_from_a_copy(true).await;
}

#[tokio::test]
async fn an_empty_disk_waits() {
    let trap = Trap::new(false).await;
    trap.spring(|dir| fs::remove_dir_all(dir).unwrap()).await;
    trap.assert_waits().await;
    trap.dev.resume(A).await;
    trap.assert_remembers().await;
}

#[tokio::test]
async fn strict_waits_even_after_a_perfect_rollback() {
    let trap = Trap::new(true).await;
    let before = SavedLog::of(&trap.dev.dir_of(C));

    trap.spring(|_| {
        before.roll_back();
        trap.dev.forget_mark(C);
    })
    .await;
    trap.assert_waits().await;
    let log = fs::read_to_string(trap.dev.process(C).log()).unwrap();
    assert!(log.contains("disk=Intact"), "the rollback was not perfect:\n{log}");

    trap.dev.resume(A).await;
    trap.dev.resume(B).await;
    trap.assert_remembers().await;
}

#[tokio::test]
async fn strict_waits_with_an_honest_disk_until_an_operator_vouches_for_it() {
    let trap = Trap::new(true).await;
    trap.spring(|_| trap.dev.forget_mark(C)).await;
    trap.assert_waits().await;
    trap.dev.run("trust-disk 0.2 --dir .").await.says(1, "pass --yes");
    trap.dev.run("trust-disk 0.2 --yes --dir .").await.says(0, "go by its disk");
    trap.assert_remembers().await;
}

/// Were it to take a snapshot instead, its archive would keep the lost transfers in the places of
/// real ones, and a resend of those would be paid again.
#[tokio::test]
async fn a_replica_with_lost_commits_stops_even_if_the_log_has_moved_on() {
    let dev = Dev::start_with(1, 3, |config| {
        (config.settings.snapshot_bytes, config.settings.rejoin_grace_ms) = (1_024, 200);
    })
    .await;
    let (alice, bob) = (dev.wallet(0, 1_000).await, dev.wallet(0, 0).await);
    let pay = async || _ = dev.pay(alice, bob, 1, Tier::Safe).await;
    // A snapshot makes the archive durable, and a restart forgets the log before it.
    let pay_past_snapshot = async |node| {
        let snapshot = || fs::read(dev.dir_of(node).join("snapshot")).unwrap();
        for _ in 0..3 {
            let before = snapshot();
            until(pay, |()| snapshot() != before).await;
        }
    };
    dev.caught_up(C).await;
    dev.kill(C).await;
    pay_past_snapshot(A).await;
    let lost = dev.caught_up(A).await.applied_index;
    for node in [A, B] {
        dev.kill(node).await;
    }
    fs::remove_dir_all(dev.dir_of(B)).unwrap();
    for node in [B, C] {
        dev.resume(node).await;
    }
    until(async || dev.status(B).await, Option::is_some).await;
    dev.run("trust-disk 0.1 --yes --dir .").await.says(0, "go by its disk");
    for _ in 0..lost {
        pay().await;
    }
    for node in [B, C] {
        pay_past_snapshot(node).await;
        dev.restart(node).await;
        dev.caught_up(node).await;
    }

    dev.resume(A).await;
    let has_decided = |it: &ReplicaStatus| it.diverged || it.role != Role::Rejoining;
    let status = until(async || dev.status(A).await, |it| it.as_ref().is_some_and(has_decided));
    let status = status.await.unwrap();
    assert_eq!((status.diverged, status.role), (true, Role::Rejoining));
    assert_eq!(status.counters.snapshots_fetched, 0, "its folder is all that is left of them");
}

/// With its snapshots damaged the shard goes on from empty books, beside archives that still hold
/// all its old events.
#[tokio::test]
async fn after_the_override_no_replica_takes_a_lost_event_for_a_new_one() {
    let dev = Dev::start_with(1, 3, |config| {
        (config.settings.snapshot_bytes, config.settings.rejoin_grace_ms) = (1_024, 200);
    })
    .await;
    let send = async |transfer: &Transfer| {
        let outcome = dev.client.submit(transfer.clone(), Tier::Safe, false).acknowledged().await;
        assert_eq!(outcome.unwrap().status, Status::Completed);
    };
    let (alice, bob) = (dev.wallet(0, 1_000_000).await, dev.wallet(0, 0).await);
    let lost = payment(alice, bob, 1);
    send(&lost).await;
    let snapshot = |node| dev.dir_of(node).join("snapshot");
    for node in [A, B, C, A, B, C] {
        let before = fs::read(snapshot(node)).unwrap();
        let pay = async || send(&payment(alice, bob, 1)).await;
        until(pay, |()| fs::read(snapshot(node)).unwrap() != before).await;
    }
    for node in [A, B, C] {
        dev.kill(node).await;
        fs::write(snapshot(node), "damaged").unwrap();
    }
    for node in [A, B, C] {
        dev.resume(node).await;
        until(async || dev.status(node).await, Option::is_some).await;
    }
    for node in [A, B, C] {
        dev.run(&format!("trust-disk {node} --yes --dir .")).await;
    }

    dev.client.open([alice, bob]).await.unwrap();
    send(&Transfer { kind: Kind::Issue, ..payment(alice, alice, 1_000) }).await;
    let new = payment(alice, bob, 100);
    for node in [A, B, C] {
        let lead = async || {
            let leader = dev.leader(0).await.ok()?;
            _ = dev.client.ask_node(leader, Request::HandOver(Some(node.seat))).await;
            Some(leader)
        };
        until(lead, |&leader| leader == Some(node)).await;
        send(&new).await;
        send(&lost).await;
        assert_eq!(dev.finals([alice, bob]).await, [899, 101]);
    }
}

/// Each replica restarts to cut its archive, as soon as it applies the first new entry. That ends
/// the override, but by then it has joined, so its mark vouches for it.
async fn one_override_outlasts_the_cut(machines: Option<u16>) {
    let dev = Dev::start_with(1, 3, |config| {
        (config.settings.snapshot_bytes, config.settings.rejoin_grace_ms) = (1_024, 200);
        config.machines = machines;
    })
    .await;
    let (alice, bob) = (dev.wallet(0, 1_000_000).await, dev.wallet(0, 0).await);
    let snapshot = |node| dev.dir_of(node).join("snapshot");
    for node in [A, B, C] {
        let before = fs::read(snapshot(node)).unwrap();
        let pay = async || dev.pay(alice, bob, 1, Tier::Safe).await;
        until(pay, |_| fs::read(snapshot(node)).unwrap() != before).await;
    }
    for node in [A, B, C] {
        dev.kill(node).await;
        fs::write(snapshot(node), "damaged").unwrap();
    }
    for node in [A, B] {
        dev.resume(node).await;
        until(async || dev.status(node).await, Option::is_some).await;
    }
    dev.run("trust-disk --yes --dir .").await;
    dev.wallet(0, 1_000).await;
    let is_cut = |node| {
        files_in(&dev.dir_of(node)).iter().any(|it| it.to_string_lossy().contains("lost-events"))
    };
    until(async || [A, B].map(is_cut), |it| *it == [true, true]).await;
    dev.wallet(0, 1_000).await;
}
crate::harness::in_both_layouts!(one_override_outlasts_the_cut, None, Some(3));

/// A known issue. The payer's shard loses a debit that the payee's has credited, and an operator
/// overrides the evidence. Their channel rightly halts, but nothing can open it again.
#[tokio::test]
#[should_panic(expected = "the channel stays halted")]
async fn a_channel_that_has_halted_can_be_repaired() {
    let dev = Dev::start_with(2, 1, |config| config.settings.rejoin_grace_ms = 200).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let copy = dev.folder().path().join("copy");
    dev.terminate(A).await;
    copy_folder(&dev.dir_of(A), &copy);
    dev.resume(A).await;
    assert_eq!(dev.pay(alice, bob, 60, Tier::Safe).await.0.status, Status::Completed);

    dev.kill(A).await;
    fs::remove_dir_all(dev.dir_of(A)).unwrap();
    copy_folder(&copy, &dev.dir_of(A));
    dev.resume(A).await;
    until(async || dev.status(A).await, Option::is_some).await;
    dev.run("trust-disk 0.0 --yes --dir .").await.says(0, "go by its disk");
    let halted = async || dev.status(A).await.and_then(|it| it.leader).map(|it| it.halted);
    until(halted, |it| it.as_ref().is_some_and(|peers| !peers.is_empty())).await;

    // An operator can do no more than give the shard a new leader.
    dev.restart(A).await;
    until(halted, Option::is_some).await;
    let client = dev.client.with_deadline(LONG_ENOUGH);
    let outcome = client.submit(payment(alice, bob, 1), Tier::Safe, false).acknowledged().await;
    assert!(outcome.is_ok_and(|it| it.status == Status::Completed), "the channel stays halted");
}

/// B and C both go back, and A is late. Without a store, `lost_after_ms` would lose the payment.
#[tokio::test]
async fn a_store_keeps_lost_after_ms_from_going_on_with_disks_that_have_gone_back() {
    let (trap, store) = (Trap::with(true, Some(2_000)).await, tempfile::tempdir().unwrap());
    let Trap { dev, wallets: [alice, bob] } = &trap;
    dev.run(&format!("store attach file://{}", store.path().display())).await.says(0, "current");
    trap.tell_d_and_e(Fault::Isolate).await;
    dev.finals([*alice]).await;
    let before = [B, C].map(|it| SavedLog::of(&dev.dir_of(it)));
    assert_eq!(dev.pay(*alice, *bob, 60, Tier::Safe).await.0.status, Status::Completed);
    await_next_object(store.path()).await;
    trap.reboot().await;
    before.into_iter().for_each(SavedLog::roll_back);
    trap.resume_all_but_a().await;
    trap.assert_waits().await;
    trap.assert_waits().await;
    dev.resume(A).await;
    trap.assert_remembers().await;

    // With honest disks they go on, once the store answers.
    for node in [A, B, C, D, E] {
        dev.caught_up(node).await;
    }
    trap.reboot().await;
    let (marker, aside) = (store.path().join("tollgate-store"), store.path().join("aside"));
    fs::rename(&marker, &aside).unwrap();
    trap.resume_all_but_a().await;
    trap.assert_waits().await;
    fs::rename(aside, marker).unwrap();
    trap.assert_remembers().await;
}

/// B and C know of no store, so they would vacate A's seat if D and E did not check it for them.
#[tokio::test]
async fn so_it_does_if_they_have_gone_back_to_before_it_was_attached() {
    let (trap, store) = (Trap::with(true, Some(2_000)).await, tempfile::tempdir().unwrap());
    let Trap { dev, wallets: [alice, bob] } = &trap;
    let before = [B, C].map(|it| SavedLog::of(&dev.dir_of(it)));
    dev.run(&format!("store attach file://{}", store.path().display())).await.says(0, "current");
    for node in [D, E] {
        dev.caught_up(node).await;
    }
    trap.tell_d_and_e(Fault::Isolate).await;
    assert_eq!(dev.pay(*alice, *bob, 60, Tier::Safe).await.0.status, Status::Completed);
    await_next_object(store.path()).await;
    trap.reboot().await;
    before.into_iter().for_each(SavedLog::roll_back);
    trap.resume_all_but_a().await;
    trap.assert_waits().await;
    trap.assert_waits().await;
    dev.resume(A).await;
    trap.assert_remembers().await;
}

/// Only an object that is begun after a payment is sure to have it.
async fn await_next_object(store: &Path) {
    let objects = files_in(store).len();
    until(async || files_in(store).len(), |&it| it > objects + 1).await;
}
