//! Measures a server's shared log: founding, appends with snapshots, and a restart.
//!
//! ```text
//! cargo run --release -p tollgate-storage --example shared_log -- --groups 64 --idle 16
//! ```

use std::{
    error::Error,
    fs,
    path::Path,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use hdrhistogram::Histogram;
use tollgate_consensus::{Entry, Position, Record, Write};
use tollgate_storage::{DiskArchive, Log, Opened};
use tollgate_wire::{Cluster, Node, ServerId};

const LOADERS: usize = 4;
const MIB: f64 = (1 << 20) as f64;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 64)]
    groups: u16,
    /// So many of them stop writing just before their first snapshot.
    #[arg(long, default_value_t = 0)]
    idle: u16,
    /// Each append holds one entry for every group that is not idle.
    #[arg(long, default_value_t = 40_000)]
    appends: u64,
    #[arg(long, default_value_t = 400)]
    entry_bytes: u64,
    #[arg(long, default_value_t = 4 << 20)]
    snapshot_bytes: u64,
    /// Appends a second.
    #[arg(long, default_value_t = 1_000)]
    rate: u32,
}

fn main() -> Result {
    let (args, root) = (Args::parse(), tempfile::tempdir()?);
    let shards =
        (0..args.groups).map(|shard| format!("{{seats=[{{machine='m',port={}}}]}}", 2 + shard));
    let (shards, machine) = (shards.collect::<Vec<_>>().join(","), "name='m',host='::1',zone='z'");
    let cluster: Cluster = format!(
        "id='bench'\nrevision=1\nmachines=[{{{machine},gateway_port=1}}]\nshards=[{shards}]"
    )
    .parse()?;
    let (server, began) = (ServerId::Machine("m".into()), Instant::now());
    tollgate_storage::found(root.path(), &cluster, &server)?;
    println!("founded in {:.1?}", began.elapsed());
    let (log, replicas) = start(root.path(), &cluster, &server)?;
    append(&args, root.path(), log, replicas)?;
    start(root.path(), &cluster, &server).map(drop)
}

fn start(
    dir: &Path,
    cluster: &Cluster,
    server: &ServerId,
) -> Result<(Log, Vec<Opened<DiskArchive>>)> {
    let (began, nodes) = (Instant::now(), server.nodes(cluster));
    let (store, log) = tollgate_storage::open(dir, cluster, server, 1 << 30)?;
    let (read, memory) = (began.elapsed(), figure("status", "VmHWM:")? / 1_024.0);
    let open = |&node: &Node| store.open_replica(cluster, node).expect("it opens");
    let replicas = thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(LOADERS));
        let threads: Vec<_> = shares
            .map(|share| scope.spawn(|| share.iter().map(open).collect::<Vec<_>>()))
            .collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("it does not panic")).collect()
    });
    let (size, all) = (log_bytes(dir)? as f64 / MIB, began.elapsed());
    println!(
        "read {size:.0} MiB of log in {read:.1?}, with {memory:.0} MiB of memory at most so far"
    );
    println!("opened every replica after {all:.1?}");
    Ok((log, replicas))
}

fn append(args: &Args, dir: &Path, mut log: Log, mut replicas: Vec<Opened<DiskArchive>>) -> Result {
    let (order, orders) = mpsc::channel::<(u16, Position)>();
    let saver = thread::spawn(move || {
        for (shard, position) in orders {
            let Opened { snapshots, books, .. } = &mut replicas[usize::from(shard)];
            snapshots.save(position, books).expect("it is saved");
        }
    });
    let (period, data) =
        (args.snapshot_bytes / args.entry_bytes, vec![7; args.entry_bytes as usize]);
    let (mut times, mut entries, mut most) = (Histogram::<u64>::new(2)?, 0, 0);
    let (began, written_before) = (Instant::now(), figure("io", "wchar:")?);
    for index in 1..=args.appends {
        let position = Position { term: 1, index, nonce: 0 };
        let records = vec![Record::Entry(Entry { position, data: data.clone().into() })];
        let shards = if index < period { 0 } else { args.idle }..args.groups;
        let write =
            |shard| (Node { shard, seat: 0 }, Write { number: index, records: records.clone() });
        let writes: Vec<_> = shards.map(write).collect();
        let due = Duration::from_secs(index) / args.rate;
        thread::sleep(due.saturating_sub(began.elapsed()));
        let now = Instant::now();
        log.append(&writes)?;
        times += now.elapsed().as_micros() as u64;
        entries += writes.len() as u64;
        let phase = |shard: u16| period * u64::from(shard) / u64::from(args.groups);
        for shard in (args.idle..args.groups).filter(|&shard| index % period == phase(shard)) {
            order.send((shard, position))?;
        }
        if index.is_multiple_of(100) {
            most = most.max(log_bytes(dir)?);
        }
    }
    let (took, given) = (began.elapsed(), (entries * args.entry_bytes) as f64);
    drop((log, order));
    saver.join().expect("it does not panic");
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|at| times.value_at_quantile(at));
    println!(
        "appended {:.0} MiB in {took:.1?}: p50 {p50} µs, p99 {p99} µs, max {max} µs",
        given / MIB
    );
    let ratio = (figure("io", "wchar:")? - written_before) / given;
    println!("wrote {ratio:.2} times as much; the log had {:.0} MiB at most", most as f64 / MIB);
    Ok(())
}

fn log_bytes(dir: &Path) -> Result<u64> {
    let files = fs::read_dir(dir)?.flatten().filter_map(|entry| entry.metadata().ok());
    Ok(files.filter(|file| file.is_file()).map(|file| file.len()).sum())
}

/// The number after `label` in one of Linux's files about this process.
fn figure(file: &str, label: &str) -> Result<f64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file))?;
    Ok(text.split_whitespace().skip_while(|word| *word != label).nth(1).ok_or(label)?.parse()?)
}
