# What the load generator costs

## The problem

`bench` took about 6,000 ns for a transfer, where a leader takes 2,500. It also sent 100,000/s of the `wallet` mix from eight threads, each with two clients,
so that nearly every request and answer was a packet of its own. On one machine both are taken from the servers.

**The roofline** is an estimate: 50 ns to draw a transfer, 50 to encode it and decode two answers, 80 for TLS and the kernel with full writes, and 40 for two prefetched wallets and the histograms. That is about 220 ns.

## Method

Real servers are slower than the generator, so it ran against [a toy server](patches/toy-server.patch), which keeps true balances, answers after 2 ms and commits after 4.
The toy has no TLS and cannot be audited, so each run reports that one violation. All other checks ran, and passed.
The machine had a load of about 30, and a miss of the cache cost about 500 ns there. `generator_cpu_ns` gives the figures.

## What each change gained

One thread offered 250,000/s of the `brief` mix to one shard, with 4 million wallets. Each row adds one change, and the builds took turns.

| | ns for a transfer | late by, p50 in ms |
|---|---|---|
| before, when the thread was saturated | 3,980, 3,980, 4,026 | 2.7, 1.1, 14 |
| The lane drives the client's `Pipeline` itself: no callback, lock, channel or task, and one look at the clock for a turn's answers | 3,652, 3,791, 3,855 | 0.31, 0.32, 0.34 |
| A wallet is found once, its sums share a cache line, and those of the next orders are fetched together | 3,534, 3,571, 3,450 | 0.20, 0.23, 0.16 |
| They are fetched together for answers too | 3,242, 3,272, 3,163 | 0.14, 0.12, 0.12 |
| Requests under way take slots in turn, in the router and in the lane | 2,731, 2,856, 2,927 | 0.09, 0.09, 0.10 |

Time that is saved becomes more and smaller turns, so this understates each gain. Offered 700,000/s, one thread of the last build carried 592,000/s at 1,636 ns, in one run.

**Threads mattered more than any of these.** This is 100,000/s of the `wallet` mix on 64 shards and five toy servers, with 100,000 wallets and two cores for the generator.
Eight threads saturated both cores, so their cost is a lower bound. Packets are counted both ways, and include the set-up.

| | ns for a transfer and its read | packets for a transfer | late by, p99 in ms |
|---|---|---|---|
| before, with the eight threads that a large machine got | 19,800, 19,900, 19,700 | 0.92, 1.02, 1.15 | 12.6, 4.8, 3.8 |
| now, held to eight threads | 19,700, 19,700, 19,700 | 1.15, 1.27, 1.38 | 1.7, 1.5, 1.5 |
| now, by default one thread | 9,300, 8,900, 9,000 | 0.37, 0.38, 0.38 | 0.42, 0.27, 0.28 |

A thread's cost depends on how many connections share its requests, so the default counts them first. The constants come from a model of 12 µs for a write with its read, and were not checked with 320 processes.
With 64 connections a thread still gets 30,000 requests a second. A replay is sized by its busiest 50 ms, since its mean would now leave too little slack.

The number of threads used to decide what a seed draws. The old number now counts streams, which the threads interleave, so the mixes have not changed.

The thread that keeps a history now sleeps for 5 ms when it has nothing to do, so that no sender has to wake it. That was not measured alone.

## On an idle machine

These are three runs each on 32 cores, with a million wallets. The `brief` mix was offered for 3 s. The real servers had TLS, and refused most of it.

| offered | threads | ns for a transfer | late by, p99 in ms | completed a second |
|---|---|---|---|---|
| 1,500,000/s to a toy shard | 6 | 2,595, 2,706, 2,450 | 2.4, 4.1, 1.2 | all |
| 3,000,000/s to 64 toy shards | 12 | 3,544, 3,672, 3,455 | 0.4, 0.9, 3.3 | all |
| 1,500,000/s to one real shard of five | 6 | 2,398, 2,565, 2,315 | 1.8, 3.1, 1.8 | 67,000, 23,000, 96,000 |
| 3,000,000/s to 64 real shards on five servers | 12 | 3,769, 3,982, 4,082 | **140, 17, 5.7** | 382,000, 425,000, 444,000 |

In the last row the threads were saturated. So a thread now gets at most 190,000/s, where it had 250,000, which was not measured again. The third row is the server's fault: a leader that must refuse that much completes a third or less of its best.
An idle machine was no cheaper than the busy one, although we had expected it to be.

