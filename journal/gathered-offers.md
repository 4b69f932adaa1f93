# Offers gather, unless their payer hurries them

## The problem

At 7,800 transfers a second a leader has 1,900 offers a second for 63 other leaders. Nearly each is a packet of its own,
and draws a bare acknowledgment. By our reckoning that was about two fifths of a machine's packets, and
[the network's tail grows steeply with them](packets-and-rounds.md#what-the-machines-allow).

We had tried letting offers gather, and given it up: only 71% of onward spends were then on time, because each waited for its offer.

## The options

Nobody needs an offer within milliseconds but a payee who spends at once. And nobody knows of the money that soon but
whoever sent it. A payee who watches the feed learns of it *from* the offer, so never waits for one.

| | |
|---|---|
| The destination asks, when it is short | It does not know whom, so it asks 63 leaders. That is the [roll call](roll-call.md), and too dear for 50 spends a second |
| The spend names its source, and the destination asks that one | Two round trips, which is the whole budget |
| The client carries a signed offer along | No wait at all. But offers would no longer travel only on links, whose order is what fences them |
| The payment says "will be spent at once" | A change to the API, which only callers who knew of it would gain by |
| Relay through a grid of 8 by 8 | Each of 14 links would still have under one offer a millisecond, and each offer two hops |
| **The client tells the source to hurry, as it sends the spend** | One and a half round trips. It is a hint, so it needs no trust, and no caller has to know |

Only the last was built. The client remembers for 150 ms whom its process has paid across shards.

## Results

Five machines, 62,500/s, rounds 1.3 ms apart. Cutting the budget from 2,500 frames a second to 300 took a machine from
13,200 packets a second to 10,900, and the instant tier from 98.0% on time to 99.0%; the second run had no onward spends.
With hurrying, the 600 that is now the default, and the usual 2% of onward spends, those were 98.0-98.3% on time in four
runs, against 98.8-99.2% for all instant transfers.

## What it costs

At the target's peak a leader has about 220 offers a second, and none waits. Beyond 600, pending value shows up to 100 ms later.
The story `gathered_offers_wait_four_rides_at_most` holds that deadline, and is the only story that fails without it.
A spend that its client cannot hurry then waits 20 ms for the roll call: one that goes through another process or gateway than its
funding did, or that needs money from two shards. `offer_frames_per_s` buys that back with packets, and `tollgate dev` keeps it at 2,500.

## Measured again, on shared servers

Both settings ran twice, in turns, on busy or crowded hosts. A cell has the two runs' shares on time.

| | offers gather | offers leave at once |
|---|---|---|
| Forty machines at 400,000/s: fast payments | 82%, 81% | 73%, 71% |
| onward spends there | 83%, 81% | 86%, 84% |
| packets a second on each machine | 10,800 | 12,200 |
| Ten machines at 70,000/s, all across shards: fast payments | 53%, 70% | 62%, 59% |
| onward spends there | 41%, 60% | 87%, 83% |

On forty machines, "at once" was a budget of 6,000 frames a second. Gathering earns its place there, and it stays. On ten it only delays onward spends, so raise `offer_frames_per_s` on a small cluster whose traffic
mostly crosses shards. Without the client's hurry, 7% and 8% of those onward spends were on time, so the hurry stays too.
