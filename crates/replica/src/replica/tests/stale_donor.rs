//! A donor that was cut off while its shard lost commits does not know that its books are stale.

use tollgate_consensus::{Disk, Limits, Record, Recovered};
use tollgate_ledger::{MemoryArchive, Op};

use super::*;
use crate::{
    PeerMessage,
    joiner::CopyReport,
    moves::{Kept, Verdict, judge_copy},
};

/// The leader, whose disk will go back in time.
const LEADER: usize = 0;
/// It alone keeps the commits that are then lost.
const STALE: usize = 1;
const LOG_ONLY: usize = 2;
const WALL_MS: u64 = 1_800_000_000_000;

/// Says whether a message gets through between two seats, of which the lower comes first.
type Network = fn((usize, usize), &Body) -> bool;

struct Shard {
    now: Instant,
    replicas: [Replica<MemoryArchive>; 3],
    /// What each has written.
    records: [Vec<Record>; 3],
    /// The fetched snapshot that the log-only replica is saving, which waits while its disk is slow.
    saving: Option<Position>,
    is_disk_slow: bool,
    /// The seat whose writes to its log never end.
    hung: Option<usize>,
    /// The pieces that did not get through, with their senders.
    late_pieces: Vec<(Node, PeerMessage)>,
    wall_ms: u64,
}

fn start(now: Instant, seat: usize, starts: u8, records: &[Record]) -> Replica<MemoryArchive> {
    let mut cluster = cluster(3);
    cluster.settings.strict = false;
    let (node, snapshot) = (Node { shard: 0, seat: seat as u8 }, Position::default());
    let mut recovered = Recovered::new(Disk::Founding, snapshot);
    records.iter().for_each(|record| recovered.replay(record.clone()));
    let (books, entropy) = (Books::new(0, 1), [node.seat + 3 * starts; 32]);
    let boot = Boot { cluster: cluster.into(), node, books, snapshot, recovered, entropy };
    let limits = Limits { kept_entries: 4, ..Limits::default() };
    Replica::new(boot, MemoryArchive::default(), now).with_limits(limits)
}

fn is_piece(body: &Body) -> bool {
    matches!(body, Body::CatchUp(CatchUp::Piece(_)))
}

impl Shard {
    fn with_one_log_only() -> Self {
        let now = Instant::now();
        let replicas = [LEADER, STALE, LOG_ONLY].map(|seat| start(now, seat, 0, &[]));
        let (records, late_pieces, wall_ms) = (Default::default(), Vec::new(), WALL_MS);
        let mut shard = Self {
            now,
            replicas,
            records,
            saving: None,
            is_disk_slow: false,
            hung: None,
            late_pieces,
            wall_ms,
        };
        shard.run(|_, _| true);
        shard.commit(20, |seats, _| seats == (LEADER, STALE));
        shard.run(|_, body| !is_piece(body));
        assert!(shard.replicas[LOG_ONLY].is_log_only());
        shard
    }

    /// Lets five seconds pass.
    fn run(&mut self, network: Network) {
        self.run_until(network, |_| false);
    }

    fn run_until(&mut self, network: Network, is_done: fn(&Self) -> bool) {
        self.run_for(1_000, network, is_done);
    }

    fn run_for(&mut self, steps: usize, network: Network, is_done: fn(&Self) -> bool) {
        for _ in 0..steps {
            if is_done(self) {
                return;
            }
            self.now += Duration::from_millis(5);
            for seat in [LEADER, STALE, LOG_ONLY] {
                let (replica, mut out) = (&mut self.replicas[seat], Output::default());
                replica.poll(self.now, self.wall_ms, &mut out);
                let synced = out.writes.iter().filter(|_| self.hung != Some(seat));
                synced.for_each(|write| replica.handle_synced(write.number));
                self.records[seat].extend(out.writes.into_iter().flat_map(|it| it.records));
                if seat == LOG_ONLY {
                    self.saving = self.saving.or(out.snapshot.map(|it| it.position));
                    let saved = self.saving.take_if(|_| !self.is_disk_slow);
                    saved.inspect(|&position| replica.handle_snapshot_saved(self.now, position));
                }
                let from = replica.node;
                for (to, message) in out.peers {
                    let to = usize::from(to.seat);
                    if network((seat.min(to), seat.max(to)), &message.0) {
                        self.replicas[to].handle_peer(self.now, from, message);
                    } else if is_piece(&message.0) {
                        self.late_pieces.push((from, message));
                    }
                }
            }
        }
    }

