# Where the time goes

[The latest table](#the-latest-table) and [what stands in the way](#what-stands-in-the-way) are at the end. The sections before them are in the order of the runs.

## The questions

One machine cannot answer these, since it has one disk, and its packets cost a fraction of what real ones do.

1. At the brief's full size, where does the time of each machine, and of each request, go?
2. Why were safe payments 34% on time on forty machines, and declines 5%, where the echo had 86%?
3. At what rate does that cluster break, and what breaks first?
4. What do ten servers of 8 cores make of the `national` mix at 100,000/s, with as many wallets as fit?
5. Can the gap to the echo be closed there, whose are the stalls between regions, and does a cluster that has grown carry more?

## The method

The build is `71587f67`, with marks on the way of one transfer in 64. [Their patch](patches/request-marks.patch) applies to `03131876`, and has `compare/legs.py`, which reads them. [`compare/machines.py`](../compare/machines.py) ran 64 shards of 5 on forty servers, with 40 million wallets, TLS and default settings.
Twelve more machines offered the `wallet` mix for 10 s at each rate. All had 4 virtual AMD EPYC cores. `bench` checked every read and decline, every touched balance and the audit, and found no violation at any rate.

**The hosts were crowded.** With Tollgate stopped, a bare echo took 2.8 ms at the median, and 83% came within 5 ms. The network is a tunnel in user space that runs on the machines' own cores, and processors differ by up to a factor of two.
Times that cross machines use clock offsets from the quickest of twelve round trips, so one direction may be off by a few tenths of a millisecond. Their sum is exact.
The echo's times are means of the load machines' percentiles, so one crowded machine raises them more than a request's.

## The first table

This is the second of two runs at 50,000/s. The first was worse, and is [below](#more-load). The limit of a request is its round trips at the idle echo's 2.8 ms, and its syncs at the measured 0.36 ms.

| phase | the limit, and how it is counted | half were done | 90% | the last | why the last were last |
|---|---|---|---|---|---|
| start: a server runs its 8 replicas | about 0.01 s: a round trip and a sync for each | 0.32 s | 0.39 s | 0.59 s | A slower machine: its host took 1.5 cores in the next phase |
| start: a shard has a leader | 0.01 s more: two round trips and two syncs | 1.18 s | 1.22 s | 1.23 s | No tail. All wait on timers, and compute for a quarter of that time |
| a load machine has opened and funded its wallets | 0.75 s: 40 million at 3 µs, which is our estimate of the least for a transfer, on 160 cores | 22.5 s | 22.7 s | 22.9 s | No tail. Each server's one loop is on a core for 67% of the time, while 2.1 cores are idle |
| a load machine has ended 10 s of load, and checked it | 10 s, as offered | 10.56 s | 10.63 s | 10.86 s | A slower machine: its host took 0.85 cores |

| request | the limit | median | 90% | 99% | on time | why the slowest were slow |
|---|---|---|---|---|---|---|
| the echo, beside the load | 2.8 ms | 3.8 | | 18 | 73% | |
| instant | 2.8: one round trip | 3.8 | 9.7 | 26 | 68% | Slower machines. Two load machines that lost 0.85 and 1.2 cores held up 59% of the slowest tenth |
| fast | 6.0: two, and a sync | 8.4 | 17 | 37 | 67% | The same, and the hub's machine |
| safe across shards, but for salaries | 11.9: four, and two syncs | 16.8 | 29 | 82 | 71% | The hub's machine held up half of the slowest tenth |
| **salary** | 11.9 | **31.6** | 45 | 67 | **1%** | More work: the machine of the payroll's leader held up 83% of the slowest tenth |
| **decline** | 11.6: four, and a sync | **33.3** | 46 | 62 | **0.3%** | Waiting for others: each poll waits for the slowest of all machines |

The legs are medians in ms, with the mean of the slowest 1% in brackets. A leg to a leader ends when the turn that reads it begins.

| leg | instant | fast | other safe | salary | decline |
|---|---|---|---|---|---|
| in the load generator | 0.2 (4) | 0.2 (3) | 0.2 (0) | 0.2 (2) | 0.2 (1) |
| to the payer's leader | 1.5 (11) | 1.5 (10) | 1.5 (5) | **4.2** (7) | 1.5 (2) |
| until its round has left | | 0.4 (1) | 0.3 (1) | **1.4** (3) | **24.6** (64) |
| the commit | | 3.7 (20) | 3.8 (5) | **6.9** (21) | 3.6 (5) |
| the turn that sends the receipt | | | 0.4 (1) | **1.3** (4) | |
| to the payee's leader | | | 1.5 (49) | 2.0 (7) | |
| until its round has left | | | 0.5 (1) | 0.5 (9) | |
| the commit, and the turn that reports it | | | 4.1 (15) | 4.4 (34) | |
| back to the payer's leader | | | 1.3 (3) | **4.0** (4) | |
| the turn that answers | 0.2 (1) | 0.3 (1) | 0.2 (1) | **0.9** (2) | 0.3 (1) |
| to the client | 1.5 (21) | 1.5 (19) | 1.6 (3) | **2.5** (3) | 1.5 (2) |

A decline's 24.6 ms are its roll call: 4.4 to the hub, 1.9 until the next poll, **13.5 for the poll**, and 3.1 back.

| a server's mean, in cores of 4 | start | opening | 50,000/s | 800,000/s |
|---|---|---|---|---|
| computing: the loop, outside the kernel | 0.16 | 0.46 | 0.26 | 0.51 |
| sending and receiving: the loop, in the kernel | 0.15 | 0.21 | 0.19 | 0.23 |
| sending and receiving: the tunnel | 0.41 | 0.51 | **1.19** | 1.47 |
| on disk: the log, the archives and snapshots | 0.02 | 0.41 | 0.14 | 0.30 |
| taken by the host | 0.17 | 0.25 | 0.34 | 0.25 |
| idle | 2.89 | 2.10 | 1.90 | 1.48 |
| *share of the time that the disk is busy* | 3% | 21% | 30% | 25% |
| *share of the time that the loop waits for a core* | 9% | 7% | 19% | 23% |
| *thousands of packets sent a second* | 4.2 | 2.8 | 8.4 | 18.7 |

By the wall clock, the median loop at 50,000/s waits for input for 44% of its time, reads for 10%, gives turns for 21%, hands writes to the log for 3%, and sends for 22%.
A loop without a leader waits for its own syncs for up to half of the time.

## What it shows

- **Machines mostly wait for packets, and pay for packets.** A transfer takes 450 µs of our CPU time and 950 of the tunnel's. Sixteen times the load takes only twice as much. The disk is a tenth of a commit.
- **Ordinary payments are within 2 to 6 points of the echo.** That includes safe ones, at 71% against 73%, although that is a sample of only 100.
- **Safe payments are late because two thirds of them are salaries.** A salary takes 15 ms longer. Nearly all of that is spent at one machine, and 9 ms in getting *into* it, three times. In a burst it takes 20,000 requests a second from twelve machines, and trades receipts and reports with thirty others.
- **A decline waits for the slowest leader of all.** The hub also sends twice the packets of any other server, which makes its own shards late: their instant median was 9.3 ms.

## More load

| offered a second | instant | fast | safe | declines | echo | on time: instant, safe, echo | what gives way |
|---|---|---|---|---|---|---|---|
| 50,000, the first run | 4.7/70 | 9.7/96 | 27/139 | 44/244 | 6.1/37 | 53, 23, 56 | Five servers and three load machines lost over a core each |
| 50,000 | 3.7/25 | 8.4/34 | 29/70 | 34/72 | 3.8/18 | 68, 25, 73 | |
| 100,000 | 7.0/41 | 13/76 | 49/118 | 56/291 | 5.7/28 | 22, 17, 41 | The tunnel: a load machine sends 20,000 packets a second |
| 200,000 | 12/51 | 20/62 | 52/102 | 54/109 | 11/31 | 2, 9, 7 | |
| 400,000 | 22/55 | 34/74 | 82/174 | 79/164 | 18/40 | 0, 0, 0 | The payroll's loop is saturated in its bursts |
| 800,000 | 29/255 | 48/285 | 216/713 | 145/418 | 21/122 | 0, 0, 0 | **It breaks:** 0.5% are refused. Salaries queue for 175 ms, and the median loop is idle for 5% of its time |

Cells are the median and p99 in ms. The cluster carried every lower rate without a refusal or a timeout. At 800,000/s the one loop of each server is the limit, with 1.5 cores idle beside it.

## The table again

Two changes followed: [clients space their writes by the delay in the queues](queueing.md), and [a late packet no longer counts as lost](queueing.md#late-packets-were-taken-for-lost-ones). The new build is `21ada896`, which has other work too.
It had the marks and no link-time optimisation, and the old one had both. They took turns on forty other servers at full size. **These hosts were more crowded, and the runs show neither a gain nor a loss.**

| median in ms, and % on time | instant | fast | salary | other safe | decline | echo | cores taken from a server: mean, most |
|---|---|---|---|---|---|---|---|
| old | 3.7, 65 | 8.1, 66 | 23, 24 | 18, 61 | 29, 12 | 69 | 0.4, 1.7 |
| new | 3.8, 63 | 8.9, 59 | 27, 9 | 19, 57 | 33, 7 | 65 | 0.6, 2.0 |
| old | 5.3, 47 | 12.0, 37 | 37, 4 | 26, 26 | 49, 0 | 55 | 0.7, 1.8 |
| new | 5.5, 46 | 12.4, 36 | 31, 6 | 29, 28 | 43, 0 | 51 | 0.8, 2.3 |
| old | 3.7, 65 | 8.4, 62 | 40, 1 | 20, 52 | 40, 0 | 71 | 0.5, 1.8 |
| new | 5.0, 50 | 10.8, 47 | **78**, 0 | 22, 42 | 49, 0 | 53 | 0.7, 2.0 |

In the last run, the payroll's leader was on the worst machine of all, whose echo was 13% on time. The new build sent 6% fewer packets in each pair. This is its first run:

| | the limit | half | 90% | the last, or 99% | why the last were last |
|---|---|---|---|---|---|
| a server runs its replicas | 0.01 s | 0.23 s | 0.28 s | 0.81 s | One slower machine |
| a shard has a leader | 0.02 s | 1.6 s | 2.0 s | 2.1 s | Waiting for timers and each other |
| a load machine has opened its wallets | 0.75 s | 18.3 s | 19.3 s | 19.7 s | A slower machine, which lost 1.9 cores |
| it has ended and checked its load | 10 s | 10.8 s | 11.2 s | 11.4 s | The same machine |
| an instant payment | 2.9 ms | 3.9 | 28 | 80 | Two load machines that lost 2 cores each held up 75% of the slowest tenth |
| a fast one | 6.1 | 8.9 | 32 | 82 | The same |
| a safe one across shards | 12.3 | 19 | 34 | 66 | Load machines too |
| a salary | 12.3 | 27 | 54 | 112 | More work: its leader's machine held up 79% |
| a decline | 11.9 | 33 | 72 | 155 | Waiting for others: its poll took 15 ms |

Under that load a server spent 0.29 cores on computing, 0.18 on its sockets, 1.05 on the tunnel and 0.16 on the disk. The host took 0.58, and 1.82 were idle.

The release build of `2a2afc24` then carried 50,000, 200,000 and 400,000 a second without a refusal, and refused 0.2% of 800,000. In one more run at 50,000/s, `tollgate check` accepted the history of each load machine. The echo was only 41% to 46% on time at that rate.

## The national target

Ten servers of 8 cores took the `national` mix at 100,000/s from twelve load machines of 4 cores. `--shards auto` gives them 30 shards and three loops each. The hosts were quiet, and mostly took under 0.1 cores from a server.

**500 million wallets fit.** `6d5b9298` opened and funded them in 376 s, against a limit of 19 s. Half of the load machines were done after 374 s, so there was no tail. At 392 million, a server had 15 GB on its disk and as much in memory, with `--memory 26GiB`.
It then carried the load for 10 s with no refusal, timeout or violation. It was about as late as with a million wallets, which the other rows have. Those ran for 8 s each, in turns.

| median in ms | instant | fast | safe | decline | the echo, % on time | thousands of packets a second from the median server |
|---|---|---|---|---|---|---|
| 30 shards, 500 million wallets | 9.3 | 24 | 56 | 92 | 22 | 35 |
| 30 shards, `6d5b9298` | 10.6, 9.8 | 28, 27 | 68, 75 | 122, 107 | 5, 8 | 46, 44 |
| 30 shards, `21ada896` | 8.7, 8.5 | 21, 20 | 46, 47 | 58, 71 | 20, 28 | 42, 42 |
| 10 shards, `6d5b9298` | 5.4, 5.5, 5.4 | 13.9, 14.0, 13.4 | 32, 31, 30 | 26, 27, 25 | 70, 68, 74 | 22, 23, 23 |
| 10 shards, `21ada896` | 5.2, 4.9, 4.7 | 12.2, 11.6, 10.7 | 27, 25, 23 | 22, 21, 20 | 91, 88, 93 | 20, 21, 22 |

**Here the layout halves the times, and the code takes off another 15% to 37% of a safe payment's.** With three loops, each load machine has connections to thirty, and few requests share a packet. The loops were then idle for a third to a half of their time.
`--split-by-shard` helps for the same reason. In single runs of `71587f67` on crowded hosts, it took a safe payment from 50 to 34 ms on 30 shards, and from 46 to 22 ms on 10.

`--shards auto` cannot know what a packet costs, and [on one machine](leader-per-loop.md) more loops are better. So we left it at first. It [now plans one loop for eight cores](queueing.md#one-loop-for-eight-cores).

## Three regions with homes

Six servers of 8 cores had 12 shards, [homed](home-regions.md) in three regions 30 ms apart. Each of twelve load machines sent one shard's payments from its home, but salaries and onward spends came from everywhere. `21ada896` ran `wallet` at 50,000/s six times for 8 s, every second time without onward spends.

| | instant | fast | safe | declines | echo |
|---|---|---|---|---|---|
| median, ms | 2.5-2.7 | 36-37 | 104-106 | 72-73 | 30-33 |
| p99, ms | 32-762 | 60-795 | 141-786 | 91-827 | 38-147 |
| % within the budgets for that distance | 95.4-99.4 | 95.0-99.4 | 94.8-98.7 | 96.5-100 | 93.0-97.8 |

So the medians are those of one machine, plus a near round trip. **The aims of 99% under 5 and 40 ms were missed:** in the one run that we took apart, about 90% met each. Every run had a stall of 214 to 590 ms, and the idle echo was only 93.5% on time.
One server was on the longest leg of 79% of the slowest instant payments there, although its host took little time from it. We lost no region.

### Whose the stalls are

Nine more runs of 8 to 20 s had marks, timed echoes, and a watch for pauses on every machine. The build was about `295bb69d`. Instant and fast payments and reads were 99.2% to 99.9% on time in seven, and safe ones 96% to 98%. The other two had 95% to 99%, and 81% and 94%, while a host took up to 4.9 cores from a server.

- **The real stalls are ours: they are leader moves.** With one exception, each half second in which some leg of a request took over 110 ms was beside a move by the balancer. The exception had late echoes from the same machine. Such a leg took 145 to 286 ms, although both leaders were in one region. A handover needs several round trips between regions, one after the other.
- **We left that.** A move delays one shard once. In the three longest runs, the leaders had already left a server whose echo was 44% to 64% on time, and instant payments had 99.7%. But the two worst runs had five moves between two crowded servers, and one undid another.
- **About 200 ms is probably the measure itself.** Four runs had no move and no such leg, and `bench` still reported 199 to 223 ms. It counts an instant onward spend as waiting for its own shard alone, and with `--split-by-shard` a load machine sends other shards little else. We left it, since the drills are judged by the same measure.

## A cluster that grows

`compare/machines.py --grow` took 5 shards on five servers of 8 cores to 20 on ten, with `c7ade73d` and 4 million wallets. Each rate of `wallet` lasted 5 s. The first of five runs had 10 million wallets, 6 s and no 300,000. No rate was held on either side, and nor did the echo hold.

| offered a second | refused before, in five runs | instant median, ms | refused after, in one run | instant median |
|---|---|---|---|---|
| 200,000 | none, but 0.6% in the first | 5.5-9.0 | none | 6.5 |
| 300,000 | 0.9%-10% | 6-21 | none | 7.2 |
| 400,000 | 10%-24% | 5-30 | none | 8.2 |
| 600,000 | 28%-42% | 10-59 | none | 7.6 |

**So it carries at least three times as much.** Under 50,000/s, both doublings took 4.5 to 6.7 s. With `expand` it was 107 to 130 s, at a `copy_mib_per_s` of 64 or 128. Two loads were scored through it, of 40 and 110 s. Nothing was refused, timed out or reverted, and the longest stalls were 0.7 and 1.3 s.

Only the fifth run got to its end. In the first, the default of 8 MiB/s had made 28 of 50 moves after four minutes, and we stopped it. In the second, our script had not opened the wallets that `bench` needs for more shards.
In the third it opened them too early, while three load machines were still checking. That set-up empties some wallets and funds another, and those machines reported exactly such balances as violations. The fourth found [bug 520](bugs/bug-520-a-probe-closed-behind-its-stream.md).

## The latest table

Two more changes followed: [servers space their writes to each other, and a loop with spare cores makes haste](queueing.md#between-servers). The old build is the release build of `c7ade73d`. The new one is `38c5ba72`, with the marks and no link-time optimisation.
They took turns on forty servers at full size, as in [the method](#the-method). **The hosts were the most crowded yet**, and the idle echo was 63% to 90% on time.

| median in ms, and % on time | instant | fast | safe | decline | echo | with a server killed: longest stall, and reverts |
|---|---|---|---|---|---|---|
| old | 4.1, 59 | 9.3, 56 | 26, 28 | 35, 1 | 60 | 273 ms, 0 |
| new | 3.2, 68 | 7.4, 68 | 20, 51 | 30, 7 | 67 | 423 ms, 0 |
| old | 4.5, 55 | 9.4, 54 | 24, 33 | 35, 5 | 56 | 374 ms, 2 |
| new | 5.4, 47 | 11.5, 43 | 27, 31 | 44, 1 | 50 | 320 ms, 3 |
| old | 5.4, 47 | 12.0, 39 | 29, 22 | 42, 1 | 52 | 171 ms, 0 |
| new | 5.5, 46 | 11.1, 44 | 27, 27 | 63, 0 | 48 | 473 ms, 4 |

The hosts differ by more than the builds, so only [the runs that switch every half second](queueing.md#between-servers) show the gain. Against its own echo, a safe payment was 16 to 21 points lower, and 23 to 32 before. Declines were slower in two pairs.
Each kill was in a further load of 10 s, and nothing was refused or timed out. The new build's stall was the longer in two pairs. Without a kill, the longest was 101 to 564 ms, so these runs cannot tell the builds apart.

This is the new build's first run, which was its best. A round trip is counted as 2.2 ms, the least median that the idle echo had, and a sync as 0.28.

| | the limit | half | 90% | the last, or 99% | why the last were last |
|---|---|---|---|---|---|
| a server runs its replicas | 0.01 s | 0.25 s | 0.46 s | 0.71 s | A slower machine, which lost 2.1 cores |
| a shard has a leader | 0.02 s | 2.1 s | 2.3 s | 2.3 s | Waiting for timers and each other |
| a load machine has opened its wallets | 0.75 s | 22.9 s | 23.4 s | 24.0 s | A slower machine, which lost 2.1 cores |
| it has ended and checked its load | 10 s | 10.6 s | 10.8 s | 10.8 s | No tail |
| an instant payment | 2.2 ms | 3.2 | 11.5 | 27 | Slower machines: three load machines that lost 1.1 to 1.6 cores held up 83% of the slowest tenth |
| a fast one | 4.7 | 7.5 | 18 | 38 | The same |
| a safe one across shards | 9.4 | 15.3 | 29 | 56 | The same, and the merchant's machine |
| a salary | 9.4 | 22 | 35 | 49 | More work: its leader's machine held up 76% |
| a decline | 9.1 | 30 | 48 | 78 | Waiting for others: its poll took 13.5 ms |

| a server's mean, in cores of 4 | start | opening | 50,000/s |
|---|---|---|---|
| computing: the loop, outside the kernel | 0.21 | 0.52 | 0.33 |
| the loop, in the kernel: its sockets, and spinning | 0.18 | 0.21 | 0.51 |
| sending and receiving: the tunnel | 0.41 | 0.35 | 0.76 |
| on disk: the log, the archives and snapshots | 0 | 0.32 | 0.11 |
| taken by the host | 0.40 | 0.41 | 0.46 |
| idle | 2.67 | 2.07 | 1.55 |

The kernel's workers take the rest. By the wall clock, the median loop waits for input for 53% of its time, reads for 8%, gives turns for 20%, and sends for 17%.

The release build of `b3614fc5` then had these single runs. `tollgate check` accepted each load machine's history of the first, and of a load with a kill, whose stall was 298 ms. A kill at 200,000/s stalled a shard for 369 ms. It opened the wallets in 17 to 18 s, and the old build in 19 to 24.

| offered a second | instant | fast | safe | declines | on time: instant, safe, echo | refused |
|---|---|---|---|---|---|---|
| 50,000 | 6.1/53 | 12/63 | 43/113 | 50/122 | 41, 17, 43 | none |
| 50,000, with `--split-by-shard` | 3.5/46 | 8.3/54 | 25/70 | 31/85 | 64, 30, 67 | none |
| 200,000 | 7.6/213 | 16/232 | 59/336 | 60/291 | 27, 14, 42 | none |
| 400,000 | 13/216 | 24/240 | 112/465 | 67/287 | 3, 6, 12 | 0.01% |
| 800,000 | 22/139 | 40/178 | 212/852 | 111/285 | 0, 0, 1 | 1% |

Ten other servers ran `national` at 100,000/s on 10 shards, in turns and on worse hosts still. The new build there is the release build of `295bb69d`.

| three runs each, medians in ms | instant | fast | safe | echo | on time: fast, echo | refused |
|---|---|---|---|---|---|---|
| old | 7.8, 10.9, 8.3 | 17, 27, 21 | 30, 44, 38 | 6.0, 7.3, 6.4 | 3-10, 37-49 | 0, 0, 7,561 |
| new | 7.2, 7.6, 7.3 | 17, 17, 18 | 30, 29, 30 | 6.0, 6.8, 5.7 | 10-17, 43-51 | 0, 0, 45 |
| old with its default of 30 shards, one run | 16.4 | 46 | 95 | 13.0 | 0, 8 | 30,419 |

## What stands in the way

Where the echo is itself late, the aims are an instant median within 0.7 ms of the echo's, a safe median under 15 ms, and no class over five points below the echo. **On forty servers, instant and fast payments and reads about meet theirs, and safe ones and declines do not. Under `national` none does.**

| miss | the measurement that shows why |
|---|---|
| No class is 99% on time | With Tollgate stopped, the echo was 63% to 92% on time among forty servers |
| Declines | Beside the load, we sent one bare echo to each of the forty at once. In four runs the last came after 12.7, 17.2, 11.2 and 16.4 ms at the median, and the hub's poll took 12.1, 17.1, 12.0 and 15.1. **So the poll is at this network's limit**, which leaves no room in 20 ms for a client's round trip and a commit. In four more runs the sender was itself late. Only [not asking every shard](declining-at-once.md) avoids this. In two pairs of runs with a million wallets, [notices](notices.md) took a decline from 46 and 36 ms to 10 and 11, and from 0-2% on time to 73-80%. Instant and fast payments stayed as near the echo as before, but those were not sent over HTTP |
| Salaries | Their three ways into their leader's machine take 3.4, 4.2 and 2.4 ms in a burst, against 1.3, 3.1 and 1.0 for another safe payment. That loop still waits for 44% of its busiest quarter, so the queue is in the network. Haste took off 11% to 16%. [Sending fewer packets](queueing.md#what-did-not-help-the-payroll) cost about what it saved, and a relay through the followers is not built |
| A safe median under 15 ms | An ordinary one took 15.3 ms in the best run, of which 12.7 were in its six legs across the network, commits included. The other runs had 20 and 28 |
| `national` on ten servers | On quieter hosts, with an echo of 2.5 ms, the fit of the switched runs gives medians of about 3.8, 9.1 and 20 ms. So an instant payment is 1.3 ms above the echo, and **that gap is still ours**: by arithmetic, about 0.7 of it is the wait for a client's next write. Shorter gaps took off 3% at most, and raised the echo by 3% to 7%. A follower adds 0.45 ms and its sync to a commit. [Every switch that made the loop quicker](queueing.md#between-servers) also made more packets |
| Opening wallets takes 20 to 30 times its limit | Each replica's loop spends about 3 µs on a wallet, so five replicas spend 15, and a server of 4 cores has one loop. No client waits for this, so we left it |

About one check of a socket in a hundred took its path for lossy in the worst runs, although we dropped no packet. Forbidding BBR on such short paths changed nothing that we could measure.

A batch of six runs, which varied the mix and three settings, was lost because its traces were too large to fetch. Later runs covered the settings. The runs up to the first in three regions took 224 core-hours, and the later ones 238.
