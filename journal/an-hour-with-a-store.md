# An hour with a store

**The problem.** [The store](object-store.md) and [the shelf](shelf.md) had run only for minutes, in debug builds. They were to keep an hour at 25,000 payments a second as punctual at its end as at its start, to let nothing grow with ten times the history, to give a month's statement in under a second, and to cost the held rate at most 5%.

**The result.** The first three hold. **The last is not shown:** 200,000 a second were held as often with a store as without, but its history takes 8% more CPU.

## The soak

`compare/soak.py` ran `2a2afc24` with five servers, five shards, TLS, a round trip of 2 ms and a million wallets. The retention was two minutes, so each shard stored a volume a minute. The servers and the load had eight cores of a crowded virtual machine. **The data and the store were in a tmpfs**, because builds were saturating the only disk. So syncs cost nothing, and no soak has run against S3.

Five minutes of load came first, and then the hour without a break. That had 90 million transfers of the `wallet` mix. None was refused or timed out, and every answer and balance was right.

| minutes | % on time: median minute | mean | worst minute | s that the host took | MiB of memory | MiB of disk | GiB in the store | most lag, ms | µs of CPU |
|---|---|---|---|---|---|---|---|---|---|
| 1-10 | 99.1 | 98.4 | 92.0 | 197 | 591-626 | 398-448 | 9 | 1,006 | 150 |
| 11-20 | 99.3 | 99.2 | 98.2 | 155 | 627-653 | 430-461 | 15 | 1,023 | 154 |
| 21-30 | 99.3 | 99.2 | 98.0 | 124 | 628-673 | 423-442 | 21 | 1,004 | 153 |
| 31-40 | 99.2 | 99.2 | 98.7 | 125 | 625-651 | 424-457 | 27 | 1,005 | 152 |
| 41-50 | 98.7 | 98.4 | 96.0 | 162 | 642-664 | 430-475 | 34 | 1,008 | 156 |
| 51-60 | 99.1 | **96.2** | **75.4** | 198 | 638-672 | 425-462 | 40 | 1,031 | 150 |

Memory and disk are those of the largest server. Over the whole hour each class was 98.2% to 98.8% on time, so **`bench` would not call it held**. The four minutes under 97% are the four in which the host took most, 32 to 73 s. Minutes in which it took under 8 s averaged 99.5% in the first half hour and 99.4% in the second.

Memory rose by about 40 MiB after the tenth minute. An hour cannot tell whether that ends.

| s, in three runs | after 5 minutes | after 65 |
|---|---|---|
| a machine returns with an empty folder | 2.3, 2.0, 2.2 | 2.3, 2.1, 2.0 |
| a restore, of 288 to 324 MiB | 3.1, 2.8, 2.8 | 2.6, 2.7, 2.5 |
| a statement of all time, with 100 and 1,300 rows | 0.05, 0.03, 0.03 | 0.09, 0.05, 0.05 |
| a lookup of the first payment | 0.03, 0.02, 0.02 | 0.03, 0.03, 0.02 |

Each restored cluster was started and audited, and gave the same statement and lookup.

A second soak had the changes below, but for the fix of bug 521, and ran for 3 and 27 minutes. Its median minute was 99.5% on time, and its worst 89%, in which the host took 55 s. Memory stayed between 590 and 643 MiB from the fourth minute on. A replacement took 1.8 to 2.2 s and then 1.9 to 2.0, and a restore 2.7 to 3.1 s and then 2.2 to 2.3.

On real syncs only three minutes were run, with `b3614fc5`, a retention of 30 s, and the store on the same disk of a quiet machine with 32 cores. Each minute was 99.9% on time, and each class at least 99.7%.

## What an hour cannot show

Reading the code found two things that grow over years.

- A restore and each new leader listed all of `events/`, which gains about 100,000 objects a year for each shard at the target. They now list from just before the horizon.
- `files.csv` is written whole after each volume, and had a row for each file, or half a million more a year. It now has one for each volume, with its number of files. A glob for each volume would have kept the guide's query, but would hide a missing file.

## Memory

A job kept the frozen books for a whole pass over a day's events, which costs a second copy of each wallet that changes. Beside them it grew a map of balances, at up to 110 bytes a wallet while that doubled.

| option | why not, or why |
|---|---|
| Sort the balances on disk too | A full disk could then never store a volume, and only that frees it |
| End a volume at so many wallets | Each volume needs its own pass over all later events |
| Take a share of the budget from the wallets | `store attach` could then make a shard refuse new wallets |
| **Copy all balances at once into a map of the right size, and let go of the books** | Chosen. It takes 29 to 57 bytes for each wallet of one shard. That is still on top of the budget, as the guide says |