    fn commit(&mut self, count: usize, network: Network) -> Position {
        let leader = &mut self.replicas[LEADER].consensus;
        let last = (0..count).map(|_| leader.propose(Default::default()).expect("it leads")).last();
        self.run(network);
        assert!(Some(self.replicas[LEADER].applied.index) >= last);
        self.replicas[LEADER].applied
    }

    /// Returns the records to which the leader's disk will go back.
    fn commit_what_will_be_lost(&mut self, is_term_higher: bool) -> Vec<Record> {
        let before = self.records[LEADER].clone();
        if is_term_higher {
            self.replicas[STALE].consensus.hold_elections(self.now + Duration::from_secs(5));
            self.replicas[LEADER] = start(self.now, LEADER, 1, &before);
            self.wall_ms += 3_600_000;
            self.run(|seats, _| seats == (LEADER, STALE));
        }
        self.commit(100, |seats, _| seats == (LEADER, STALE));
        self.wall_ms = WALL_MS;
        before
    }

    /// The leader's disk is wrongly trusted, and it goes on with the log-only replica.
    fn roll_back_and_commit(&mut self, records: &[Record], count: usize) -> Position {
        let network: Network = |seats, body| seats == (LEADER, LOG_ONLY) && !is_piece(body);
        self.replicas[LEADER] = start(self.now, LEADER, 2, records);
        self.run(network);
        self.commit(count, network)
    }

    /// The log-only replica reaches both others, and only the stale one lends.
    fn offer_stale_books(&mut self) {
        self.run(|seats, body| {
            seats == (STALE, LOG_ONLY) || (seats == (LEADER, LOG_ONLY) && !is_piece(body))
        });
    }

    fn assert_kept(&self, commit: Position) {
        let halted = self.replicas.each_ref().map(|it| it.consensus.is_halted());
        assert!(!halted[LEADER], "the lost history has undone the new one: {halted:?}");
        assert!(self.replicas[LOG_ONLY].consensus.committed() >= commit);
    }
}

/// The lost history goes on in the same term, or in one that wrong clocks have put above the new one.
#[test]
fn a_log_only_replica_takes_neither_books_nor_events_of_a_history_that_its_shard_has_lost() {
    for (is_term_higher, new_commits) in [(false, 3), (false, 200), (true, 3), (true, 200)] {
        let mut shard = Shard::with_one_log_only();
        let before = shard.commit_what_will_be_lost(is_term_higher);
        let State { books, archive, .. } = &mut shard.replicas[STALE].state;
        books.apply(&Op::Begin(u64::MAX, [0; 32], 0), 0, archive).unwrap();
        let commit = shard.roll_back_and_commit(&before, new_commits);
        shard.offer_stale_books();
        shard.run(|_, _| true);
        shard.assert_kept(commit);
        let [leader, _, caught_up] = &shard.replicas;
        assert_eq!(caught_up.applied, leader.applied);
        assert_eq!(caught_up.archive().read(1, 100), leader.archive().read(1, 100));
    }
}

/// The books are of a later term, and wait for their lineage. A new term above theirs would release
/// them for saving. With one below, they would wait on and keep it from fetching others.
#[test]
fn books_whose_history_was_lost_before_it_could_save_them_are_dropped() {
    let has_books = |Shard { replicas: [.., borrower], .. }: &Shard| {
        borrower.snapshots.progress(borrower.archive()).is_some_and(|it| it.books_percent == 100)
    };
    for wall_ms in [WALL_MS + 7_200_000, WALL_MS] {
        let mut shard = Shard::with_one_log_only();
        let before = shard.commit_what_will_be_lost(true);
        shard.is_disk_slow = true;
        shard.run(|seats, body| seats == (STALE, LOG_ONLY) && matches!(body, Body::CatchUp(_)));
        assert!(has_books(&shard) && shard.saving.is_none());

        shard.wall_ms = wall_ms;
        let commit = shard.roll_back_and_commit(&before, 200);
        shard.assert_kept(commit);
        assert_eq!(shard.saving, None, "it saves the books of a lost history");
        assert!(!has_books(&shard), "it waits for a lineage that will never come");
    }
}

