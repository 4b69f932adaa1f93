# Sixty-four books in one server

**The problem.** On five machines, each server holds 64 replicas and 40 million wallets. All that a replica does was sized for a process of its own, and four things missed their aims.
After a power cut the last shard had a leader after 11 to 18 s. A server that restarted under load led again only after 14 to 34 s. Setting the wallets up took 158 to 284 s.
And payments were later with 40 million wallets than with two million.

The runs here are on one virtual machine of 32 cores, without TLS or added delay. Each of five servers was confined to four cores, and the load was 50,000 transfers a second of the `brief` mix.
Other work kept that machine at a load of 25 to 70, so the builds took turns. **None of this has been measured on real machines**, whose cores are about half as fast.

## The start

A profile showed three costs. The largest part of the main thread's time went to the archive's index: each replayed transfer checks that its ID is new, and after a restart the index on disk holds that ID already.
Every checkpoint that a replay passed was added up again. And the other three cores were idle once the snapshots had been read.

| option | verdict |
|---|---|
| Keep the host's queue of replays, which let an elected replica go first | A server replays only a fifth of its logs before every shard has a leader. But the rest then compete with payments, and a restarted server waits for nearly all of them. Removed |
| Replay on the threads that load replicas, before the host has them | Chosen. A replica applies only what its own log records as committed, as its first polls did, and is as mute as before |
| Skip the check of IDs in a replay | [Rejected before](cold-start.md#what-a-start-must-replay): the books skip an op that fails the check, so they could come out differently |
| Answer the check from the archive's next event | Chosen. If that event decides this ID, the index would name it. Any other ID is still looked up, so the answer never differs |
| More frequent snapshots | They would cost CPU and disk all day, and replaying is now the smaller part of a start. Not built |
| Read the log and the snapshots ahead | One server reads its 900 MiB from a cold cache in 0.9 s, and in 0.6 s with four threads. Advising the kernel gained nearly nothing. Not built |

The replay stops at a move of a seat, which changes the host's cluster file, and at a full archive. The polls apply the rest. It adds up no checkpoints, so an audit that was waiting for one takes a new one.

A server loads the replicas of first seats before the others, since those are to lead and must first keep up for 5 s. The others go by shard. In the order of seats, each shard would have a bare majority
sooner, but would then wait 2 s for the others and trust its disks without having heard them.

| seconds | before | after |
|---|---|---|
| All five are killed just after the set-up: the last shard has a leader | 8.7, 8.2, 7.7 | 4.3, 4.0, 2.7 |
| The same after some minutes of load | 6.6, 5.8, 5.8 | 3.1, 3.0, 2.7 |
| The same with an empty page cache, and one disk for all five | 8.0 | 5.6 |
| The same on later builds and other data | 5.1, 4.6, 3.9 | 3.5, 3.4, 2.8 |
| One is down for 5 s under load: it leads its shards again | 25.5, 25.7, 24.0 | 6.0, 5.8, 5.5 |

A start now takes about 6.5 s of CPU on four threads. Over half of that loads the snapshots, and a quarter of it is in the kernel. **A replica no longer votes while it replays**, so the first shard has its leader
about half a second later than before.

## Checkpoints

Every minute all shards cut at the same moment, and each replica added up 2,048 wallets in every millisecond. That takes a tenth of a thread. With 64 replicas it took all of it, until 40 million wallets had been read.
Our runs lasted 15 to 30 s, so they had mostly missed it.

Pacing the sums for the whole server would have made an audit take 20 s. A running sum would no longer check the real balances. So a replica now hands its frozen books out, and one thread of low priority adds them up,
in 0.5 to 0.8 s for the whole server. That removed the summing in steps. On a machine with no idle core, an audit now waits for that thread.

| a checkpoint every 5 s, runs of 15 s | before | after |
|---|---|---|
| fast transfers on time | 89.1, 80.2, 88.0% | 96.7, 97.8, 90.0% |
| instant transfers on time | 99.1, 92.4, 98.7% | 99.3, 98.7, 94.3% |

Before, the p99 rose to 15 to 49 ms in every fifth second. Afterwards it had no such rhythm, but two of the three runs had bad seconds that we did not explain.

## Applying entries

A wallet is three pointers away, and at this size each of them misses the cache and the TLB. We prefetched a group of ops, but an entry of a shared server holds only one or two.

- A follower now applies at most once in `lazy_feed_ms`, or in `heartbeat_ms` if that is shorter, unless 8 KiB have arrived, and prefetches across the entries. Nobody waits for a follower to apply, except a leader that has committed the move of its own seat. A candidate stops waiting at once.
- Prefetching follows one pointer at a time for the whole group. It also covers settlements, openings and reads of many balances, which had none.

We ran both builds in one cluster, so that they met the same noise, and sampled the main threads. The functions of the books and the archive took 2.24, 2.17 and 2.12 µs for a transfer before, and 1.53, 1.46 and 1.60 after.
The whole thread took 8 to 12% less. In two earlier runs, the batches alone took those functions from 2.2 µs to 1.8.

**A wrong guess.** We suspected the copying of frozen buckets and the growth of tables. A bucket has about 600 wallets, and neither shows in a profile under load.

## Huge pages

With transparent huge pages those functions took 1.19, 1.27 and 1.39 µs, and the whole thread 4 to 5% less. But this machine's hypervisor backs memory only when it is touched.
The first touch of a huge page then took 4.4 ms, against 0.24 ms for one that had just been used. A start took 5.3 s in place of 3.0, a server had about 400 MiB more, and any new page could stall a turn.
An option for them (`b686f93`) [made real machines later](workers.md#other-things-that-we-tried-on-quiet-hosts), and is gone.

## Setting up the wallets

We took this for the cost of opening wallets, and prefetching those changed little: 199 s became 191. A profile of the first 35 s had looked flat. One taken later had over a third of the main thread in the archive's index.

`bench` funded all its wallets under one UUIDv7. The archive expects such keys to rise, and on a server of 64 replicas it filters only the last quarter of a million of each. Beyond those, every funding searched the disk on every replica.
`bench` now makes a key for each funding, as it does for each payment. The set-up then took 68 s in a single run, on a build that also had worker threads, and the turns took 75 s of CPU in place of 157.

**That changes the client, and leaves the cause.** Whoever uses one UUIDv7 for hundreds of thousands of wallets of a shard, or old ones, still pays for a search of the index each time.
