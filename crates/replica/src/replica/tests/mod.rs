//! What a replica does with a log that no story can give it.

mod changed_settings;
mod full_archive;
mod leader;
mod lineage_gaps;
mod old_keys;
mod random_copies;
mod refused_ops;
mod replay;
mod slow_comparison;
mod stale_donor;
mod trio;
mod wrong_clocks;

use tollgate_consensus::{Disk, Entry, Limits, Record, Recovered};
use tollgate_ledger::{
    Amount, Batch, Event, Fact, Kind, MemoryArchive, Op, Reason, Transfer, TransferId, WalletId,
};
use tollgate_shard::Sums;
use tollgate_wire::{Placement, Shard};

use tollgate_wire::{Role, Trouble};

use super::*;

pub(super) fn cluster(seats: usize) -> Cluster {
    let seat = Placement::first("m", 1);
    Cluster {
        id: "ours".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: Vec::new(),
        shards: vec![Shard::new(vec![seat; seats])],
    }
}

/// Seat 0 of a shard of `seats`, which has run for ten seconds on a committed log of `entries`.
fn run(seats: usize, entries: Vec<Vec<u8>>) -> Replica<MemoryArchive> {
    run_with(seats, entries, MemoryArchive::default())
}

fn run_with(seats: usize, entries: Vec<Vec<u8>>, archive: MemoryArchive) -> Replica<MemoryArchive> {
    run_after(Replica::allow_leaving_old_version, seats, entries, archive)
}

fn run_after(
    prepare: fn(&mut Replica<MemoryArchive>),
    seats: usize,
    entries: Vec<Vec<u8>>,
    archive: MemoryArchive,
) -> Replica<MemoryArchive> {
    let cluster = cluster(seats);
    let (node, snapshot) = (Node { shard: 0, seat: 0 }, Position::default());
    let mut recovered = Recovered::new(Disk::Founding, snapshot);
    for (index, data) in (1..).zip(entries) {
        let position = Position { term: 1, index, nonce: 0 };
        recovered.replay(Record::Entry(Entry { position, data: data.into() }));
        recovered.replay(Record::Commit(index));
    }
    let books = Books::new(0, 1);
    let boot = Boot { cluster: cluster.into(), node, books, snapshot, recovered, entropy: [0; 32] };
    let start = Instant::now();
    let mut replica = Replica::new(boot, archive, start);
    prepare(&mut replica);
    run_alone(replica)
}

fn run_alone(mut replica: Replica<MemoryArchive>) -> Replica<MemoryArchive> {
    let start = replica.now;
    for step in 0..1_000 {
        let mut out = Output::default();
        replica.poll(start + step * Duration::from_millis(10), 0, &mut out);
        out.writes.iter().for_each(|write| replica.handle_synced(write.number));
    }
    replica
}

fn open(wallet: &str) -> Vec<u8> {
    Batch { at_ms: 0, ops: vec![Op::Open(vec![wallet.parse::<WalletId>().unwrap()])] }.encode()
}

#[test]
fn a_replica_stops_at_a_committed_entry_that_it_cannot_decode() {
    let sound = run(1, vec![open("1"), open("2"), open("3")]);
    assert_eq!((sound.is_leader(), sound.books().wallet_count()), (true, 3));

    let unknown_op = vec![0, 1, 0x7f];
    let with_more_fields = [open("2"), vec![0]].concat();
    for (seats, unreadable) in [(1, unknown_op.clone()), (3, unknown_op), (1, with_more_fields)] {
        let replica = run(seats, vec![open("1"), unreadable, open("3")]);
        let status = replica.status(Instant::now());
        assert_eq!((status.applied_index, status.wallets), (1, 1));
        assert_eq!(status.role, Role::Rejoining);
        assert_eq!(status.trouble, Some(Trouble::UnreadableEntry { index: 2 }));
    }
}

#[test]
fn a_replica_stops_at_a_move_that_it_cannot_decode() {
    let unreadable = Batch { at_ms: 0, ops: vec![Op::Move([0, 99].into())] }.encode();
    let status = run(3, vec![open("1"), unreadable, open("3")]).status(Instant::now());
    assert_eq!((status.applied_index, status.wallets), (1, 1));
    assert_eq!(status.trouble, Some(Trouble::UnreadableEntry { index: 2 }));
}

