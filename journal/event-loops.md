# Event loops in place of workers

## The problem

On a quiet machine of 32 cores, 64 shards on five servers carried no more than one shard does alone, and most fast payments were late at 50,000 a second.
One thread did all of a server's networking, and lent turns to [workers](workers.md) that found the replica in none of their caches. Every pass of that thread looked at all
its replicas five times. A safe payment waits for eight such passes.

Unless it says otherwise, each figure here is **one run of 4 s** of the `wallet` mix on such a machine: 64 shards of 5 on five servers, TLS, one disk for all, `--rtt 2ms`,
4 million wallets and the merchant at 8,000 a second. A cell is the percentage on time. Figures in one table are from one machine, and machines differed, so compare only within a table.
[The earlier figures](earlier-figures.md#five-servers-on-one-machine) have the result, in three runs.

## The options

| option | verdict |
|---|---|
| One connection between two servers, read by one thread that hands frames to the loops | No more packets. But every message crosses threads twice, and that thread is the limit again. Not built |
| A connection only between loops that share shards, and other messages are passed on inside the server | A quarter of the connections. But a loop that keeps up writes each frame at once on any connection, so we expected few packets saved for a further wake-up. Not built |
| **Each loop is a peer of its own, with its own ports and connections** | Chosen. The directory already guessed a machine's layout and learnt it from a dial. It now learns the number of loops in the same way |

**Which loop has a shard.** `shard % loops` would put all of a machine's shards on one loop whenever the number of groups is even, because placement deals shards to groups in turn. A hash is uneven for eight shards.
Runs of consecutive shards are even for any number of groups, and they overlap little between servers with different numbers of loops. They are uneven if moves give a machine only neighbouring shards.

**The log.** A queue for each loop would let the loops take turns at a slow disk, so that a write waited for up to three syncs. So all loops share one queue, behind a lock that a loop takes at most a few times in a pass.
Any loop may therefore begin the sync of another's writes, and a host must keep its writes back while something has to reach the disk before them.

**The budget.** A quarter of the least budget could not admit the largest batch, and a stalled copy would hold up its loop's only place in the queue. So the sums are shared atomics, which a turn writes only if it changes one.

**Room for what comes next.** An echo between two loops covers all their shards, and a note can carry a count to the server's other loops.

## What each change gained

One loop, with no workers, no scans, frames released on time and short polls, against `41fe1627` before them. We did not time those four apart.

| at 50,000/s | instant | fast | safe | reads | CPU for a transfer | segments for a transfer | completed when overloaded |
|---|---|---|---|---|---|---|---|
| workers | 85 | 22 | 21 | 40 | 183 µs | 1.1 | 232,000/s |
| one loop | 86 | 48 | 29 | 68 | 147 µs | 1.7 | **123,000/s** |
| three loops | 99 | 95 | 93 | 99 | 316 µs | 5.6 | 343,000/s |

**One loop alone halves the top rate**, so it did not land alone. The next table has the number of loops, with an earlier load generator that sent more packets, and polls of up to 2 ms.

| loops | fast at 50,000/s | safe there | segments there | fast at 100,000/s | completed of 400,000/s |
|---|---|---|---|---|---|
| 1 | 63 | 32 | 2.6 | 0 | 81,000/s |
| 2 | 98 | 96 | 6.3 | 34 | 160,000/s |
| 3 | 99 | 99 | 8.3 | 82 | 203,000/s |
| 4 | 98 | 99 | 9.3 | 64 | 264,000/s |

A fourth loop carries more and is no more punctual, and six carried 4% more than four. So a server takes half its cores, which is three here, and at most four.

**The price is packets and CPU.** A loop that keeps up makes more and smaller passes, so it is about 70% busy or more at any of these rates. That is why a loop must have eight replicas:
forty machines with 64 shards keep one loop each. Ten machines of four cores get two, and we have not run that on a real network, [where packets were the limit](packets-and-rounds.md).

**Ending a poll after 300 µs, and not 2 ms.** With three loops at 100,000/s, the time in passes of over 1 ms fell from 21% of a core to 2%, with a limit of 200 µs and the next section's first change. Fast payments went from 82 to 84, which is within the noise,
and the top rate stayed.

## What did not pay

[The patch](patches/event-loop-experiments.patch) has the switches and the timers.

| change | result |
|---|---|
| Exact timers, and rounds of all leaders on one tick | No fewer segments: 9.4 against 9.3. We think that is because most rounds begin with none in flight, and so wait for no tick |
| Spinning for 300 µs before sleeping | Reads took 6.2 ms against about 7, for 15% more CPU and packets. Not kept |
| Writing to peers only on a tick of 300 µs | 4.9 segments against 4.7 to 5.1. Not kept |
| `turn_gap_us = 200`, with four loops | 93 fast and 80 safe at 100,000/s, where three loops without it had 88 and 66. At 50,000/s safe payments were worse. The default stays 0 |
| Huge pages, by removing mimalloc's `no_thp` | On six cores, in three runs each, the top rate rose from 113,000-118,000/s to 120,000-137,000, and to 130,000-149,000 with `MIMALLOC_ALLOW_THP=2`. A server took 20% more memory with 4 million wallets, and 8% more with 40 million. The budget does not allow for that yet, so it is left for later |
| Direct writes to the log, or smaller pages under it | No different from the noise, in a test with five writers |

**`offer_frames_per_s`.** `dev` used to set 2,500, and now has the 600 that ships. For the `wallet` mix at 100,000/s we could not tell them apart. For the `national` mix, dependent spends were 65% on time with 600,
and 85% to 93% with 2,500, which took 4% more segments. But with a process for each replica every frame is a packet, and [gathering won there](gathered-offers.md). So 600 stays. A budget that counted packets and not frames would suit both.

## A process for each replica

It runs one loop on its main thread, as before. These are three runs each, in turns with `41fe1627`.

| | CPU for a transfer, before | after | segments, before | after |
|---|---|---|---|---|
| 320 processes at 25,000/s, `--rtt 2ms` | 847, 865, 909 µs | 884, 894, 897 µs | 11.6, 12.4, 12.7 | 11.0, 12.8, 12.8 |
| 40 processes at 5,000/s on six busy cores, no `--rtt`, 8 s | 776, 798, 827 µs | 769, 781, 810 µs | 8.0, 8.1, 9.2 | 7.8, 9.8, 10.0 |

The ranges overlap, so **neither a loss nor its absence is shown**. The 320 processes saturated the machine in both builds. In the two quiet runs of each, the new one took 5% more CPU and 2% more segments,
perhaps for the exact sleeps of `--rtt`. The segments of the forty rose whenever other work on the machine fell.

## The roofline, and what is left

| limit | the floor | measured |
|---|---|---|
| CPU for a transfer on five replicas | about 12 µs, as on one shard | 29 µs for `brief` and 47 for `wallet`, at the top rate |
| a sync, with five servers on one virtual disk | 0.4 to 1 ms, by a bare loop of writes and syncs on a busy machine | 0.5 to 2 ms, with the log's thread busy for 80% to 90% of the time |
| a fast payment at 100,000/s | 4 ms of round trips, and 0.8 between rounds | 7.1 ms |
| a decline | 10 ms of round trips | 16 ms at 10,000/s, and 20 at 100,000/s |

**Declines miss 99% at every rate**, so no rate is held. That is the roll call's five round trips and its waits, which no loop shortens.

**The shared disk is the next limit.** With the data in memory, four loops had 98.5 fast and 96 safe at 100,000/s, where runs on the disk had 33 to 87 and 25 to 69.

**The profile is flat.** With one loop, saturated by the `brief` mix, applying entries is 27% of a server's samples, and half of that is finding wallets. Links between leaders are 8%, admission 6%, writing to sockets 6%, the archives' writers 10% and the log's thread 8%.
The loop's and the host's own code is about 4%. We take the gap to one shard for cache and TLB misses, which is what huge pages suggest. The machine has no counters to confirm it.

## What went wrong

**A dead process was still heard.** Routes are named by the loop, so a server that restarted with another number of loops got new routes, and its old connections stayed open. A late frame could then follow its successor's, which
[the argument for witnesses](recovery-argument.md) rules out. A reader found it, with a failing test. Meeting a process now closes every route of another layout on its machine. The simulator has no routes, so it could not have.

**Neighbours heard each other too soon.** We first delivered a message between two replicas of one host at once. A first start of 16 shards then took over 500 ms, we think because replicas testified before they had greeted their own peers.
Such messages now wait until all ready replicas have had their turns, as they did in a wave.
