# What a store and a retention cost a busy cluster

**The problem.** Five servers held 200,000 payments a second without a store, and missed that in most runs with a store and a retention. [At full size](as-users-run-it.md) the classes that wait for a sync were late. Reviewers had also seen loops wait for the archive's lock, and for their cores.

**The result.** The store's jobs no longer make a loop wait, they take about 30% less CPU, and a volume of moderate size stays off the logs' disk. **These runs are too small and too noisy to show that the rate is held.** `compare/climb.py --store` runs the full-size case.

## The method

Three servers with three shards of three replicas shared four cores, and `bench` had a fifth. The load was the `wallet` mix at 40,000/s with UUIDv7 keys, so a shard had the rate that it has at full size. It had 800,000 wallets, TLS, real syncs, an encrypted store in memory and a retention of 18 s. A run counted 27 s, which is three volumes for each shard.

Compilers kept the machine's other cores and its disk busy. So the share on time says little, and we counted causes with `perf`: each `futex` wait of a loop, each wait of over 1 ms for a core with the thread that had that core, and the requests to the disk.

| | no store or retention | before | after |
|---|---|---|---|
| µs of the store's threads for a transfer | | 8.3, 9.1, about 8.9, about 8.5 | 5.5, about 6.3, about 6.9 |
| loops' waits for a lock | 77, 78 | 1,111, 1,205, 1,031, 1,061 | 215, 281, 227 |
| ms in those | 8, 6 | 215, 254, 171, 195 | 14, 19, 17 |
| the longest, ms | 1.2, 0.6 | 6.7, 5.9, 5.6, 6.9 | 1.1, 1.0, 1.1 |
| waits of over 1 ms behind `store-bases` | | 73, 60, 56, 57 | at most 2, 7, 12 |
| the same behind `archive-write` | 42 before, at most 2 after | 52, 31, 42, 25 | at most 2, at most 7, 14 |
| the loops' page faults a second | 720, 544 | 1,623, 1,637, 1,758, 1,692 | 578, 637, 612 |
| the sorter's waits for the disk, a second | | 29, 29, 30 | 0 |
| the worst class, % on time | 96.8, 97.9 | 98.1, 95.4, 97.7, 96.1 | 99.6, 97.5, 98.5 |

"At most" is a thread that was not among the eight that were blamed most. "About" adds the usual 0.9 or 0.1 for threads that had ended.

The loops' own CPU did not differ measurably. In one profile they spent 0.05 µs a transfer on the log's tail, and as much on checking keys against the horizon. **Forgetting does not stall a loop:** it had one sample in 27 s, at a thousand a second, and freezing the books had five.

## The roofline

A transfer has about two events, which become about five rows and under 200 bytes of Parquet. Snappy alone takes 0.9 µs for those, and the format needs it. Hashing what is written and read back takes 0.3, decoding 0.3, and the kernel's copies and pages about 0.7. With sorting and the columns, we put the floor at 3 µs, which is 4% of a transfer at full size. A loop need wait for none of it, and the disk need see none of it but the forgetting.

## What each change gained

The first five were built together, so each is credited with the count that only it can change. That run is not in the table.

| change | gain |
|---|---|
| A reader takes from the disk whatever is there, in one read and past the cache. It copies the rest under the lock, 512 events at a time, and decodes outside it | 215 ms of waits for locks became 9 |
| Long background work offers its core every 150 µs | Waits behind `store-bases` fell from 73 to 5. Those behind the archives, the snapshots and `store-reads`, which were 105, left the list |
| A slice of the log takes the memory of the one that was dropped | The loops' faults fell from 1,623 a second to 647 |
| A folder's calls share parked threads, where each started one | 0.7 µs a transfer. With 15 idle shards, the store's threads took 11 and 12 ms a second, against 19 and 21 |
| A thread that a background thread starts is no longer niced twice | `disposal` had nice 19. On a saturated core it waited 1.5 s of each second among three servers, and now 0.2 |
| Balances change 256 at a time, so that their misses of the cache overlap. The sorter prefetches, and names are not spelled for each row | `store-bases` fell from 7.6 µs to 5.5 in one run each |
| The sorter keeps its runs in memory, as far as the budget has room | At the default budget it had written 470 MB in 72 s and discarded them again, in bursts of 125 and 270 MB/s. Now it writes nothing. Its CPU did not change measurably |
| Forgotten tables are deleted no faster than their blocks are given back | **Not timed.** It came from reading the code: twelve weeks are forgotten 16 hours at a time, and all tables beyond 64 were freed flat out |
| A checkpoint offers its core too | **Not timed.** It ran for up to 10 ms without a break |

## Why a priority was not enough

The background had nice 10 and a slice of 300 µs. But the kernel looks at a slice only when a thread wakes or its clock ticks, which is every 4 ms here. A loop that wakes within the slice waits for that tick.

We put two threads on one core for 3 s. One stood for a loop, and the other never slept. Each cell is one run on Linux 7.3.

| the background | a loop that sleeps half the time: stalls of over 1 ms | one that never sleeps: stalls | the background's share then |
|---|---|---|---|
| as before | 15 | 73 | 9.7% |
| a slice of 100 µs | 23 | 74 | 9.9% |
| a slice of 20 ms, so that the loop's is the shorter | 19 | 73 | 9.7% |
| `SCHED_IDLE` | 0 | 3 | **0.4%** |
| a slice of 20 ms, and a yield every 150 µs | 1 | 0 | **0.1%** |
| a yield every 50 µs | 1 | 0 | 2.2% |
| **a yield every 150 µs** | 0 | 0 | 5.2% |

Each yield forfeits the rest of a slice, so yields alone can starve a thread. After a long wait it therefore runs for a twelfth of that wait before it yields again.

To check that, all three servers got one core, and 130,000/s. The archives had 15% of it before and after, and the store's jobs 7% to 8% before and 8% to 9% after. The cluster completed 57,000 and 68,000 a second before, and 72,000 and 77,000 after. The store was current at the end of each run.

The thread that ships the log keeps its priority and never yields, since the 5 s depend on it.

## Wrong guesses, and what was not built

- **Pacing the job by a deadline** was the plan of [the last entry](an-hour-with-a-store.md#what-a-store-costs-the-main-job). With yields the job takes only what the loops leave, so it was not built.
- **The leaders' checks of the store** were suspected. Their CPU was mostly the threads that a folder started. Reading the volumes back is part of the 0.3 µs for hashing.
- **Leaving the sorter's file unwritten** would have kept it in the page cache. But the kernel then writes it all at once if the job is slow.
- **Smaller writes and discards.** A probe synced beside three writers that changed their step four times a second. Two runs said that 64 KiB halves the time in slow syncs, and a more careful one showed no difference. Four others were spoiled by the compilers. Nothing was changed.

## What stands in the way

- **A retention adds discards.** In 72 s the servers wrote 4.5 GB beside the sorter's file, and `disposal` gave back 1.9 GB, at up to 190 MB/s. It woke twice as often as without a retention. At full size that would be over 200 MB/s on the one disk. Writing over forgotten tables would avoid it, but a table's length is part of its format, and doublings share tables by hard links.
- **A day's volume at a high rate still needs the sorter's file**, at up to 100 MB/s, and reads that day's events as fast as the disk gives them. No run had such a volume.
- **A few calls cannot be divided.** The thread that ships the log still held a loop up 2 to 18 times in a run, and the allocator's purge 5 to 14 times.
- The job still takes 6,000 page faults a second, for buffers that the allocator gives back between two files.