#[test]
fn a_replica_says_for_how_long_it_has_had_no_leader() {
    let [leader, alone] = [1, 3].map(|seats| run(seats, Vec::new()).leadership());
    assert_eq!((leader.leader, leader.leaderless_ms), (Some(0), 0));
    assert_eq!((alone.leader, alone.leaderless_ms), (None, 9_990));
}

#[test]
fn a_replica_whose_archive_followed_the_horizon_of_a_lost_history_does_not_lead() {
    let mut archive = MemoryArchive::default();
    archive.skip_to(100);
    archive.append(Event { by: Default::default(), at_ms: 0, fact: Fact::Term(1, 0, Vec::new()) });
    let replica = run_with(1, vec![open("1")], archive);
    assert!(!replica.is_leader() && replica.status(Instant::now()).diverged);
}

/// A replica of a shard of three, whose snapshot at `index` holds one event, about `key`.
fn start_from_snapshot(now: Instant, seat: u8, index: u64, key: &str) -> Replica<MemoryArchive> {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    let id = TransferId { wallet: "1".parse().unwrap(), key: key.parse().unwrap() };
    let transfer = Transfer::new(id, Kind::Issue, Amount(1));
    books.apply(&Op::Reject(transfer, Reason::InsufficientFunds, None), 0, &mut archive).unwrap();
    let (node, snapshot) = (Node { shard: 0, seat }, Position { term: 1, index, nonce: 0 });
    let recovered = Recovered::new(Disk::Founding, snapshot);
    let boot =
        Boot { cluster: cluster(3).into(), node, books, snapshot, recovered, entropy: [seat; 32] };
    let mut replica = Replica::new(boot, archive, now);
    replica.allow_leaving_old_version();
    replica
}

/// Seat 2 after five seconds beside two peers that are far ahead of it. No piece of a snapshot
/// reaches it, since that would show it another history too, though perhaps only after a skip.
fn far_behind(own_key: &str, peers_key: &str) -> Replica<MemoryArchive> {
    let start = Instant::now();
    let mut replicas = [(0, 50, peers_key), (1, 50, peers_key), (2, 5, own_key)]
        .map(|(seat, index, key)| start_from_snapshot(start, seat, index, key));
    for now in (0..1_000).map(|step| start + step * Duration::from_millis(5)) {
        for seat in 0..replicas.len() {
            let (from, mut out) = (replicas[seat].node, Output::default());
            replicas[seat].poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replicas[seat].handle_synced(write.number));
            for (to, message) in out.peers {
                if !matches!(message.0, Body::CatchUp(CatchUp::Piece(_))) {
                    replicas[usize::from(to.seat)].handle_peer(now, from, message);
                }
            }
        }
    }
    let [.., last] = replicas;
    last
}

#[test]
fn a_replica_with_an_event_that_its_shard_has_lost_stops_instead_of_skipping() {
    assert!(far_behind("kept", "kept").consensus.is_log_only());

    let consensus = far_behind("lost", "kept").consensus;
    assert_eq!((consensus.recovering(), consensus.last_index()), (Some(Recovering::Diverged), 5));
}

/// No lineage reaches back to the asker's snapshot, and both histories have the same third event.
#[test]
fn so_does_one_whose_books_have_such_an_event_before_a_seam_that_fits() {
    let reject = |id: &str| {
        let transfer = Transfer::new(id.parse().unwrap(), Kind::Issue, Amount(1));
        Op::Reject(transfer, Reason::InsufficientFunds, None)
    };
    let [first, second] = [1, 2].map(|term| Op::Begin(term, [0; 32], 7));
    let (lost, resent) = (reject("1:lost"), reject("2:resent"));
    let (kept, stale) = ([&first, &second, &resent], [&first, &lost, &resent]);
    for (own, is_lost) in [(&kept[..1], false), (&kept, false), (&stale, true)] {
        let start = Instant::now();
        let mut replicas =
            [(0, 50, &kept[..]), (1, 50, &kept), (2, 5, own)].map(|(seat, index, ops)| {
                let mut replica = start_from_snapshot(start, seat, index, "replaced");
                let State { books, archive, .. } = &mut replica.state;
                (*books, *archive) = (Books::new(0, 1), MemoryArchive::default());
                ops.iter().for_each(|op| books.apply(op, 0, archive).unwrap());
                replica
            });
        run_together(&mut replicas, start, 1_000, |_, _| false);
        let [.., asker] = replicas;
        assert_eq!(asker.applied.index == 5, is_lost, "a lost key counts as decided");
        assert_eq!(asker.consensus.recovering(), is_lost.then_some(Recovering::Diverged));
    }
}

