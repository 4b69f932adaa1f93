//! A shard of three replicas with a short retention, for tests in which time passes.

use tollgate_consensus::{Disk, Recovered};
use tollgate_ledger::{Amount, Kind, MemoryArchive, Tier, Transfer, TransferId};
use tollgate_wire::{Call, Machine, Refusal, Reply, Request};

use super::*;

pub const YEAR_MS: i64 = 365 * 86_400_000;
pub const START_MS: u64 = 50 * YEAR_MS as u64;
pub const RETENTION_MS: u64 = 3_600;
pub const STEP_MS: u64 = 5;

pub struct Shard {
    pub replicas: [Replica<MemoryArchive>; 3],
    start: Instant,
    pub elapsed_ms: u64,
    /// How much more has passed on the wall clocks.
    pub skipped_ms: u64,
    /// How far the clock of the replica that leads is off.
    pub error_ms: i64,
    /// Whether the cluster files that replicas send each other are lost.
    pub loses_files: bool,
    /// The seat that is not heard.
    pub unheard: Option<usize>,
    /// Which replicas have asked to be stopped.
    pub diverged: [bool; 3],
    /// The last that a client was given.
    pub answer: Option<Result<Reply, Refusal>>,
}

impl Shard {
    pub fn new(error_ms: i64) -> Self {
        let (mut file, start) = (cluster(3), Instant::now());
        let (name, host, zone) = ("m".into(), "127.0.0.1".into(), "z".into());
        file.machines = vec![Machine { name, host, zone, gateway_port: 1 }];
        file.shards[0].seats = (2..5).map(|port| Placement::first("m", port)).collect();
        file.first_version = Some(tollgate_ledger::VERSION_19);
        file.settings.retention_hours = Some(RETENTION_MS as f64 / 3.6e6);
        let replicas = [0, 1, 2].map(|seat| {
            let (node, snapshot) = (Node { shard: 0, seat }, Position::default());
            let (books, recovered) = (Books::new(0, 1), Recovered::new(Disk::Founding, snapshot));
            let cluster = file.clone().into();
            let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [seat; 32] };
            Replica::new(boot, MemoryArchive::default(), start)
        });
        let mut shard = Self {
            replicas,
            start,
            elapsed_ms: 0,
            skipped_ms: 0,
            error_ms,
            loses_files: false,
            unheard: None,
            diverged: [false; 3],
            answer: None,
        };
        shard.pass(10_000);
        shard.send(Request::Open(vec!["1".parse().unwrap()]));
        shard
    }

    pub fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.elapsed_ms)
    }

    pub fn pass(&mut self, time_ms: u64) {
        for _ in 0..time_ms / STEP_MS {
            self.elapsed_ms += STEP_MS;
            let now = self.now();
            for (seat, error_ms) in [self.error_ms, 0, 0].into_iter().enumerate() {
                let (replica, mut out) = (&mut self.replicas[seat], Output::default());
                let wall_ms =
                    (START_MS + self.elapsed_ms + self.skipped_ms).saturating_add_signed(error_ms);
                replica.poll(now, wall_ms, &mut out);
                out.writes.iter().for_each(|write| replica.handle_synced(write.number));
                self.diverged[seat] |= out.diverged;
                self.answer = out.clients.pop().map(|it| it.1.result).or(self.answer.take());
                let from = replica.node;
                for (to, message) in out.peers {
                    if self.loses_files && message.cluster_file().is_some()
                        || self.unheard == Some(seat)
                    {
                        continue;
                    }
                    self.replicas[usize::from(to.seat)].handle_peer(now, from, message);
                }
            }
        }
    }

    pub fn send(&mut self, request: Request) {
        let now = self.now();
        let leader = self.replicas.iter_mut().find(|it| it.is_leader()).unwrap();
        leader.handle_call(now, 1, Call::Request(0, request));
        self.pass(200);
    }

    /// An ID whose key is dated so far ahead.
    pub fn id(&self, lead_ms: i64) -> TransferId {
        let ms = (START_MS + self.elapsed_ms + self.skipped_ms).saturating_add_signed(lead_ms);
        format!("1:{:08x}-{:04x}-7000-8000-000000000000", ms >> 16, ms & 0xffff).parse().unwrap()
    }

    /// Sends an issue with such an ID, and says whether it was paid.
    pub fn issue(&mut self, lead_ms: i64) -> bool {
        let id = self.id(lead_ms);
        let transfer = Transfer::new(id.clone(), Kind::Issue, Amount(1));
        self.send(Request::Submit {
            transfer,
            tier: Tier::Safe,
            handling: false.into(),
            after: vec![],
        });
        self.replicas[0].books().knows(&id, self.replicas[0].archive())
    }
}
