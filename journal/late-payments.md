# Where late payments spend their time

## The problem

With [event loops](event-loops.md), 64 shards on five servers still missed at 100,000 a second, and several kinds of traffic had never been run. This survey of `b2c68e34` has one run of 5 to 8 s in each row.

| | instant | fast | safe | reads | declines |
|---|---|---|---|---|---|
| `wallet` at 50,000/s | 99.7 | 99.1 | 99.1 | 99.7 | 79 |
| at 100,000/s | 97.0 | 85.5 | 55.9 | 95.2 | 19 |
| the same with the data in memory | 99.6 | 99.6 | 99.8 | 99.8 | 74 |
| 50,000/s with a threefold burst | 98.9 | 93.3 | 69.4 | 97.9 | 26 |
| with a hot payer at 10,000/s | 99.7 | 99.5 | 99.8 | 99.7 | 87 |
| on 256 shards | 99.0 | 94.3 | 79.6 | 97.7 | 5 |
| `national` at 50,000/s | 97.0 | 99.3 | 99.5 | 99.7 | 58 |
| `compare/bursts.py` at 25,000/s | 97.1 | 95.8 | 98.1 | 98.0 | 68 |

[The echo](echo.md) dealt with declines. This entry is about the three tiers.

## The method, and its noise

Unless it says otherwise, a figure is from **one run of 4 s** of the `wallet` mix at 100,000/s, on a virtual machine of 32 cores that ran nothing else. It had TLS, one disk for all, `--rtt 2ms`,
4 million wallets and the merchant at 8,000/s. Three numbers in a row are the percentages of instant, fast and safe payments on time.
[The patch](patches/late-payments-probe.patch) applies to `6b6e611a`. It has the timers, switches that change on a running cluster, and the two scripts.

**The hypervisor decided more than any change did.** One build had 92.7, 60 and 55 in a run from which it took 11 s of CPU time, and 98.7, 89 and 83 when it took 4 s. No run at this rate held once it took more than 0.3 s.
So we compared runs in which it took little, and trusted timers and counts over percentages. Few changes were timed three times.

## The roofline

| a salary, in ms | the floor | measured, after the changes |
|---|---|---|
| four round trips | 8 | 8 |
| two waits for a follower's disk | 0.6, since five bare writers take 0.31 for a sync | 1.5: half of the sync under way, and then its own, at 0.45 each |
| two waits for a round | 0 | about 1.3 |
| the client's timer and spacing | 0 | about 0.4 |
| what is left: some twenty waits for a loop's pass of 0.15 to 0.3 | 0 | about 2.8 |
| all | 8.6 | 14.0, with a p99 of 18 in an undisturbed run |

The 15 loops take 13.5 cores. Turns are 4.7 of those, and writing to sockets is 3.5, at 13 µs a write. Reading is about 2. Within the turns the profile is flat: the largest line is 2.4%, and nearly all are the first touch of some field.

**So there are 2 ms to spare at p99 for a safe payment, and under 1 for a fast one.** Any stall of a few ms that takes 1% of the time loses the rate. That is why half of the changes are against stalls.

## What each change gained

| change | without | with |
|---|---|---|
| The log's thread begins the next sync itself, and waits for no loop | A write waited 1.30 and 1.27 ms, and 57% and 66% of safe payments were on time | 0.98 ms, and 84% |
| Siblings carry messages | 4.25 segments for a transfer, and 5.84 at 50,000/s | 3.7 to 3.8, and 5.07 |
| A leader's budget for offers is multiplied by its loop's leaders | `national` at 50,000/s had 97.3% of instant payments on time | 99.0% and 99.5%, with no more segments |
| Beyond 64 shards, quiet links are probed and told of strain less often | 256 shards sent 75,000 frames a second, and had 97.2, 90.8 and 58 | 54,000 frames. Together with the carrying, 100, 99.9 and 100 |
| A follower gathers a quarter as much before it applies | Its longest 1% of turns took 360 µs | 140 to 210 µs |
| With `--rtt`, later news of a transfer rides along, as it does on a real network | 88,000 writes to clients a second | 81,000. **This corrects the imitation, and gains nothing in production** |
| Huge pages only if they are asked for | 98.3, 96.9 and 96.0. In that run 71 passes with a page fault took 580 ms | 100, 99.6 and 99.9, and 6 such passes took 16 ms |
| Background threads are `SCHED_BATCH` | With four loops, 46 and 82 passes of over 2 ms had been preempted | 2, in one run. An earlier run without it had 17 |
| Large files are freed in steps | Deleting 8 MiB took 8 ms on a busy machine | A step of 256 KiB or 1 MiB took 0.2 or 0.4 ms. We did not time this on a cluster |

**Huge pages have now been tried three times**, [with](workers.md) the [same](many-books.md) result. They make a saturated server quicker, which is what a benchmark of throughput sees. The first touch of each takes 8 ms here.

**The larger budget for offers hurt at 1,000,000/s** of the `brief` mix. Frames rose from 75,000 to 176,000 a second, and an instant payment's median from 16 to 71 ms. So a loop that has been behind for 10 ms goes back to the plain budget. We did not time that rule alone.