/// Runs a shard for so many steps of 5 ms. `is_lost` gets each message about catching up, and its sender's seat.
pub(super) fn run_together(
    replicas: &mut [Replica<MemoryArchive>],
    start: Instant,
    steps: u32,
    is_lost: impl Fn(usize, &CatchUp) -> bool,
) {
    for now in (0..steps).map(|step| start + step * Duration::from_millis(5)) {
        for seat in 0..replicas.len() {
            let (from, mut out) = (replicas[seat].node, Output::default());
            replicas[seat].poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replicas[seat].handle_synced(write.number));
            out.snapshot.inspect(|it| replicas[seat].handle_snapshot_saved(now, it.position));
            for (to, message) in out.peers {
                if !matches!(&message.0, Body::CatchUp(it) if is_lost(seat, it)) {
                    replicas[usize::from(to.seat)].handle_peer(now, from, message);
                }
            }
        }
    }
}

/// A shard of three after five seconds. Seat 1 has dropped the one event of its books, seat 2 has a
/// snapshot at `index` with an event about `key`, and only seat 1 can send it anything of a snapshot.
fn beside_a_gap(index: u64, key: &str) -> [Replica<MemoryArchive>; 3] {
    let start = Instant::now();
    let mut replicas = [(0, 50, "kept"), (1, 50, "kept"), (2, index, key)]
        .map(|(seat, index, key)| start_from_snapshot(start, seat, index, key));
    replicas[1].archive_mut().skip_to(100);
    replicas[1].archive_mut().append(Event {
        by: Default::default(),
        at_ms: 0,
        fact: Fact::Term(1, 0, Vec::new()),
    });
    replicas[1].consensus.retire();
    run_together(&mut replicas, start, 1_000, |seat, _| seat == 0);
    replicas
}

#[test]
fn a_follower_that_has_dropped_events_which_its_books_need_says_so() {
    let troubles = beside_a_gap(50, "kept").map(|it| it.trouble().map(|it| it.code()));
    assert_eq!(troubles, [None, Some("missing_history"), None]);
}

/// It has no event with which to show the asker that their histories differ.
#[test]
fn a_follower_that_has_dropped_events_which_its_books_need_lends_no_books() {
    let [.., asker] = beside_a_gap(5, "lost");
    assert_eq!(asker.applied().index, 5, "it took the books, and kept an event of another history");
}

/// Seat 2 saves books that its shard loses meanwhile, and must never serve. After each turn, `step`
/// acts on it and says whether it has won as far as the test needs.
fn save_lost_books(mut step: impl FnMut(&mut Replica<MemoryArchive>) -> bool) {
    let (mut now, mut is_saving, mut has_won) = (Instant::now(), false, false);
    let mut replicas = [(0, 50), (1, 50), (2, 5)]
        .map(|(seat, index)| start_from_snapshot(now, seat, index, "kept"));
    for _ in 0..4_000 {
        now += Duration::from_millis(5);
        for seat in 0..replicas.len() {
            let (from, mut out) = (replicas[seat].node, Output::default());
            replicas[seat].poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replicas[seat].handle_synced(write.number));
            for (to, message) in out.peers {
                // Without the leader's seam it keeps its log.
                if !matches!(message.0, Body::CatchUp(CatchUp::Seam(_))) {
                    replicas[usize::from(to.seat)].handle_peer(now, from, message);
                }
            }
            if seat == 2 && out.snapshot.is_some() {
                is_saving = true;
                for seat in [0, 1] {
                    replicas[usize::from(seat)] = start_from_snapshot(now, seat, 5, "kept");
                    replicas[usize::from(seat)].consensus.retire();
                }
            }
            if is_saving {
                replicas[seat].trust_disk();
            }
        }
        has_won |= step(&mut replicas[2]);
        assert!(!replicas[2].is_leader(), "it would pay the dropped keys again");
    }
    assert!(is_saving && has_won);
}

