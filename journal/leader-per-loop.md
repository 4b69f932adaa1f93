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

So a loop that is over 80% busy has its followers apply 4 KiB at a time, and only when no socket or timer is ready. A follower leaves at most 512 KiB, for at most 400 ms, which bounds what a successor must apply first to some milliseconds. It needs no core and no lock.

These had spinning, pinning and a shorter gap between rounds on both sides.

| | at once | in idle moments |
|---|---|---|
| 15 and 3*, `wallet` at 200,000/s | 99, 99.2; 15.1 | 99.6, 100; 13.7 |
| 15 and 3, at 300,000/s | 95, 84; 17.2 | 98, 94; 15.6 and 92, 97; 13.8 |
| 10 and 2, `national` at 200,000/s | 80, 46; 20.6 | 85, 75; 17.9 |
| 15 and 3 in memory, `wallet` at 400,000/s | 99.7, 99.8; 14.0 | 99.6, 99.2; 14.0 |
| 64 and 4, `wallet` at 200,000/s, with the usual gap | 97, 83; 17.3 | 99, 97; 15.4 |
| 64 and 3, the same | 87, 57; 19.3 | 73, 30; 25.7, during slow syncs |