**Deleting.** Five bare logs spent none of their time in syncs of over 4 ms beside 90 MB/s of background writes, and 2% once those files were also deleted. This file system discards what is freed.
A file is shortened only once its name is durably gone, it has no other link, and a lease shows that nobody has it open.

### Siblings carry messages

Fifteen loops had 180 one-way connections. Appends kept 60 of them busy, and the others took a packet for nearly each frame or echo.

| option | verdict |
|---|---|
| The receiving loop passes a message on to its sibling | A stalled loop could pass on a dead process's frame after its sibling had met the successor. Not built |
| Each loop speaks for all its server's seats, and the other connections go | A loop with no running replica cannot be dialled back, and would cut its siblings off. Not built |
| **The sender hands the message to its sibling, and keeps its own connection as the authority** | Chosen. Seats, hints and starts are judged as before |

It costs half a pass on each such hop. With four loops and a like loss to the hypervisor, safe payments were 89.5% on time without it, and 97.8% with it.
**The simulator has no connections, so it does not run this**, though it does lose and reorder the same messages. Tests on real sockets cover it, and they missed [bug 327](bugs/bug-327-carried-echo-of-a-clone.md).

## What did not pay

| change | result |
|---|---|
| A fourth loop | No clear gain at 100,000/s, and 7.3 segments at 50,000/s where three loops have 4.8. It does help a threefold burst: 98.3, 97.6 and 97.3, against 98.0, 92.7 and 68. The default stays |
| At least 400 µs between two writes on a connection | 4.1 segments against 5.1 at 50,000/s, and a safe payment took 0.7 ms longer. There is no such slack at 100,000/s |
| All rounds on one tick, of the server or of the whole cluster | A tenth fewer segments, and a safe payment took 1 to 3 ms longer |
| Rounds 1.0 to 1.2 ms apart, and not 1.6 | A round's first op waited 0.3 ms and not 0.5, for a tenth more rounds. The median payment was no quicker |
| Spinning for 200 µs before a loop sleeps | About 0.4 ms off a safe payment, for 1.5 to 2 more cores and 13% more segments |
| Direct writes to the log | Zeroing took half as long, and a sync as long as before |
| Prefetching a whole replica before its turn | No change on 64 shards, and 4% of a turn on 256 |
| Polls of 120 µs | Within the noise |
| Polls of 1,200 µs, on six saturated cores | A third fewer segments. The machine was too busy to show any effect on the waits |

Two were not built. Overlapping syncs would break the log's rule that a frame follows a synced one, by which it tells damage from a torn write. Followers that acknowledged to the payee's leader would save a hop of about 1.3 ms,
for three more messages to each payee's shard in each round.

## Mechanisms that were measured again

These ran three times in turns on six busy cores, with the data in memory. All three stay.

| mechanism | with | without |
|---|---|---|
| [The spare connection](spare-connection.md): instant payments on time at 10,000/s on one replica, with 0.5% of packets lost | 99.2, 98.1, 98.8 | 98.3, 95.0, 98.6 |
| The client's hurry: the same at 14,000/s on 36 processes, with 98% across shards | 99.1 | 94.3 |
| [Gathered offers](gathered-offers.md) | see 1,000,000/s above | |

The hypervisor took more from each run without a spare than from its partner, so that is weak evidence again. The hurry has only one pair of six in which the machine was quiet. Those 36 processes showed no saving of packets by gathering, since each leader has only 11 links.

Forty processes at 3,000/s sent 15.0 segments for a transfer and took 4.6 cores, where `d3b4137` sent 14.8 and took 4.2. Every class was quicker. That is the one quiet pair of three, so **they still take more CPU, and no fewer packets**.

## What is left

[The final runs](figures-before-the-disks-core.md#five-servers-on-one-machine) were worse than the best single runs above.

- **100,000/s missed in all three**, with 98.0 to 98.8% of fast payments on time and 97.0 to 98.3% of safe ones. The hypervisor took only 0.2 to 0.8 s. A safe payment's median was 15.2 ms, and not 14.0.
- **256 shards missed in all three**, with 77 to 94% of safe payments on time, where two runs of `bbfdc7d4` had held. That was another machine and an earlier build, and we have not ruled out that a later change is the cause.
- **Packets.** There are about 5 segments for a transfer at 50,000/s, where `d3b4137` had 1.8 and was late. Every further saving that we found is paid for in time.
- **The disk still stalls for 4 to 6 ms** up to four times a second at 100,000/s. We suspect the discards of the archives' small files, such as each replaced head.
- **The threefold burst misses**, as does 200,000/s. The employer's leader then takes 60,000 salaries a second or more, on a loop that has its usual work too.
- **A leader sometimes waits 30 to 60 ms for its turn**, or the load generator is held up for 10 to 20. Two busy threads on one core would explain both, and pinning them cut the preempted passes from about 50 to 2. We do not pin, since a server does not know what else its machine runs.
- With 40 million wallets, 100 s at 50,000/s had 99.1, 96.8 and 96.9. Nearly all that was late fell into 16 s, and the hypervisor took 22 s of CPU time in that run. We did not record when.
- With the merchant at 25,000/s, one disturbed run had 99.5, 98.6 and 98.7. Both of these runs still had huge pages. Without them, 120 s with 40 million wallets held.