The `wallet` mix on those 64 shards, with a round trip of 2 ms and the merchant at 8,000/s, shows what the threads alone do to the servers. One build ran both sides in turns, for 5 s each.
Eight threads were the old default at 100,000/s.

| 100,000/s | packets for a transfer, the servers' included | fast, % on time | safe, % on time |
|---|---|---|---|
| eight threads | 5.62, 5.45, 5.41 | 88, 81, 77 | 52, 35, 31 |
| the new default | 3.58, 3.72, 3.72 | 89, 96, 95 | 61, 82, 76 |

## Wrong guesses, and what was not done

- We expected the callbacks and channels to be most of the cost. They were under a tenth, and the wallets' sums were a third.
- We expected a wallet that was fetched for its order to be in the cache still for its answer. It was not, so the first prefetch gained little.
- Giving each thread the shards of one server would save more packets. But that is a kinder client than most, and `--split-by-shard` already offers something like it.
- Huge pages should help the table of wallets. The binary's allocator is built without them, so they were not tried.

**What is left.** It is still seven times the roofline at best. The profile is flat: about 14% is fetching wallets, 10% copying values of 200 bytes between the router and its caller, and 15% serde.
Each transfer is one request and up to three answers, which are each decoded, routed and reported by themselves. Only a protocol that carries blocks removes that.

## Resting under overload

**The aim of a generator that is several times cheaper is missed.** These are the cores that its threads took of 32, in the three runs of [that entry](overload.md#the-figures).

| offered | `41a7352` | `47f5c87` |
|---|---|---|
| `brief`, 1,000,000/s | 7.0, 7.2, 7.3 | 5.8, 5.9, 5.9 |
| `wallet`, 600,000/s | 7.7, 7.8, 7.8 | 6.2, 6.4, 6.4 |
| `wallet`, 1,800,000/s, of which the later build completed over twice as many | 14.2, 14.2, 14.6 | 9.5, 9.3, 9.4 |

The client no longer queues calls and answers as actions, and fetches orders and payees in batches. Waits are counted in batches, and a read of one wallet is spelled a word at a time.
Those were not measured one by one. With the client's part and a first form of the rests, one thread at 150,000/s took 4,726 ns against 4,565, in one run on a busy machine: again, saved time became smaller turns.

So a thread now rests between turns once most of its transfers are late. In one run at 1,800,000/s, that alone took it from 13.6 cores to 9.6.
A first version counted late answers, and seldom rested under the worst overload, which brings few answers. It now compares the timely ones with what was sent.
A resting thread also sends fuller packets, so it is a kinder client than before. Some of what the servers gained is that.

## Reporting overload

`refusals` counted a leader's refusal, the client's own shedding and a timeout together, and the timeline had only whole seconds. The tally now keeps tenths of a second, by class.
A load has recovered at the start of the first whole second in which every class is 99% on time. One tenth alone has too few declines for a share to mean anything, and a share of all requests would hide a small class.
A burst's goodput counts completions when they happen, since counting them when they were due would credit the burst with the queue that drains after it.

## Bursty traffic

`compare/bursts.py` draws a Poisson process whose rate jumps two to six times for 10 to 50 ms, about three times a second. With seed 1 its mean is 24,984/s, and its busiest 10 ms run at 120,500/s.
Those shapes are chosen, and not fitted to any real trace. Its spends name their funding in `after`, since that is the only way for a replay to wait for an acknowledgment. The `wallet` mix covers spends that name none.

## The default number of threads

Each thread has its own connections, so needless threads cost the servers packets. By default `bench` counts its connections to the leaders, and gives each thread
from 30,000 requests a second, if there are 64 or more, to 190,000, if there are only a few. At high rates it lets writes fill up instead of adding threads. Through HTTP a thread gets 8,000.
`--threads` overrides that, and also changes what a seed draws.
Once most of a thread's transfers have been late or refused for 100 ms, it sends and reads only every 0.5 to 5 ms, by how late they are. That leaves the cores to the servers, and counts towards every wait.

On an idle machine of 32 cores with TLS, a transfer of the `brief` mix costs `bench` 2.3 to 2.6 µs when six threads offer 1,500,000/s to one shard.
It costs 3.8 to 4.1 µs when twelve offer 3,000,000/s to 64 shards. Those are `generator_cpu_ns` in three runs of 3 s, in which the servers refused most of the load.
