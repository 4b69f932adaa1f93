# Snapshots and checkpoints that follow the changes

**The problem.** A national wallet gives a server 62 million wallets, in eight shards. Such a server read 1,092 to 1,251 MiB after a power cut, which a disk of 125 MiB a second cannot do in 10 s.
In 130 s of 12,500 transfers a second it wrote 654 MiB of snapshots, although under a twentieth of its wallets had changed. Each checkpoint read all of them.

## The roofline of a start

| | for 62 million wallets |
|---|---|
| Their tables, at 32 bytes a slot and about five eighths full | 3.0 GiB |
| Touching 2.7 GiB in small pages, on four cores, in a C program that does nothing else | 0.54 to 0.88 s |
| The same with `MADV_POPULATE_WRITE` | 0.47 to 0.79 s, so it was not used |
| The same with huge pages | 0.04 to 0.08 s if the hypervisor still backs them, and otherwise 2.3 to 3.8 s. So they stay off |
| Reading 12.8 bytes a wallet at 125 MiB a second | 6.1 s |
| The log since the last snapshot, with its events | 330 to 490 MiB, or 2.7 to 3.9 s |

So both the snapshots and the log had to shrink. The log was long because a snapshot of 7.8 million wallets was too dear to take often.

## Where the changes come from

| option | verdict |
|---|---|
| A dirty bit for each page | A second of traffic touches nearly all 1,024 |
| A bit in each slot | The asset fills the padding, and finding the bits reads every wallet |
| Scan for wallets whose last event is new | It reads every wallet too, and misses openings and closings, which have no event |
| Take the wallets from the ops | Each new op could forget one, and a checkpoint would trust the ops that it is meant to check |
| **An undo log in the table's one way to write** | Chosen. It has the old value, which a checkpoint needs. A wallet whose last event is new has been noted already, so a merchant is noted once |

The log is given up at one note for sixteen wallets. So small or saturated shards save whole snapshots as before, and stop noting.

## The file

| option | verdict |
|---|---|
| A file for each increment | Every tool that copies, sets aside or deletes a snapshot would need to know the set, and a missing last file looks like a crash |
| Append, and drop a torn end | Damage to the last increment would look like a crash too |
| Rewrite a few pages with each increment | The same bytes, more evenly, but the front of the file must then be freed |
| **Append, sync, and then rewrite a head of one sector** | Chosen. Anything wrong before the end that the head names is damage |

[An earlier estimate](apply-cost.md#snapshots-and-checkpoints) rejected increments because a start would read more. It overlooked that cheap snapshots can be taken more often, which shortens the log by more than that.

## The checkpoint

Sums that are carried forward cannot see a flipped bit in a wallet that no op writes. So each checkpoint also reads about a million wallets afresh, or a sixteenth if that is more.
Shards of the first target are therefore read whole, as before. With 7.8 million wallets such a fault shows within eight checkpoints. That is the price of this change.

## Figures

`compare/size.py` made all of these, with the `national` mix, without TLS or added delay, and with no violation. *Before* is `41a7352c` and *after* is `564d4522`.
A power cut is a kill, with the marks deleted and the files dropped from the page cache. The slow disk is imitated by stopping a server whenever it is ahead of 125 MiB a second, so operations are not limited.

**Eight shards of five, with 62 million funded wallets**, ran at 12,500 transfers a second for 45 s. Each server had four cores of an idle machine, with under 0.1% of steal.
The books were written directly and had no history. *Before* ran only once, with no log to replay at its power cut, which flatters it.

| | before | after |
|---|---|---|
| a server restarts from a warm cache, s | 2.19 | 1.16, 1.03, 1.03 |
| a power cut, s | 8.74 | 5.85, 6.48, 6.31 |
| read by then, MiB | 872 | 484, 578, 580 |
| the p99 of the median second, ms | 4.35 | 3.97, 4.09, 3.97 |
| that of the worst second | 7.17 | 4.86, 6.14, 5.63 |
| the worst tier on time | 100.0% | 99.9, 100.0, 100.0% |

Each of those loads had a checkpoint and, after the change, increments. **None lasted until a file was written anew**, which should come about every quarter of an hour at that load, so its effect on the p99 is not measured.

**One such server, whose wallets had been funded through it**, ran for 130 s on a crowded machine. The three runs of each build followed each other and did not alternate, so trust the bytes more than the times.

| | before | after |
|---|---|---|
| a restart, s | 2.74, 4.75, 2.12 | **2.23**, 1.97, 1.99 |
| a power cut, s | 10.5, 11.8, 15.4 | 5.94, 6.14, 6.22 |
| read by then, MiB | 1,092, 1,245, 1,251 | 534, 574, 589 |
| snapshots written, MiB | 654, 654, 668 | 17.0, 17.2, 16.6, and by calculation 85 with the rewrites |
| their CPU, s | 5.5, 6.7, 4.3 | 0.69, 0.69, 0.68 |
| checkpoints' CPU, s | 2.8, 2.9, 2.3 | 1.1, 1.1, 0.9 |
| peak memory, MiB | 3,936, 3,940, 3,921 | 3,673, 3,639, 3,649 |

**500 million funded wallets on 64 shards of one replica** needed only `--memory 46GiB`. The books were written directly. The load was 20,000 a second for 70 s among 62 million of them,
and shared the server's four cores on the crowded machine. The builds alternated. Other work decided their punctuality, so **these runs do not show whether a checkpoint is felt at this size**.

| | before | after |
|---|---|---|
| a restart, s | 17.1, 18.9, 22.3 | 12.9, 8.9, 14.1 |
| a power cut with no limit on the disk, s | 29.5, 18.0, 27.4 | 12.6, 16.5, 13.0 |
| read by then, MiB | 7,026, 7,452, 7,920 | 3,904, 4,318, 4,393 |
| checkpoints' CPU, s | 13.1, 13.4, 17.7 | 6.4, 7.4, 6.6 |
| peak memory, MiB | 25,802, 26,578, 26,945 | 25,724, 26,212, 26,214 |
| the worst tier on time | 56.5, 99.8, 94.4% | 78.8, 75.9, 95.1% |

The checkpoints' CPU includes the first after each start, which reads every wallet.

**Each part by itself:**

| part | gain or cost |
|---|---|
| Packed columns | 12.8 bytes a wallet became 6.4 with the nearly equal balances of `bench`. With balances spread over 100 million, 14.7 became 8.2 |
| Increments, and a snapshot every 130,000 ops | What a start reads besides the base fell from 330-490 MiB to 160-210 |
| Sums carried forward | A checkpoint of 7.75 million wallets after 64,000 payments took 27 ms, where reading all took 78 |
| Walking a table by a mask of its taken slots, with prefetching | 17 ns a wallet became 10. The first version built the mask backwards without prefetching, and took 31 |
| Filling a table by a bitmap, prefetching before a freeze, and a loader for each core | Not measured alone |
| Noting the changes | **It costs the event loop about 90 instructions a payment**, by callgrind, of the 6,900 that a leader spends. The background saves about 4 µs a payment at 62 million wallets |

Writing a page still takes about 70 ns a wallet. A piece of a snapshot transfer or a backup is bounded in bytes, so it now has about twice the wallets, and should take twice as long to make. That was not measured.

## Loading the leaders first

This was not built. A replica without books would have to vote, but after a power cut shards first compare their books with each other, so no shard would serve any sooner.