/// The save trims its archive to the lost books' horizon, and the replica hears of that only afterwards.
#[test]
fn a_replica_does_not_serve_while_it_saves_books_that_its_shard_has_lost() {
    save_lost_books(|saver| saver.applied.index > 5);
}

/// The shard's new history has grown past those books before the replica wins.
#[test]
fn nor_if_it_has_applied_more_entries_than_those_books_have() {
    save_lost_books(|saver| {
        // It leads already, so its own entries stand for those of an earlier leader.
        if saver.applied.index > 5 && saver.consensus.last_index() < 100 {
            saver.consensus.propose(Batch { at_ms: 0, ops: Vec::new() }.encode().into());
        }
        saver.applied.index == 100
    });
}

#[test]
fn a_replica_that_installs_a_snapshot_keeps_no_copy_of_its_old_books() {
    let start = Instant::now();
    let mut replicas = [(0, 50), (1, 50), (2, 5)]
        .map(|(seat, index)| start_from_snapshot(start, seat, index, "kept"));
    for now in (0..1_000).map(|step| start + step * Duration::from_millis(5)) {
        for seat in 0..replicas.len() {
            let (replica, mut out) = (&mut replicas[seat], Output::default());
            replica.poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replica.handle_synced(write.number));
            if let Some(fetched) = out.snapshot {
                let mut old = replica.books().clone();
                old.apply(&Op::Cut(1), 0, &mut MemoryArchive::default()).unwrap();
                replica.checkpoints.begin(now, (0, replica.applied), &mut old.clone(), true);
                replica.handle_snapshot_saved(now, fetched.position);
                assert!(!replica.checkpoints.is_summing(1));
                return assert!(replica.checkpoints.pages(now, 1, 0).is_none());
            }
            let from = replica.node;
            for (to, message) in out.peers {
                replicas[usize::from(to.seat)].handle_peer(now, from, message);
            }
        }
    }
    panic!("no snapshot was fetched");
}

#[test]
fn the_last_entry_is_kept_in_a_share_too_small_to_count_one() {
    // Otherwise the leader would log its settings, which are larger than the share.
    let settings =
        tollgate_ledger::FileSettings { revision: 1, text: Settings::default().to_stored() };
    let configure = Batch { at_ms: 0, ops: vec![Op::Configure(settings)] }.encode();
    let mut replica = run(1, vec![configure, open("1"), open("2"), open("3")]);
    let log_share_bytes = SHARE_BYTES_PER_ENTRY - 1;
    replica.set_allowance(Allowance { log_share_bytes, ..Allowance::UNLIMITED });
    replica.poll(replica.now + Duration::from_millis(10), 0, &mut Output::default());
    assert!((1..=log_share_bytes).contains(&replica.usage().log_bytes));
}

#[test]
fn only_the_sum_of_the_books_that_were_handed_out_is_taken() {
    let now = Instant::now();
    let mut replica = start_from_snapshot(now, 0, 1, "kept");
    let [first, second] = [1, 2].map(|number| {
        let mut books = replica.books().clone();
        books.apply(&Op::Cut(number), 0, &mut MemoryArchive::default()).unwrap();
        replica.checkpoints.begin(now, (number - 1, replica.applied), &mut books, false);
        books
    });
    let mut poll_after = |summed: Option<&Books>| {
        summed.into_iter().for_each(|books| replica.handle_summed(books.cut()));
        let mut out = Output::default();
        replica.poll(now, 0, &mut out);
        let is_summing = [1, 2].map(|number| replica.checkpoints.is_summing(number));
        (out.books_to_sum.map(|books| books.checkpoint()), is_summing)
    };
    assert_eq!(poll_after(None), (Some(1), [true, true]));
    // An earlier start of this replica may have handed these out.
    assert_eq!(poll_after(Some(&second)), (None, [true, true]));
    assert_eq!(poll_after(Some(&first)), (Some(2), [false, true]));
    assert_eq!(poll_after(Some(&second)), (None, [false, false]));
}

