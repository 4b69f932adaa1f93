# On a few shared servers, the roll is called on a tick

[A hub](roll-call-hub.md) has since replaced the tick.

## The problem

A decline has 20 ms, and the `wallet` mix showed that none was on time. Each waited 20 ms before its [roll call](roll-call.md) began,
and then for the pause after the last call, which is 63 ms on 64 shards. Both waits exist to save packets. On shared servers many frames share a packet, so they might not be needed.

## How it was measured

Each run used `tollgate dev --shards 64 --machines N --rtt 2ms --secure --set offer_frames_per_s=600`, with its data in memory, and 5 or 6 s of the `wallet` mix at 50,000/s.
The cluster had a network namespace of its own. Packets are the TCP segments between servers, and frames are link frames, both a second and for the whole cluster. CPU is that of all servers.

**The one machine, of 32 cores, was busy with other work.** A server that is kept waiting sends fewer and larger packets, and is late. The first table therefore has only the runs
in which the instant tier was 99% on time, which is under half of them, and two runs with a tick of 7 ms. In the worst of the others it was 37%. Old and new were also run at the same time, so that both had the same noise. Nothing here has been confirmed on real machines.

## The options, on ten servers

| option | declines on time | their p99, ms | packets | frames | CPU, cores |
|---|---|---|---|---|---|
| No declines in the mix (4 runs) | | | 79,000-87,000 | 34,000 | 5.2-6.5 |
| As it was: a wait of 20 ms, and a pause (2 runs) | 0% | 79-81 | 84,000-93,000 | 148,000 | 5.7-6.6 |
| No wait and no pause (1 run) | 100% | 14.6 | 102,000 | 340,000 | 6.6 |
| **The leaders of a server call on one tick of 5 ms** (3 runs) | 99.6-99.9% | 18.4-18.9 | 94,000-97,000 | 311,000 | 5.7-6.8 |
| A tick of 7 ms (2 runs, both on a busier machine) | 93% | 22 | 88,000-89,000 | 298,000 | 6.6 |

We chose the tick of 5 ms. Removing both waits is simpler, but it sends about 5% more packets than the tick, and a leader would call for every spend that is a moment ahead of its offer.

**The aim that declines add under 10% to the packets is missed.** Runs made one after the other gave 11%, 12% and 16%, against 7% for the old waits in the quietest set. In that set, declines added 16% to the CPU, against 9%.

## Old and new at the same time

| servers | packets | CPU | safe payments on time, old and new |
|---|---|---|---|
| 10 (2 pairs) | 4% more | 3% more | 90.6% and 89.7%; 83.8% and 82.9% |
| 10, the `brief` mix at 150,000/s | the same | the same | 81.2% and 81.9% |
| 20 | 15% more | 5% more | 68.9% and 61.5% |
| 5 (3 pairs) | 3% fewer | 2% more | 82.8% and 66.7%; 89.3% and 77.2%; 91.8% and 78.2% |

Payments come before declines, so the last two rows set the limits:

- **More than ten machines do not use the tick**, because too few frames share a packet. Nor do more than 64 shards, since a call's work grows with the shards. We did not measure those.
- **Calls on a tick have a token bucket** of 4,000 frames a second for each leader, where the target needs about 2,200. With more than eight shards a machine it is 1,000, which is what the old pause allowed.
  Our wrong guess was that five servers would be the easy case, since their packets are all shared. But each thread was already 85-90% busy, and the frames made its turns longer.

## The final code

The default of `turn_gap_us` had gone from 400 to 0 by then, and a server sent about three times as many packets on a quiet machine, so these runs cannot be compared with those above.

| servers and rate | declines on time | their p99, ms | instant, fast and safe on time | packets |
|---|---|---|---|---|
| 10 at 50,000/s, for 20 s | 99.9% | 15.0 | 99.9%, 99.9%, 100% | 236,000 |
| The same for 5 s, on a busier machine | 93.4% | 24.7 | 95.2%, 93.6%, 87.9% | 196,000 |
| The same with no declines | | | 99.9%, 100%, 100% | 241,000 |
| 5 at 10,000/s | 99.3% | 19.2 | 98.9%, 99.0%, 100% | 64,000 |
| 5 at 50,000/s (2 runs) | **18-22%** | 78-80 | 99.5-99.9%, 96.2-99.8%, 90.0-99.7% | 55,000-93,000 |

Four more runs had under three idle cores, and their instant tier was 38-69% on time. Declines added no packets here, but that is one comparison, and a busier server sends fewer packets anyway.
On five servers at 50,000/s the token bucket runs dry, as intended, and declines miss their budget. With the gap at 400 again, three pairs of old and new had the same packets and nearly the same CPU.
Their safe payments were 83.8% and 67.5%, 91.2% and 97.4%, and 92.4% and 89.0% on time. That is too noisy to rule out a small loss.

## With a process for each replica

Nothing has changed there, and **declines are still never on time**. At 10,000/s their p99 was 80 ms, and they took the packets from 136,000 to 253,000 and the frames from 9,000 to 61,000.
This machine could not run 320 processes at 20,000/s beside its other work. One call for the whole cluster through a hub would be cheaper, but it is a second protocol, and we did not build it.

## Dependent spends

Fast and safe spends of money that is not final were at least 99.9% on time in every run of the first table, old or new, and half of them came through another client. No spend was rejected in any run.
At 50,000/s offers hardly gather. To see what happens when they do, we set `offer_frames_per_s` to 150. The tick then took fast dependent spends from 97.2% on time to 99.6-99.7%, and their p99 from 27 ms to 18.
All onward spends together were only 94% on time, since an instant one cannot wait for a roll call within 5 ms. We left that setting and the client's hurry as they were, because we had no quiet run that compared them.

## A shard that is down

A shard that has been silent for a second is absent, and nobody waits for it. That needed no change. A story shows that the others then decline as quickly as before, but we did not measure it under load.
The first second must stay slow: until it has passed, the shard may only be changing its leader, and may have acknowledged the funding.
