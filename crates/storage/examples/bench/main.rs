//! Measures the log, the archive or a follower's work alone. The figures in `journal/` come from here:
//!
//! ```text
//! cargo run --release -p tollgate-storage --example bench -- log
//! cargo run --release -p tollgate-storage --example bench -- archive --keys random
//! cargo run --release -p tollgate-storage --example bench -- pool --archives 64
//! cargo run --release -p tollgate-storage --example bench -- follower --shards 64 --entry 32
//! ```

mod follower;

use std::{
    error::Error,
    fs, mem,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use hdrhistogram::Histogram;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tollgate_consensus::{Entry, Position, Record, Write};
use tollgate_ledger::{
    Amount, Archive, Event, Fact, Key, Kind, Mark, MemoryArchive, Op, Step, Transfer, TransferId,
    WalletId,
};
use tollgate_storage::{DiskArchive, Log, Opened};
use tollgate_wire::{Cluster, Node, ServerId};
use uuid::Builder;

const CLUSTER: &str = "id = 'bench'
    revision = 1
    machines = [{ name = 'm', host = '127.0.0.1', zone = 'z', gateway_port = 1 }]
    shards = [{ seats = [{ machine = 'm', port = 2 }] }]";
const NODE: Node = Node { shard: 0, seat: 0 };
const SERVER: ServerId = ServerId::Replica(NODE);
const START_MS: u64 = 1_800_000_000_000;
/// Transfers are timed, and paced, this many at a time.
const STRIDE: u64 = 100;
/// The rate is also reported for each stretch of this many transfers.
const LAP: u64 = 10_000_000;

/// The server's own.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

#[derive(Parser)]
enum Bench {
    /// Appends and syncs entries one at a time, 1,000 a second, each timed from when it was due.
    Log {
        #[arg(long, default_value_t = 10_000)]
        entries: u64,
        #[arg(long, default_value_t = 256)]
        bytes: usize,
        /// Meanwhile saves a snapshot of this many wallets, twice a second.
        #[arg(long, default_value_t = 0)]
        wallets: u64,
    },
    /// Looks each transfer up, misses, and appends it, as a leader does. Then reads some back.
    Archive {
        /// The most that the archive may use.
        #[arg(long, default_value_t = 256)]
        memory_mib: u64,
        #[arg(long, default_value_t = 20_000_000)]
        transfers: u64,
        #[arg(long, default_value = "ordered")]
        keys: Keys,
        /// Transfers a second. Unset, as many as it takes.
        #[arg(long)]
        rate: Option<u64>,
    },
    /// Does the same to many archives in one pool, by turns on one thread, and opens them again.
    Pool {
        #[arg(long, default_value_t = 64)]
        archives: usize,
        #[arg(long, default_value_t = 1_024)]
        memory_mib: u64,
        /// For each archive.
        #[arg(long, default_value_t = 500_000)]
        transfers: u64,
        #[arg(long, default_value = "ordered")]
        keys: Keys,
        /// Transfers a second in all. Unset, as many as it takes.
        #[arg(long)]
        rate: Option<u64>,
    },
    /// Decodes and applies entries as a server's followers do, with their archives and snapshots.
    Follower(follower::Follower),
}

#[derive(Clone, Copy, ValueEnum)]
enum Keys {
    /// UUIDv7, from clocks that are up to 20 ms apart.
    Ordered,
    /// UUIDv4.
    Random,
    /// `order-` and 16 random hex digits.
    Text,
}

impl Keys {
    fn draw(self, at_ms: u64, rng: &mut SmallRng) -> Key {
        match self {
            Self::Ordered => {
                let at_ms = at_ms + rng.random_range(0..20);
                Builder::from_unix_timestamp_millis(at_ms, &rng.random()).into_uuid().into()
            }
            Self::Random => Builder::from_random_bytes(rng.random()).into_uuid().into(),
            Self::Text => {
                format!("order-{:016x}", rng.random::<u64>()).parse().expect("it is a key")
            }
        }
    }
}

fn main() -> Result {
    let (bench, root) = (Bench::parse(), tempfile::tempdir()?);
    tollgate_storage::found(root.path(), &CLUSTER.parse()?, &SERVER)?;
    match bench {
        Bench::Log { entries, bytes, wallets } => {
            log(root.path(), entries, bytes, wallets)?;
            open(root.path(), 256).map(drop)
        }
        Bench::Archive { memory_mib, transfers, keys, rate } => {
            let archive = open(root.path(), memory_mib)?.0.archive;
            fill_archive(archive, root.path(), transfers, keys, rate)?;
            read_archive(&open(root.path(), memory_mib)?.0.archive, keys)
        }
        Bench::Pool { archives, memory_mib, transfers, keys, rate } => {
            let (dir, cluster, _) = found_shared(root.path(), archives)?;
            fill_archives(&mut open_pool(&dir, &cluster, memory_mib)?, transfers, keys, rate)?;
            println!("{:.0} MiB of memory at the most", figure("status", "VmHWM:")? / 1_024.0);
            open_pool(&dir, &cluster, memory_mib).map(drop)
        }
        Bench::Follower(follower) => follower.run(root.path()),
    }
}

/// Makes the folder of a server that has a replica of each of so many shards.
fn found_shared(root: &Path, shards: usize) -> Result<(PathBuf, Cluster, ServerId)> {
    let (dir, mut cluster) = (root.join("shared"), CLUSTER.parse::<Cluster>()?);
    let server = ServerId::Machine("m".into());
    cluster.shards = vec![cluster.shards[0].clone(); shards];
    tollgate_storage::found(&dir, &cluster, &server)?;
    Ok((dir, cluster, server))
}

fn open(dir: &Path, memory_mib: u64) -> Result<(Opened<DiskArchive>, Log)> {
    let began = Instant::now();
    let (store, log) = tollgate_storage::open(dir, &CLUSTER.parse()?, &SERVER, memory_mib << 20)?;
    let opened = store.open_replica(&CLUSTER.parse()?, NODE)?;
    println!("opened in {:.1?}", began.elapsed());
    Ok((opened, log))
}

fn log(dir: &Path, entries: u64, bytes: usize, wallets: u64) -> Result {
    let (Opened { mut snapshots, mut books, .. }, mut log) = open(dir, 256)?;
    let opening = Op::Open((1..=wallets).filter_map(|it| WalletId::new(it << 30)).collect());
    books.apply(&opening, 0, &mut MemoryArchive::default())?;
    let (running, finished) = mpsc::channel::<()>();
    let saver = thread::spawn(move || {
        let (mut times, pause) = (Times::new(), Duration::from_millis(500));
        while wallets > 0 && finished.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            times.take(|| snapshots.save(Position::default(), &books)).expect("it is saved");
        }
        times
    });
    let (mut times, mut due) = (Times::new(), Instant::now());
    for index in 1..=entries {
        let entry =
            Entry { position: Position { term: 1, index, nonce: 0 }, data: vec![7; bytes].into() };
        let write = Write { number: index, records: vec![Record::Entry(entry)] };
        due += Duration::from_millis(1);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        log.append(&[(NODE, write)])?;
        times.0 += due.elapsed().as_nanos() as u64;
    }
    drop((log, running));
    times.print("append and sync");
    saver.join().expect("it does not panic").print("save a snapshot");
    Ok(())
}

