# One leader for each loop

## The problem

Five servers on 32 cores held 100,000 payments a second with the default of 64 shards. Each loop then has four leaders, and an entry carries four transfers. Users chose 64 only because they could never change it.

## The method

Runs had five servers on 32 AMD EPYC cores, TLS, one disk, a round trip of 2 ms, 4 million wallets and a merchant at 8,000/s. A layout is its shards and the loops of a server.
**Each cell is one run of 3 s**, and switches changed between runs on one cluster. It gives the percentages of fast and of safe payments on time, and then the safe median in ms.
[The patch](patches/loop-switches.patch) has the switches and the script. The host took 70 and 31 s of CPU time from the clusters marked *, and under 3 s from the others.

## What the layout gains

The code is that of `429a62b4`, unchanged.

| layout | `wallet`, 200,000/s | 400,000/s | `national`, 200,000/s | a loop's usual pass at 400,000/s | idle cores then |
|---|---|---|---|---|---|
| 64 and 3 | 91, 50; 20.1 | | | | |
| 64 and 4 | 97, 60; 19.1 | | | | |
| 20 and 4* | 99.0, 98.6; 14.3 | 62, 32; 23.6 | 37, 16; 26.4 | 544 µs | 2 |
| **15 and 3*** | 99.8, 99.9; 14.4 | 53, 27; 28.3 | 40, 15; 25.9 | 517 µs | 5 |
| 10 and 2 | 99.7, 100; 14.3 | 79, 28; 37.1 | 76, 51; 20.0 | 428 µs | 14 |

