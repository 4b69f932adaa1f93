# What real machines show

Event loops, the echo barrier and everything built since have run only as processes of one machine, with an imitated round trip.
That machine loses no packet, has one disk and one page cache, and cannot lose power. So these questions need real machines.

## The questions

1. In three regions 30 ms apart, is every class 99% on time against the budgets for that distance, with no loss and with 0.1% lost each way?
   An earlier build had 94% with that loss. Does losing a region at the peak stall no shard for over a second?
2. Does the first target hold on shared servers: 50,000 a second of the `wallet` mix, 40 million wallets, 64 shards of 5, TLS and a round trip of 2 ms, and then with loss?
3. How few machines of 8 cores hold the `national` mix at 100,000 a second?
4. With 62 million wallets on each server, does a cluster serve within 10 s after every machine has lost power, on disks of 125 MiB/s?
5. If time is left: does the first target hold on forty machines of 4 cores, also as 320 processes?

The smallest cluster that answers the first four is five servers of 8 cores, and a load machine in each region. It grows only if five miss.

### The second visit

6. Which saving makes a real network punctual: fewer loops, spaced writes, or spaced turns, which also save syncs? Five servers decide that, near and far.
7. With the winner, and in turns with `b86fd7a2`: questions 1, 2, 3 and 5 again. The cluster grows only while more machines could change an answer.
8. Does the checker accept the whole history of clients while machines and regions fail?

## The answers

| question | answer |
|---|---|
| Three regions, 99% on time | **Missed.** The worst class had 62% to 66%, and 50% to 56% with loss. The echo had only 82% to 89% |
| A lost region stalls no shard for over a second | **Met**: 536, 635 and 741 ms |
| The first target | **Missed** on five servers, whose idle network was itself late. It was not run with loss |
| The `national` mix at 100,000/s | Five servers carry it and refuse nothing, but almost nothing is on time. **How many hold it is still unknown** |
| A power cut with 62 million wallets | **Met**: 7.4 s under load, and 5.6 s at rest with 59 million |
| Forty machines | Not run |

