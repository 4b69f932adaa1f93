# Bursts

## The problem

The aim is 99% on time in every class at a mean of 100,000 transfers a second, with bursts of three times that rate, hot wallets that move, chains and resends.
Independent reviewers (models) ran seven bursty replays against `fc1cbfc0`, and most missed. In one, `bench`'s own checker held the clients back for 3 s.

**The method.** Everything here ran on five cores of a crowded machine, with TLS and with data in memory, so **none of it is a run at full size**.
Unless a row says otherwise, three servers with one loop each had three cores, `bench` had one, and the round trip was 2 ms. Those threads were pinned and had a real-time priority, since other work made every run late without that.
The aimed traffic is `compare/bursts.py` with three surges of 1.5 s, at five times the rate between them. It gives one wallet or one shard about the rate that it would have at full size. Cells list each run.

## The yardstick

One thread checked each record as it came, behind a queue of 262,144. A transfer with its read makes about six records, so a burst of 300,000 a second could fill that queue in a fraction of a second.

Each lane now packs its records into pages of its own, and the checker gets them all after the load. Its rules have not changed. A history file is still written during the load, by up to eight threads, behind a queue of 256 MiB.
A replay's lanes also find a wallet by its hash, where they searched a sorted list, and remember only the ends of transfers that recur. We did not time those two by themselves.

| how late `bench` sent, p99 in ms, against the same servers | before | after |
|---|---|---|
| surges of 300,000/s, two lanes on two cores that others used too, not pinned | 4,653 | 237 |
| surges of 120,000/s, two lanes on three cores, not pinned | 4.4 | 0.23 |
| the same for 20 s, pinned, in turns | 0.24, 0.18, 133 | 0.18, 0.19, 0.19 |

The first row overloaded both the lanes and the servers. In the last, the servers had only two cores, and stalled now and then with either `bench`: the worst class had 99.2, 99.9 and 93.6% before, and 99.0, 98.2 and 99.2% after.
The price is 1 or 2 s more at the end, and up to a seventh more memory.

One lane sends 150,000 transfers a second of `wallet` to four shards, late by 0.26 ms at p99. To 15 shards it sends 80,000, late by 0.6 and 0.8 ms. That is about a lane's share of 400,000, so the default for a mix has not changed.
In a replay all the requests of a hot wallet go through one lane, so a replay gets half as many threads again as its peak would need. That factor is an estimate.

## The new traffic

The spikes of `compare/bursts.py` last 50 ms at most, so a queue can absorb them. Its surges last up to 2 s, at three times the *mean* rate. A warm-up is calm, so the scored part of a short run is a few percent above the mean.
Writing 30 s of surges at 100,000 a second takes 38 s. The spikes keep their bytes, and take 5.7 s where they took 8.0.

## What was late in the product

All three causes are throttles that guard a leader against floods. Each was set so low that honest traffic reached it, and then the queue that it made kept it in force.

**Reads of a hot payee.** Such a read names 64 transfers. Each was charged to the turn as 128 bytes, so a turn answered eight of these reads. The others went to the fair queue, where every later read of the connection waited behind them.
A turn now answers about a hundred, whether or not they have queued. The IDs are also spelt a word at a time, in the server, the client and the history.

| reads of a payee that is paid about 70,000 times a second | % on time | p99 in ms |
|---|---|---|
| 110,000/s in all: before | 99.4, 100, 98.9 | 8.3, 7.5, 10.2 |
| a lower charge for reads that have not queued, and the quicker spelling | 100, 100, 100 | 6.2, 6.3, 6.3 |
| 150,000/s in all: before | 95.4, 80.2, 99.8 | 121, 94, 8.6 |
| those two changes | 94.7, 98.6, 84.3 | 75, 12, 64 |
| and the same charge for reads that have queued | 98.1, 99.5, 100 | 11.5, 9.0, 6.6 |

At 150,000 the loops were saturated, and the host's speed varied between runs. In the last row, reads were no later than instant payments. We did not time the charge and the spelling apart.

**Many wallets that are short at once.** Beyond 16, each put a leader's next roll call off by 1 ms, which kept more of them waiting. A leader's own echo now names 256 without a pause.
By arithmetic that costs about 200 bytes of pings for a decline on 15 loops. A hub's shared echo keeps its 16, since it carries the wallets of every leader.

| declines on one of 15 shards, % on time | before | after |
|---|---|---|
| about 900 a second, and 1,900 | 100, and 99.8 | |
| 4,100 | 77.1, 77.0, 76.4 | 100, 100, 100 |
| 12,000 | 63.5 | 100 |

**A hot payer that runs dry.** After a review, its line paused for 20 µs for each waiter. At 60,000 payments a second, more than one joins in that time, so the pause grew to its limit of 20 ms, and its declines left in lumps that held up everybody else.
The pause is now 4 µs for each. A line of 5,000 or more costs what it did, and a shorter one up to five times as much.

| 60,000 declines a second from one wallet | declines, % on time | their p99 in ms | instant, % on time |
|---|---|---|---|
| before | 17.8, 15.8, 15.7 | 55, 62, 58 | 93.2, 87.2, 89.8 |
| after | 100, 100 | 15.9, 15.4 | 99.9, 100 |

Each of the three has a test in `crates/shard` that fails with the old number.

## Wrong guesses

These were on time before any change, in one or two runs each:

| traffic in a surge | worst class, % on time |
|---|---|
| a funded payer at 70,000/s | 99.9, 99.9 |
| a wallet that pays and is paid 10,000 times a second each | 100 |
| an empty wallet that passes on 10,000 payments a second, each naming its funding | 99.3 |
| three rows in ten are resends | 100 |

We expected maps that regrow to matter, since leaders trim them four times a second. A loop took about 1,500 page faults a second, and 1% of those were in `RingMap::resize`. Most were in the buffers of sockets, the log and the archive.
Nothing in the client's router stood out in a profile, so it has not changed.

## A fault of the simulator

The shorter pause changed what seed 34 does with `--cancels`, and it failed P10. The simulator had kept a server's only replica down before that server had heard of a doubling, and counted the replica's copy as part of the new shard's majority.
That copy could not exist, so the shard had one replica of three. The simulator now lets such an original return, and keeps the same replicas down in every other case.

## What stands in the way

- **The steady cost at the peak.** A surge is 300,000 transfers a second, of which nearly all cross shards, with as many reads. Three loops here were at their limit with 150,000, and the profile was flat: no function of `shard` or `speculation` had 1% of the cores.
- **A hot wallet that lives from hand to mouth.** One that paid 20,000 times a second, and was paid 12,000 times, left only 76% of all instant payments on time, in one run before the shorter pause.
  Its payments keep their order, so an instant one waits behind a decline, whose roll call takes longer than the instant budget. We see no fix that keeps that order.
