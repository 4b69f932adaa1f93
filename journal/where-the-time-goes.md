# Where the time goes

## The questions

One machine cannot answer these, since it has one disk, and its packets cost a fraction of what real ones do.

1. At the brief's full size, where does the time of each machine, and of each request, go?
2. Why were safe payments 34% on time on forty machines, and declines 5%, where the echo had 86%?
3. At what rate does that cluster break, and what breaks first?
4. What do ten servers of 8 cores make of the `national` mix at 100,000/s, with as many wallets as fit?

## The method

The build is `71587f67`, with [marks](patches/request-marks.patch) on the way of one transfer in 64. [`compare/machines.py`](../compare/machines.py) ran 64 shards of 5 on forty servers, with 40 million wallets, TLS and default settings.
Twelve more machines offered the `wallet` mix for 10 s at each rate. All had 4 virtual AMD EPYC cores. `bench` checked every read and decline, every touched balance and the audit, and found no violation at any rate.

**The hosts were crowded.** With Tollgate stopped, a bare echo took 2.8 ms at the median, and 83% came within 5 ms. The network is a tunnel in user space that runs on the machines' own cores, and processors differ by up to a factor of two.
Times that cross machines use clock offsets from the quickest of twelve round trips, so one direction may be off by a few tenths of a millisecond. Their sum is exact.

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
- **Ordinary payments are as punctual as the echo.** That includes safe ones, at 71% against 73%.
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