/// Seat 2 of three after five seconds, and whether it has asked to be rebuilt. Every replica has a
/// committed log that ends with checkpoint 1. Seat 2 got that entry in `term`, and its peers in term 2.
/// Its books differ from theirs by one wallet.
fn with_other_books(term: u64) -> (Replica<MemoryArchive>, bool) {
    let start = Instant::now();
    let cut = Batch { at_ms: 0, ops: vec![Op::Cut(1)] }.encode();
    let mut replicas = [(0, 2, "1"), (1, 2, "1"), (2, term, "2")].map(|(seat, term, wallet)| {
        let (node, snapshot) = (Node { shard: 0, seat }, Position::default());
        let mut recovered = Recovered::new(Disk::Founding, snapshot);
        for (index, data) in [(1, open(wallet)), (2, cut.clone())] {
            let position = Position { term, index, nonce: term };
            recovered.replay(Record::Entry(Entry { position, data: data.into() }));
            recovered.replay(Record::Commit(index));
        }
        let (cluster, books) = (cluster(3).into(), Books::new(0, 1));
        let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [seat; 32] };
        Replica::new(boot, MemoryArchive::default(), start)
    });
    let mut is_rebuilt = false;
    for now in (0..1_000).map(|step| start + step * Duration::from_millis(5)) {
        for seat in 0..replicas.len() {
            let (from, mut out) = (replicas[seat].node, Output::default());
            replicas[seat].poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replicas[seat].handle_synced(write.number));
            out.books_to_sum.inspect(|books| replicas[seat].handle_summed(books.cut()));
            is_rebuilt |= seat == 2 && out.diverged;
            for (to, message) in out.peers {
                replicas[usize::from(to.seat)].handle_peer(now, from, message);
            }
        }
    }
    let [.., last] = replicas;
    (last, is_rebuilt)
}

#[test]
fn a_replica_that_made_other_books_of_the_same_log_is_rebuilt() {
    assert!(with_other_books(2).1);
}

/// Rebuilding discards its log, which is all that is left of those commits.
#[test]
fn a_replica_with_commits_that_its_shard_has_lost_is_not_rebuilt() {
    let (replica, is_rebuilt) = with_other_books(1);
    assert_eq!((replica.consensus.recovering(), is_rebuilt), (Some(Recovering::Diverged), false));
}

/// Whether its folder is marked for removal, when a joiner that its log had named takes its seat.
fn is_removed_after_a_move(mut replica: Replica<MemoryArchive>) -> bool {
    let joiner = Placement { generation: 1, ..Placement::first("n", 1) };
    let mut moved = Cluster::clone(replica.cluster());
    moved.shards[0].seats[usize::from(replica.node.seat)] = joiner.clone();
    replica.succession.logged_joiner = Some(joiner);
    let digest = moved.digest();
    replica.adopt_cluster(replica.now, &moved.into(), digest);
    replica.is_replaced_by_joiner()
}

#[test]
fn nor_is_its_folder_removed_when_its_seat_moves() {
    assert!(is_removed_after_a_move(with_other_books(2).0));
    assert!(!is_removed_after_a_move(with_other_books(1).0));
}

#[test]
fn nor_if_consensus_tells_it_of_the_move_before_the_cluster_file_does() {
    let (mut replica, _) = with_other_books(1);
    let joiner = Placement { generation: 1, ..Placement::first("n", 1) };
    replica.succession.logged_joiner = Some(joiner.clone());
    let (now, mut out) = (replica.now, Output::default());
    let mut peer = start_from_snapshot(now, 0, 50, "key");
    peer.consensus.set_generations(now, &[0, 0, 1]);
    peer.poll(now, 0, &mut out);
    out.writes.iter().for_each(|write| peer.handle_synced(write.number));
    peer.poll(now, 0, &mut out);
    for (_, message) in out.peers.into_iter().filter(|(to, _)| to.seat == 2) {
        replica.handle_peer(now, peer.node, message);
    }
    assert_eq!(replica.consensus.recovering(), Some(Recovering::Replaced));

    let mut moved = cluster(3);
    moved.shards[0].seats[2] = joiner;
    let digest = moved.digest();
    replica.adopt_cluster(now, &moved.into(), digest);
    assert!(!replica.is_replaced_by_joiner());
}