/// Opens the archives, and says what they cost while idle.
fn open_pool(dir: &Path, cluster: &Cluster, memory_mib: u64) -> Result<Vec<DiskArchive>> {
    let (began, server) = (Instant::now(), ServerId::Machine("m".into()));
    let (store, _log) = tollgate_storage::open(dir, cluster, &server, memory_mib << 20)?;
    let open = |node| Ok(store.open_replica(cluster, node)?.archive);
    let archives = server.nodes(cluster).into_iter().map(open).collect::<Result<_>>()?;
    println!("opened in {:.1?}", began.elapsed());
    let (read, idle) = (figure("io", "rchar:")?, Duration::from_secs(5));
    thread::sleep(idle);
    let scrubbed = (figure("io", "rchar:")? - read) / idle.as_secs_f64() / f64::from(1 << 20);
    let (threads, files) = (figure("status", "Threads:")?, fs::read_dir("/proc/self/fd")?.count());
    let mib = figure("status", "VmRSS:")? / 1_024.0;
    println!("idle: {mib:.0} MiB, {threads} threads, {files} files, {scrubbed:.0} MiB/s read");
    Ok(archives)
}

/// Gives each archive so many transfers, and returns the time that went into making them up.
fn fill_archives(
    archives: &mut [DiskArchive],
    transfers: u64,
    keys: Keys,
    rate: Option<u64>,
) -> Result<Duration> {
    let (began, mut making, mut times) = (Instant::now(), Duration::ZERO, Times::new());
    let (mut done, mut behind, mut lap) = (0, 0, began);
    for first in (1..=transfers).step_by(STRIDE as usize) {
        if first > 1 && (first - 1).is_multiple_of(LAP) {
            let time = mem::replace(&mut lap, Instant::now()).elapsed().as_secs_f64();
            let rate = (LAP * archives.len() as u64) as f64 / time;
            println!("{rate:.0} transfers/s on the way to {} each", first - 1);
        }
        for archive in &mut *archives {
            let due = rate.map_or(0.0, |rate| done as f64 / rate as f64);
            thread::sleep(Duration::from_secs_f64(due).saturating_sub(began.elapsed()));
            let now = Instant::now();
            let events: Vec<_> = (first..first + STRIDE).map(|it| event(it, keys)).collect();
            making += now.elapsed();
            behind += u64::from(archive.is_behind()) * STRIDE;
            done += STRIDE;
            times.take(|| {
                // A leader looks once when it admits a transfer, and again when it applies it.
                let marks = || events.iter().filter_map(Event::mark);
                archive.anticipate(marks().map(|(_, id)| id));
                marks().for_each(|(mark, id)| assert_eq!(archive.find(mark, id), None));
                for event in events {
                    let (mark, id) = event.mark().expect("it is a decision");
                    assert_eq!(archive.find(mark, id), None);
                    archive.append(event);
                }
                archive.handle().wait_for_room()
            })?;
        }
    }
    archives.iter().try_for_each(|archive| archive.handle().make_durable(archive.last()))?;
    println!("{:.0} transfers/s", done as f64 / began.elapsed().as_secs_f64());
    times.print("100 misses and appends");
    println!("behind for {:.1}% of them", behind as f64 / done as f64 * 100.0);
    Ok(making)
}