/// Its disk now has those books, so it can only stop.
#[test]
fn nor_does_it_give_up_its_log_for_books_whose_history_was_lost_while_it_saved_them() {
    let mut shard = Shard::with_one_log_only();
    let before = shard.commit_what_will_be_lost(false);
    shard.is_disk_slow = true;
    shard.run(|seats, body| seats == (STALE, LOG_ONLY) && matches!(body, Body::CatchUp(_)));
    assert!(shard.saving.is_some());
    let commit = shard.roll_back_and_commit(&before, 3);
    shard.is_disk_slow = false;
    shard.run(|_, _| true);
    shard.assert_kept(commit);
    assert_eq!(shard.replicas[LOG_ONLY].consensus.recovering(), Some(Recovering::Diverged));
}

/// It takes up the stale lineage just before the new leader's first entry arrives, in a lower term.
/// A restart that believed the snapshot would drop the log.
#[test]
fn and_its_next_start_disowns_those_books_even_if_their_term_is_higher() {
    let mut shard = Shard::with_one_log_only();
    let before = shard.commit_what_will_be_lost(true);
    shard.replicas[STALE].consensus.retire();
    shard.replicas[LEADER] = start(shard.now, LEADER, 2, &before);
    shard.run_until(
        |seats, body| seats == (LEADER, LOG_ONLY) && !is_piece(body),
        |shard| shard.replicas[LEADER].consensus.role() == consensus::Role::Leader,
    );
    shard.is_disk_slow = true;
    shard.run_until(
        |seats, body| match body {
            Body::Consensus(message, _) => seats.1 == LOG_ONLY && message.entries().is_empty(),
            _ => seats == (STALE, LOG_ONLY),
        },
        |shard| shard.saving.is_some(),
    );
    let snapshot = shard.saving.expect("nothing has contradicted it yet");
    let network: Network = |seats, body| seats == (LEADER, LOG_ONLY) && !is_piece(body);
    shard.run(network);
    shard.commit(3, network);

    let mut recovered = Recovered::new(Disk::Intact, snapshot);
    shard.records[LOG_ONLY].iter().for_each(|record| recovered.replay(record.clone()));
    assert!(recovered.disowns_snapshot());
}

/// The joiner keeps that copy, which may be the last of those commits, until an operator empties it.
#[test]
fn a_joiner_with_a_copy_of_a_lost_history_gets_no_seat() {
    let mut shard = Shard::with_one_log_only();
    let before = shard.commit_what_will_be_lost(false);
    shard.roll_back_and_commit(&before, 3);
    shard.run(|seats, _| seats == (LEADER, LOG_ONLY));
    let sound = shard.commit(3, |seats, _| seats == (LEADER, LOG_ONLY));
    let (mut file, [leader, stale, _]) = (cluster(3), &shard.replicas);
    let [name, host, zone] = ["n"; 3].map(String::from);
    file.add_machine(tollgate_wire::Machine { name, host, zone, gateway_port: 1 });
    file.begin_joining(stale.node, "n", 2);
    let is_refused = |copy| {
        let (placement, progress) =
            (file.joiner_of(stale.node).unwrap().clone(), Default::default());
        let report = CopyReport { placement, progress, saved: Some(copy), is_recent: true };
        let leading = (&leader.consensus, leader.leader.as_ref().unwrap());
        matches!(
            judge_copy(&report, Kept::One, (&file, leader.node), leading, &[0; 32]),
            Verdict::TooOld(_)
        )
    };
    assert!(is_refused(stale.applied) && !is_refused(sound));
}

/// The leader tells it to copy again, but no donor lends to one that has lost commits.
#[test]
fn a_joiner_sets_a_stale_copy_aside() {
    let mut shard = Shard::with_one_log_only();
    let old = shard.replicas[LEADER].applied;
    let before = shard.commit_what_will_be_lost(false);
    shard.roll_back_and_commit(&before, 3);
    let (now, [leader, stale, _]) = (shard.now, &mut shard.replicas);
    let (mut file, node) = (Cluster::clone(leader.cluster()), stale.node);
    let [name, host, zone] = ["n"; 3].map(String::from);
    file.add_machine(tollgate_wire::Machine { name, host, zone, gateway_port: 1 });
    file.begin_joining(node, "n", 2);
    leader.gossip.cluster = file.into();
    let is_set_aside = [stale.applied, old].map(|snapshot| {
        let (cluster, books) = (leader.cluster().clone(), stale.books().clone());
        let recovered = Recovered::new(Disk::Lost, snapshot);
        let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [9; 32] };
        let mut joiner = Replica::on_machine("n", boot, stale.archive().clone(), now);
        joiner.handle_peer(now, leader.node, Body::CopyAgain(snapshot).into());
        (0..2_000).any(|step| {
            let (later, mut out) = (now + step * Duration::from_millis(5), Output::default());
            joiner.poll(later, WALL_MS, &mut out);
            for (to, message) in out.peers {
                if to == leader.node {
                    leader.handle_peer(now, Node::joiner(0), message);
                }
            }
            for (_, message) in leader.state.out.peers.drain(..).filter(|(to, _)| to.is_joiner()) {
                joiner.handle_peer(later, leader.node, message);
            }
            out.diverged
        })
    });
    assert_eq!(is_set_aside, [true, false]);
}