/// A follower that hears no peer. Its log has an entry for each term and nonce in `leaders`.
fn with_log(leaders: &[(u64, u64)], commit: u64) -> Replica<MemoryArchive> {
    let (node, snapshot) = (Node { shard: 0, seat: 2 }, Position::default());
    let mut recovered = Recovered::new(Disk::Founding, snapshot);
    for (index, &(term, nonce)) in (1..).zip(leaders) {
        let (position, data) = (Position { term, index, nonce }, open(&index.to_string()).into());
        recovered.replay(Record::Entry(Entry { position, data }));
    }
    recovered.replay(Record::Commit(commit));
    let (cluster, books) = (cluster(3).into(), Books::new(0, 1));
    let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
    Replica::new(boot, MemoryArchive::default(), Instant::now())
}

/// It cannot tell whether its shard still has its commits, and nor can one that has diverged and
/// then restarted, or that is still replaying its log. So the seat's new holder is asked.
#[test]
fn nor_is_that_of_a_replica_which_hears_of_the_move_first() {
    let (first, second, namesake) = ((1, 10), (2, 20), (1, 11));
    // It has not heard that its last entry has committed.
    let end = with_log(&[first; 3], 2).log_end().unwrap();
    let is_removed = |leaders: &[_], commit| {
        let [mut replayed, mut polled] = [(); 2].map(|()| with_log(leaders, commit));
        replayed.replay();
        polled.poll(polled.now, 0, &mut Output::default());
        assert_eq!(
            replayed.succession.has_applied(end, replayed.applied, replayed.books()),
            polled.succession.has_applied(end, polled.applied, polled.books())
        );
        polled.succession.has_applied(end, polled.applied, polled.books())
    };
    assert!(is_removed(&[first; 3], 3));
    assert!(is_removed(&[first, first, first, second], 4));
    assert!(!is_removed(&[first; 3], 2));
    assert!(!is_removed(&[first, first, second, second], 4));
    assert!(!is_removed(&[namesake; 4], 4));
}

/// Bug 694. The holder has restarted from a snapshot of a later term.
#[test]
fn the_books_prove_that_a_folder_of_an_earlier_term_is_needless() {
    let end = with_log(&[(1, 10); 3], 2).log_end().unwrap();
    for (nonce, last, is_removed) in [(10, 3, true), (10, 2, false), (11, 3, false)] {
        let mut holder = with_log(&[], 0);
        let nonce = crate::recovery::short_nonce(nonce);
        let succeed = Op::Succeed(tollgate_ledger::Stretch { term: 1, nonce, end: Some(last) });
        holder.state.books.apply(&succeed, 0, &mut MemoryArchive::default()).unwrap();
        let applied = Position { term: 2, index: 9, nonce: 20 };
        assert_eq!(holder.succession.has_applied(end, applied, holder.books()), is_removed);
    }
}

#[test]
fn a_joiner_counts_once_it_is_in_the_log_and_until_it_is_called_off_there() {
    let (node, snapshot, mut named) = (Node { shard: 0, seat: 2 }, Position::default(), cluster(3));
    let [name, host, zone] = ["n"; 3].map(String::from);
    named.add_machine(tollgate_wire::Machine { name, host, zone, gateway_port: 1 });
    named.begin_joining(node, "n", 2);
    let (mut called_off, mut moved) = (named.clone(), named.clone());
    called_off.end_joining(0);
    moved.move_seat(node, "n", 2, &[0; 32]);
    let is_replaced = |files: &[&Cluster]| {
        let mut recovered = Recovered::new(Disk::Founding, snapshot);
        for (index, file) in (1..).zip(files) {
            let ops = vec![Op::Move(file.to_stored())];
            let data = Batch { at_ms: 0, ops }.encode().into();
            let position = Position { term: 1, index, nonce: 10 };
            recovered.replay(Record::Entry(Entry { position, data }));
        }
        let (cluster, books) = (cluster(3).into(), Books::new(0, 1));
        let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
        let mut replica = Replica::new(boot, MemoryArchive::default(), Instant::now());
        replica.adopt_cluster(replica.now, &moved.clone().into(), moved.digest());
        replica.is_replaced_by_joiner()
    };
    assert!(is_replaced(&[&named]) && is_replaced(&[&named, &moved]));
    assert!(!is_replaced(&[]) && !is_replaced(&[&named, &called_off]));
}

