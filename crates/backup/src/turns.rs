//! Replays only so many shards at once that a machine which can serve has the memory for their books.

use std::{iter, sync::Mutex};

use anyhow::Result;
use tollgate_ledger::ShardId;
use tollgate_storage::in_parallel;

/// About what a replay takes for each wallet.
const WALLET_BYTES: u64 = 90;
/// Books of this size may always be held.
const BYTES_MIN: u64 = 256 << 20;
/// A server's default budget.
const BYTES_MAX: u64 = 4 << 30;
/// In between, a machine is taken to have room for this part of the ledger.
const PARTS: u64 = 4;

/// Does `replay` for each shard, which gives the [size](tollgate_ledger::Books::size_in_wallets) of its books. The
/// first goes alone, and that size says how many of the others go together.
pub(crate) fn replay_each(
    shards: &[ShardId],
    replay: impl Fn(ShardId) -> Result<u64> + Sync,
) -> Result<()> {
    let Some((&first, others)) = shards.split_first() else { return Ok(()) };
    let bytes = replay(first)?.max(1) * WALLET_BYTES;
    let room = (bytes * shards.len() as u64 / PARTS).clamp(BYTES_MIN, BYTES_MAX);
    // They are begun in their order, so one may wait for any before it.
    let rest = Mutex::new(others.iter());
    let next = || rest.lock().expect("no holder panics").next().copied();
    let workers = vec![(); others.len().min((room / bytes).max(1) as usize)];
    in_parallel(&workers, |()| {
        let done = iter::from_fn(next).try_for_each(|shard| replay(shard).map(drop));
        done.inspect_err(|_| *rest.lock().expect("no holder panics") = [].iter())
    })
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, thread};

    use super::*;

    #[test]
    fn large_shards_take_turns() {
        for (wallets, threads_max) in [(100_000_000, 1), (20_000_000, 2), (1_000, 15)] {
            let (replayed, shards) = (Mutex::new(Vec::new()), Vec::from_iter(0..16));
            let replay = |shard| {
                replayed.lock().unwrap().push((shard, thread::current().id()));
                thread::sleep(std::time::Duration::from_millis(2));
                Ok(wallets)
            };
            replay_each(&shards, replay).unwrap();
            let mut replayed = replayed.into_inner().unwrap();
            replayed.sort_by_key(|&(shard, _)| shard);
            let threads = HashSet::<_>::from_iter(replayed[1..].iter().map(|&(_, it)| it));
            assert!(threads.len() <= threads_max && replayed.iter().map(|it| it.0).eq(shards));
        }
    }
}