/// Their donor may be dead, and this process may have told another shard that it has met the successor.
#[test]
fn it_takes_no_piece_that_was_sent_for_its_earlier_process() {
    let mut shard = Shard::with_one_log_only();
    assert!(shard.late_pieces.iter().any(|(from, _)| usize::from(from.seat) == LEADER));
    let mut borrower = start(shard.now, LOG_ONLY, 1, &shard.records[LOG_ONLY]);
    std::mem::swap(&mut borrower.state.archive, &mut shard.replicas[LOG_ONLY].state.archive);
    let mut out = Output::default();
    (0..2).for_each(|_| borrower.poll(shard.now, WALL_MS, &mut out));
    assert!(out.peers.iter().any(|(_, it)| matches!(it.0, Body::CatchUp(CatchUp::Ask(_)))));
    for (from, piece) in shard.late_pieces.drain(..) {
        borrower.handle_peer(shard.now, from, piece);
    }
    assert!(borrower.snapshots.progress(borrower.archive()).is_none());
}

#[test]
fn the_numbers_of_its_streams_may_wrap_around() {
    let mut shard = Shard::with_one_log_only();
    let borrower = &mut shard.replicas[LOG_ONLY];
    let bytes = borrower.cluster().settings.snapshot_bytes;
    borrower.snapshots = Snapshots::new(shard.now, borrower.node, 3, bytes, u32::MAX);
    shard.run(|_, _| true);
    assert_eq!(shard.replicas[LOG_ONLY].applied, shard.replicas[LEADER].applied);
}

/// A shard that has just named a joiner for the third seat, whose holder has missed that.
fn with_joiner_named() -> Shard {
    let mut shard = Shard::with_one_log_only();
    shard.run(|_, _| true);
    let mut file = Cluster::clone(shard.replicas[LEADER].cluster());
    let [name, host, zone] = ["n"; 3].map(String::from);
    file.add_machine(tollgate_wire::Machine { name, host, zone, gateway_port: 1 });
    file.begin_joining(shard.replicas[LOG_ONLY].node, "n", 2);
    shard.replicas[LEADER].leader.as_mut().unwrap().propose_move(None, &file).unwrap();
    shard.run_for(10, |seats, _| seats == (LEADER, STALE), |_| false);
    let digest = file.digest();
    shard.replicas[LEADER].adopt_cluster(shard.now, &file.into(), digest);
    shard.replicas[LEADER].succession.unsaved_move = None;
    shard
}

/// Whether the leader gives the seat to the joiner, when that reports a fresh copy.
fn is_seat_given(shard: &mut Shard) -> bool {
    let leader = &mut shard.replicas[LEADER];
    let placement = leader.cluster().joining(0).unwrap().1.clone();
    let (progress, saved, named_at) =
        (Default::default(), Some(leader.applied), leader.succession.last_move_index);
    let report = CopyReport { placement, progress, saved, is_recent: true };
    leader.succession.handle_copy_report(local!(leader), Node::joiner(0), &report);
    shard.run_for(10, |seats, _| seats == (LEADER, STALE), |_| false);
    shard.replicas[LEADER].succession.last_move_index > named_at
}

#[test]
fn a_seat_moves_only_once_its_holder_has_logged_the_joiner_or_has_fallen_silent() {
    let networks: [Network; 2] = [|_, _| true, |seats, _| seats == (LEADER, STALE)];
    for network in networks {
        let mut shard = with_joiner_named();
        assert!(!is_seat_given(&mut shard));
        shard.run(network);
        assert!(is_seat_given(&mut shard));
    }
}

