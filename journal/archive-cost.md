# What the archive costs the replicas' thread

## Reads of the disk

**The problem.** A page of history, a feed that was far behind, a lookup and a snapshot transfer all called `Archive::read` in the replica's turn.
A turn could make 64 such reads, and with a cold page cache each waits for the disk. All the other replicas of the server waited too.

| option | why not, or why |
|---|---|
| Charge a read of the disk more, so that a turn makes fewer | One slow read still stalls every replica |
| Warm the cache in the background, and then read in the turn | A page of history is a chain, so the turn would decode a block for each event a second time |
| The host carries requests and results, as it does writes | The server and the host would have to know what a read is |
| **The replica gives its archive a `Query`, and keeps a channel for the events** | Chosen. The archive already had threads and a way to wake its replica |

A leader first asks for the events from memory, which serves live feeds and recent history in the same turn as before. Otherwise the read joins a second fair queue,
of which one turn's worth is on the disk at a time. That bounds both the memory of the results and the turn that encodes them. A donor reads the rest of a piece ahead.
A lookup by ID is the one case that only warms the caches, since its answer depends on the books at the moment that it is given.

Readers used to hold a read lock on the list of tables while they read the disk. With a slow reader in the background, a compaction that waited for that lock would have
held up the replica's next lookup. So a reader now takes a reference to the list, and the job that replaces it waits for the last reader.

A backup of 16 shards, taken under 50,000 transfers a second, made 3,600 to 3,900 reads on one server's main thread. It now makes none there, in three runs of each. With all files in the page cache, the payments' p99 differed by less than the noise.
A cold disk was not measured.

The simulator's archive keeps 16 events in memory, and its other reads take 200 µs, or as long as a slow disk's syncs. In `replica/tests/floods.rs` the disk answers only when the test says so, and a turn that reads it panics.

## A slow disk looked like a dead donor

**The problem.** A replica gave up a donor that had been silent for 1 s, and each new request discarded the read that the last had begun. So if a read took 1 s,
no piece was ever sent, and a shard that needed the replica stalled. The simulator found it with seed 74002656. While reads were made in the turn, they had taken no simulated time.

| option | why not, or why |
|---|---|
| A longer timeout, or one that doubles | A fixed one only moves the limit, and both are slow to leave a dead donor |
| The donor keeps its read until the asker comes round again | The asker loses its server's turn at fetching each time, and may come back after the donor has dropped the transfer |
| The donor says every 250 ms that it is still reading | Alone, it ties the asker for ever to a donor whose disk hangs |
| **That, and a limit on the wait for one piece, which starts at 1 s and doubles each time it is reached** | Chosen. Silence still ends a stream after 1 s |

The asker answers each notice, which keeps the transfer alive at the donor. A new stream from the same event takes over the read that is under way. The stories are in `sim/tests/stories/slow_disks.rs`.

Seeds 7,200,197 and 7,401,578, on builds before the cure, had left a replica in `seeking_history`. We suspected the queue for a server's few turns at fetching, but the cause was this one.
In the second, the replica asked again every 1.1 s, and its donor's piece came just too late. In the first, another shard's fetch did that, and so kept the donor's server's only place for a transfer.
With the cure alone added to those builds, both runs are the same until the first notice of a read, and then pass. No seed of the next 60,000 failed in this way.

A leader's other reads of the disk have no timeout: a feed whose time is up still answers with what it has read, and a backup reads feeds. Only the caller's own deadline, 10 s by default, bounds them.
A page of history takes several reads in a row, so it is the first to miss that deadline.

## Appending and looking up

**The problem.** A shared server's thread is busy, and the archive was a suspect. We profiled one of five servers that each held 64 shards, for a minute of the `wallet` mix at 50,000 transfers a second.
The archive had 5% of that thread, or 0.9 µs a transfer, and made almost no reads of the disk. So it is not what makes a young cluster late. What it costs once the history is long is [another story](random-keys.md).

Nearly all of that 5% was waiting for memory, since each of 64 archives is cold by the time that it gets its next few events.

| cause | what we did |
|---|---|
| An event was written to five places: its bytes, its end, its spelled key, that key's hash, and a slot | A batch keeps no keys. A slot leads to the event, and the job that writes the batch spells the keys. The same memory now holds 1.7 times the events, so there are fewer batches to sync |
| Each undated key looked into the table of remembered misses, to remove itself | A miss holds only while all later events are in memory, and the batches in memory are asked first |
| A key was spelled and hashed twice, and a hit took the lock twice | One hash, taken before the lock |
| A job that built a filter hashed the whole open batch under the lock, at low priority | It copies their hashes |
| The block of events that a snapshot had cut short was written again under the same key, so tables overlapped and were merged | A block's key is its last event. Tables never overlap, and are moved six at a time |

These are three runs of each, in turns, on a machine with a load of 30 to 45. The two builds also differ in other work, so only the archive's own figures compare.

| one server, one minute | before | after |
|---|---|---|
| share of the replicas' thread in the archive's functions | 5.0, 5.1, 5.1% | 3.1, 3.3, 3.4% |
| reads of a file on that thread | 6, 0, 0 | 51, 26, 50 |
| CPU of the archive's threads, s | 3.8, 4.1, 4.4 | 3.3, 3.3, 3.1 |
| their syncs | 10,067, 10,129, 10,354 | 7,714, 7,398, 7,559 |
| MiB that they wrote | 349, 338, 353 | 293, 284, 287 |

The reads rose, probably because the filter now sets four bits for a key, which is worse while it is nearly empty. The shares leave out fetching memory ahead, which is inlined in the callers.

**A wrong guess.** Dropping the keys alone left appending as dear as before. The table of misses, which looked harmless, was a fifth of it.

**What is left.** Releasing the archive's lock waits for the stores before it, which was about 0.8% of the thread. Without the lock, a snapshot's thread could not seal the open batch.
A batch still takes about twenty syncs, of which fourteen are `lsm-tree`'s for its two tables and manifests. Sealing clears the next batch's slots on the replicas' thread, which is 220 KB on such a server.

## The archive's own threads

**The problem.** At one shard's top rate the archive's threads took about as much CPU as the rest of a follower. A profile of a server at 200,000 safe transfers a second put a third of merging in `memcmp`,
and a third of writing in the one loop that spells the keys and adds them to the filter.

These are ns of CPU for a transfer, by `perf`, in `examples/bench.rs archive --transfers 10000000` with UUIDv7 keys and its files in memory. Each row adds one change. They are three runs in turns, on a machine with a load of 33.

| | writing | merging |
|---|---|---|
| before | 542, 543, 425 | 353, 344, 365 |
| Keys compare as numbers, and never with an empty `Vec` | 500, 493, 556 | **230, 215, 228** |
| Keys enter the filter 64 at a time, so that their misses overlap | **426, 403, 489** | 246, 230, 240 |
| The prefix that two keys share is found by XOR. Not kept, since it is within the noise | 429, 398, 445 | 226, 187, 240 |

No stored byte changed. With random keys writing takes 290 ns and merging 190, and neither change is aimed at those.

**What is left.** Writing decodes each event only to find its key, which is about 100 ns, and sorts keys of 48 bytes, which is about 90. A path that keeps transfers in blocks of fixed rows would need no decoding.
Copying 93 bytes a transfer into the page cache and sorting 16 would take about 100 ns in all.