/// Bug 445.
#[test]
fn a_rumour_of_a_move_counts_only_if_the_log_has_that_move() {
    let [node, seat] = [1, 4].map(|seat| Node { shard: 0, seat });
    let mut before = Cluster { dev: false, ..cluster(5) };
    for [name, host, zone] in ["m", "n"].map(|it| [it; 3].map(String::from)) {
        before.add_machine(tollgate_wire::Machine { name, host, zone, gateway_port: 1 });
    }
    before.shards[0].seats.iter_mut().zip(2..).for_each(|(it, port)| it.port = port);
    let [moved, forged] = [[7; 32], [8; 32]].map(|secret| {
        let mut file = before.clone();
        file.move_seat(seat, "n", 2, &tollgate_shard::seal_key(&secret));
        file
    });
    let believed = |logged: &Cluster, told: &Cluster| {
        let (books, snapshot) = (Books::new(0, 1), Position::default());
        let mut recovered = Recovered::new(Disk::Intact, snapshot);
        let ops = vec![Op::Begin(1, [7; 32], 0), Op::Move(logged.to_stored())];
        let data = Batch { at_ms: 0, ops }.encode().into();
        let position = Position { term: 1, index: 1, nonce: 10 };
        recovered.replay(Record::Entry(Entry { position, data }));
        let cluster = before.clone().into();
        let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
        let mut replica = Replica::new(boot, MemoryArchive::default(), Instant::now());
        replica.handle_newcomer(replica.now, &told.introduction(seat).unwrap().into_rumour());
        replica.cluster().placement(seat).cloned()
    };
    assert_eq!(believed(&moved, &moved).as_ref(), moved.placement(seat));
    assert_eq!(believed(&moved, &forged).as_ref(), before.placement(seat));
    assert_eq!(believed(&before, &moved).as_ref(), before.placement(seat));
}

#[test]
fn nor_is_a_folder_whose_history_reaches_further_than_its_books() {
    let mut replica = with_log(&[(1, 10)], 1);
    assert!(replica.log_end().is_some());
    replica.archive_mut().skip_to(100);
    assert_eq!(replica.log_end(), None);
}

#[test]
fn a_replica_whose_snapshot_is_never_saved_says_so() {
    let mut cluster = cluster(1);
    cluster.settings.snapshot_bytes = 1;
    let (node, snapshot) = (Node { shard: 0, seat: 0 }, Position::default());
    let (books, recovered) = (Books::new(0, 1), Recovered::new(Disk::Founding, snapshot));
    let boot = Boot { cluster: cluster.into(), node, books, snapshot, recovered, entropy: [0; 32] };
    let start = Instant::now();
    let (mut replica, mut saving) = (Replica::new(boot, MemoryArchive::default(), start), None);
    let end = start + Duration::from_secs(60);
    for now in (0..600).map(|step| start + step * Duration::from_millis(100)) {
        let mut out = Output::default();
        replica.poll(now, 0, &mut out);
        out.writes.iter().for_each(|write| replica.handle_synced(write.number));
        saving = saving.or(out.snapshot);
    }
    assert!(matches!(replica.trouble(), Some(Trouble::SlowSnapshot { .. })));
    replica.handle_snapshot_saved(end, saving.unwrap().position);
    assert_eq!(replica.trouble(), None);
}

/// After a disk was wrongly trusted while clocks were wrong, a shard may go on in a lower term.
#[test]
fn a_shard_that_has_forgotten_a_term_is_told_of_it_by_one_that_has_met_its_leader() {
    let (mut file, start) = (cluster(1), Instant::now());
    file.shards.push(file.shards[0].clone());
    let mut replicas = [0, 1].map(|shard| {
        let (node, snapshot) = (Node { shard, seat: 0 }, Position::default());
        let (books, recovered) = (Books::new(shard, 2), Recovered::new(Disk::Founding, snapshot));
        let (cluster, entropy) = (file.clone().into(), [shard as u8; 32]);
        let boot = Boot { cluster, node, books, snapshot, recovered, entropy };
        Replica::new(boot, MemoryArchive::default(), start)
    });
    let mut now = start;
    for step in 0..2_000 {
        now += Duration::from_millis(5);
        if step == 200 {
            let hello = Body::Link(tollgate_shard::LinkMessage::Hello(500, None));
            replicas[1].handle_peer(now, Node { shard: 0, seat: 0 }, hello.into());
        }
        for shard in [0, 1] {
            let (mut out, from) = (Output::default(), replicas[shard].node());
            replicas[shard].poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replicas[shard].handle_synced(write.number));
            for (to, message) in out.peers {
                replicas[usize::from(to.shard)].handle_peer(now, from, message);
            }
        }
    }
    let statuses = replicas.map(|replica| replica.status(now));
    assert_eq!(statuses[0].leadership.term, 501);
    assert!(statuses.into_iter().all(|it| it.leader.unwrap().links_down.is_empty()));
}

