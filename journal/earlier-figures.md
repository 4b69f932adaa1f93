# Earlier figures

These are the measurements of earlier builds, as they were reported at the time. [The present figures](../docs/performance.md) explain the measure.
The first section was taken on crowded hosts, and [blamed the server's one thread wrongly](workers.md#the-blame-was-wrong).

## Shared servers

A [shared server](../docs/operations.md#one-server-or-a-process-for-each-replica) runs all of a machine's replicas, and is the default.

| aim | result | |
|---|---|---|
| Ten machines hold 50,000/s, and five are the goal | They carry it, but the worst tier has 57-81% on time on ten, and 30% on five | **missed** |
| A third of the CPU of `a3ffacb` on forty machines, and a fifth is the goal | 0.32 on ten machines, and 0.19 on five. Counting only our own processes, 0.44 and 0.32 | met at a rate that is not held |
| On one machine, five servers take a third of the CPU of 320 processes | 0.31, and 0.37 in a crowded run; with `turn_gap_us=400`, 0.22-0.29 | on the line |
| A process for each replica still holds 50,000/s on forty machines | 90-96% on time in the worst tier, where `a3ffacb` had 94% on the same hosts | **not shown** |
| Growing from ten machines to twenty under that load keeps 99% on time | 86% in the worst tier. Nothing was reverted or refused | **missed** |
| Twenty machines then hold 1.6 times the rate | Neither size held any rate that we tried | **not shown** |
| 256 idle shards on five machines take under 10% of their CPU | 9.0% | met |
| 200 bytes of disk for a transfer on a replica, and 4 GiB for a machine with 64 shards | 74-122 bytes, and 3.5 GiB | met |
| A restarted machine serves within 10 s | It reads its folder in 2-4 s and votes, but leads again only after 14-34 s | **missed** for leading |

These runs had 40 million wallets on 64 shards of 5, [machines like those below](#the-machines), a round trip of about 2 ms and 0.1% loss. They lasted 15 to 30 s, and the
builds were from `b1cd6f1` to `047ecbe` or just before. The ten and the five were picked as the steadiest machines that we had. Each cell is the share on time, then p50 and p99 in ms.
The *echo* is the share of plain UDP round trips beside the load that took under 5 ms. CPU is that of the whole machines for one transfer, and then that of our processes.

| `brief` mix, 50,000/s | instant | fast | safe | echo | CPU, µs |
|---|---|---|---|---|---|
| five shared servers | 73.8%, 3.8, 12.5 | 31.3%, 11.3, 24.1 | 75.6%, 13.1, 37.9 | 95.0% | 254, 119 |
| | 74.6%, 3.7, 12.7 | 29.8%, 11.5, 25.2 | 74.8%, 13.4, 38.4 | 96.6% | 254, 119 |
| ten | 78.2%, 3.5, 11.4 | 57.2%, 9.5, 21.8 | 83.2%, 11.3, 34.3 | 92.1% | 430, 166 |
| | 89.1%, 3.1, 8.8 | 73.6%, 8.6, 18.2 | 91.7%, 9.9, 26.9 | 96.8% | 427, 163 |
| | 90.5%, 3.0, 8.5 | 80.6%, 8.3, 16.4 | 94.7%, 9.3, 25.7 | 97.6% | 422, 155 |
| twenty | 97.6%, 2.4, 6.0 | 95.6%, 6.0, 12.5 | 97.5%, 7.1, 22.7 | 97.8% | 745, 240 |
| forty | 96.1%, 2.2, 7.0 | 97.5%, 5.3, 11.7 | 99.5%, 6.2, 17.9 | 97.3% | 1,142, 335 |
| | 97.2%, 2.1, 6.5 | 98.5%, 5.0, 10.8 | 99.5%, 5.7, 17.9 | 98.5% | 1,110, 326 |
| | 95.3%, 2.3, 7.3 | 96.7%, 5.5, 12.5 | 99.1%, 6.4, 19.7 | 97.3% | 1,162, 348 |
| forty, with 320 processes | 92.4%, 2.4, 8.5 | 94.8%, 5.6, 14.5 | 98.1%, 6.7, 22.8 | 95.3% | 1,360, 426 |
| | 95.8%, 2.2, 7.3 | 96.4%, 5.4, 13.1 | 98.6%, 6.4, 21.2 | 97.3% | 1,378, 439 |
| | 90.2%, 2.5, 8.8 | 91.5%, 6.2, 15.3 | 96.9%, 7.5, 24.8 | 94.3% | 1,442, 457 |
| the same, at `a3ffacb` | 94.5%, 2.3, 7.6 | 97.6%, 5.3, 11.7 | 99.6%, 6.2, 17.2 | 96.6% | 1,299, 357 |
| | 94.5%, 2.3, 7.8 | 95.6%, 5.6, 13.6 | 98.1%, 6.6, 22.3 | 96.9% | 1,329, 373 |
| | 94.2%, 2.4, 8.0 | 94.7%, 5.8, 14.4 | 98.4%, 6.8, 22.1 | 95.9% | 1,342, 379 |

The three kinds of run on forty machines took turns. A third run on five was lost to a late start. **These hosts could not have shown 99%**, since the echo alone missed it.
But they do not explain the miss on ten machines. On quieter hosts, where the echo had 99.5%, ten machines with only two million wallets had 97.4%, 97.0% and 99.6%.
[One thread runs all of a server's replicas](shared-server.md#one-thread), and it is 60% busy on ten machines and 75% on five.

| ten machines, single runs | instant | fast | safe | declines | echo |
|---|---|---|---|---|---|
| `brief`, 25,000/s | 96.2% | 92.8% | 98.4% | | 99.0% |
| `brief`, 12,500/s | 98.9% | 99.2% | 99.9% | | 99.3% |
| `wallet`, 50,000/s | 70.4% | 33.0% | 22.0% | 17.2% | 96.1% |
| `wallet`, 25,000/s | 90.4% | 79.1% | 60.5% | 70.6% | 97.5% |
| `wallet`, 12,500/s | 95.9% | 92.7% | 87.5% | 88.8% | 98.4% |

**Growth.** From ten machines to twenty at 50,000/s, `tollgate expand` made 160 moves in 184 s. A shard was one replica short for 21 ms at the median and 58 ms at most,
and the longest stall was 85 ms. Over the move, 92.1%, 85.6% and 94.7% were on time.

**Failures.** When a server was killed at 50,000/s, its shards stalled for at most 315 ms on ten machines, and 416 ms on five. The table has the time from
starting the processes after a power cut of every machine until the last shard had a leader. P10 allows 10 s.

| forty shared servers | forty, with 320 processes | ten | five |
|---|---|---|---|
| 1.9 s | 3.3 s | 6.4 s, 6.3 s | **11.0 s, 17.9 s** |

On forty machines the cut came under load. The second cut of five came just after the wallets were opened, and the folders were read in 2.8 s. We put the rest down to replaying the logs in turn, but did not profile it.
Opening 40 million wallets took 91 s on ten machines, and 158 s and 284 s on five, against an aim of two minutes.
The start and the set-up have [since been made quicker](many-books.md). With five servers on four cores each of one machine, the last shard has a leader after 3 to 6 s,
a restarted server leads again after 6 s, and the set-up takes 68 s.

## Before servers were shared

The rest of this page is about earlier builds, with a process for each replica.

| aim | result | |
|---|---|---|
| 50,000/s on time, at under half the CPU | on the settings that ship, held in 3 runs of 10 on crowded hosts. Earlier builds held it in 6 of 7 on quiet ones. 30-41% CPU on average | **missed more often than met** |
| The same through HTTP, within 2 ms more | +0.7 to 2.4 ms at p99, for callers that follow the gateways' hints | met but for the safe tier |
| A held rate of 500,000/s | 100,000/s at best. At 500,000/s, which needs `--split-by-shard`, 88% of instant and 78% of fast transfers are on time | **missed** |
| From 8 shards to 64, 80% of the rate for each | 8 shards held 4,700/s each, and 64 at most 1,560/s | **missed** |
| On time in a burst, with a hot payer, all across shards | the worst tier had 95-97%, 95-99% and 98-99% | **missed** |
| Goodput at twice the held rate | all of it. At twenty times, with `--split-by-shard`, goodput was 86%, and 2-12% were on time | met |
| Across zones; with 1% loss | held over three zones, and 98.5-98.9% with every path 30 ms; no p99 above 29 ms | met; met |
| A failed leader stalls its shard at most 500 ms | 85-404 ms for a process or a machine. When a zone was cut off, 4 shards of 24 took 525-1,004 ms | **missed** for a zone |
| 256 MiB and 200 bytes a transfer, for each replica | at most 132 MiB in an hour, and 172 after 2,000,000/s; 103 bytes | met |
| Memory and p99 flat for an hour | memory nearly; p99 for the first half | **not shown** |
| 40 million wallets in 2 minutes; a restart in 5 s | 10-12 s; listening after 0.9 s, and caught up after about 3 s, going by when it was handed the lead | met; the restart was timed before catching up was sliced |
| Twice TigerBeetle's throughput, a tenth of its p99 | [about twice](../docs/comparisons.md#results). On five real machines our p99 was a seventeenth of its in one run, and half in two | on the line; **missed** |
| Ten times PostgreSQL on the same workload | [51 times](../docs/comparisons.md#results), or 7.7 times its best with no hot account | met |

## The machines

Forty virtual machines in three zones, each with 4 AMD EPYC cores, 16 GiB and Linux 6.18, run 64 shards of 5
with 40 million wallets. Sixteen more of the same make the load. 0.1% of packets are lost each way, and may be up to 60,000 bytes.

**The hosts are shared, and differ more than our builds do**, so compare only within a set. Their network runs through one
thread in user space on each machine, which takes as much CPU as the replicas do, and it goes dark between two machines
for 0.2 to 2 s now and then. With no ledger on them at all, [0.5 to 2% of round trips](packets-and-rounds.md#what-the-machines-allow)
are late or lost at our packet rates. All of that is in the figures.

| set | builds | a ping's p50 | CPU that the hosts took away: mean, worst machine | |
|---|---|---|---|---|
| A, B | `773d15e`, `1a996e7` | 2.3-2.5 ms | 0-1% at the peak | quiet |
| C | in progress | 1.6 ms | 2%, 38% | [where slow machines were noticed](slow-machines.md) |
| D | in progress | 1.7 ms | 7-10%, 61% | 91-93% on time at the peak; given up |
| E | `6724aa2` to `26b64f9` | 2.0 ms | 2-5%, 46% | crowded |
| F | `26b64f9` | 2.3 ms | 1-3%, 25% | |

In E and F the load machines were the steadiest 16 of about 22, and the forty were taken as they came. Runs are 6 to 20 s long unless it says
otherwise, and [all are listed](figures/forty-machines.csv). A *ping* is a request that a leader answers at once, so it waits for the
leader's thread as well as for the network.

## At the peak

50,000/s, 30% across shards, 8,000/s to one merchant. Each cell is the share on time, then p50 and p99 in ms.

| | instant | fast | safe | ping, p99 | CPU: mean, busiest |
|---|---|---|---|---|---|
| A and B: the best of seven | 99.40%, 2.3, 4.2 | 99.52%, 5.2, 8.3 | 99.80%, 5.6, 13.6 | 4.0 | 30%, 55% |
| the worst | **just under 99%**, 2.3, 5.0 | 99.39%, 5.2, 8.8 | 99.76%, 5.6, 13.9 | 4.8 | 30%, 55% |
| E, `91294c2` | **96.32%**, 2.0, 10.1 | **97.09%**, 5.1, 14.7 | 99.22%, 5.8, 18.7 | 10.6 | 41%, 64% |
| | **96.77%**, 2.0, 8.8 | **97.99%**, 5.0, 12.4 | 99.64%, 5.7, 16.1 | 8.0 | 40%, 53% |
| | 99.04%, 2.0, 5.0 | 99.32%, 5.0, 9.4 | 99.80%, 5.6, 14.5 | 5.0 | 40%, 56% |
| | **98.69%**, 2.0, 5.6 | **98.89%**, 4.8, 10.4 | 99.51%, 5.5, 15.5 | 5.7 | 40%, 70% |
| E, `26b64f9` | **98.79%**, 2.0, 5.3 | 99.23%, 4.9, 9.5 | 99.77%, 5.5, 14.2 | 5.4 | 39%, 57% |
| | **98.26%**, 2.0, 5.9 | 99.25%, 4.9, 9.5 | 99.82%, 5.5, 14.4 | 5.4 | 38%, 59% |
| | 99.02%, 2.0, 5.0 | 99.21%, 4.9, 9.5 | 99.77%, 5.6, 14.4 | 5.0 | 40%, 62% |
| F, `26b64f9` | 99.12%, 2.3, 4.8 | 99.38%, 5.5, 9.3 | 99.75%, 6.1, 15.3 | 4.8 | 36%, 53% |
| | **98.93%**, 2.4, 5.1 | 99.33%, 5.5, 9.4 | 99.71%, 6.2, 15.5 | 4.9 | 36%, 55% |
| | **98.63%**, 2.4, 5.6 | **98.84%**, 5.7, 10.4 | 99.37%, 6.3, 17.2 | 5.7 | 37%, 56% |

Three of the ten runs in sets E and F were held. They leave out set E's trials of other settings, among them the two held runs [below](#against-earlier-versions), and its first two runs, at a longer round trip, which both missed. In six of the seven later runs that missed, a ping's p99 was itself over the budget,
and the instant tier's was at most 1.1 times that. In the two worst, one load machine was losing 30% of its CPU.

| the same, but | | instant | fast | safe |
|---|---|---|---|---|
| all across shards | E | 98.99%, 2.1, 5.0 | 99.13%, 5.3, 9.9 | 99.50%, 10.9, 17.8 |
| | F | 97.95%, 2.5, 6.0 | 98.04%, 6.0, 11.4 | 98.89%, 12.2, 20.5 |
| three times the rate for 5 s of 15: best of four | E | 97.87%, 2.3, 6.0 | 96.57%, 5.9, 12.1 | 99.08%, 6.9, 19.8 |
| worst | F | 97.10%, 2.6, 6.4 | 95.23%, 6.5, 12.8 | 97.45%, 7.4, 22.4 |
| one payer sends 8,000/s: best of four | E | 98.90%, 2.0, 5.2 | 99.13%, 5.1, 9.8 | 99.83%, 5.9, 14.5 |
| worst | F | 96.00%, 2.5, 7.3 | 95.33%, 5.9, 14.2 | 99.24%, 6.9, 19.1 |
| HTTP, to the gateway that the last answer named | E | 97.40%, 2.4, 6.2 | 98.28%, 5.7, 10.9 | 99.68%, 6.5, 16.9 |
| | E | 96.65%, 2.5, 6.7 | 97.84%, 5.9, 11.3 | 99.67%, 6.7, 16.6 |
| | F | 96.80%, 2.8, 6.7 | 98.09%, 6.2, 11.3 | 99.43%, 6.9, 17.9 |
| HTTP, to any gateway | E | 33.51%, 5.6, 13.2 | 54.00%, 9.8, 18.7 | 93.57%, 11.3, 25.5 |
| 1% loss | F | 96.55%, 2.3, 18.0 | 96.92%, 5.5, 21.5 | 97.94%, 6.2, 28.3 |
| 30 ms between three zones (budgets 35, 70, 140) | A | 99.34%, 30.1, 32.4 | 99.40%, 60.9, 66.6 | 99.81%, 62.5, 129.0 |
| 30 ms on every path: best of five | F | 98.93%, 30.2, 35.8 | 99.02%, 62.5, 70.1 | 99.57%, 63.7, 132.1 |
| worst | F | 98.53%, 30.2, 39.4 | 98.52%, 62.7, 75.3 | 99.54%, 64.0, 134.1 |

On the quiet hosts of set A an earlier build did better in a burst (98.7% in the worst tier) and held with all across shards. The two builds were not
compared on the same hosts for those. With all across shards, [offers now gather](gathered-offers.md), and 92-96% of onward spends are on time.

A gateway elsewhere costs a whole further round trip, so [follow the hints](../docs/api.md#the-quickest-gateway), or run gateways beside the services that call them.

Across zones, instant saves a payment 31 ms over fast. For a chain of five payments across shards, each spending
the last, it saves more: 97 ms against 260 at p50, and 168 against 324 at p99 (set A).

### Other traffic

The runs above have no reads and no declines. These are single runs of 12 to 18 s at `a3ffacb`, on forty machines on quiet hosts, with a
round trip of 2.2 ms. Each cell is the share on time. The last column is the share of plain UDP round trips beside the load that took under 5 ms.

| 50,000/s | instant | fast | safe | UDP |
|---|---|---|---|---|
| as above (two runs) | 99.5% | 99.6-99.7% | 99.8% | 99.5% |
| and 150,000 balance reads a second | **98.9%** | 99.3% | 99.7% | 99.2% |
| shopping traffic with 8% declines | **98.0%** | **98.3%** | 99.3% | 98.7% |
| large payrolls that are spent at once | **96.2%** | **98.8%** | **84.9%** | 99.4% |

## Above the peak

![p99 and the on-time share against the rate](figures/rate.png)

The merchant stays at 8,000/s, and each load machine has the payers of its own shards (`--split-by-shard`). That
spares each load machine a connection to every leader, so real callers would do worse. **Only the first rate below was held.** This is set E at `91294c2`.

| rate | instant | fast | safe | ping, p99 | CPU |
|---|---|---|---|---|---|
| 100,000 | 99.29%, 2.1, 4.7 | 99.49%, 5.3, 9.1 | 99.84%, 6.0, 14.7 | 4.6 | 50% |
| 200,000 | 98.63%, 2.4, 5.3 | 98.23%, 6.1, 10.8 | 99.69%, 6.8, 17.5 | 5.4 | 60% |
| 300,000 | 97.04%, 2.5, 6.8 | 95.28%, 6.6, 13.1 | 98.93%, 7.5, 20.2 | 7.2 | 65% |
| 500,000 | 88.20%, 2.8, 12.2 | 78.42%, 7.8, 20.9 | 91.51%, 9.3, 30.3 | 13.6 | 70% |
| 1,000,000 | 54.22%, 4.6, 37.1 | 31.09%, 12.8, 66.6 | 58.92%, 17.0, 93.2 | 31.0 | 78% |
| 2,000,000 | 11.94%, 22.3, 635 | 1.93%, 51.2, 717 | 10.87%, 73.2, 758 | 150 | 86% |

At 2,000,000/s only 86% of what was offered got through at all. 100,000/s was held in one of two such runs on set E. With every load machine sending to every shard, it was held in both runs on A and B, and in none of three on E and F.

At 500,000/s a machine's 68% (set F) is 23 in the replicas, 17 in the network's thread, 16 in kernel threads, mostly for 2,600 syncs a second,
and 8 in interrupts. It sends 12,000 packets a second. A leader waits for a core longer than it runs, and its machine loses more CPU to its
neighbours the busier it gets. [The journal](packets-and-rounds.md) has what was tried, and what is left to try.

### Eight shards, and one wallet

Eight shards on five machines are the same density. Five of set F, with no merchant, held 12,500, 25,000 and 37,500/s, and had 98.6% and 98.3% on time
at 62,500/s. That is 4,700/s a shard. With no merchant, 64 shards held 1,560/s each on set E, and missed 3,125/s on both E and F. Forty machines
nearly always include some slow ones, and each leader has 63 thin links where it had 7 busy ones.

On five other machines, at an earlier build, with every transfer going to **one wallet**: 16,000/s was nearly held (98.8%, 99.4%, 99.8%). 128,000/s was
carried with nothing downgraded, at p99s of 25, 35 and 84 ms, and 200,000/s with 0.3% downgraded.

## Failures at the peak

![The on-time share, second by second, through three failures](figures/failures.png)

Set E at `91294c2`. Each run's history went through `tollgate check`. The last column is the transfers that touched no failed leader's shard, by tier,
or else all transfers of the shards that did not stall.

| failure | its shards' longest stall, ms | reverted: count, value | the client knew within | others on time |
|---|---|---|---|---|
| a leader killed | 85 | none | | 99.09%, 99.19%, 99.72% |
| a leader paused | 372 | none | | 99.27%, 99.43%, 99.81% |
| a machine's power cut | 360, 404 | 9, 198 | 367 ms | 99.37% |
| a zone of 13 machines cut off | 20 shards 354-476, and **525, 542, 679, 1,004** | 42, 1,945 | 557 ms | 99.13% |
| a machine destroyed and replaced | 349 | none | | 99.47% |
| the merchant's leader killed, then no majority for 6 s | 6,139 | 1, 11 | 168 ms | 99.20%, 99.35%, 99.85% |
| a cascade: a leader cut from its followers, under a further 108,000/s | 295 | 7,226, 328,741 | 436 ms | 96.19%, 94.24%, 98.60% |

The merchant's backlog was gone within a second of the majority's return. In the cascade, the one machine that replayed
[the chains](../compare/cascade.py) could not keep up, so over half their payments came before their funding and were rejected, and the cascade was a quarter of
its intended size. Other traffic was 88-93% on time in each second of that load, before and after the cut, at much the same p99. The full size has been run [on one machine](drill-runs.md#cascade).

Stalls of 500 to 1,000 ms also occur in runs without any fault, which we put down to the network going dark, though no probe ran beside these.
Leaders [left slow machines](slow-machines.md) 4 to 21 times in a cluster's first minute, and a few times a minute after that.

## An hour

![Memory and p99 through the soak](figures/soak.png)

Eight shards on five machines, with the target's 625,000 wallets and 780 transfers a second each, on a build from just before `d64f6bd`. Snapshots, compaction
and a checkpoint a minute all ran. None of 22.5 million transfers was reverted or refused.

The largest replica moved between about 112 and 132 MiB throughout; the median crept from 98 to 105. The disks grew by 103 bytes a transfer a replica in an earlier soak.

For the first half hour 99.65% were on time, and a typical second's p99 was 10 to 12 ms. **For the second, 86% were, at up to 16 ms**, so the hour as a whole was not held
(91.9%, 96.0%, 99.7%). The change came as set E was started and loaded, and the soak's one load machine lost 7% of its CPU over the hour, against the replicas' 1%. So we
suspect the hosts, and have not shown it. An hour at `773d15e` was held throughout (99.54%, 99.80%, 99.84%), with 277 MiB.

## Work in the background

Each chore alone, on a shared machine: two shards of 625,000 wallets, `--rtt 2ms`, 24 s. A cell is how many turns of the two leaders'
loops took over 1 ms of CPU, then the longest in ms, before and after [the chores were sliced](background.md). The archive writes in all of them.

| a shard's rate | 780/s, before | after | 7,800/s, before | after |
|---|---|---|---|---|
| nothing else | 5, 1.8 | 3, 1.4 | 41, 4.5 | 79, 2.6 |
| a checkpoint every 11 s | 13, 7.1 | 1, 1.3 | 113, 9.5 | 23, 10.6 |
| a snapshot every few seconds | 1, 1.3 | 1, 1.2 | 17, 2.6 | 25, 2.8 |
| an empty replica catches up | 34, 5.1 | 0, 0.7 | 58, 6.4 | 0, 1.0 |
| a replica returns from a pause | 7, 1.8 | 2, 2.1 | 20, 10.3 | 1, 1.0 |

No chore now adds to the count of the first row, which is mostly the machine's other work: its load average was 7 to 27. These are
single runs, and the later build is also quicker for each transfer. At 780/s, catching up took the instant p99 from 3.4 to 5.1 ms
before, and now leaves it at 3.5; checkpoints and snapshots leave it at 3.3 to 3.4. At 7,800/s the percentiles followed the machine, and say nothing.

The 10.6 ms was a leader freeing its copy of the wallets. It no longer makes one at that rate unless a client asks for the
checkpoint, as an audit does. A replica that is itself catching up can have turns of up to 300 ms, which clients wait for only if the shard has no majority without it.

## Against earlier versions

The figures from [the earlier aims](#before-servers-were-shared) to here are all from `a3ffacb` or before. This is what the next fixes cost on one
quiet 32-core machine, in turns, with TLS, a million wallets and 10 s a run. CPU is that of all the cluster's processes.

| | `a3ffacb` | `102842e` |
|---|---|---|
| 8 shards of 5 at 50,000/s, `--rtt 1ms`: CPU for a transfer, µs | 149, 153, 142 | 154, 149, 146 |
| the same: the worst tier's share on time | 99.94%, 99.38%, 99.68% | 99.08%, 99.73%, 99.87% |
| one shard of 5, safe tier, offered 550,000/s: goodput | 380,000, 400,000, 385,000 | 333,000, 375,000, 402,000 |

So the cost at the target's rate is unchanged, and one overloaded shard does about 2% less by the medians, and 12% less in the worst pair. A build in between did 9% less.
By a profile, part of that is the keyed hash that [spreads wallets over pages](chosen-numbers.md).

`6724aa2` and `6b89533` in turns on set E, each from empty disks. A third run of the later build was lost to a late start. Cells are the shares on time, and the p99s.
The later build spaced its rounds 2 ms apart, where 1.6 ms ships. The two higher rates used `--split-by-shard`, and both builds missed their budgets there.

| | | instant | fast | safe |
|---|---|---|---|---|
| 50,000/s | before | 95.9, 98.3, 97.3%; 8.7, 5.9, 8.2 | 95.1, 98.2, 96.9%; 18, 12, 18 | 98.3, 99.6, 98.5%; 24, 17, 23 |
| | after | **99.0, 99.1%**; 5.0, 4.9 | **99.3, 99.2%**; 9.7, 9.8 | 99.7, 99.8%; 17, 16 |
| 200,000/s | before | 90.3, 94.8, 93.6%; 10, 7.5, 10 | 85.4, 92.0, 91.1%; 20, 15, 21 | 94.4, 97.8, 96.3%; 29, 23, 29 |
| | after | **97.3, 97.4%**; 6.3, 6.2 | **94.7, 94.1%**; 13, 13 | 98.9, 98.7%; 20, 21 |
| 500,000/s | before | 51, 58, 60%; 32, 31, 29 | 24, 32, 39%; 60, 58, 52 | 54, 60, 61%; 84, 79, 74 |
| | after | **84, 89%**; 16, 11 | **65, 75%**; 26, 20 | 85, 90%; 39, 30 |

Between them came fewer packets, a spare connection, leaders that leave slow machines, and quieter background work. The fast tier's p50 at the peak rose by 0.2 ms.

The first whole version, `6b3fa25`, and `1a996e7` in turns, on a quiet 32-core machine: `tollgate dev --shards 8 --secure`, 500,000 wallets, 6 s a run.
Shares on time in each of three runs.

| | | instant | fast | safe | onward spends |
|---|---|---|---|---|---|
| 50,000/s, `--rtt 1ms` | `6b3fa25` | 99.68, 99.76, 99.73 | 98.32, 97.82, 97.01 | 99.37, 99.11, 98.59 | 91.9, 92.0, 92.7 |
| | `1a996e7` | 99.98, 99.97, 99.98 | 99.52, 99.22, 99.89 | 99.99, 99.95, 100 | 100, 100, 99.98 |
| 6,250/s, `--rtt 30ms` | `6b3fa25` | 99.46, 99.91, 99.80 | 43.7, 43.1, 42.0 | 80.1, 76.2, 75.0 | 99.9, 99.7, 99.9 |
| | `1a996e7` | 99.69, 99.47, 99.74 | 99.68, 99.79, 99.82 | 100, 99.95, 100 | 99.7, 100, 99.9 |

That took 16% more CPU, for more rounds and for offers that do not wait.

## Five servers on one machine

These are 64 shards of 5 on five servers with three event loops each, on one quiet machine of 32 cores and one disk. They have TLS, an imitated round trip of 2 ms,
4 million wallets, and the merchant at 8,000 a second. Each commit ran three times for 4 s, in turns, with its own `bench` and its own defaults for `dev`.
A cell has the lowest and highest percentage on time. [`compare/climb.py`](../docs/bench.md) makes such runs.

| `wallet` mix | commit | instant | fast | safe | reads | declines | servers' CPU for a transfer | TCP segments for a transfer |
|---|---|---|---|---|---|---|---|---|
| 10,000/s | `d3b4137` | 99.9 | 99.9-100 | 100 | 99.9-100 | 92-96 | 610 µs | 9.5 |
| | `17adac3` | 96.4-100 | 98.5-99.9 | 99.9-100 | 98.7-100 | 95-98.7 | 1,140 µs | 20.6 |
| 25,000/s | `d3b4137` | 97.5-99.1 | 80-92 | 45-84 | 87-95 | 22-45 | 300 µs | 3.9 |
| | `17adac3` | 99.5-99.9 | 99.5-99.9 | 99.9-100 | 99.5-100 | 92-98.7 | 520 µs | 10.6 |
| 50,000/s | `d3b4137` | 42-82 | 0-14 | 16-21 | 3-32 | 0 | 190 µs | 1.8 |
| | `17adac3` | 99.6-99.9 | 99.5-99.8 | 99.6-100 | 99.6-99.9 | 87-93 | 290 µs | 6.2 |
| 100,000/s | `d3b4137` | 2-16 | 0 | 0-9 | 0 | 0 | 100 µs | 1.5 |
| | `17adac3` | 98.4-99.8 | 94.0-99.1 | 84.6-99.1 | 98.0-99.7 | 43-55 | 165 µs | 4.0 |

**No rate is held, because declines are late.** Offered 400,000 a second of this mix, the servers complete 360,000 to 375,000. `d3b4137` completes 111,000 to 180,000 of 200,000.
Offered 700,000 of the `brief` mix, they complete 683,000 to 694,000, with a p99 of at most 216 ms. `d3b4137` completes 335,000 to 345,000 of 350,000, with a p99 of up to 557 ms.
The aim of 1,000,000 is missed. [The journal](event-loops.md#the-roofline-and-what-is-left) has the profile.

The `national` mix was run in the same way, for 8 s. The lowest figures of `7cf1fac` are mostly from one run on a busy host.

| `national` mix | commit | instant | fast | safe | reads | declines | servers' CPU for a transfer | TCP segments for a transfer |
|---|---|---|---|---|---|---|---|---|
| 10,000/s | `d3b4137` | 99.5-99.8 | 97.1-99.6 | 93.8-99.7 | 97.7-99.7 | 44-84 | 630 µs | 12.3 |
| | `7cf1fac` | 98.0-99.8 | 98.7-99.8 | 99.7-99.9 | 99.1-99.8 | 86-96 | 1,230 µs | 23.7 |
| 50,000/s | `d3b4137` | 2-4 | 0 | 0 | 0 | 0 | 190 µs | 4.1 |
| | `7cf1fac` | 92.5-97.1 | 75-99.2 | 61-98.7 | 93.8-99.5 | 13-63 | 320 µs | 8.8 |

### Overload

The same cluster, at `7cf1fac` and with a million wallets, was offered three times its best rate for 4 s. That best is the median of three [smaller overloads](overload.md#what-it-gained-alone).
No request timed out. The aims are 80% of the best rate, and every class on time within a second. **Both are missed in at least two runs of three.**

| mix | best | offered | completed in each run | a refusal's median wait | on time again after |
|---|---|---|---|---|---|
| `brief` | 857,000/s | 2,760,000/s | 70%, 89%, 71% of the best | 41-53 ms | 1.2 s, 0.8 s, over 2 s |
| `wallet` | 544,000/s | 1,680,000/s | 61%, 82%, 57% | 74-112 ms | over 2 s, 1.6 s, over 2 s |

```sh
compare/overload.py --base 12000 --rates 2760000 -- --mix brief
```

## What the page of limits said of speed

Most of these are of commit `22038bf` or an earlier one.

- **The peak is missed, except with plain payments on quiet hosts.** On busy ones, ten shared servers have 91 to 95% of the worst tier on time, and 59 to 74% once there are reads, declines and payrolls.
  Forty machines were measured only on hosts too crowded to show 99%.
- **Salaries are late on forty machines**, with a median of 25 to 30 ms. We have not found why.
- **Across zones, a lost packet between two servers holds up all the shards that they share.** The worst tier has 94% on time there.
- **More event loops send more packets**, because fewer replicas share each. At 50,000/s, three loops send three times as many for a transfer as one.
- A shard's number decides its loop, whatever its load. Busy shards with neighbouring numbers share one core on each machine.
- **No rate above 50,000/s has been held by shared servers.** Forty machines carry 1,000,000/s with `--split-by-shard`, and most of it is late. A threefold burst and traffic that all crosses shards fall short of 99%.
- **Beyond 600 offers a second a shard, offers wait up to 100 ms.** An onward spend then takes half a round trip longer. If it comes through another
  process or gateway than its funding did, it waits for a roll call to fetch the offer, which takes one and a half round trips and up to 5 ms more.
- A leader that leaves a slow machine downgrades instant transfers for a moment, and may not go back for half an hour.
- The simulator has no spare connections, and its clients hurry no offers.
- **A read on a busy shard waits up to 2 ms** (`read_wait_us`), so that reads share the messages which prove that the leader still leads.
- HTTP costs a further round trip unless the gateway runs beside its callers, or they [follow its hints](../docs/api.md#the-quickest-gateway).
- When a zone was cut off, 320 processes took up to 590 ms to replace its leaders, against an aim of 500. Shared servers took 449 ms.
  Across zones a failover takes nearly 500 ms, and with loss often more. A network that goes dark for
  longer than the election timeout causes an election, and reverts, with no machine at fault.
- With a process for each replica, a transfer takes [about 9% more CPU](shared-server.md#what-a-set-of-one-pays) than it did before servers could be shared. About 4% has been won back since.
- On a machine with no CPU to spare, a killed server's ports [can stay open for hundreds of milliseconds](client-streams.md). Its shards then wait for the election timeout.
- One shard does [about 500,000/s](blocks.md#on-real-servers) with TLS, which fills its leader's one thread. On five real machines an earlier build sustained
  [0.8 to 1.4 times TigerBeetle's rate](../docs/comparisons.md#results), where the aim is 2.
- **A server takes about half a second to tell overload from a burst**, and serves all that it has queued by then. Each connection may always queue
  4 to 32 KiB, or about 55 to 450 transfers, the less the more are busy. So thousands of connections that all flood can still make each other wait for seconds.
- In a cascade of 100,000 reverts on 16 shards, other traffic's p99 still more than doubled in two runs of four. On real machines, other traffic
  was mostly late during a cascade of 30,000.
- An audit or a backup of a busy shard has its leader copy the wallets, and freeing them stops it for up to 10 ms. Compaction
  rewrites the index at least once, even if keys rise with time.
- At 7,800/s a shard, compaction made about 3% more transfers late while it ran. It has been slowed since, and not measured apart again on real machines.
- The only soak of shared servers ran at 15,000/s on five machines, and 84% of its worst tier was on time.

At the limit of 2,048 feeds, stalled readers of a gateway held up to 147 MB, for 30 s.

## A shared server beside a process for each replica

These are of commit `22038bf` or an earlier one.

| | shared server | a process for each replica |
|---|---|---|
| CPU for a transfer at 50,000/s on 64 shards, [with the machine's networking](../docs/performance.md) | 1,140 µs on forty machines, 420 on ten, and 230 on five | 1,260 to 1,380 µs on forty machines |
| on time in the worst tier, on the same forty crowded machines | 95 to 97% | 90 to 96% |
| the longest stall when a zone was lost | 449 ms | 590 ms |
| logs and syncs | one log, and one sync for all the shards that are writing | one of each for every replica |
| connections | one between any two [event loops](../docs/settings.md#a-servers-event-loops) of different servers, and one from a client to each loop | one for each pair of replicas that talk, and one from a client to each leader |
| a replica breaks an invariant, or its archive fails | it stops alone, and the server starts it again | its process ends, and `up` starts it again |
| the process is killed, or runs out of memory | every shard that it led has an election | one shard at most has an election |
| the log is damaged | all its replicas doubt their disks, and catch up from their peers | one replica does |

## Beside TigerBeetle

`b86fd7a` and TigerBeetle 0.18.2 took turns on a machine whose host took a tenth of its CPU even at rest. The third turn was stopped by hand, and Tollgate's search had no time to step up from its first, slow trial.
Tollgate sustained 232,000 and 234,000 a second, and TigerBeetle 102,000 and 98,000. At 50,000/s their p99s were 29 and 3.1 ms, and 200 and 55.
Each run's search has since started from a brief overload of its own.

Beside PostgreSQL, `1a996e7` was offered 250,000/s and completed 250,000, 250,000 and 224,000, with p99s of 48, 87 and 1,106 ms.

These are three runs in turns at `d3b4137`, on one machine with one disk, with five replicas on each side and a million accounts.

| | TigerBeetle 0.18.2 | Tollgate, one shard, safe |
|---|---|---|
| most transfers a second | 175,000 to 182,000 | 308,000 to 320,000, sustained in one run |
| p99 at 50,000/s, ms | 53 to 101 | 2.4 to 10.8 |

**On five real machines, Tollgate sustains about TigerBeetle's throughput, with a third of its median latency and a worse p99.** The aims of twice its throughput and a fifth of its p99 are missed.
These are three runs in turns at `f36725c`, on machines with four cores, with a million accounts. TigerBeetle is credited with its best pacing for each figure, and Tollgate only with rates at which it shed nothing.

| | TigerBeetle 0.17.8 | Tollgate, one shard, safe |
|---|---|---|
| most transfers a second, for 5 s | 218,000, 197,000, 203,000 | 296,000, 205,000, 164,000 |
| p50 at 50,000/s, ms | 15.9, 17.7, 17.7 | 5.6, 6.0, 5.7 |
| p99 at 50,000/s, ms | 61, 64, 77 | **95, 88, 109** |

Tollgate's run at 50,000/s came just after TigerBeetle had been stopped, and the echo beside it then had a p99 of over 40 ms too. Alone on the same machines, five runs had a p99 of 8 to 10 ms,
two of them just after a file of TigerBeetle's size was deleted. So something stalls the whole machine at that moment, and we have not found what. TigerBeetle's third run was stopped before its balances were checked.

An earlier comparison flattered Tollgate, since it counted rates at which Tollgate was shedding load. Each machine had
eight cores and a disk of its own, and two were losing a third or more of their CPU to their hosts. These are three runs in turns at `a3ffacb`:

| | TigerBeetle 0.17.8 | Tollgate, one shard |
|---|---|---|
| most transfers a second | 292,000, 201,000, 174,000 | 350,000, 467,000, 412,000 (overloaded, and shedding the rest) |
| p50 at 50,000/s, ms | 27, 29, 26 | 5.8, 6.2, 5.9 |
| p99 at 50,000/s, ms | 160, 168, 177 | 9, **86**, **88** |

We have not traced our slow tail in two of those runs. Everything below was measured on one machine, which flatters our p99. So did our
driver in all these tables: it let transfers gather for only 0.1 ms before it handed them to TigerBeetle. With 40 ms, TigerBeetle's p99 on one machine fell from 183 to 55 ms.
The driver now [tries several pacings](../docs/comparisons.md#how-each-is-driven).

Tollgate has become [quicker by half or more](one-shard.md#results) since the first comparison, which is further down. The latest was
at `26b64f9`, on an otherwise idle 32-core virtual machine with one disk. All three runs are shown.

| | transfers a second | p50, ms | p99, ms |
|---|---|---|---|
| TigerBeetle 0.17.8, at its best | 157,000, 115,000, 184,000 | 138, 200, 124 | 335, 425, 324 |
| Tollgate, offered 367,000/s | 310,000, 329,000, 312,000 (all fell behind, and shed the rest) | 164, 119, 165 | 261, 309, 342 |
| TigerBeetle, offered 50,000/s | | 46, 68, 53 | 196, 272, 211 |
| Tollgate, offered 50,000/s | | 1.8, 1.5, 1.7 | 5.7, 2.7, 2.9 |

The medians give 1.99 times its throughput, where the aim is 2. Best against best, it is 1.8 times.

Two more were made on a 32-core Intel virtual machine that **other work kept at a load of 16 to 21**, with both sides' data in memory. All runs are shown.

| | transfers a second | p50, ms | p99, ms |
|---|---|---|---|
| TigerBeetle 0.17.8, at its best | 153,000, 176,000, 149,000 | 127, 110, 153 | 315, 381, 304 |
| Tollgate at `7ae0fd5`, offered 335,000/s | 136,000, 303,000, 252,000 (all fell behind) | 199, 56, 178 | 449, 299, 375 |
| TigerBeetle, the second time | 127,000, 165,000, 182,000 | 160, 123, 114 | 379, 312, 302 |
| Tollgate at `307ccbd`, offered 350,000/s | 338,000 (it fell behind), 350,000, 310,000 (it fell behind) | 2.0, 1.5, 139 | 168, 42, 455 |
| TigerBeetle, offered 50,000/s, all six | | 43 to 126 | 175 to 763 |
| Tollgate, offered 50,000/s, all six | | 0.4 to 1.0 | 0.8 to 3.8 |

Those medians give 1.65 times its throughput the first time and 2.05 the second. So twice is within reach
and not established. Alone on an idle AMD machine, with TLS and a disk, Tollgate did 331,000, 369,000 and 370,000/s.

The first comparison was at `1a996e7`, on an otherwise idle 32-core AMD EPYC virtual machine with one disk. All three runs are shown.

| | transfers a second | p50, ms | p99, ms |
|---|---|---|---|
| TigerBeetle 0.17.8, at its best | 169,000, 175,000, 171,000 | 118, 115, 121 | 345, 309, 292 |
| Tollgate, offered 316,000/s | 281,000 (it fell behind), 305,000, 316,000 | 770, 41, 7.9 | 909, 217, 58 |
| TigerBeetle, offered 50,000/s | | 49, 46, 44 | 181, 178, 168 |
| Tollgate, offered 50,000/s | | 1.2, 0.9, 0.9 | 6.0, 3.2, 2.7 |

That was 1.8 times its throughput. With its data in memory instead,
TigerBeetle reached 214,000 to 262,000/s in short trials on a busy machine, so on a quicker disk the gap may close.

## Three builds of one shard

These took turns with TigerBeetle in [the comparison](../docs/comparisons.md).

| | thousands of transfers a second | p50 at 50,000/s, ms | p99 at 50,000/s, ms |
|---|---|---|---|
| `35f56a4` | 513, 522, 606 | 2.1, 1.8, 1.8 | 7.7, 3.0, 3.3 |
| `d3b4137` | 164, 154, 191 | 2.2, 2.1, 1.9 | 5.2, 6.0, 4.9 |
| the first version, `6b3fa25` | 108, 124, 124 | 1.7, 1.7, 1.5 | 5.8, 12, 7.4 |

## What the manual of `f6c168bc` reported

`d3b4137` was then the previous release. The manual now keeps only a summary of these tables.

### Five servers on one machine, at `f6c168bc`

These runs had 64 shards of five replicas on five servers, which shared 32 AMD EPYC cores and one disk with the load generator.
They had default settings, TLS, real syncs, an imitated round trip of 2 ms, 4 million wallets, and a merchant who receives 8,000 payments a second.
The first six rows are three runs of 6 s with `81ab7401`. The others are three runs of 8 s with `35f56a4`, which took turns with `d3b4137`. [`compare/climb.py`](../compare/climb.py) makes such runs.

| load | runs held, of 3 | worst class, % on time | the same for `d3b4137` | servers' CPU for a transfer, µs | TCP segments for a transfer |
|---|---|---|---|---|---|
| `wallet`, 50,000/s | 3 | 100, 99.6, 99.9 | 2, 2, 0 | 285-291 | 4.9 |
| `wallet`, 100,000/s | 3 | 99.7, 99.9, 100 | | 170-174 | 3.5-3.6 |
| `wallet`, 200,000/s | **0** | 35, 71, 48 | | 90-91 | 2.1-2.5 |
| `national`, 50,000/s | 3 | 99.9, 100, 100 | 0, 0, 0 | 341-343 | 7.8-7.9 |
| `national`, 100,000/s | **0** | 26, 54, 51 | | 178-179 | 4.5-4.8 |
| the same on 15 shards, with `TOLLGATE_LOOPS=3` | 3 | 99.6, 99.8, 99.3 | | 170-172 | 5.0 |
| `market`, 50,000/s | 3 | 99.6 or more | | 304-311 | 5.0-5.1 |
| replayed bursts, 25,000/s | **1 of 2** | 14, 99.2 | 31, 0 | | |
| `wallet` at 50,000/s, with: | | | | | |
| the merchant at 25,000/s | 3 | 99.9, 99.8, 99.9 | 6, 17, 0 | 274-279 | 4.7-4.8 |
| one payer at 10,000/s | 3 | 99.1, 99.9, 99.9 | 3, 7, 0 | 273-279 | 4.7-4.8 |
| a threefold burst of 5 s | **1** | 98.1, 99.7, 90 | 0, 0, 0 | | |
| 256 shards | **1** | 95, 99.9, 97 | 0, 0, 0 | 325-333 | 5.3-5.5 |
| 40 million wallets, for 120 s (`d3b4137`: 8 s) | 3 | 99.3, 99.5, 99.5 | 0, 0 | | |

The host took 79 s of CPU time from the replay that missed. At higher rates safe payments are the first to be late, because the event loop that leads the payroll's shard runs short of CPU.
The shared disk also stalls for 200 to 400 ms about twice a minute, which spoils a run this short. [The journal](shorter-waits.md) has the profile.

A process for each replica saturates this machine at 25,000 a second. Fast and safe payments are then **14% to 23% slower** than with `d3b4137`, and several times slower on a crowded host, for an unknown reason.

### Overload, at `f6c168bc`

The `brief` mix at 1,000,000 a second should have no refusal, and a p99 under 250 ms. Two runs of 8 s met that, with 166 and 109 ms. In a third the host took 156 s of CPU time, and **a third of the load was refused**.

Offered three times their best rate, the servers should keep 80% of it, refuse the rest at once, and be on time within a second of the end.
`compare/overload.py` offered that for 3 s. The first three runs in each cell are of `2a4df7b`, and the last two of `35f56a4`. In the fourth, the host took over 120 s of CPU time.

| mix | best rate, thousands/s | offered | completed | a refusal's median wait, ms | on time again after, s |
|---|---|---|---|---|---|
| `wallet` | 993 | 2,900 | **791**, 898, 908, **500**, 884 | 59, 29, 43, 725, 42 | **2.1**, 0.7, 0.7, **not in the run**, 0.5 |
| `brief` | about 1,450 | 4,500 | **1,128**, 1,436, 1,328, **581**, 1,354 | 46, 27, 29, 1,221, 31 | **2.5**, **1.1**, 0.8, **not in the run**, 0.8 |

With the `wallet` mix, 1% of refusals take 2 to 3 s.

### Very many wallets, at `f6c168bc`

`compare/size.py` ran each cluster three times with the `national` mix, without TLS, with four cores for each server, and with no setting changed but `--memory`.
[The journal](increments.md#figures) has the build and each run.

| | 62 million, on 8 shards of five | 500 million, on 64 shards of one |
|---|---|---|
| the machine | idle | busy with other work |
| a server's memory | 3.3 GiB | 25.6 GiB |
| a restart from a warm cache | 1.0-1.2 s | 9-14 s |
| a power cut | 5.9-6.5 s, on imitated disks of 125 MiB a second | 13-17 s, on a fast disk |
| the worst tier on time | 99.9% or more, at 12,500 a second | **76-95%**, at 20,000 a second |
| the p99 of the median second, and of the worst | 4 ms, and 5-6 ms | 16-25 ms, and 35-70 ms |

A first start of 256 shards takes 2.5 s. These operations depend on the history, and [the journal](backup.md) has their method and arithmetic:

| | 2 million events | 20 million | estimate for twelve weeks of the `national` target |
|---|---|---|---|
| adding to a backup | under 0.8 s | under 0.8 s | follows the new events |
| replacing a machine | 1.5-1.7 s | 10.2-10.3 s | 41 hours |
| restoring | 0.6-0.8 s | 4.3-5.3 s | 17 hours |

### Separate machines, at `f6c168bc`

**On separate machines, Tollgate has carried each rate below and held none.** Their hosts were crowded, and their network was a tunnel in user space, which is late under load.
So a plain UDP echo ran beside each load, to show what the network alone achieved. [Run it on your own machines](../docs/bench.md) before you judge Tollgate there.

`compare/machines.py` made these runs of 6 to 15 s, with `35f56a4` or builds just before it. They had 64 shards of five, TLS, and the `wallet` mix at 50,000 a second unless a row says otherwise.
Five servers had 8 cores each, and forty had 4. Between regions 30 ms apart, the budgets are 35, 70 and 140 ms. Cells are percentages on time.

| machines | runs | instant | fast | safe | reads | declines | echo |
|---|---|---|---|---|---|---|---|
| five, 2 ms apart, 0.1% loss | 3 | 51-73 | 36-52 | 22-32 | 48-64 | 51-65 | 70-86 |
| forty, with 40 million wallets | 1 | 82 | 85 | 34 | 86 | 5 | 86 |
| the same as 320 processes | 1 | 70 | 70 | 25 | 73 | 0 | 75 |
| five, `national` at 100,000/s | 1 | 9 | 0 | 1 | 2 | 0 | 59 |
| five in three regions, 0.1% loss | 3 | 70-78 | 60-66 | 69-80 | 71-72 | 94-98 | 78-90 |
| the runs there whose hosts were quiet, four of them without loss | 5 | 97.7-98.9 | 96.7-98.7 | 93.5-97.3 | 98.1-99.1 | 99.3-100 | 99.5-99.9 |
| forty in three regions, no loss | 1 | 91 | 95 | 92 | 96 | 93 | 93 |
| the same as 320 processes | 1 | 91 | 93 | 77 | 94 | 10 | 93 |

On forty machines, safe payments and declines can be far later than the network explains. A decline waits for the slowest machine, and takes up to five round trips if each replica has its own process.
There the 320 processes sent 12.3 packets for a transfer, against 13.2 to 13.4 for `d3b4137`.

Losing a region at the peak stalled no shard for more than 589 ms. After a power cut under load, five servers with 62 million wallets each and disks of 125 MiB a second served within 7.4 s, in one run of `47f5c87`.
[The journal](real-machines.md) has each run.

### One shard, at `f6c168bc`

Five replicas and the load generator shared an idle machine with 32 cores and one disk, with TLS and real syncs. The builds took turns for runs of 2 to 3 s, as in `compare/one_shard.py`.
The first three rates are what the shard completed while it was offered more.

| | `d3b4137` | `2a4ef85` | aim |
|---|---|---|---|
| safe transfers, thousands a second | 275, 396, 317 | 608, 781, 644 | |
| the same with random keys, after 110 million | | 449, 455, 468 | |
| instant transfers | 241, 259, 262 | **558, 547, 546** | 600 |
| instant transfers from one payer, of 300 offered | 289, 294, 230 | 300, 300, 300 | 300 |
| median wait of a lone safe transfer, ms | 0.99-1.40 | **1.19-1.45** | no longer than before |
| median wait of a lone balance read, ms | 0.57-0.82 | 0.52-0.60 | |

[The leader's thread is the limit](socket-thread.md). Splits, holds, assets and the other kinds of payment [add 4.1% to 4.6%](price-of-features.md) to its instructions for a plain transfer.
A million open holds take 240 to 280 MiB on each replica.

### The gateway, at `f6c168bc`

`compare/gateway.py` ran the builds in turns for 2 s, over TLS on loopback, against four shards of one replica with their data in memory. The gateway had its cores to itself.

| thousands of transfers a second | `d3b4137`, one core | `9a77dfa`, one core | aim | `9a77dfa`, four cores |
|---|---|---|---|---|
| HTTP/1.1 | 32, 35, 25 | 48, 48, 42 | 35 | 121, 142, 103 |
| HTTP/2 | 39, 42, 38 | **59**, 86, 60 | 60 | 242, 267, 228 |
| batches of 1,000 | 203, 208, 184 | **438**, 523, **458** | 500 | 887, 932, 801 |

HTTP adds 0.6 to 0.8 ms to an instant payment's p99 at 10,000 a second, which is one gateway's share of the target on five machines.
With all 50,000 through one gateway it adds **2.4 to 5.5 ms**, where the aim is 1 ms.

### The Python client, at `f6c168bc`

These are from one process of CPython 3.11 over TLS, in three runs of 1 to 2 s with `clients/python/bench.py`. The aim for threads and for tasks is 10,000 single calls a second.

| thousands of payments a second | `d3b4137`, instant | `9a77dfa`, instant | `9a77dfa`, safe |
|---|---|---|---|
| 1 thread | 0.8-0.9 | 2.1-2.4 | 0.9-1.0 |
| 16 threads | 0.5-0.6 | **6.2-7.1** | **5.4-6.0** |
| 1,000 tasks | | **9.5**-10.5 | **8.3-9.0** |
| batches of 5,000 | 33-34 | 55-61 | 40-50 |

A thread that computes in the same process slows the sixteen to about 1,000 a second.