The rest has fixed limits, which add up to about 60 MiB. That is the sixteenth which the least budget leaves over. The cache of reads has 16 MiB, and keeps only the rows of the wallet that was asked for.

One shard with three million wallets took 40,000 payments a second for 100 s. In one run each, its peak was 391 MiB without a store, 649 with one before, and 555 now. About 100 of that is the map.

## A month's statement

One shard stored a volume each second, so that 93 stood for a month at the target. A stand-in for S3 delayed each read by 20 ms. The server was restarted before each statement, and all 1,450 rows were checked.

| ms, in three runs | 32 volumes at once | a month's at once |
|---|---|---|
| with the command | 641, 808, 640 | 355, 352, 367 |
| over HTTP, newest first | 467, 639, 477 | 324, 352, 336 |

It takes 13 reads in series, so a second allows a store about 70 ms. Nine of them find the period's two ends and the first volume, one after the other. Real volumes have longer indexes, of about 50 KB, which was not measured.

A first try had SeaweedFS behind a proxy with a thread for each connection, on a machine with twice as many threads to run as cores. It took 0.7 to 1.5 s before and **0.7 to 1.8 s** after, with fewer volumes.

## What a store costs the main job

Five servers with 15 shards and four million wallets shared 32 cores and one real disk. The store was a folder in memory. A retention of 14 s made each shard store a volume every 7 s. A real cluster does that work in one stretch each day.

The writer had taken 9.4 µs for a transfer in the soak, bases included, and takes 6.8 since it writes numbers as deltas, keeps few dictionaries and statistics, and allocates once for each column. Those were not timed apart. The files are 7% smaller.

**A ladder on fresh clusters** could not tell much, because the host took 5 to 102 s from each. These are the worst classes, in % on time:

| | 150,000/s | 200,000/s | 250,000/s |
|---|---|---|---|
| no store | 71, 99.4, 96.6 | 56, 99.5, 70 | 76, 99.7, 69 |
| with the history | 98.4, 73, 72 | 97.8, 92, 83 | 96.3, 60, 12 |

Fast and safe payments were late first, which pointed at the disk. The sorter handed it 8 MiB at once and freed its whole file at once, against the rule for [all other background work](../crates/storage/src/background.rs). It now writes and frees in steps. **No gain from that was shown.**

**Three clusters in turns** then ran under `compare/shipping.py`. A star marks a turn from which the host took over 5 s.

| | worst class at 200,000/s | at 250,000/s | µs of CPU at 200,000/s |
|---|---|---|---|
| no store | 61\*, 99.4, 98.8, 99.8 | 99.5, 24\*, 91\*, 99.1 | 88 |
| the log and the books | 15\*, 98.5, 99.4, 98.4 | 90, 78, 40\*, 79 | 89 |
| the history too | 49\*, 86\*, 97.5, 89 | 77, 90, 7\*, 75 | 99 |

So without a store a quiet turn held 250,000 a second. With the log alone it was at the edge at 200,000, and with the history it missed that. The log costs 1% to 3% more CPU, and the history 13%.

Two things count against the store here that a real one would not have. Only the turns without a store followed a rest, which the script has since put right. And a store in memory touches new pages all the time, which stalls a virtual machine. So the turns were repeated with `b3614fc5`, after 72 GB of memory had been written to. This time the host took under a second from each.

| | worst class at 200,000/s | fast p99, ms | µs of CPU |
|---|---|---|---|
| no store | 97.8, 99.4, 99.7 | 11.7, 9.7, 8.7 | 86.6 |
| the log and the books | 99.9, 99.5, 99.9 | 8.8, 8.9, 8.3 | 87.1 |
| the history too | **94.9**, 99.6, 99.7 | 11.4, 9.2, 8.9 | 93.7 |

So the log costs nothing that shows, and the history 8% more CPU, on threads that give way. The rest, the memory and the quieter host were not tried apart. No higher rate was tried again, so **whether the highest held rate falls by more than 5% is open**.

**What to try next.** All five servers begin their volumes at the same moment and at full speed, although a real one has half a day. Pacing the job by how busy the loops are would move its cost out of the peaks. Snappy was a fifth of its CPU before the changes.

## The simulator

`--shelf`, and 4% of the usual seeds, give leaders a shelf that grows in steps, with reads that are slow or fail. The oracle demands that nothing is forgotten before it is stored, and that old lookups, statements and refunds are served. It found bugs [519](bugs/bug-519-a-stored-time-expired-after-a-clock-jump.md) and [521](bugs/bug-521-old-refund-took-a-stale-reply.md), and then passed 1,500 seeds.

Two planted bugs are caught, in seeds 0 and 1. A third skipped the events that come during a read of the store. It seemed to be caught, but that seed failed without it too, by bug 521. A hunt of some minutes did not reach it, so it was taken out, and **that guard has no test in the simulator**.