/// It may be the last to know of a commit that another shard has lost.
#[test]
fn it_bears_witness_to_what_its_evicted_entries_say() {
    let entry = |index| {
        let data = Batch { at_ms: 0, ops: vec![Op::Witness(1, 1, 100 - index)] }.encode().into();
        Record::Entry(Entry { position: Position { term: 1, index, nonce: 0 }, data })
    };
    let find = |read: Read| {
        let mut answer = read.answer();
        (1..=20).for_each(|index| answer.take(entry(index)));
        Ok::<_, ()>(answer.entries)
    };
    // They are evicted at the start, or by the first poll.
    for memory_bytes in [200, usize::MAX] {
        let (node, snapshot, now) =
            (Node { shard: 0, seat: 0 }, Position::default(), Instant::now());
        let mut recovered =
            Recovered::new(Disk::Founding, snapshot).with_memory_bytes(memory_bytes);
        (1..=20).for_each(|index| recovered.replay(entry(index)));
        let (cluster, books) = (cluster(3).into(), Books::new(0, 2));
        let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
        let limits =
            Limits { log_only_bytes: 400, tail_bytes: 0, replay_bytes: 0, ..Limits::default() };
        let mut replica = Replica::new(boot, MemoryArchive::default(), now).with_limits(limits);
        replica.search_log(find).unwrap();
        replica.poll(now, 0, &mut Output::default());
        assert!(replica.usage().log_bytes <= 200);
        let Replica { recovery, state, consensus, .. } = &mut replica;
        assert_eq!(recovery.testimony(&state.books, consensus, 1).index, 99);
    }
}

fn upgrade(stage: tollgate_ledger::Stage) -> Vec<u8> {
    Batch { at_ms: 0, ops: vec![Op::Upgrade(stage)] }.encode()
}

#[test]
fn a_program_that_is_too_old_stops_before_the_entry_that_accepts_a_later_version() {
    let speaks = tollgate_ledger::Versions::OURS;
    let stage = tollgate_ledger::Stage { accepted: speaks.newest + 1, active: speaks.newest };
    let stopped = run(1, vec![open("1"), upgrade(stage), open("2")]);
    assert_eq!((stopped.applied().index, stopped.is_leader()), (1, false));
    assert_eq!(stopped.trouble(), Some(Trouble::WrongVersion { speaks, stage }));
}

#[test]
fn a_leader_stops_at_books_of_version_17_unless_it_may_leave_that() {
    let stopped = run_after(|_| {}, 1, vec![open("1")], MemoryArchive::default());
    assert!(!stopped.is_leader());
    assert!(stopped.trouble().unwrap().to_string().contains("too new for books at version 17"));

    let lifted = run(1, vec![open("1")]);
    assert_eq!((lifted.is_leader(), lifted.books().version()), (true, tollgate_ledger::VERSION_19));
}

/// After a restart, a new leader's books may lack the end of its log, which can have the upgrade.
#[test]
fn books_that_are_only_behind_the_upgrade_need_no_consent() {
    let (node, snapshot) = (Node { shard: 0, seat: 0 }, Position::default());
    let mut recovered = Recovered::new(Disk::Founding, snapshot);
    let data = upgrade(tollgate_ledger::Stage::at(tollgate_ledger::VERSION_19)).into();
    let position = Position { term: 1, index: 1, nonce: 0 };
    recovered.replay(Record::Entry(Entry { position, data }));
    let (cluster, books) = (cluster(1).into(), Books::new(0, 1));
    let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
    let replica = run_alone(Replica::new(boot, MemoryArchive::default(), Instant::now()));
    assert_eq!((replica.is_leader(), replica.trouble()), (true, None));
}
