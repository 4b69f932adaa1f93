# Shorter waits for rounds, roll calls and sleeping cores

## The problem

Once no thread ran on [the disk's core](the-disks-core.md), 100,000/s of the `wallet` mix still had little to spare. An undisturbed run had a p99 of 9 ms for fast payments and 18.3 for safe ones.
So any stall of the disk lost the rate. A threefold burst and 256 shards missed by more.

## The method

The set-up is that of [an earlier entry](waiting-for-a-core.md#the-method). Seven or eight switches changed every second of one long run, in a shuffled orthogonal design.
There were seven such runs: two of 64 s at 100,000/s, two at 110,000/s, two on 256 shards at 50,000/s, and one of 32 s at 150,000/s. Not every switch was in each.
**The standard error is 1% to 2.5% for a median, and 3% to 9% for a p99.** So only a sign that repeats means anything.

[The patch](patches/shorter-waits.patch) applies to `fda6701c`, and has the switches and the scripts. [A second](patches/background-writes.patch) has the later switches of the storage, as they were on `ea4dc77a`.

## The profile

These are the means for the quarter of each second that has the salaries, with the first three changes below. The hot loop is the one that leads the employer's shard.

| | a burst to 150,000/s: the hot loop | the other loops | 256 shards at 50,000/s: the hot loop | the other loops |
|---|---|---|---|---|
| reading, % of the time | 13 | 13 | 11 | 11 |
| leaders' turns | 42 | 28 | 38 | 27 |
| followers' turns | 12 | 20 | 16 | 20 |
| the rest of the poll, such as the echo | 4 | 4 | 5 | 6 |
| writing | 26 | 30 | 23 | 25 |
| the pass that an arriving message meets, µs | 557 | 348 | 405 | 257 |
| a commit, ms; the floor is 2.3 | 4.9 | 4.4 | 4.4 | 4.1 |

A sync took 0.6 ms. A salary needs two commits and about a dozen passes, so the passes add about 4 ms to its floor of 8.6.

No function stands out. Copying memory takes 4% to 5% of the loops' time and the allocator as much, each for dozens of callers. The kernel takes 29%.
**We had guessed that on 256 shards the lists of other shards' commits were dear.** None of their functions is among the 90 largest, the last of which takes 0.2%.

## What each change gained

These are changes in percent, one for each run that had the switch.

| change | a fast payment's median | its p99 | a safe payment's median | its p99 |
|---|---|---|---|---|
| A waiting payer's round keeps a gap of 0.5 or 0.8 ms, and not 1.6 | -4, -8, -4, -3 | -9, -14, -9, -12 | -2, -2, -3, -6 | -5, -6, -5, -15 |
| Other awaited rounds keep 1.1 ms | -1, 0, 0 | -1, -3, 0 | -1, -3, -2 | -3, -5, -2 |
| Roll calls are 4 to 6 ms apart, and not 1.1 | -2, -3, -2, +2 | -10, -13, -2, +8 | -3, 0, -2, +3 | -2, -2, -3, +10 |
| Archives rest twice as long, by their average period | -3, -1, 0 | -12, -3, -4 | -4, -2, +1 | -12, -3, -3 |
| A loop spins for 0.1 or 0.3 ms before it sleeps | -4, -5, -6, -5, -7, -6 | -1, +3, -12, 0, -11, -5 | -1, -4, -8, -5, -8, -7 | +1, +3, -10, -2, -11, -9 |

The code is narrower than the switches were:

- **The shorter gaps** apply only on a loop that has several leaders and is not saturated. There a round shares its packets. A process for each replica, and one shard alone, keep the whole gap.
- **Roll calls** are 4 ms apart only while reads overlap, so a lone decline waits no longer. On 64 shards this shortened a pass by 8% to 10%. A decline's p99 rose by up to 7% at 4 ms, and by about 20% at 5 or 6.
  The last figure in that row is from 256 shards, where it gained nothing.
- **A loop spins** only while it is at work for 80% of the time, and only if the cores are divided. [Earlier trials](late-payments.md#what-did-not-pay) spun at any load, and took up to two more cores and 17% more segments.

A turn also no longer touches a finished inquiry, the peers' digests or a tree of commits. Those were 1.4% of the profile on 256 shards. We did not time that alone.

## Putting off unawaited work, measured again

`038465a5` lets a busy loop with many leaders make unawaited rounds and frames more rarely. **It stays, because it helps when the host is slow.**

| 256 shards at 50,000/s | with | without |
|---|---|---|
| On a crowded host: a loop's rounds a second | 1,900 | 2,500 |
| its mean pass | 218 µs | 276 µs |
| the cores that all loops took, in two runs each | 13.3 and 13.4 | 14.0 and 13.9 |
| On quiet hosts: a safe payment's p99, in two shuffled runs | | 1% and 3% longer, which is within the noise |

## What did not pay

| change | result |
|---|---|
| A fourth loop | On a crowded host it was worse, and the hypervisor took twice as much. We had no quiet host for it |
| Loops write to each other directly, with no sibling as the carrier | A pass took 18% longer, and a safe payment 6% |
| The client spaces its writes by 250 µs, and not 500 | A safe payment's p99 changed by +9%, +3%, +2% and -7% |
| More lanes in `bench` | No quicker, for 15% to 25% more segments |
| Two or four eager followers; polls of 700 µs; rounds 2.2 ms apart | Within the noise, or worse |
| An early round once 16 or 24 payers wait | Tried only on a crowded host, where nothing could be told. The shorter gap covers it |
| The averaged rest of the archives at its old length, or at four times that | Nothing |
| One sync of the archives at a time; one pace for all their jobs | Within the noise |
| The log's next segment is zeroed more slowly | Nothing |
| No freed memory is given back | A safe payment's p99 changed by -1%, 0, -4%, -7% and -1%. That is too little for the memory |

## What is left

- **The disk stalls for 200 to 400 ms about twice a minute.** All five logs then take up to 20 ms for a sync. In two consecutive runs of 64 s this came at 28 and 62 s, and at 28 and 60 s.
  The machine wrote no more than usual then, and its own kernel writes old pages back only after ten minutes. We suspect the host's periodic writeback, and have not shown it.
  About one run of 8 s in five meets such a stall, and usually misses by a point or two. Five servers with a disk each would not stall together.
- **Shorter stalls follow discards.** In one trace, the disk had been given three times the usual discards in the 6 ms before it stood still. That is only twelve stalls.
- **A threefold burst is short of CPU on the hot loop.** Its safe median is 15.5 to 17 ms, and the p99 23 to 25.
- **Leader balancing still hands over about one leader a minute** at 110,000/s or on 256 shards. Each handover downgraded up to 136 instant payments. We did not find out which shards they were, and changed nothing.

## The misses of the final runs

[The final runs](../docs/performance.md#five-servers-on-one-machine) of `35f56a4a` had no probe. So these causes come from the runs above, and from the hypervisor's counter.

| miss | what the runs showed | likely cause |
|---|---|---|
| `wallet` at 50,000/s, once | The hypervisor took 12 s of CPU time, and 0.1 s from the other two runs | The host |
| `wallet` at 100,000/s, once; 256 shards, twice | A quiet host and a safe median of 14 to 15 ms, but a p99 of 21 to 32 | Stalls of the one disk |
| The burst, twice | A safe median of 15.4 and 16 ms, against 14.1 in the run that held | The hot loop's passes, as in [the profile](#the-profile) |
| `wallet` at 200,000/s and `national` at 100,000/s, always | A safe median of 16 to 22 ms | Long passes. At 200,000/s on a crowded host, the hot loop's mean pass took 1.5 ms, and the others' 0.4 |
| The replay, `brief` at 1,000,000/s and both overloads, once each | The hypervisor took 79 to 156 s from each | The host |
| 320 processes | Fast and safe payments took 14% to 23% longer than with `d3b4137`, in the one quiet pair | **Not known.** We took no profile |
