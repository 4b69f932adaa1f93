# One hub makes the roll calls of the whole cluster

## The problem

A decline waits for a [roll call](roll-call.md), in which each of 64 leaders asked each of the 63 others. With 5% of declines at 50,000 transfers a second, that took
the link frames from 35,000 a second to 315,000. On ten four-core machines it saturated the servers' threads, and 17% of declines were on time. With a process for each replica
the calls had to be rare, and no decline was on time. The [tick](declines-on-a-tick.md) that made them frequent was a special case for at most ten servers.

## The options

Every leader must be heard from after the spend has arrived, so one question and one answer for each shard in each period is about the least that can do.
Only the last option was built. The others were argued.

| option | verdict |
|---|---|
| Each leader publishes a timestamp up to which it has sent everything | A rejection is for good, and would rest on synchronised clocks |
| Endless rounds, in which each answer is also the next request | It saves a fifth of the frames, but a decline waits up to three periods, and an idle cluster pays too |
| A hub gathers how far every link must have been received | The data is still quadratic. And each poll would flush the receipts that are gathering for every caller, which hardly ever concern the wallet that is short |
| The hub rotates | It spreads the hub's work, but leaders must agree on whose turn it is |
| **A call names its wallets, and a leader tells the hub only whether it has money on its way to them** | Chosen. The reply is nearly always empty, and needs no sequence numbers |

A leader that does have such money answers the caller directly, as before, which also releases a gathered offer. The direct call remains for whoever the hub cannot vouch for,
for a hub that is silent for 150 ms, and for a flood of more wallets than there are shards. The tick, the wait of 20 ms, the token bucket and the limits on machines and shards are gone.

## Measurements

Each run was 8 s of the `wallet` mix on `tollgate dev --shards 64 --set offer_frames_per_s=600`, with its data in memory and without TLS. Packets are the TCP segments between servers. Both they and the
frames are a second. CPU is that of the servers' main threads, in cores. The hub's polls were 7 ms apart, except in the last row.

**The one machine was busy with other work, and a server that is kept waiting sends far fewer packets.** The frames are reliable, and the rest is not. The table has the quietest run of each kind.

| layout | calls | frames, without and with declines | packets | CPU | declines on time | their p50 and p99, ms |
|---|---|---|---|---|---|---|
| 10 servers, 2 ms, 50,000/s | direct | 35,000 and 316,000 | 210,000 and 250,000 | 7.6 and 8.6 | 100% | 11.1, 14.7 |
| | hub | 35,000 and 57,000 | 238,000 and 250,000 | 8.3 and 8.2 | 99.9% | 13.6, 18.2 |
| 320 processes, 2 ms, 10,000/s | direct | 9,000 and 61,000 | 130,000 and 219,000 | 8.6 and 10.2 | 0% | 35, 83 |
| | hub | 9,000 and 27,000 | 131,000 and 152,000 | 9.5 and 10.7 | 86% | 17.2, 23.4 |
| 10 servers, 30 ms, 30,000/s | direct | 194,000 with declines | | | 100% | 106, 119 |
| | hub | 43,000 with declines | | | 99.6% | 129, 138 |
| | hub, 5 ms apart | 51,000 with declines | | | 100% | 127, 133 |

Dependent spends were at least 99.9% on time in all of these, and no funded spend was rejected in any run. Of six runs on ten servers at 2 ms, the other five had 0-79% of the hub's declines on time,
with 0-97% of the instant tier. The direct calls' five other runs had 1-99%, with 24-98%. So on a starved machine the hub's declines suffer more than direct ones, because each waits for two more turns.

- **On ten servers, declines added 5% to the packets in the one quiet pair of runs.** That is within the noise between runs.
- **With 320 processes they added 16% at 10,000/s, which misses the aim of 10%.** The polls cost the same at any rate, so the share should fall as the rate rises. This machine could not show that.
- **The price is one more round trip.** Across zones that uses nearly all of the budget, so we shortened the gap between polls to 5 ms. That adds about 8,000 frames a second. The runs at 2 ms with that gap were all too noisy to count.
- **The gap now follows what a poll costs**: 50 µs for each shard, or 125 µs for each machine. That is 3.2 ms on ten machines, and 5 ms on forty. On a quiet machine with ten servers and a round trip of 2 ms, three runs in turns had 99.5%, 95.8% and 99.6%
  of declines on time with 3.2 ms, and 83.2%, 96.0% and 96.1% with 7 ms. CPU and packets differed by under 1%.
- **On ten real machines the hub is slower than the tick was.** With a gap of 7 ms a decline's median was 19 ms, and with the tick it had been 14.5 ms, on somewhat quieter hosts. Messages between servers fell by half.
- **The hub works harder than other leaders.** As a process of its own, it is probably the one that took 0.33 of a core, where the busiest otherwise took 0.17.
- **We did not measure packet loss, a dead shard under load, or real machines.** One lost packet holds up a poll for all its callers, and across zones there is no time to spare for that.

## What went wrong on the way

- A new hub waited 50 ms for a shard that its caller had long known to be down. A request now lists the shards that its caller does not need.
- The oracle judged rejections only in gentle runs, and missed a hub that ignored exceptions for 5,000 seeds. It now judges every run, and catches that bug in about one seed of a hundred.
  Its first versions raised false alarms for a replaced leader that was misled about its lease, and for one that was deposed in the turn in which it rejected.
- A ticket used to be answered before a resend of its payment was rejected, but only because the roll call began 20 ms late. Its revert is now proposed without waiting for a barrier.

## What a decline waits for, in full

- **A decline takes three round trips**, or four with more than 20 event loops, or five with a process for each replica. It waits for [every other shard's word](../docs/architecture.md#one-decline) that no money is on its way, so it is as slow as the slowest leader.
  It also waits for the next poll: up to 75 µs for each loop, and 5 ms at most. With a process for each replica that is 50 µs for each shard, or 125 µs for each machine that can lead one if that is more, and at least 3 ms. So 320 processes miss the budget of 20 ms for many declines. A leader with very many overdrawn wallets waiting pauses between calls, for up to a millisecond a shard.
- **While any shard is away, a real overdraft on any other gets `funds_pending` and is not declined**, because the absent shard may have acknowledged money for it.
  The answer names that shard. It takes a second when the shard has just failed, and after that no longer than a decline. When more than four fail together, the first answers take another 250 ms for each four, while routes to them are looked for.
  A dead path or a halted channel between two shards stops no declines, as long as a third shard's leader reaches both and the payment names no transfer of the other shard. Such a leader declines for about 1,000 wallets a second, or a third of that if it needs two hubs, and for 1,024 at once. The others get `funds_pending`, and their turn when they try again.
