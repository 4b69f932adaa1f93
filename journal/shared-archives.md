# The archives of a server share one pool, and fail one at a time

**The problem.** One process is to run up to 256 replicas on one event loop, and a machine with 64 busy shards has 4 GiB in all.
The archive was written for a process of its own. Each had two threads, 18 MiB of cache, 8 MiB of key filter and up to nine batches of 7 MiB.
Each verified files for 300 ms at the start and then 4 MiB a second. It ended the process when it failed, and it made the
loop wait when six batches were unwritten.

## The figures

```
cargo run --release -p tollgate-storage --example bench -- pool --rate 400000
cargo run --release -p tollgate-storage --example bench -- pool --keys random --transfers 200000
```

Each is one run, on a 32-core machine that was overloaded by other work, with the system's allocator and a warm page cache.
"Before" is the same benchmark on commit `06cc541`. The pool was given 1 GiB. Both sides had a folder and a log for each archive, since the shared log came later.

| 64 archives | before | after |
|---|---|---|
| empty: opening all the folders | 0.44 to 2.7 s | 0.04 to 0.08 s |
| empty: memory | 44 MiB | 5 MiB |
| background threads | 128 | 8 |
| peak memory, 32 million ordered keys at 400,000/s | 1,310 MiB | 423 MiB |
| 100 lookups and appends in that run: mean, p99 | 53 µs, 165 µs | 54 µs, 139 µs |
| opening the folders after it | 0.79 s | 0.49 s |
| tables left open by that | 226 | 0 |
| peak memory, 13 million random keys, flat out | 1,094 MiB | 411 MiB |
| 100 lookups and appends in that run: mean, p99 | 59 µs, 156 µs | 42 µs, 79 µs |

Neither run reads old events, so neither fills the cache, and neither outgrows the filters. A pool of 1 GiB may use all of it.
The old start looks quick only because these archives are small and cached: its bound was 64 times 300 ms.

One archive alone is as it was. These are three runs of each, taken by turns (`bench archive`).

| one archive, flat out | before | after |
|---|---|---|
| 20 million ordered keys: million transfers/s | 1.09, 1.45, 1.13 | 1.27, 1.35, 1.38 |
| CPU for each, all threads, µs | 1.24, 1.17, 1.20 | 1.16, 1.12, 1.33 |
| peak memory, MiB | 67, 68, 82 | 85, 74, 89 |
| 6 million random keys: thousand transfers/s | 364, 378, 399 | 315, 429, 339 |
| CPU for each, all threads, µs | 4.5, 3.8, 4.2 | 4.8, 3.8, 4.1 |
| peak memory, MiB | 97, 98, 92 | 81, 84, 85 |

## Memory and files

A server's `Store` has one `ArchivePool`, of an eighth of its [memory budget](memory-budget.md) (1 GiB when this was measured), or of 96 MiB if it runs one replica (136 since [random keys](random-keys.md) got their own filter and files). The pool divides its memory evenly. When more replicas are moved in, each share shrinks with its next batch.

| for each archive | alone | 64 in 1 GiB | 256 in 1 GiB |
|---|---|---|---|
| its part of the one block cache | 18 MiB | 3 MiB | 0.75 MiB |
| key filter | 8 MiB | 4 MiB | 1 MiB |
| events in a batch, at most | 65,536 | 32,542 | 8,135 |
| batches that it is sure of | 9 | 2 | 2 |
| spare batches in the whole pool | 0 | 32 | 128 |
| open tables | 256 | 64 | 16 |

Scaling everything down alike would give 64 archives nine batches of 11,000 events each. But every batch costs about twenty syncs, and leaves a table
that is opened at every start. So an archive is sure of only two large batches, one filling and one being written, and borrows more from the pool when the disk is slow.
Each batch still fills at a random count in its upper half, so archives under the same load do not write together.

An archive allocates its first batch with its first event, and creates its trees with its first write. Opening one makes no sync.
The sync that it used to make guarded the names of the trees, and now comes before the first table is written.

## Threads

Four threads write batches, and four others compact and verify, so a batch never waits behind a compaction. An archive runs one job of each
queue at a time, so a job that is stuck holds one thread. Four stuck archives would stop the rest, but they share a disk, which is then the likely cause.

Jobs rest between gulps, and a resting job holds a thread. With the old rests, 64 archives at 1,000 events a second would by our estimate have kept four or five threads asleep.
So the rests follow how often a batch fills anywhere in the pool, and there are none while a job waits for a thread.

Opening verifies at least 32 MiB and for at least 300 ms in the whole pool, of which each archive gets an even part. The scrub has one schedule, at 4 MiB a second
for each archive and 16 at most. At the target a machine's archives grow by about 4 MB a second, so a pass takes a quarter of their age.

## Failure: unwinding, and not `Result`

| | for | against |
|---|---|---|
| `find` and `read` return a `Result` | The compiler shows every place that can fail | It spreads through the books, speculation and the leader. No caller can do anything but stop, and one `.ok()` turns a failed lookup into a new ID, which pays twice. An op that fails halfway leaves the books as broken as unwinding does |
| **They unwind** | A broken invariant unwinds already, so the host must catch that and discard the turn in any case | The type does not show it, and the build must never use `panic = "abort"` |

Background jobs record a failure, wake the loop, and the host asks `Archive::failure` after each poll. `make_durable` returns an error, since its caller has one to return.
A job marks the folder as damaged, because that takes two syncs. `make_durable` returns only after the mark, for a caller that is about to exit.

Dropping an archive waits for nothing. Its jobs end at their next gulp, and a thread of the pool closes its files. The folder stays in use until then, and opening the replica again
waits for this. We first thought of a bounded wait in the drop, but a job can be inside a sync, so any bound either stalls the loop or is sometimes missed.

## A full archive

Appending never waits. An archive says that it is full when six batches are unwritten, or when it needs a spare one and the pool has none. It then always has a batch of its own
to write, so its wake-up depends on no other archive. Meanwhile its replica applies no entries and takes no pieces of history, but it votes and syncs its log as before.
The limit is soft by the slice of the log, or the piece, that was in hand.

Waiting had also kept a follower's log from growing. Now a follower that is paused drops the entries that it is sent once it holds 256 MiB of log.

The simulator's archive is never full. With a throwaway patch that paused every replica for 40 ms in each 400, it passed 600 seeds.

## What is left

- A lookup of an ID that misses the caches still reads the disk on the caller's thread. [Other reads](archive-cost.md) no longer do.
- The block cache is common to all, with no guaranteed part.
- Every table is opened once at the start, and smaller batches make more tables: twice as many with 64 archives in 1 GiB, and eight times as many with 256.
- A small share has a small filter, so its [random keys](random-keys.md) are soon looked up on disk.