So one leader for each loop doubles the held rate, and beyond that the number of loops matters little. Four loops leave no core for the rest, and two leave the payroll's shard the most of the other traffic.
A machine therefore keeps two cores, and gives its loops half of the others. That is three loops here and on 8 cores, and still one on the 4 cores of the brief's forty machines.
The loops of a dev cluster cross no network, so they got a third more if each would have over 16 replicas. That is the second row, and [it was a mistake](#the-fourth-loop-is-taken-back).
Eight cores used to get two loops for 64 shards. We have not tried three on [a network where packets are the limit](fewer-packets.md).

## Which loop has a leader

A loop has a run of consecutive shards, and placement deals leaders out in turn. So no new rule was needed for a new cluster, or for a doubled one: a test shows it for 3, 5, 10, 20 and 40 machines. With 6 to 9 machines the groups overlap, and a few loops have two leaders, or three after growth.
Growth may give any shard any group, so it now prefers a row near the shard's own number. Otherwise a machine could keep only the lower shards, which are all on its first loops.

**After a failover one loop of some servers has two leaders, and no choice avoids that**, since a loop's five shards then have four machines. The dead machine's shards already go to different successors.

## Pinning and polling gained nothing

We expected them to, from trials with ten loops on 16 cores. But from 200,000/s every loop is at work for 80% to 98% of the time. A loop that has time makes smaller passes and more writes, so it seldom sleeps in any case, and it already spins for 0.1 ms.

| 15 and 3 | as it was | spinning for 2 ms | and a core for each loop |
|---|---|---|---|
| `wallet`, 300,000/s | 97, 96; 15.2 and 97, 89; 16.3 | 98, 97; 15.4 and 98, 95; 15.3 | 91, 77; 16.1 |
| the same, in memory | 99.9, 99.8; 14.6 | 99.9, 100; 13.2 | 99.9, 100; 13.3 |
| 400,000/s, in memory | 97, 44; 21.2 | 99, 87; 15.2 | 99, 83; 15.3 |

The runs in memory began their series, so their first column may be a cold start. Keeping the load generator off the loops' cores changed nothing either. Neither is built.
A write thread for every loop lost on 15 shards, where no core is free for it, and gained a little on 10.

## Followers apply in idle moments

A thread for followers' entries had gained with a spare core, and stalled for 700 ms without one. It would also share books that a follower reads in every poll. But the loop that limits the rate is the one that leads the payroll's shard, and only during a burst.

So a loop that is over 80% busy has its followers apply 4 KiB at a time, and only when no socket or timer is ready. A follower leaves at most 512 KiB, and after 400 ms it catches up in any case, which bounds what a successor must apply first to some milliseconds. It needs no core and no lock.

These had spinning, pinning and a shorter gap between rounds on both sides.

| | at once | in idle moments |
|---|---|---|
| 15 and 3*, `wallet` at 200,000/s | 99, 99.2; 15.1 | 99.6, 100; 13.7 |
| 15 and 3, at 300,000/s | 95, 84; 17.2 | 98, 94; 15.6 and 92, 97; 13.8 |
| 10 and 2, `national` at 200,000/s | 80, 46; 20.6 | 85, 75; 17.9 |
| 15 and 3 in memory, `wallet` at 400,000/s | 99.7, 99.8; 14.0 | 99.6, 99.2; 14.0 |
| 64 and 4, `wallet` at 200,000/s, with the usual gap | 97, 83; 17.3 | 99, 97; 15.4 |
| 64 and 3, the same | 87, 57; 19.3 | 73, 30; 25.7, during slow syncs |

## What each switch gains by itself

Those single runs were too noisy, so we then ran ten switches in random halves, on `0df91560`. There were 80 runs of 3 s on five clusters: 48 on 15 and 3 and 15 on 10 and 2, at 400,000/s of `wallet` and 200,000/s of `national`, and 17 on 64 and 4 at half those rates.
The host took 30, 27, 10, 2 and 1 s from the clusters. Cells are changes in percent. [The patch](patches/loop-factors.patch) has the switches and the regression.

| switch | instant p99 | fast median | fast p99 | safe median | safe p99 | a sync | kept |
|---|---|---|---|---|---|---|---|
| Followers apply in idle moments | **+15** | -4 | 0 | **-11** | **-19** | -6 | yes |
| A busy loop keeps the short gaps between rounds | +3 | 0 | +3 | -2 | +10 | +1 | no |
| A busy archive syncs every 256 KiB, and not every 4 MiB | -1 | +1 | +1 | -3 | -4 | +4 | no |
| It writes those out without a flush | 0 | 0 | -5 | -3 | -4 | -1 | no |
| The log's segments are allocated, and not filled with zeros | +2 | **+6** | +5 | **+8** | +12 | **+23** | no |
| Answers to clients are always 650 µs apart | -2 | -1 | -1 | 0 | -2 | -5 | no |
| Answers that are not instant wait 600 µs for one that is | -1 | -1 | +4 | 0 | +9 | -4 | no |
| Writes to peers are 150 µs apart | 0 | 0 | +3 | -1 | +9 | +1 | no |
| Loops spin for 2 ms while under 80% busy, which was seldom | 0 | 0 | +4 | +2 | +5 | +5 | no |
| Polls end after 100 µs, and not 300 | +1 | 0 | 0 | +1 | -2 | -8 | no |
| *standard error* | 5 | 2 | 5 | 3 | 7 | 6 | |

The five that looked best, turned on together, were no better than the first alone in six more pairs of runs.

**Idle moments cost the instant tier about two points at those rates.** That build applied a whole backlog at full speed once it was 400 ms old, and we think that this made runs of long passes. A follower now catches up by 4 KiB a millisecond beyond what arrives. **That last change was not timed.**

## What limits the rate

**The goals of 400,000/s and 200,000/s are missed.** With 15 shards and idle moments, `wallet` at 300,000/s had 95% of fast and 90% to 92% of safe payments on time, in two runs.

- **The one disk.** Five servers write 520 MB a second at 400,000/s, and a sync takes 0.6 to 1.1 ms. That adds over 1 ms to a fast payment. With the data in memory, 300,000/s held in all five runs, whatever the switches, and 400,000/s in two runs of eight, which had spinning, pinning and the short gaps. `national` then missed 200,000/s only in the instant tier, with 98.5%.
  A fifth of those bytes are the zeros under the log. Leaving them out made each sync slower, since it must then change the file's extents. Reusing old segments would avoid both, but the log tells a torn frame from damage by those zeros.
- **The loop that leads the payroll's shard.** A tenth of all payments come from one wallet in a quarter of each second, which is 160,000 a second at the goal. That loop's passes are half as long again as the others'. More shards cannot divide one wallet.
- **Clients' connections.** With 4 threads in `bench` and not its default, a pass fell from about 230 to 170 µs, in one run.

## The final comparison

`b7871036` and `f6c168bc` took turns three times, in one session that we did not repeat. [The manual](../docs/performance.md#five-servers-on-one-machine) has the method, the worst classes and the CPU. Each layout and mix had a fresh cluster, which rested 12 s after its set-up and then climbed through its rates. No run reported a wrong answer.
These are the instant tier's percentages on time:

| shards, load | `f6c168bc` | `b7871036` |
|---|---|---|
| 15, `wallet` at 200,000/s | 99.1, 89.5, 99.1 | 100, 100, 100 |
| at 300,000/s | 99.1, 48.9, 94.4 | 99.8, 96.3, 99.8 |
| at 400,000/s | 96.8, 31.2, 96.3 | 98.0, 86.8, 99.4 |
| 15, `national` at 100,000/s | 97.3, 96.7, 97.0 | 100, 99.8, 100 |
| at 150,000/s | 97.4, 79.7, 96.6 | 99.7, 98.7, 99.7 |
| at 200,000/s | 97.8, 97.0, 97.4 | 99.8, 99.5, 99.4 |
| 64, `wallet` at 100,000/s | 99.6, 100, 93.2 | 99.7, 38.5, 69.9 |
| at 200,000/s | 94.9, 98.3, 79.3 | 97.2, 81.6, 97.4 |
| 64, `national` at 50,000/s | 100, 98.7, 99.9 | 99.9, 99.1, 98.8 |
| at 100,000/s | 98.6, 98.6, 97.1 | 94.4, 80.7, 91.6 |

- **The layout alone.** With the old code, going from 64 shards to 15 raised the worst class from 2-36% to 53-99.1% for `wallet` at 200,000/s, and from 47-71% to 94-97% for `national` at 100,000/s. It saved about 7% of the CPU.
- **The code alone.** On 15 shards the new build had the better worst class in all 18 pairs, for about the same CPU. The host took less from it in the last two rounds, so only the first round is a fair pair. The clearest gain is the instant tier of `national`.
- **On 64 shards, code and loops together gained nothing that these runs can show.** The new build held one cell of twelve, and the old one three. It used about 23% more CPU, and its instant tier was worse for `national` at 100,000/s in every round. We suspect the fourth loop, which leaves no core idle, but did not separate it from the code.
- **The host was much noisier than before.** `81ab7401` [had held](earlier-figures.md#what-the-manual-of-f6c168bc-reported) `wallet` at 100,000/s and `national` at 50,000/s on 64 shards, and `national` at 100,000/s on 15, in three runs of three. Here `f6c168bc` held them in one, two and none.

## The fourth loop is taken back

It had rested on one run of 3 s. Four loops and three then took turns on 64 shards, with the same code, in three runs of 6 s. The host took 29, 4 and 2 s from the runs with four, and 4, 1 and 1 s from those with three.

| load | worst class with four loops, % on time | with three | CPU with four, µs | with three |
|---|---|---|---|---|
| `wallet`, 100,000/s | 94.7, 99.8, 99.9 | 99.9, 100, 99.9 | 213-219 | 170-173 |
| `national`, 50,000/s | 96.3, 99.5, 99.0 | 99.4, 99.2, 99.0 | 419-428 | 339-341 |
| `national`, 100,000/s | 31, 73, 86 | 72, 87, 93 | 224-225 | 177-178 |

So the fourth loop was all of the extra CPU. No difference in punctuality is shown, since that follows what the host took. Both runs at 99.0% fell just short.

These were the rows of 64 shards in the comparison with `f6c168bc`, with four loops and on the crowded host:

| load | runs held, of 3 | worst class | the same for `f6c168bc` | CPU, µs | the same for `f6c168bc` |
|---|---|---|---|---|---|
| `wallet`, 100,000 | **0** | 98.0, 2, 18 | 97, 99.8, 25 | 167-215 | 167-175 |
| `wallet`, 200,000 | **0** | 47, 8, 82 | 23, 36, 2 | 109-113 | 89-93 |
| `national`, 50,000 | **1** | 99.9, 96, 94 | 99.7, 92, 99.4 | 416-424 | 339-341 |
| `national`, 100,000 | **0** | 53, 31, 75 | 60, 71, 47 | 218-223 | 178 |
