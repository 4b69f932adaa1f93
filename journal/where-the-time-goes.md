# Where the time goes

## The questions

One machine cannot answer these, since it has one disk, and its packets cost a fraction of what real ones do.

1. At the brief's full size, where does the time of each machine, and of each request, go?
2. Why were safe payments 34% on time on forty machines, and declines 5%, where the echo had 86%?
3. At what rate does that cluster break, and what breaks first?
4. What do ten servers of 8 cores make of the `national` mix at 100,000/s, with as many wallets as fit?

## The method

The build is `71587f67`, with marks on the way of one transfer in 64. [Their patch](patches/request-marks.patch) applies to `03131876`, and has `compare/legs.py`, which reads them. [`compare/machines.py`](../compare/machines.py) ran 64 shards of 5 on forty servers, with 40 million wallets, TLS and default settings.
Twelve more machines offered the `wallet` mix for 10 s at each rate. All had 4 virtual AMD EPYC cores. `bench` checked every read and decline, every touched balance and the audit, and found no violation at any rate.

**The hosts were crowded.** With Tollgate stopped, a bare echo took 2.8 ms at the median, and 83% came within 5 ms. The network is a tunnel in user space that runs on the machines' own cores, and processors differ by up to a factor of two.
Times that cross machines use clock offsets from the quickest of twelve round trips, so one direction may be off by a few tenths of a millisecond. Their sum is exact.
The echo's times are means of the load machines' percentiles, so one crowded machine raises them more than a request's.

## The table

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

`--shards auto` cannot know what a packet costs, and [on one machine](leader-per-loop.md) more loops are better. So we left it, and the manual says when to state fewer cores.

## Three regions with homes

Six servers of 8 cores had 12 shards, [homed](home-regions.md) in three regions 30 ms apart. Each of twelve load machines sent one shard's payments from its home, but salaries and onward spends came from everywhere. `21ada896` ran `wallet` at 50,000/s six times for 8 s, every second time without onward spends.

| | instant | fast | safe | declines | echo |
|---|---|---|---|---|---|
| median, ms | 2.5-2.7 | 36-37 | 104-106 | 72-73 | 30-33 |
| p99, ms | 32-762 | 60-795 | 141-786 | 91-827 | 38-147 |
| % within the budgets for that distance | 95.4-99.4 | 95.0-99.4 | 94.8-98.7 | 96.5-100 | 93.0-97.8 |

So the medians are those of one machine, plus a near round trip. **The aims of 99% under 5 and 40 ms were missed:** in the one run that we took apart, about 90% met each. Every run had a stall of 214 to 590 ms, and the idle echo was only 93.5% on time.
One server was on the longest leg of 79% of the slowest instant payments there, although its host took little time from it. We did not find the cause of those stalls, and lost no region.

## What stands in the way

| miss | the measurement that shows why |
|---|---|
| No class is 99% on time | With Tollgate stopped, the echo was 66% to 92% on time among forty servers |
| Declines | Beside the load, we sent one bare echo to each of the forty at once. In four runs the last came after 12.7, 17.2, 11.2 and 16.4 ms at the median, and the hub's poll took 12.1, 17.1, 12.0 and 15.1. **So the poll is at this network's limit**, which leaves no room in 20 ms for a client's round trip and a commit. In four more runs the sender was itself late. The hub's own hops add 5 to 9 ms. Only [not asking every shard](declining-at-once.md) avoids this |
| Salaries | Each way into their leader's machine takes 1 to 3 ms longer in a burst. [The ways that we tried to send fewer packets](queueing.md#what-did-not-help-the-payroll) each cost about what they saved |
| A safe median under 15 ms | Four round trips and two syncs take 12 ms on the idle network, and 16 at the echo's median beside the load |
| `national` on ten servers | On quiet hosts, the echo falls from 96% on time to 22% once a server sends 35,000 packets a second or more, with half of its cores idle. At 21,000 it has 88% to 93%. Fast payments then have only 12% to 36%, so **that gap is still ours**: their loop is about 70% busy, and a commit takes twice the echo's round trip |
| Opening wallets takes 20 to 30 times its limit | Each replica's loop spends about 3 µs on a wallet, so five replicas spend 15, and a server of 4 cores has one loop. No client waits for this, so we left it |

A batch of six runs, which varied the mix and three settings, was lost because its traces were too large to fetch. Later runs covered the settings. All runs together took 224 core-hours.
