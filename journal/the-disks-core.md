# The core that takes the disk's interrupts

## The problem

At `b86fd7a2`, five servers on one machine missed 50,000 a second of the `wallet` mix on a quiet host. The misses were episodes of about 200 ms that struck every class.
[The last entry](waiting-for-a-core.md) suspected its own change, which gave each event loop one or two cores.

## What the episodes were

We ran twelve fresh clusters in turns, each at 50,000/s and then 100,000/s for 8 s. The set-up was that of the last entry, and the hypervisor took under 0.9 s from each run.
A probe recorded every late payment, every long pass and sync, and the kernel's counters ten times a second. It is part of [this patch](patches/shorter-waits.patch).

| cores | worst class at 50,000/s, % on time | at 100,000/s | runs held |
|---|---|---|---|
| Each loop has its own | 98.8, 99.6, 99.2, 98.8 | 90.7, 99.9, 99.7, 98.1 | 4 of 8 |
| The loops share three quarters | 99.4, 100, 99.7, 99.7 | 99.8, 98.9, 99.7, 99.4 | 7 of 8 |
| No division | 99.6, 99.8, 99.1, 98.5 | 98.7, 98.3, 99.1, 98.7 | 4 of 8 |

All three had the episodes. In each, **one** thread was slow for 100 to 300 ms: a loop, or a lane of `bench`. It waited for a core for a quarter of that time, and its passes took 3 to 8 ms.
Payments on its few shards waited for up to 128 ms. The only handovers of leaders, five in all, came in two runs with such episodes.

We had also guessed at TCP, whose shortest timeout is 200 ms. Only one episode coincided with any retransmission.

`/proc/softirqs` showed that the last core completes nearly all of the disk's requests, of which there are about 20,000 a second. This kernel does not count that work against the core, so it puts a waking thread there.
That thread falls behind, stops sleeping, and is not placed anew. **This is an inference**, because the first probe did not print which core the slow thread had. The fix bears it out.

## The options

| option | verdict |
|---|---|
| Pin each loop | Removed. One loop always had the disk's core among its two, and none could leave a core that a lane had taken |
| Do not divide the cores | Slow syncs took 295 to 1,035 ms of a run at 100,000/s, against 47 to 173 with the background on its own quarter |
| Put the logs' threads on the disk's core | Worse in one run on a crowded host: a sync took 2.5 ms, against 0.8 to 1.9 in the runs around it |
| **Keep every thread of a large server, and each lane, off that core** | Chosen |

A core counts as the disk's if it has completed more than half of all requests since the machine started. A disk with a queue for each core should have none, and then nothing changes. We had no such disk to try.

## The result

We then looked at the largest episodes of thirteen runs on hosts that were not crowded, which lasted 270 s in all. None of them was one slow thread. The first twelve clusters had had more than twenty in 192 s.
[The next entry](shorter-waits.md) has what remained.
