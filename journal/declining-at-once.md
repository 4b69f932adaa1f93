# Declining at once

## The problem

A rejection for lack of funds is for good, so it waits for [the word of every shard](roll-call-hub.md). While one is away no overdraft gets an answer, and on forty machines 5% were on time. A card authorisation would rather have a quick "no".

## What was chosen

`"wait_for_funds": false` skips the roll call. The default keeps its promise. The option is no part of a transfer's identity.

| case | what happens | why |
|---|---|---|
| It is short, and names nothing | Rejected in the same turn, with no place in the line | It then costs one commit, as a fast payment does |
| Only pending value would cover it | Rejected, unless it is instant | That value may come from the shard that is away |
| It names fundings | Only their shards are asked | [Bug 470's rule](bugs/bug-470-funded-chain-rejected.md) holds unchanged |
| Its balance covers it, but earlier payments have reserved that | It waits | Otherwise it would take their money, or be rejected with money in its wallet |
| An earlier row of its batch pays its payer | The option is dropped | Such rows rely on the roll call, and may have more fundings than `after` takes. Python and TypeScript do the same across requests |

## Figures

These are single runs of `compare/loss.py` without loss: five servers, ten shards, a round trip of 2 ms, and the `wallet` mix at 50,000 a second. The run without the option came first, and all its classes were a little late.

| | declines on time | their p99 | that of fast payments |
|---|---|---|---|
| by default | 99.0% | 20 ms | 12 ms |
| by default, in two earlier runs | 100%, 99.9% | 14, 14 ms | 7, 8 ms |
| with the option | 99.9% | 9 ms | 9 ms |

By default the `national` mix had 99.8% and 16 ms, and `wallet` at a round trip of 30 ms had 100% and 105 ms, beside 68 ms for fast payments. Those runs had no figure with the option, for the reason below.

Later runs of `6728c968` had [a punctual test network](lost-packets.md#the-second-round). Every class was at least 99.9% on time in each. Cells are p99s in ms.

| | declines by default | with the option | fast payments beside those |
|---|---|---|---|
| `wallet`, three runs | 14, 14, 14 | 7, 7, 7 | 7, 7, 7 |
| `national`, three runs | 14, 14, 14 | 8, 8, 7 | 8, 7, 7 |
| `wallet` in three regions with homes, one run | 73.7 | 37.1 | 37.1 |

With one shard of four down, on a busy machine with `dev --rtt 2ms`, Python's client sent 500 such overdrafts in turns with fast payments. Their medians were 5.9 and 5.8 ms, as with all shards up. Their p99s were 17 and 13 ms, and 12 each with all up.

Three planted bugs show that the simulator notices a payment of this kind that waits for every shard, gives up its funding, or is rejected for reserved money.

## What failed

`bench --no-wait-for-funds` first gave the option to onward spends too, and had each name its funding. In two of three runs 6 and 12 such spends were rejected, which `bench` called wrong. A smaller run showed why. A wallet had 50 final and 3 pending, from two chains. The instant spend of 3 took final money, as any does, so the fast spend of 50 found 47 and pending value that it had not named.
That is what the option means, and the manual now says so. Waiting for pending value would not cure it, since the offer may not have come. So onward spends now wait as usual, and the check stays as strict as it was.