/// Whether the seat moves within two seconds, if the joiner begins to report after `delay` steps.
fn is_seat_given_soon(shard: &mut Shard, leader: usize, delay: usize, network: Network) -> bool {
    let named_at = shard.replicas[leader].succession.last_move_index;
    shard.run_for(delay, network, |_| false);
    (0..20).any(|_| {
        let replica = &mut shard.replicas[leader];
        let placement = replica.cluster().joining(0).unwrap().1.clone();
        let (progress, saved) = (Default::default(), Some(replica.applied));
        let report = CopyReport { placement, progress, saved, is_recent: true };
        replica.succession.handle_copy_report(local!(replica), Node::joiner(0), &report);
        shard.run_for(20, network, |_| false);
        shard.replicas[leader].succession.last_move_index > named_at
    })
}

/// Only the holder's heartbeats, and its answers, get through.
fn without_entries(seats: (usize, usize), body: &Body) -> bool {
    seats == (LEADER, STALE) || matches!(body, Body::Consensus(it, _) if it.entries().is_empty())
}

#[test]
fn a_holder_whose_disk_hangs_does_not_hold_up_its_move() {
    for delay in 0..20 {
        let mut shard = with_joiner_named();
        shard.hung = Some(LOG_ONLY);
        assert!(is_seat_given_soon(&mut shard, LEADER, delay, |_, _| true), "{delay}");
    }
}

/// It refuses one heartbeat and takes the next, so it is caught up for half of the time.
#[test]
fn nor_does_one_that_gets_heartbeats_but_no_entries() {
    for delay in 0..20 {
        let mut shard = with_joiner_named();
        assert!(is_seat_given_soon(&mut shard, LEADER, delay, without_entries), "{delay}");
    }
}

#[test]
fn nor_one_that_has_just_started_or_has_diverged_or_is_far_behind() {
    let faults: [fn(&mut Shard); 4] = [
        |shard| {
            let (node, snapshot) = (shard.replicas[LOG_ONLY].node, Position::default());
            let (recovered, books) = (Recovered::new(Disk::Lost, snapshot), Books::new(0, 1));
            let cluster = shard.replicas[LOG_ONLY].cluster().clone();
            let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [9; 32] };
            shard.replicas[LOG_ONLY] = Replica::new(boot, MemoryArchive::default(), shard.now);
        },
        |shard| shard.replicas[LOG_ONLY] = start(shard.now, LOG_ONLY, 1, &shard.records[LOG_ONLY]),
        |shard| shard.replicas[LOG_ONLY].consensus.diverge(),
        |shard| {
            shard.commit(20, |seats, _| seats == (LEADER, STALE));
            shard.replicas[LEADER].succession.last_move_at = shard.now;
        },
    ];
    for fault in faults {
        let mut shard = with_joiner_named();
        fault(&mut shard);
        assert!(is_seat_given_soon(&mut shard, LEADER, 0, without_entries));
    }
}

#[test]
fn a_new_leader_waits_for_the_holder_no_longer_than_the_old_one() {
    let mut shard = with_joiner_named();
    shard.hung = Some(LOG_ONLY);
    let file = shard.replicas[LEADER].cluster().clone();
    shard.replicas[STALE].adopt_cluster(shard.now, &file, file.digest());
    shard.run_for(20, |_, _| true, |_| false);
    shard.replicas[STALE].succession.unsaved_move = None;
    shard.replicas[LEADER].leader.as_mut().unwrap().hand_over(shard.now, Some(STALE as u8));
    shard.run_until(|_, _| true, |shard| shard.replicas[STALE].leader.is_some());
    assert!(is_seat_given_soon(&mut shard, STALE, 0, |_, _| true));
}

/// The limit on the wait would also move the seat, so this looks before that has passed.
#[test]
fn the_wait_for_a_holder_ends_as_soon_as_it_has_logged_the_joiner_or_has_fallen_silent() {
    let networks: [Network; 2] = [|_, _| true, |seats, _| seats == (LEADER, STALE)];
    for network in networks {
        let mut shard = with_joiner_named();
        let timeout_ms = shard.replicas[LEADER].cluster().settings.election_timeout_ms;
        shard.run_for(2 * timeout_ms as usize / 5, network, |_| false);
        assert!(is_seat_given(&mut shard));
    }
}
