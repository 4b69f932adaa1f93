//! What every replica pays for a transfer: decoding its entry, applying it, the archive and snapshots.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tollgate_consensus::Position;
use tollgate_ledger::{
    ANTICIPATED_MAX, Acceptance, Amount, Archive, Batch, Books, Kind, Op, ShardId, Totals,
    Transfer, TransferId, WalletId,
};
use tollgate_storage::{DiskArchive, Opened};

use super::{Keys, LAP, Result, START_MS, Times, figure, found_shared};

/// As the default of the setting `snapshot_bytes`.
const SNAPSHOT_BYTES: usize = 32 << 20;
/// The transfers of each millisecond, on the clock that dates keys and entries.
const TRANSFERS_PER_MS: u64 = 1_000;

#[derive(clap::Args)]
pub struct Follower {
    /// With more than one, three payments in ten cross shards.
    #[arg(long, default_value_t = 1)]
    shards: u16,
    /// On all shards together. Three in ten of those that are picked are among the first thousand.
    #[arg(long, default_value_t = 1_000_000)]
    wallets: u64,
    #[arg(long, default_value_t = 10_000_000)]
    transfers: u64,
    /// The payments in each entry.
    #[arg(long, default_value_t = 512)]
    entry: u64,
    #[arg(long, default_value = "ordered")]
    keys: Keys,
    /// For all archives together.
    #[arg(long, default_value_t = 1_024)]
    memory_mib: u64,
}

impl Follower {
    pub fn run(&self, root: &Path) -> Result {
        let (dir, cluster, server) = found_shared(root, self.shards.into())?;
        let (store, _log) = tollgate_storage::open(&dir, &cluster, &server, self.memory_mib << 20)?;
        let (mut all, mut archives, mut savers) = (Vec::new(), Vec::new(), Vec::new());
        for node in server.nodes(&cluster) {
            let Opened { books, archive, snapshots, .. } = store.open_replica(&cluster, node)?;
            all.push(books);
            archives.push(archive);
            savers.push(snapshots);
        }
        let (to_save, frozen) = mpsc::sync_channel::<Books>(0);
        thread::Builder::new().name("snapshots".into()).spawn(move || {
            for books in frozen {
                let saver = &mut savers[usize::from(books.shard())];
                _ = saver.save_pages(Position::default(), &saver.encode(books));
            }
        })?;

        let mut rng = SmallRng::seed_from_u64(rand::random());
        for wallet in (0..self.wallets).map(|row| self.wallet(row)) {
            let id = TransferId { wallet, key: self.keys.draw(START_MS, &mut rng) };
            let issue = Transfer::new(id, Kind::Issue, Amount(1 << 24));
            let ops = vec![Op::Open(vec![wallet]), Op::Post(issue, Acceptance::Durable)];
            let shard = usize::from(cluster.shard_map().shard_of(wallet));
            apply(&Batch { at_ms: START_MS, ops }.encode(), &mut all[shard], &mut archives[shard])?;
            archives[shard].handle().wait_for_room()?;
        }

        let (cpu_before, written_before) = (cpu_by_thread()?, figure("io", "wchar:")?);
        let (mut times, mut log_bytes) = (Times::new(), vec![0; all.len()]);
        let (began, mut lap) = (Instant::now(), Duration::ZERO);
        for (done, shard) in
            (0..self.transfers).step_by(self.entry as usize).zip((0..all.len()).cycle())
        {
            let at_ms = START_MS + 1_000 + done / TRANSFERS_PER_MS;
            let entry = self.make_entry(&all, shard as ShardId, at_ms, &mut rng).encode();
            let start = Instant::now();
            times.take(|| apply(&entry, &mut all[shard], &mut archives[shard]))?;
            lap += start.elapsed();
            archives[shard].handle().wait_for_room()?;
            log_bytes[shard] += entry.len();
            if log_bytes[shard] >= SNAPSHOT_BYTES {
                // A snapshot that finds the last one unfinished is left out.
                _ = to_save.try_send(all[shard].clone());
                log_bytes[shard] = 0;
            }
            let next = done + self.entry;
            if next / LAP > done / LAP || next >= self.transfers {
                let each = std::mem::take(&mut lap).as_nanos() as u64 / (done % LAP + self.entry);
                println!("{each} ns to apply each transfer, on the way to {next}");
            }
        }
        archives.iter().try_for_each(|it| it.handle().make_durable(it.last()))?;

        let each = |total: f64| total / self.transfers as f64;
        println!("{:.0} transfers/s", 1.0 / each(began.elapsed().as_secs_f64()));
        times.print("an entry");
        for (name, ns) in cpu_by_thread()?.into_iter().filter(|(name, _)| name != "bench") {
            print!("{name} {:.0} ns, ", each(ns - cpu_before.get(&name).unwrap_or(&0.0)));
        }
        println!("{:.0} bytes written", each(figure("io", "wchar:")? - written_before));
        let cuts: Vec<_> = all.iter().map(Books::cut).collect();
        assert!(Totals::of(&cuts)?.is_balanced());
        println!("{:.0} MiB of memory at the most", figure("status", "VmHWM:")? / 1_024.0);
        Ok(())
    }