fn fill_archive(
    archive: DiskArchive,
    dir: &Path,
    transfers: u64,
    keys: Keys,
    rate: Option<u64>,
) -> Result {
    let making = fill_archives(&mut [archive], transfers, keys, rate)?;
    let each = |total: f64| total / transfers as f64;
    println!("{:.2} µs of CPU each, on all threads", each(cpu_s()? - making.as_secs_f64()) * 1e6);
    println!("{:.0} bytes each on disk", each(size(&dir.join("archive"))? as f64));
    println!("{:.0} bytes each written", each(figure("io", "wchar:")?));
    println!("{:.0} MiB of memory at the most", figure("status", "VmHWM:")? / 1_024.0);
    Ok(())
}

fn read_archive(archive: &DiskArchive, keys: Keys) -> Result {
    let mut times = Times::new();
    let mut rng = SmallRng::seed_from_u64(0);
    for _ in 0..50_000 {
        let expected = event(rng.random_range(1..=archive.last()), keys);
        let (_, id) = expected.mark().expect("it is a decision");
        let found = times.take(|| archive.find(Mark::Decision, id).map(|at| archive.read(at, 1)));
        assert_eq!(found, Some(vec![expected]));
    }
    times.print("find and read an old one");
    Ok(())
}

fn event(number: u64, keys: Keys) -> Event {
    let (mut rng, at_ms) = (SmallRng::seed_from_u64(number), START_MS + number / 400);
    let key = keys.draw(at_ms, &mut rng);
    let [wallet, payee] = [(); 2].map(|()| WalletId::new(rng.random_range(1..40_000_000)).unwrap());
    let [payer_earlier, payee_earlier] = [(); 2].map(|()| rng.random_range(0..number));
    let (id, amount) = (TransferId { wallet, key }, Amount(rng.random_range(1..200)));
    let transfer = Transfer::new(id, Kind::Payment(payee), amount);
    let fact = Fact::Transfer {
        transfer,
        step: Step::Completed,
        payer_earlier,
        payee_earlier,
        downgraded: None,
    };
    Event { by: Default::default(), at_ms, fact }
}

struct Times(Histogram<u64>);

impl Times {
    fn new() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }

    fn take<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), work());
        self.0 += began.elapsed().as_nanos() as u64;
        result
    }

    fn print(&self, what: &str) {
        if self.0.is_empty() {
            return;
        }
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|at| Duration::from_nanos(self.0.value_at_quantile(at)));
        let mean = Duration::from_nanos(self.0.mean() as u64);
        println!(
            "{what}: mean {mean:.1?}, p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.1?}"
        );
    }
}

fn size(path: &Path) -> Result<u64> {
    if path.is_file() {
        return Ok(path.metadata()?.len());
    }
    fs::read_dir(path)?.map(|entry| size(&entry?.path())).sum()
}

/// The number after `label` in one of Linux's files about this process.
fn figure(file: &str, label: &str) -> Result<f64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file))?;
    Ok(text.split_whitespace().skip_while(|word| *word != label).nth(1).ok_or(label)?.parse()?)
}

fn cpu_s() -> Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split_whitespace().skip(13).take(2).map(|ticks| Ok(ticks.parse::<f64>()?));
    Ok(ticks.sum::<Result<f64>>()? / 100.0)
}
