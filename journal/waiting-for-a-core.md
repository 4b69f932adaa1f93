# Stalls that were waits for a core

## The problem

At `41a7352c`, five servers on one machine missed 100,000 a second of the `wallet` mix by a point or two, and held most other traffic only in some runs.
[The last entry](late-payments.md) blamed the disk, which seemed to stall for 4 to 6 ms several times a second, and suspected discards.

**The changes below remove some stalls, and do not make the rate hold in every run.** [The final runs](figures-before-the-disks-core.md#five-servers-on-one-machine) say how far they got.

## The method

Runs had 64 shards on five servers, a virtual machine of 32 cores, TLS, `--rtt 2ms`, 4 million wallets and the merchant at 8,000/s. Unless it says otherwise, a figure is from one run of 4 s at 100,000/s.
Its kernel does not preempt itself, packs light threads onto few cores, and gives all the disk's interrupts to the last core. Its memory is backed only when first touched. **Other kernels may gain less.**

[The patch](patches/waiting-for-a-core.patch) applies to `029f4f08`. It stamps a sample of payments at each stage, records every long pass and sync, and lays `perf`'s traces of the scheduler and the disk over them.

Single runs could not tell the options apart, because the host's speed changed more from one run to the next than any option did. So the last experiment changed up to 15 switches **every second** of one long run,
in a shuffled orthogonal design. Each switch was on for half of the seconds. We should have begun with that.

## The roofline

| a safe payment's stages, in ms | floor | mean | mean of the late ones |
|---|---|---|---|
| due, until sent | 0 | 0.16 | 0.16 |
| until admitted | 0 | 0.64 | 1.09 |
| until its round leaves | 0 | 0.73 | 0.91 |
| until the debit commits | 2.3 | 4.33 | 6.32 |
| until the payee's leader has the receipt | 1 | 1.45 | 2.68 |
| until its round leaves | 0 | 0.56 | 0.73 |
| until the credit commits | 2.3 | 4.16 | 6.06 |
| until the client knows, with the client's whole round trip | 3 | 3.98 | 4.70 |
| all | 8.6 | 16.0 | 22.7 |

That is `41a7352c`. Of the late fast payments 93% overlapped a sync of over 2 ms, and of the late safe ones 99%. A late instant payment had waited 10 ms to be admitted.
At 150,000/s, 64% of the loops' time is in our code and 30% in the kernel. No function has over 4%.

## What the stalls were

- **The disk was seldom slow.** In 3 s it took over 1 ms for a request about twenty times, and 50 ms in all. The usual discard took 0.1 ms.
- **The five logs' threads waited for a core for 845 ms of each second.** Their long waits were behind the archives' threads, snapshots, and the log's own chores, which had ordinary priority.
  About 450 ms remain after all changes. We take those for the 25 µs that an idle virtual core needs to wake.
- **The kernel's workers waited too**, for up to 28 ms, behind a chore of the log.
- **The allocator gave memory back on the loops.** Once a second, whichever thread freed next called `madvise` for all. In one run that was 72 of the 92 ms in long passes, and one pass took 14 ms.
- **A loop waited for up to 18 ms until the kernel moved a thread off its core.** In the second experiment's runs of 64 shards on three loops, those in which loops waited for over 25 ms a second had 98.7% to 99.6% of instant payments on time, and nearly all others 99.9%.

## What each change gained

These are the changes in percent, from five shuffled runs: two of 64 s at 100,000/s, and one of 32 s each on 256 shards, of the `national` mix, and at 140,000/s. The first had a crowded host.
**The standard error is 12 to 39 for time in stalls, and 3 to 19 for a p99.** So only a sign that repeats means anything.

| switch | time in syncs of over 2 ms | time in passes of over 1.5 ms | a fast payment's p99 | kept |
|---|---|---|---|---|
| Background threads stay on the first quarter of the cores | -24, -2, -42, -32, -9 | -25, -3, -73, -16, +18 | -16, -5, -29, -21, 0 | yes |
| Logs and loops stay off those | -28, -38, -57, -40, -1 | -10, +17, +31, +100, +37 | +2, +8, +24, +7, +1 | only with the next |
| Each loop has a core of its own | +15, +21, -43, +8, -23 | -29, -39, -61, -104, -17 | +3, -7, -40, -17, -5 | yes |
| The log's thread has a time slice of 100 µs | -15, -41 | -2, +7 | -1, -10 | yes |
| Background threads have one of 300 µs | +6, -25 | -8, -40 | +3, -13 | yes, on weak evidence |
| Archives sync each write chunk, also at this rate | -1, -16, and -40 at 140,000/s | -16, -28, -27 | -4, -5, -3 | yes |
| Archives rest about twice as long | -22, -3, +5 | -11, -27, -4 | -8, -14, +2 | yes |

The figures are differences of logarithms, so one can pass -100. The code differs from the switches in two ways. The loops divide all the remaining cores, so some have two.
And the archives' two rows are one change: their pace now counts events, where 64 small batches used to make a server "busy" at a third of the intended rate.

| other change, in single runs | without | with |
|---|---|---|
| A background thread gives memory back | `madvise` was 41 and 72 ms of the long passes | It was not among their eight largest causes |
| On 256 shards, a busy loop's leaders make unawaited rounds a quarter as often | A safe payment's median was 16.0 and 16.5 ms | 15.2 |
| They do the same with unawaited frames | 15.2 | 14.8 |

**The shuffled run did not confirm those last two.** It showed no change in that median, with a standard error of 0.5 ms. They stayed on the strength of the single runs, and should be measured again.

## What did not pay

| change | result |
|---|---|
| A loop naps after it has lost its core, so that the kernel finds it another | A fast payment's p99 fell by 4% to 8% in four runs, each within the noise. Cores of their own make it needless |
| Files are written in pieces of 32 KiB | Time in slow syncs changed by +18%, -14% and +26% |
| `SCHED_IDLE` for background threads | -31% in slow syncs in one run, and nothing in any p99. A busy neighbour could starve them |
| The background on the last quarter of the cores | Syncs still stalled. We think that is because the disk's interrupts go there |
| Keeping deleted files, so that nothing is discarded | 792 ms in slow syncs, against 806 |
| Direct writes to the log | No steady gain, and a restart would read the log from the disk |
| Polls that grow while a loop is behind, or polls of 150 or 600 µs | Nothing, or worse |
| Rounds 1.1 ms apart; a burst of rounds; a shorter gap for awaited receipts | 1% to 6% off a fast payment's median with the first, and no steady gain at p99 |
| Two or four eager followers; roll calls 3 ms apart; exact timers; no cleaning of the log | Within the noise |
| Spinning for 200 µs before a loop sleeps | 3% off a fast payment's median. With 300 µs on 256 shards it took a core more, and 17% more segments |
| Huge pages, at 150,000/s | No quicker, with passes of up to 18 ms |
| A fourth loop, at 150,000/s | 94% to 97% of safe payments on time, against 75% to 88%, for 45% more segments. On a slower host it had 47% to 64% |

## Beside the build before

These are runs of 8 s on fresh clusters, in turns, just before the changes were merged. A cell has the percentages of instant, fast and safe payments on time, and then the CPU seconds that the hypervisor took, set-up included.

| | first | second | third |
|---|---|---|---|
| `41a7352c`, 100,000/s | 92.2, 69.7, 72.6; 72 | 99.1, 91.9, 83.3; 4.9 | **99.9, 99.5, 99.7**; 1.3 |
| with the changes | **99.8, 99.2, 99.2**; 1.7 | 98.7, 96.8, 95.8; 0.7 | 98.6, 98.5, 97.9; 0.1 |
| with them, `national` at 50,000/s | **99.8, 99.8, 100**; 0.4 | **99.9, 99.3, 99.5**; 0.4 | 98.6, 96.7, 93.8; 1.1 |
| with them, 256 shards | 97.8, 94.8, 82.4; 6.9 | 97.0, 95.9, 89.4; 0.7 | 99.3, 95.0, 91.6; 0.3 |

**So whole runs show no gain.** The misses on a quiet host now have long tails: one run on 256 shards had a p99 of 143 ms. That suggests one episode of some hundred milliseconds, and we did not trace it.
We have not ruled out that dividing the cores causes it, since a confined loop cannot leave a core that the load generator has taken.

## The merged build

`68d5c1fd` then ran three times for 8 s on a quiet host, which took under 1 s from each cluster. No earlier build ran beside it. The last column is from other hosts, with `af15268` or `0348515`.

| | the worst class in each run, % on time | runs held | before |
|---|---|---|---|
| `wallet`, 50,000/s | 98.8, 96.7, 98.6 | **0** | 2 |
| `wallet`, 100,000/s, next on the same cluster | 97.9, 100, 95.6 | 1 | 0 |
| `national`, 50,000/s | 100, 96.1, 97.6 | 1 | 1 |
| `market`, 50,000/s | 98.1, 99.2, 98.7 | 1 | 0 |
| the merchant at 25,000/s | 99.8, 99.5, 99.2 | 3 | 1 |

The best runs are better than before, and **the instant tier is worse**: 97.7% to 99.1% at 50,000/s, where it had 99.5% to 99.8%. We suspect the confined loops.
The shuffled runs confined them for only a second or a few at a time, which may have hidden such episodes. Other changes were merged in the same hour, so this is not shown.

## What is left

- Pinning the loops lost, and [has been removed](the-disks-core.md).
- **A burst, and 256 shards, are short of CPU in the quarter of each second that has the salaries.** On 256 shards nearly every salary is a round of its own. By our reading, its frame and its entry also name the commits of most other shards.
  Sending those once between two servers is the next thing to try.
- We found no regression on 256 shards, but did not run `bbfdc7d4` again. With much the same code, one host had 93% to 99% of safe payments on time, and another 30% to 56%.
- The `market` mix has no cause of its own. Its stages were no slower than those of the `wallet` mix, and 95% of its late fast payments overlapped a slow sync.
- Leader balancing still hands over one to three leaders in some runs of plain load.
- Followers that acknowledge to the payee's leader were not built, and nothing was done about packets or about 320 processes.
- The division of cores was measured on 32 cores only.