    /// New payments, the credits that are due, and the settlements of a few channels.
    fn make_entry(&self, all: &[Books], shard: ShardId, at_ms: u64, rng: &mut SmallRng) -> Batch {
        let (ours, mut ops) = (&all[usize::from(shard)], Vec::new());
        while (ops.len() as u64) < self.entry {
            let to = if rng.random_bool(0.3) { rng.random_range(0..self.shards) } else { shard };
            let (wallet, payee) = (self.pick(shard, rng), self.pick(to, rng));
            let id = TransferId { wallet, key: self.keys.draw(at_ms, rng) };
            let (kind, amount) = (Kind::Payment(payee), Amount(rng.random_range(1..200)));
            if wallet != payee {
                ops.push(Op::Post(Transfer::new(id, kind, amount), Acceptance::Durable));
            }
        }
        for theirs in all {
            let (source, channel) = (theirs.shard(), theirs.channel(shard));
            let due = channel.after(ours.channel(source).received.sequence);
            ops.extend(due.map(|it| Op::Credit { source, term: 1, receipt: it.receipt.clone() }));
            if rng.random_bool(0.1) && ours.channel(source).holds(channel.received) {
                ops.push(Op::Settle(source, channel.report()));
            }
        }
        Batch { at_ms, ops }
    }

    fn pick(&self, shard: ShardId, rng: &mut SmallRng) -> WalletId {
        let (shards, among) =
            (u64::from(self.shards), if rng.random_bool(0.3) { 1_000 } else { self.wallets });
        self.wallet(rng.random_range(0..among / shards) * shards + u64::from(shard))
    }

    fn wallet(&self, row: u64) -> WalletId {
        WalletId::new(row + u64::from(self.shards)).expect("there is a shard")
    }
}

fn apply(entry: &[u8], books: &mut Books, archive: &mut DiskArchive) -> Result {
    let Batch { at_ms, ops } = Batch::decode(entry).ok_or("an entry cannot be decoded")?;
    for group in ops.chunks(ANTICIPATED_MAX) {
        books.anticipate_ops(group.iter(), archive);
        group.iter().try_for_each(|op| books.apply(op, at_ms, archive))?;
    }
    Ok(())
}

/// The nanoseconds that this process's threads have run, by their names.
fn cpu_by_thread() -> Result<BTreeMap<String, f64>> {
    let mut sums = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task")? {
        let dir = task?.path();
        let name = fs::read_to_string(dir.join("comm"))?.trim().to_owned();
        let times = fs::read_to_string(dir.join("schedstat"))?;
        *sums.entry(name).or_default() += times.split(' ').next().unwrap_or("").parse::<f64>()?;
    }
    Ok(sums)
}
