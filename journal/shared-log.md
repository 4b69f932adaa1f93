# One log for all of a server's replicas

With a log for each replica, a machine that holds 64 shards makes 64 streams of small syncs, and a start makes several syncs for each
replica. The cost follows the number of shards and not the work. So a server now has one log, and one sync commits the writes of all its replicas.

All figures are from a 32-core virtual machine with ext4, under a load of 40 to 60 from other work. Trust the ratios. Every p99 was 4 to 23 ms,
whatever was measured, so they say nothing.

## raft-engine, or ours

TiKV's `raft-engine` 0.4.2 was built for this job. A throwaway benchmark made 3,000 synced appends of 256 bytes for each group in the batch, out of 64 groups,
twice, with compression off. Beside it ran plain writes of the same size to a file of zeros, which is the I/O that our log does.

| groups in a batch | raft-engine, median | a file of zeros, median |
|---|---|---|
| 1 | 304 and 107 µs | 69 and 128 µs |
| 8 | 191 and 128 µs | 114 and 81 µs |
| 64 | 359 and 315 µs | 114 and 125 µs |

Our finished log takes about 290 µs for 64 groups of 400 bytes, so speed does not decide it. What happens to a log of 100 synced batches does:

| | `AbsoluteConsistency` | `TolerateTailCorruption`, the default | ours |
|---|---|---|---|
| a bit flipped in the middle | refuses to open | opens with 50, and reports no error | damage |
| a bit flipped in the last batch | refuses to open | opens with 99 | damage |
| the last batch torn, as by a power cut | **refuses to open**, with the same error | opens with 99 | intact |

Strict recovery takes a power cut for damage. If all machines lose power together, a majority of disks could then be in doubt, and every shard would wait for an operator.
The tolerant mode forgets acknowledged entries. No mode can tell the two apart, because there is one checksum for a whole batch; [storage](storage.md) explains how ours does.

The simulator could not drive it either. It has a `FileSystem` trait, but it lists, locks and syncs its folder through `std::fs`, recovers on a pool of threads, and
starts a thread for its metrics. It also depends on about 90 crates, and the evidence of a copied disk would still be ours to write. So we extended ours, and took
raft-engine's ideas: an index in memory for each group, and rewriting old records so that they pin no file.

## What a frame holds

A frame is still one write and one sync. It holds a *batch* of records for each write, numbered within its group. The number lets a batch be copied
to a later segment and keep its place in the order. A group's vote, its evidence and its trim points are its *state*, which the first frame of
each segment repeats, so only entries ever need copying. A tombstone voids a group. That serves both for a seat that has moved, [once its folder is deleted](bugs/bug-115-a-file-destroyed-the-log.md), and for a replica that is discarded as damaged.

**Evidence is each group's own.** The state names the identity file of the replica's folder, and says whether the group is only founded or the log was found
to be a copy. Only that group's own write changes it. A group that is not in the log is lost, which needs no record at all.

A copied log used to stay a copy because the start wrote a new identity file. With 256 replicas that would be 768 syncs. The start now creates one marker, writes
one frame that marks every group, and removes the marker.

**A missing start is judged for each group.** Each batch says which snapshot can stand in for all before it. If the oldest segments are gone, or a replica's folder is put back with
an older snapshot, exactly those groups are lost whose records no longer meet their snapshot.

## Keeping it short

Segments are removed oldest first. When the closed segments hold more than twice the live bytes, plus one segment, a background thread reads the live batches of the
oldest, and each append takes some along: four times its own size, and at least 64 KiB. That needs no second file, no sync of its own, and no reading on the thread that appends.
A pass frees more than it copies, and the log stays under about three times what is live, plus a few segments.

The first version copied twice an append's size and tolerated two dead segments, and a test found the log at 3.3 times its live bytes. Copying faster gave 3.1.
The rest was the unused ends of segments, since a frame with copies often did not fit. Counting those ends as dead was the wrong cure: the cleaner then chased waste that it made
itself, and wrote 4.2 bytes for each one given. Copies now fill a segment to its end, and the test's limits of 3 and 2.25 both hold.

From `cargo run --release -p tollgate-storage --example shared_log`, with entries of 400 bytes and four threads that open replicas:

| groups | a snapshot every | appended | written for each byte | largest log | reading it at a start | all replicas open |
|---|---|---|---|---|---|---|
| 64 busy | 32 MiB | 2,197 MiB | 2.17 | 2,198 MiB | 2.2 s | 5.8 s |
| 48 busy, 16 idle with a full log | 2 MiB | 581 MiB | 2.53 | 205 MiB | 0.22 s | 0.46 s |

Two of those bytes are the frame and the zeros that it is laid over. Segments still grow from 128 KiB to 8 MiB, which suits one idle replica and 64 busy ones.
The index takes 24 bytes for each live batch. In the first row the process had used 336 MiB at most when the log had been read, since only one segment is in memory at a time.

**The log does not ask for snapshots.** The first row was read from the page cache, and at 125 MB/s it would take 18 s. The cure is less live log, and that needs no
hook: groups that write at the same rate fill the log with the sum of their `snapshot_bytes`, so a server can give each replica a share of one budget.

## Syncs at a start

A restart makes two syncs for the log, however many replicas it has. A replica's folder is synced only if the log does not already record its snapshot as durable.
Founding takes seven syncs for each replica, on 16 threads, and 0.2 s for 256 replicas here. A start on a disk of 40 operations a second has not been measured again.

## How it was tested

A model of four groups, of which two never take a snapshot, writes, skips, overwrites, moves and is marked damaged. The power is cut after every single step of three such
runs, and at random in 4,000 more lives with kills and full disks. Nine mistakes were then planted by hand. Eight were caught at once. The ninth, leaving out the marker of a copied log,
passed, because the test's copy had new inodes, which no repair can hide. It has a test now.