No run that reached its check found a violation. Eighteen did, and [our script](#what-went-wrong-in-the-test) destroyed a nineteenth.

## The method

The commit is `47f5c879`. It lacks that day's last changes, among them the division of cores in `fc337d00`.
Five servers and three load machines were virtual, with 8 AMD EPYC cores each. The three regions had two, two and one of the servers, and one load machine each.
Unless it says otherwise, a run had 64 shards of 5, TLS, default settings and so four loops, and the `wallet` mix at 50,000/s over **4 million wallets**, with a fresh seed.
It was scored for 10 s after 3 s of warm-up, and the three parts were merged. `bench` checked each read and decline as it ran, and at the end every touched balance and the audit. No run gave a full history to `tollgate check`.

**The hosts were crowded.** With Tollgate stopped and no delay added, only 88% to 89% of echoes came within 5 ms, with medians of 1.9 to 2.5 ms. By [our own rule](../docs/bench.md#the-network-alone), the near runs therefore say nothing about punctuality.
At 30 ms the idle echo was 100% on time in its one run, so those runs count. In most runs the hypervisor took 0.5 to 2 cores from the worst server. One lost 4.4, and we replaced it after the first three runs.
The network is a tunnel in user space, which uses the machines' own cores, so a packet costs more than on a real one. Processors differ between such machines by up to a factor of two.

## Three regions

The budgets are 35, 70 and 140 ms. Each row is one run, in percent on time. Dependent spends had 99.7% or more in all but the last two rows.

| | instant | fast | safe | reads | declines | echo |
|---|---|---|---|---|---|---|
| no loss | 76.6 | 67.1 | 65.9 | 72.0 | 98.8 | 81.9 |
| | 80.0 | 72.0 | 62.5 | 75.7 | 96.1 | 85.6 |
| | 84.7 | 80.5 | 65.9 | 82.5 | 98.6 | 89.4 |
| 0.1% lost each way between regions | 81.3 | 70.1 | 56.2 | 76.6 | 88.5 | 84.3 |
| | 81.9 | 72.2 | 53.3 | 78.2 | 88.5 | 83.7 |
| | 82.4 | 71.2 | 50.1 | 77.8 | 86.0 | 83.4 |
| no loss, 10,000/s | 93.1 | 96.3 | 94.3 | 96.8 | 99.3 | 92.7 |
| no loss, 40 million wallets, a server that lost 2.7 cores | 81.5 | 77.0 | 65.8 | 79.6 | 82.3 | 79.8 |
| the same with one loop, while it lost 4.4 | 64.3 | 44.5 | 43.4 | 59.7 | 62.2 | 80.4 |

The runs with loss followed those without, and did not alternate with them.

**Our packets make the network late.** A server sent 66,000 to 117,000 TCP segments a second, and the echo fell from 100% to 82-89%. An instant payment has 5 ms to spare, and a fast one or a read has 5 for each of two round trips.
The servers were not short of cores: Tollgate took 1.8 to 2.8, and the whole machine 3.1 to 4.8. **The packets hardly follow the work.** At a fifth of the rate a server still sent 44,000 to 79,000.

**A salary has little slack.** From another region it takes four round trips, or 120 of its 140 ms. Safe payments were 88% to 94% on time from one region, and 49% to 52% from the other two.
The first region had the server at which safe payments took 101 ms on average, against 53 to 62 elsewhere, so we take that for the employer's leader. It was also the server that lost the most CPU time.

**Loss shrinks the congestion window.** We had blamed only the wait for each repair. But TCP counts its window in segments, however small they are. At a loss of 0.1% the usual estimate, 1.22/√p, allows 39 in a round trip, or 1,300 a second.
We sampled the busy connections between regions with `ss` once in each of the six runs:

| | no loss | with loss |
|---|---|---|
| the median window, in segments | 126, 126, 135 | 33, 33, 34 |
| connections with data that the kernel had not sent | 0 of 43, 48 and 45 | 11 of 46, 7 of 45, 10 of 45 |
| roll calls of a server that had to ask some shard directly | 5 to 95 | 141 to 710 |

That limit would hold on a real network too. Loss cost safe payments and declines about ten points each. We did not separate the window's share of that from the repairs'.

### A region is lost

A region's servers were cut off from all other machines for 6 to 10 s and then joined again, at 50,000/s and with the loss. Its load machine went on sending to the others. Nothing was refused or timed out.

| servers cut off | longest stall of any shard | instant payments reverted, and their value |
|---|---|---|
| two | 741 ms | 199, 9,691 |
| the other two | 635 ms | 67, 3,185 |
| one | 536 ms | 34, 1,711 |

## The two targets

No delay was added, since the round trip was about 2 ms already. Each row is one run, of 8 s except for the first. Segments and CPU are the five servers', for one transfer.

| | instant | fast | safe | reads | declines | echo | segments | CPU, µs |
|---|---|---|---|---|---|---|---|---|
| `wallet`, 40 million wallets | 13.5 | 1.9 | 13.1 | 3.7 | 1.5 | 30.1 | 7.7 | 239 |
| `wallet` | 38.7 | 23.0 | 19.0 | 25.0 | 21.0 | 47.6 | 9.9 | 219 |
| `wallet`, with `TOLLGATE_LOOPS=1` | 55.6 | 41.5 | 24.3 | 58.5 | 69.3 | 81.8 | 5.3 | 121 |
| `national` at 100,000/s | 1.1 | 0.0 | 0.1 | 0.1 | 0.0 | 3.3 | 6.4 | 155 |

**Late requests waited for the network.** In the second row, a leader answered an instant payment in 0.9 to 1.3 ms on average, while the echo's median doubled from 2 to 4 ms on two load machines, and from 4 to 8 on the third.
Under the `national` mix the echo's median was 12 to 14 ms, and an instant payment's 14.5. A server then sent 100,000 to 164,000 segments a second, and 4.3 to 5.5 of its 8 cores were busy. Nothing timed out, and no shard stalled for more than 164 ms.

**One loop nearly halved the packets and the CPU time**, here and across regions. That is two pairs of runs, and only this one was more punctual, since the host spoiled the other. The loop took 0.8 to 0.9 of a core, so it has no room for a burst. The default is unchanged.

We did not grow to ten servers. No number of them could show 99% on a network that is 88% on time when idle, and time was short.

## A power cut

Each of five servers held all 8 shards, with `--memory 8GiB` and a disk capped at 125 MiB/s. The wallets were funded through the cluster. The cut killed every server at once and dropped its unsynced writes.
The kernels did not reboot, so we then removed the marks and emptied the page caches. The time runs from `tollgate up` until a client has opened a wallet on each shard, and includes no boot.

| | first shard | last shard | MiB that a server read |
|---|---|---|---|
| 59.3 million wallets, at rest | 5.4 s | 5.6 s | 531 to 693 |
| 62 million, under the `national` mix at 12,500/s | 6.9 s | 7.4 s | 435 to 558 |

Reading takes 3.5 to 5.5 s of that at the disk's limit. In the second run clients saw 13.4 s without service, of which we took about 6 to start the servers.
Six instant payments were reverted, and 35,303 transfers passed their deadline and were resolved afterwards. All 62 million balances were right, and the audit balanced.

## What went wrong in the test

- **Two runs showed stalls of 4.4 and 4.9 s, which we put down to our script.** Each server went on to its next step as the load ended, without waiting for the clients, and in just those two runs that step killed and restarted it.
  One is the run across regions with 40 million wallets and four loops. The other was a first cut of the region with one server. Its timeline has the stall in the last second, 14 s after the cut, and the logs show the restart then.
  The table has that cut as we repeated it, with the script waiting for all machines.
- The same flaw erased a cluster before `bench` had checked it, so a run with one loop and loss has no result.
- Our time limit ended the first funding of 62 million wallets early. `bench` then said that a wallet "was never opened", over 20 s before the first power cut. That is why this cut had no load.

## What to try next

1. Choose the number of loops from the load as well as the cores, or let a server's loops share their packets to a peer.
2. Space the writes of a connection by its round trip. One write a millisecond fits the window above, and costs at most 1 ms of each 30.
3. Repeat the near runs on hosts whose idle echo is 99% on time, and only then look for the fewest machines.
