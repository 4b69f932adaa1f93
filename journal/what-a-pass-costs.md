# What a pass of a busy loop costs

## The problem

Five servers on 32 cores held `wallet` at 200,000/s on 15 shards, and the goal is 400,000. **It is still missed, as are the other goals for one machine.**

Runs had TLS, real syncs, a round trip of 2 ms, 4 million wallets and a merchant at 8,000/s. Switches changed in shuffled order between runs of 3 or 4 s, and each round had a fresh cluster. [The patch](patches/pass-switches.patch) has them.

## Where the time goes

This is `71587f67`. Fifteen loops are always at work, so the CPU for a transfer is about 17 cores divided by the rate, whatever the code saves.

| % of the loops' time | 15 shards, `wallet` at 400,000/s | 15, `national` at 200,000/s | 64, `wallet` at 200,000/s |
|---|---|---|---|
| writing sockets, with TLS | 27 | 25 | 24 |
| reading and decoding | 14 | 16 | 12 |
| encoding, and waking siblings | 6 | 6 | 5 |
| applying entries, on five replicas | 20 | 18 | 15 |
| leaders' calls, links and reads | 16 | 19 | 15 |
| consensus, turns and the echo | 13 | 12 | 25 |

In the first column a transfer takes 36 µs of the loops, against a roofline of 3 µs and two cores for packets. There are 278,000 writes a second at 10 µs each, and over half go to clients. No line of ours has over 3%, and that one prefetches wallets. A miss of the second cache takes 150 ns or more here.

By counting hops, a safe payment takes about 11 ms, 15 passes and 3 syncs. It is 99% on time at a median near 14.5 ms. At 300,000/s a pass takes 0.3 ms and a sync 0.8, which is at that edge.

## What each change gained

| change | by itself | kept |
|---|---|---|
| A loop that is awake is told without a system call | It saves most of 73,000 calls a second. A pass took 377, 344 and 329 µs, against 406, 403 and 314, which is within the noise | yes |
| Followers apply until 250 µs after a busy loop's last wait | At 300,000/s, safe payments were 90, 95, 95 and 99.9% on time, against 81, 90, 99 and 99. At 350,000/s, with 200 µs, they were 86, 84 and 70, against 42, 66 and 74. It helps near saturation, and lengthens passes below | yes |
| Each thread reuses the blocks that it has just freed | Passes were shorter in five pairs of six, by about a tenth. On a busy machine it saved 1% to 3% of a pass | yes |
| `send` for `writev`; permits without locked instructions | Each had under 1% of the profile. Not timed | yes |
| One spinning thread writes for all three loops | Passes fell from 350 to 210 µs. But it was 90% busy, a write waited 0.25 ms for it, and instant payments fell to 86-95% | no |
| A lone loop of ten replicas hands its writes over while busy | At 180,000/s a fast payment took 0.5 ms longer. Saturated, on a crowded host, the safe median was 47, 35 and 56 ms, against 54, 69 and 78 | no. [It is worth trying](patches/disk-switches.patch) on machines of four cores |
| Clients write every 0.75 ms, and other answers ride with instant ones | A quarter fewer writes to clients, and about 0.7 ms off the safe median, with quicker syncs in those runs. At 1 ms it gained nothing | no |
| Answers 0.9 ms apart; no spare connections; prefetching a replica before its turn | Nothing | no |

The first three together took safe payments at 300,000/s from 82, 83, 77 and 81% to 91, 96, 73 and 98. On 64 shards at 180,000/s, the second and third took them from 72, 72, 89 and 64% to 87, 90, 95 and 94.
With [the disk's changes](the-disks-queue.md) too, the first figures became 90, 95, 95 and 99.9.

**Wrong guesses.** We expected the allocator to give 5% to 10%, and a pass of half the length to give 2.5 ms. The writing thread only moved the wait.

## The final comparison

`71587f67` and `2a2afc24` took turns three times, at rising rates for 6 s each. A cell has the worst class in percent on time, and after it the CPU seconds that the host took from that cluster. **The host was so crowded that these runs compare nothing.** No run reported a wrong answer.

| shards, load, thousands a second | `71587f67` | `2a2afc24` |
|---|---|---|
| 15, `wallet`, 200/300/400 | 99.6/11/0 (229); 98.5/93/46 (1); 73/81/5 (75) | 99.9/98.7/41 (1); 34/17/0 (181); 0/0/0 (452) |
| 15, `national`, 100/150/200 | 0/0/0 (825); 99.9/1/39 (86); 70/98/1 (99) | 99.9/95/91 (1); 99.8/2/0 (210); 0/0/0 (499) |
| 64, `wallet`, 100/200 | 0/0 (596); 98.4/15 (64); 37/55 (38) | 97/63 (1); 99.8/0 (67); 1/0 (252) |
| 64, `national`, 50/100 | 1/0 (269); 99.1/73 (3); 100/0 (75) | 30/15 (117); 35/0 (182); 0/15 (218) |
| 15, `wallet` in memory, 300/400 | | 99.8/76 (1); 99.5/85 (22); 91/0 (189) |

In the same three rounds, a kill at 200,000/s stalled a shard for 285, 296 and 398 ms. A replay of `compare/bursts.py` at 100,000/s had 96.6, 66 and 11% in its worst class.

We then repeated part of it once, on a quieter host. That took more from the old build's clusters, which flatters the new one.

| shards, load | `71587f67` | `2a2afc24` |
|---|---|---|
| 15, `wallet`, 200/300 | 95.5/82 (15); 97.4/73 (12); 99.1/63 (12) | 99.9/80 (5); 98.3/91 (4); 98.1/97.5 (7) |
| 64, `national`, 50 | 100 (2); 99.9 (6); 99.8 (8) | 98.7 (4); 100 (1); 99.8 (2) |

**So no higher rate is held.** An earlier build had held `wallet` at 200,000/s [in three runs of three](leader-per-loop.md#the-final-comparison), with 99.6, 99.9 and 99.5%, and at 100,000/s on 64 shards.

## What stands in the way

- **Not the disk alone.** With the data in memory and a quiet host, 400,000/s had only 76% of safe payments on time. The loops are short of time in the payroll's quarter of each second.
- **Packets, which are over 40% of the loops.** Each client has a connection to each loop. One for each server would save two thirds of those writes here, but its carrier would have to pass on backpressure, tokens and restarts. It was [built later](trunks.md), in another way.
- **Five replicas apply everything**, which is 7 µs for a transfer. Another thread could take that only where a core is idle, and here five more busy threads made the tails worse.
- **The host.** Whenever it took half a core or more, no switch mattered.

Third shards' commits are [still sent on every link](cost-of-a-transfer.md#third-shards-commits-once-for-a-server-not-built). None of their functions had 0.4% of the profile on 64 shards. An idle cluster, a laptop, one shard and 320 processes were not measured again.
