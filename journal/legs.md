# Legs and references

A marketplace had to send the price, the fee and the tax as three payments. A buyer with 50 had the price rejected, and paid the other two.
Forty-two files assumed that a transfer has one payee, and so do users' programs that read events.

## What was chosen

**Only requests, ops, tickets and answers hold a split.** Offers, lots, receipts and events hold one leg, which is an ordinary payment with the split's ID, its index and the number of legs.
So the channel, the roll call, escrow, checkpoints, history and export needed no rule for splits. The reference, the legs and a capture share one `Option<Arc>`, which a plain transfer leaves empty.

These alternatives were argued, and not built:

| option | why not |
|---|---|
| The leg's index inside `TransferId` or `Key` | It adds 8 bytes to every ID, or an allocation to every leg's. `after`, `depends_on`, `caused_by` and the in-flight table all want the whole's ID. The text `7:key~2` is made only for users |
| An event for the whole split, beside those of its legs | It would have no payee, and a reader who adds up `completed` or `reverted` amounts would count twice. Instead the deciding events stand in a row, and a lookup puts the split together from them |
| Rejecting a split whose payee on the same shard is closed, as a plain payment is | The outcome would depend on sharding. The op debits and refunds that leg |
| A new `Kind` that holds the details | `Kind` would no longer be `Copy`, and every match on it would have to look inside |

Two splits that are sent under one key may have a leg in common. If one is superseded, that leg then has both a `reverted` event and the other's. No money moves twice.
Leaving that event out would make the op depend on a decision that one replica's archive may have dropped.

## What went wrong

- **A leg that comes straight back was first a credit to its payer**, as a refund is. The checker failed 4 of 400 seeds: the payer saw the money as final and as pending, and later payments named the split as their funding. It is now released, as the rest of a hold is.
- **[Bug 324](bugs/bug-324-leg-to-a-wallet-opened-meanwhile.md)** showed in one seed of several thousand.
- **Snapshot transfers assumed 32 bytes for an event.** With full references eight pieces came to 9.8 MB, and a connection queues 8 MiB. The window is now bounded in bytes too. Pacing still counts events, so a paced copy of such a history sends up to about six times its nominal rate.
- **A window smaller than a split's legs to one shard** would never let it through, so such a split goes alone.

## What the plain transfer pays

The guess that an iterator over one posting would be free was wrong. These are instructions for a transfer with its read, from [the small driver](patches/leader-pump.patch) under cachegrind.

| build | 8 a ms, 30% crossing | 400 a ms, 30% | 400 a ms, 98% |
|---|---|---|---|
| `7e392521`, before | 29,971 | 19,985 | 27,763 |
| `5af0241f`: `Chain` for postings, `Cow` for parts, a `SmallVec` of shards in admission | 31,242 (+4.2%) | 21,387 (+7.0%) | 29,464 (+6.1%) |
| The same with an iterator of our own, `for_each_part`, and no list of shards | 30,816 (+2.8%) | 20,810 (+4.1%) | 29,032 (+4.6%) |

Those three changes were measured only together, and runs differ by up to 0.7%. Of what is left, 290 is `memcpy`, probably because ops and answers have grown. A separate derived form for plain transfers won under 65, and was dropped.

On real servers the difference is lost in the noise. `compare/climb.py --rates 60000 --dev '--shards 2 --replicas 1' -- --mix brief` ran the first and the last of those builds in turns, four times each, on three busy cores.
A transfer took 17.2 µs of the servers' CPU before (16.2 to 18.9), and 17.1 after (15.7 to 17.5). None of this includes holds.

## What legs cost

Eight shards of three replicas on three servers shared those cores, at 25,000/s, in three alternate runs. The machine was far too busy for either mix to be punctual, so this does not show what rate either holds.

| mix | servers' CPU for a transfer, µs |
|---|---|
| `wallet` | 49.5, 49.8, 48.5 |
| `market`, with its holds | 61.1, 61.1, 62.9 |

Through the other interfaces, on four shards of three on the same busy cores, these are the ranges of three alternate runs. The TypeScript client was not timed.

| payment | one instant call from Python, median ms | a Python batch of 10,000 safe ones, a second | one safe command, median ms |
|---|---|---|---|
| plain | 2.0 to 4.4 | 5,900 to 12,300 | 31 to 47 |
| with 128 bytes of reference | 3.0 to 4.0 | 8,900 to 13,300 | 29 to 36 |
| 3 legs | 3.0 to 5.5 | 3,500 to 5,100 | 28 to 47 |
| 16 legs and that reference | 4.3 to 4.8 | 1,300 to 1,500 | 30 to 34 |

Each leg repeats the reference in its receipt and its events. That is the price of events that stand alone.

## The checks

The simulator's oracle caught the five planted bugs at seeds 0, 0, 8, 57 and 254. The history checker and the check from outside both take a split apart, so every older rule applies to each leg.

One run from outside, with a retention of 20 s, breached `tickets_are_not_rejected` for a plain payment. Its gateway had been killed, and its ticket was first shown after 25 s and was answered `expired`.
That is [bug 103](bugs/bug-103-ticket-outlives-the-retention.md). It was first taken for a flaw in the rule, which was relaxed. A second reader found the new rule less strict, and the old one is back.
