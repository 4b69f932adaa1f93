//! A shard with a retention, whose leader's clock is wrong while its followers' are right.

use tollgate_consensus::{Disk, Recovered};
use tollgate_ledger::{Amount, Kind, MemoryArchive, Tier, Transfer, TransferId};
use tollgate_wire::{Call, Request};

use super::{tests::cluster, *};

const YEAR_MS: i64 = 365 * 86_400_000;
const START_MS: u64 = 50 * YEAR_MS as u64;
const RETENTION_MS: u64 = 3_600;
const STEP_MS: u64 = 5;

struct Shard {
    replicas: [Replica<MemoryArchive>; 3],
    start: Instant,
    elapsed_ms: u64,
    /// How far the clock of the replica that leads is off.
    error_ms: i64,
}

impl Shard {
    fn new(error_ms: i64) -> Self {
        let (mut file, start) = (cluster(3), Instant::now());
        file.settings.retention_hours = Some(RETENTION_MS as f64 / 3.6e6);
        let replicas = [0, 1, 2].map(|seat| {
            let (node, snapshot) = (Node { shard: 0, seat }, Position::default());
            let (books, recovered) = (Books::new(0, 1), Recovered::new(Disk::Founding, snapshot));
            let cluster = file.clone().into();
            let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [seat; 32] };
            Replica::new(boot, MemoryArchive::default(), start)
        });
        let mut shard = Self { replicas, start, elapsed_ms: 0, error_ms };
        shard.pass(10_000);
        shard.send(Request::Open(vec!["1".parse().unwrap()]));
        shard
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.elapsed_ms)
    }

    fn pass(&mut self, time_ms: u64) {
        for _ in 0..time_ms / STEP_MS {
            self.elapsed_ms += STEP_MS;
            let now = self.now();
            for (seat, error_ms) in [self.error_ms, 0, 0].into_iter().enumerate() {
                let (replica, mut out) = (&mut self.replicas[seat], Output::default());
                let wall_ms = (START_MS + self.elapsed_ms).saturating_add_signed(error_ms);
                replica.poll(now, wall_ms, &mut out);
                out.writes.iter().for_each(|write| replica.handle_synced(write.number));
                let from = replica.node;
                for (to, message) in out.peers {
                    self.replicas[usize::from(to.seat)].handle_peer(now, from, message);
                }
            }
        }
    }

    fn send(&mut self, request: Request) {
        let now = self.now();
        assert!(self.replicas[0].is_leader());
        self.replicas[0].handle_call(now, 1, Call::Request(0, request));
        self.pass(200);
    }

    /// Sends an issue whose key is dated so far ahead, and says whether it was paid.
    fn issue(&mut self, lead_ms: i64) -> bool {
        let date_ms = (START_MS + self.elapsed_ms).saturating_add_signed(lead_ms);
        let id = format!("1:{:08x}-{:04x}-7000-8000-000000000000", date_ms >> 16, date_ms & 0xffff);
        let id: TransferId = id.parse().unwrap();
        let transfer = Transfer::new(id.clone(), Kind::Issue, Amount(1));
        self.send(Request::Submit { transfer, tier: Tier::Safe, downgrade: false, after: vec![] });
        self.replicas[0].books().knows(&id, self.replicas[0].archive())
    }

    /// For ten retentions every payment is taken and dated right, and about one retention is kept.
    fn assert_keeps_time(&mut self) {
        for _ in 0..10 * RETENTION_MS / 200 {
            assert!(self.issue(0), "a right key was refused");
            let archive = self.replicas[0].archive();
            let at_ms = archive.read(archive.last(), 1)[0].at_ms;
            assert!(at_ms.abs_diff(START_MS + self.elapsed_ms) < 300, "an event was misdated");
        }
        let leader = &self.replicas[0];
        let oldest = leader.archive().read(leader.books().horizon().forgotten() + 1, 1).remove(0);
        let kept_ms = START_MS + self.elapsed_ms - oldest.at_ms;
        assert!((RETENTION_MS..2 * RETENTION_MS).contains(&kept_ms), "{kept_ms} ms are kept");
    }
}

#[test]
fn a_leader_whose_clock_goes_wrong_keeps_the_time_of_its_followers() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        let mut shard = Shard::new(0);
        shard.assert_keeps_time();
        shard.error_ms = error_ms;
        shard.pass(STEP_MS);
        assert!(!shard.issue(error_ms), "it took a key from a client with the same wrong clock");
        shard.assert_keeps_time();
    }
}

#[test]
fn so_does_one_whose_clock_is_wrong_when_the_retention_begins() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        Shard::new(error_ms).assert_keeps_time();
    }
}
