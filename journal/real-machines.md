# What real machines show

Event loops, the echo barrier and everything built since had run only as processes of one machine, with an imitated round trip.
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
8. Does the checker accept the whole history of clients while machines and regions fail? And do 1 and 8 have the same answers on the last commit?

## The answers

| question | answer |
|---|---|
| The first target, in either layout | **Not held** on 5, 10 or 40 machines. All carry it and refuse nothing. The echo beside the load was itself at most 93% on time |
| The `national` mix at 100,000/s | **None of those sizes holds it.** Five servers carry it, with a p99 of 37 to 115 ms. Forty machines of 8 cores were not tried |
| Three regions, 99% on time | **Missed.** The worst class had 93% to 97% in the five runs with quiet hosts, and 60% to 76% in those beside `b86fd7a2`, which had 55% to 68% |
| A lost region stalls no shard for over a second | **Met**: 532 to 589 ms, and at most 763 ms through a series of other faults |
| What clients see through failures | **No violation** in two histories of 3.4 million transfers each |
| 320 processes send no more packets than `d3b4137` | **Met** on forty machines, with 8% fewer |
| A power cut with 62 million wallets | **Met** on [the first visit](#a-power-cut): 7.4 s under load |

No run found a wrong answer. [Fewer packets](fewer-packets.md) has the runs for question 6.

## The method

[`compare/machines.py`](../compare/machines.py) made each run on a fresh cluster, with 64 shards of 5, TLS and default settings. A run has the `wallet` mix at 50,000/s over 200,000 to a million wallets, unless it says otherwise, and is scored for 6 to 15 s.
The `national` mix has the merchant at 25,000/s. Five or ten servers had 8 cores each, as did their three to six load machines. Forty had 4 cores each, as did their nine load machines. All of it took 105 core-hours.
The build is `5183bcdc` with the change of `6f19110c`, unless a row names another. A cell is the percentage on time.

**The hosts were crowded again.** The hypervisor often took 1 to 2 cores from some machine, and which one changed within minutes. We dropped or replaced crowded machines several times, but not among the forty.
The idle echo was 97% to 99.7% on time at 2 ms, and mostly over 99% at 30 ms. The network is a tunnel in user space, which takes about a core of each machine. Processors differ between such machines by up to a factor of two.

## The first target

The round trip was about 2.2 ms with nothing added. Every row but two lost 0.1% of its packets each way. The last column is how much longer an instant payment's median was than the echo's.

| | runs | instant | fast | safe | reads | declines | echo | ms above it |
|---|---|---|---|---|---|---|---|---|
| five servers, `b86fd7a2` | 3 | 22-52 | 4-10 | 16-21 | 7-15 | 3-14 | 35-68 | 0.7-0.9 |
| five, in turns with those | 3 | 51-73 | 36-52 | 22-32 | 48-64 | 51-65 | 70-86 | 0.9-1.1 |
| five, 40 million wallets | 1 | 44 | 33 | 32 | 42 | 52 | 62 | 1.0 |
| ten, without loss | 2 | 49-56 | 20-31 | 19-26 | 27-37 | 10-32 | 63-70 | 0.7 |
| forty, 40 million wallets | 1 | 82 | 85 | 34 | 86 | 5 | 86 | 0.3 |
| forty, with `--split-by-shard` and without loss | 1 | 90 | 93 | 46 | 94 | 32 | 93 | 0.1 |
| 320 processes on forty, 40 million wallets | 1 | 70 | 70 | 25 | 73 | 0 | 75 | none |
| the same with 500,000 wallets | 3 | 68-76 | 64-75 | 22-24 | 67-77 | 0 | 71-81 | 0.2 at most |
| `d3b4137`, in turns with those | 3 | 68-73 | 64-74 | 20-24 | 66-74 | 0 | 72-77 | 0.2 at most |

**On forty machines, instant and fast payments and reads are about as punctual as the echo.** So this network cannot show whether they would hold.

**Safe payments and declines are much later than that, and a quieter network may not be enough.** A decline waits for a round that asks every machine, so it is as late as the latest of forty. Its median was 28 ms, and 42 to 65 with 320 processes, against a budget of 20.
Two thirds of safe payments are salaries. Each takes four round trips and two commits, which at the echo's median of 2.8 ms leaves little of its 20, and all pass through one machine in bursts. The safe median was 23 ms. We did not profile either.

## The second target

Each row is one run.

| servers | round trip | instant | fast | safe | reads | declines | echo | thousands of packets a second from a server, and a load machine |
|---|---|---|---|---|---|---|---|---|
| five, 40 million wallets, with loss | 2 ms | 9 | 0 | 1 | 2 | 0 | 59 | 23, 37 |
| ten | | 1 | 0 | 0 | 0 | 0 | 6 | 40, 50 |
| forty, 40 million wallets, with loss | | 0 | 0 | 0 | 0 | 0 | 0 | 16, 50 |
| forty, `--split-by-shard` | | 42 | 48 | 17 | 55 | 0 | 58 | 12, 27 |
| five, 40 million wallets, with loss, `2a4ef852` | 30 ms | 55 | 36 | 43 | 44 | 82 | 90 | 20, 38 |
| ten | | 40 | 32 | 27 | 34 | 86 | 57 | 34, 54 |
| ten, `--split-by-shard` | | 61 | 47 | 47 | 55 | 99 | 81 | 26, 44 |
| the same with one loop each | | 71 | 46 | 43 | 63 | 96 | 99 | 10, 18 |
| forty | | 30 | 32 | 39 | 34 | 43 | 32 | 15, 52 |
| forty, `--split-by-shard` | | 73 | 79 | 64 | 82 | 57 | 81 | 11, 29 |

Ten loops in all are too few, on five servers or on ten, since they were far later than their echo. With more loops, the load machines' own packets make the network late.
**So the mix seems to need about twenty loops or more, and more load machines than we gave it.** At 15,000 packets a second each, forty servers would need thirty of those, or eighteen that are split by shard.

## Three regions

The regions are 30 ms apart, so the budgets are 35, 70 and 140 ms. The idle network keeps that, so these runs also stand for the first target at a distance. Dependent spends were at least 99.4% on time in all of them.

| five servers | loss | runs | instant | fast | safe | reads | declines | echo | most cores taken from one machine |
|---|---|---|---|---|---|---|---|---|---|
| `2a4ef852` | none | 3 | 87-91 | 80-86 | 68-69 | 85-89 | 98.7-99.0 | 92-95 | 1.7-2.0 |
| `b86fd7a2`, in turns | | 3 | 83-88 | 75-87 | 63-68 | 79-88 | 95-98 | 83-87 | 1.6-1.9 |
| `2a4ef852`, on partly other hosts | | 3 | 75-90 | 67-81 | 70-73 | 72-85 | 99.9 | 84-97 | 1.2-2.3 |
| `b86fd7a2`, in turns | | 3 | 66-70 | 56-63 | 65-66 | 60-66 | 98 | 69-72 | 2.0-2.2 |
| `2a4ef852` | 0.1% | 3 | 87-92 | 80-89 | 70-76 | 84-91 | 97-98 | 95-97 | 1.1-1.6 |
| `b86fd7a2`, in turns | | 3 | 80-87 | 61-75 | 61-65 | 69-81 | 87-92 | 84-89 | 1.3-1.4 |
| `35f56a4a`, on other hosts | | 3 | 70-78 | 60-66 | 69-80 | 71-72 | 94-98 | 78-90 | 1.0-1.6 |
| `b86fd7a2`, in turns | | 3 | 71-78 | 55-59 | 61-71 | 64-66 | 74-89 | 75-82 | 0.8-2.1 |
| `2a4ef852`, 40 million wallets | | 1 | 82 | 82 | 82 | 86 | 98.5 | 89 | 1.8 |
| **quiet hosts** | none | 4 | 97.7-98.9 | 96.7-98.2 | 93.5-97.3 | 98.1-98.9 | 100 | 99.5-99.9 | 0.2 |
| **quiet hosts**, `2a4ef852` | 0.1% | 1 | 98.5 | 98.7 | 97.0 | 99.1 | 99.3 | 99.5 | 0.2 |

The last two rows are picked afterwards, by the CPU time that was taken. They lasted 6 to 8 s with at most 500,000 wallets, two had leader balancing off, and no old build ran beside them. Two equally quiet runs of an experimental build had only 91% and 92% of safe payments on time.
They are the nearest to what the ledger itself does: **it misses by 2 to 6 points, and an instant payment's median is 1 ms above the echo's.** A fast payment's p99 was 71 to 72 ms, and a safe one's 142 to 146.

| more machines, without loss, in one run each | instant | fast | safe | reads | declines | echo |
|---|---|---|---|---|---|---|
| ten | 92 | 83 | 72 | 88 | 98.7 | 96 |
| ten, without the two most crowded | 95 | 93 | 82 | 95 | 100 | 98 |
| forty | 91 | 95 | 92 | 96 | 93 | 93 |
| forty, `--split-by-shard` | 98 | 99 | 84 | 99 | 92 | 99 |
| 320 processes on forty | 91 | 93 | 77 | 94 | **10** | 93 |

**With 320 processes, declines cannot be on time at this distance.** [Their hub](roll-call-hub.md) takes up to five round trips, or 150 ms of a budget of 140. Their median was 174.

**Leader balancing may cost more than it gains between regions.** Runs in which a leader moved mostly had a stall of 150 to 280 ms, and later declines. In the two pairs of runs that were to test this, no leader moved.

### A region is lost

A region's servers were cut off from all other machines for 5 s, at 50,000/s and with the loss. Nothing was refused or timed out.

| servers cut off | longest stall, `2a4ef852` | `b86fd7a2` | instant payments reverted, `2a4ef852` | `b86fd7a2` |
|---|---|---|---|---|
| two | 589 ms | 595 ms | 227 | 137 |
| the other two | 587 ms | 601 ms | 69 | 47 |
| one | 532 ms | 568 ms | 176 | 89 |

**The new build reverted 1.5 to 2 times as many in each pair.** A spaced append leaves up to 2 ms later, and each of the fewer loops is busier. We did not test whether those are the cause.

## What clients see through failures

Five servers in three regions had the loss, and 50,000/s for 65 s. One region's servers were cut off, a server was paused, and another region's servers could hear but not send. Then a server lost power and its unsynced writes,
and last a region was cut off together with its client. Each fault lasted 3 to 5 s. Each of the three load machines gave its whole history to `tollgate check`. A history has no feeds, and the three were not checked against each other.

| | transfers | balances | violations | reverted | timed out | longest stall, for the two clients that were never cut off |
|---|---|---|---|---|---|---|
| `2a4ef852` | 3,398,306 | 4,410,733 | 0 | 849 | 0 | 611 ms |
| `35f56a4a` | 3,397,511 | 4,410,769 | 0 | 745 | 0 | 763 ms |

Both audits balanced. The client that was cut off for 4 s waited up to 4.8 s. It alone had refusals: 29 and 55 of `funds_pending`, and in the second run 830 transfers and 716 reads were `overloaded`.

The script waits for ever for a machine that has lost power, so we read these results from the load machines' files. Its first version also measured the idle echo while the last run's data was being freed, which gave 91% to 93%. After 40 million wallets it still can.

## What is left

1. A network whose echo stays 99% on time under load, which alone can settle the two targets.
2. Declines on many machines, which should not wait for the slowest of all.
3. A round trip less for a safe payment, if followers acknowledged to the payee's leader too.

## The first visit

**Its counts of segments are two to three times too high**, because they included the tunnel's own TCP. We now count the packets of the interface.

No run that reached its check found a violation. Eighteen did, and [our script](#what-went-wrong-in-the-test) destroyed a nineteenth.

### Its method

The commit is `47f5c879`. It lacks that day's last changes, among them the division of cores in `fc337d00`.
Five servers and three load machines were virtual, with 8 AMD EPYC cores each. The three regions had two, two and one of the servers, and one load machine each.
Unless it says otherwise, a run had 64 shards of 5, TLS, default settings and so four loops, and the `wallet` mix at 50,000/s over **4 million wallets**, with a fresh seed.
It was scored for 10 s after 3 s of warm-up, and the three parts were merged. `bench` checked each read and decline as it ran, and at the end every touched balance and the audit. No run gave a full history to `tollgate check`.

**The hosts were crowded.** With Tollgate stopped and no delay added, only 88% to 89% of echoes came within 5 ms, with medians of 1.9 to 2.5 ms. By [our own rule](../docs/bench.md#the-network-alone), the near runs therefore say nothing about punctuality.
At 30 ms the idle echo was 100% on time in its one run, so those runs count. In most runs the hypervisor took 0.5 to 2 cores from the worst server. One lost 4.4, and we replaced it after the first three runs.
The network is a tunnel in user space, which uses the machines' own cores, so a packet costs more than on a real one. Processors differ between such machines by up to a factor of two.

### Its three regions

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

#### Its lost regions

A region's servers were cut off from all other machines for 6 to 10 s and then joined again, at 50,000/s and with the loss. Its load machine went on sending to the others. Nothing was refused or timed out.

| servers cut off | longest stall of any shard | instant payments reverted, and their value |
|---|---|---|
| two | 741 ms | 199, 9,691 |
| the other two | 635 ms | 67, 3,185 |
| one | 536 ms | 34, 1,711 |

### The two targets

No delay was added, since the round trip was about 2 ms already. Each row is one run, of 8 s except for the first. Segments and CPU are the five servers', for one transfer.

| | instant | fast | safe | reads | declines | echo | segments | CPU, µs |
|---|---|---|---|---|---|---|---|---|
| `wallet`, 40 million wallets | 13.5 | 1.9 | 13.1 | 3.7 | 1.5 | 30.1 | 7.7 | 239 |
| `wallet` | 38.7 | 23.0 | 19.0 | 25.0 | 21.0 | 47.6 | 9.9 | 219 |
| `wallet`, with `TOLLGATE_LOOPS=1` | 55.6 | 41.5 | 24.3 | 58.5 | 69.3 | 81.8 | 5.3 | 121 |
| `national` at 100,000/s | 1.1 | 0.0 | 0.1 | 0.1 | 0.0 | 3.3 | 6.4 | 155 |

**Late requests waited for the network.** In the second row, a leader answered an instant payment in 0.9 to 1.3 ms on average, while the echo's median doubled from 2 to 4 ms on two load machines, and from 4 to 8 on the third.
Under the `national` mix the echo's median was 12 to 14 ms, and an instant payment's 14.5. A server then sent 100,000 to 164,000 segments a second, and 4.3 to 5.5 of its 8 cores were busy. Nothing timed out, and no shard stalled for more than 164 ms.

**One loop nearly halved the packets and the CPU time**, here and across regions. That is two pairs of runs, and only this one was more punctual, since the host spoiled the other. The loop took 0.8 to 0.9 of a core, so it has no room for a burst.

We did not grow to ten servers. No number of them could show 99% on a network that is 88% on time when idle, and time was short.

### A power cut

Each of five servers held all 8 shards, with `--memory 8GiB` and a disk capped at 125 MiB/s. The wallets were funded through the cluster. The cut killed every server at once and dropped its unsynced writes.
The kernels did not reboot, so we then removed the marks and emptied the page caches. The time runs from `tollgate up` until a client has opened a wallet on each shard, and includes no boot.

| | first shard | last shard | MiB that a server read |
|---|---|---|---|
| 59.3 million wallets, at rest | 5.4 s | 5.6 s | 531 to 693 |
| 62 million, under the `national` mix at 12,500/s | 6.9 s | 7.4 s | 435 to 558 |

Reading takes 3.5 to 5.5 s of that at the disk's limit. In the second run clients saw 13.4 s without service, of which we took about 6 to start the servers.
Six instant payments were reverted, and 35,303 transfers passed their deadline and were resolved afterwards. All 62 million balances were right, and the audit balanced.

### What went wrong in the test

- **Two runs showed stalls of 4.4 and 4.9 s, which we put down to our script.** Each server went on to its next step as the load ended, without waiting for the clients, and in just those two runs that step killed and restarted it.
  One is the run across regions with 40 million wallets and four loops. The other was a first cut of the region with one server. Its timeline has the stall in the last second, 14 s after the cut, and the logs show the restart then.
  The table has that cut as we repeated it, with the script waiting for all machines.
- The same flaw erased a cluster before `bench` had checked it, so a run with one loop and loss has no result.
- Our time limit ended the first funding of 62 million wallets early. `bench` then said that a wallet "was never opened", over 20 s before the first power cut. That is why this cut had no load.

## A lead: `dev` on a machine with other ephemeral ports

On machines whose ephemeral ports are 16384 to 32767, `dev --port 0` hung or failed. One start with `--port 7400` hung there too. That was [bug 670](bugs/bug-670-dev-lost-its-ports.md).
