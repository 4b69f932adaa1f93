# Refunds that name their payment

An order of 100 was refunded 120, because a refund was only another payment. The refund's shard must know what the payment paid, and what earlier refunds have taken. It indexes neither.

## What was chosen

None of the alternatives was built.

| question | choice | instead of |
|---|---|---|
| How is the payment known? | The refund's shard asks the payment's shard, which answers after a read index | Indexing every credit, which plain transfers would pay for, and which misses older payments. Or letting the payment's shard send too much back, which moves money first |
| Where does the refund wait? | In its wallet's line, so keys, cancels, budgets and order need no new rule | Before admission, where a later payment could take its money |
| Where is the count? | In the archive, as a second event under the payment's ID, since an event has only one mark | In the books, whose memory would then grow with history |
| Who works it out? | The leader, which puts it into the op | The books. A replay beside an archive that has followed a later horizon would yield other events, and followers would read their disks. So the books do not check this limit, and the oracle does |
| How many may there be? | Any number. A galloping search finds the last | A cap, which the first plan had |
| What if one comes back? | Nothing. Only a closed wallet sends one back, and that is for good, so every later refund fails too. The payment's shard says so, and they are rejected as `payee_closed` | Restoring the remainder, as first planned. That needs a tally in the op that credits a return. The oracle fails if a refund ever comes back for another reason |
| What if the horizon passes the payment before the refund commits? | The books leave the tally out, since no refund can follow | Holding the horizon back |

A refund costs two more round trips, also at the instant tier, and waits while the payment's shard is down. Most name an old payment, so both of its lookups go through the archive's threads. Neither its latency nor its rate was measured.

## The plain transfer

These are instructions for a transfer with its read, from [the small driver](patches/leader-pump.patch) under cachegrind. Each cell is the range of at least three runs.

| build | 8 a ms, 30% crossing | 400 a ms, 98% |
|---|---|---|
| `74f5c3e9`, before | 30,287 to 30,325 | 25,125 to 25,158 |
| `e5ba0a79`, with refunds | 30,520 to 30,538 | 25,226 to 25,315 |
| The same, polling their lookups only if there are any | 30,410 to 30,443 | 25,268 to 25,309 |
| That, with the checks of details skipped for a plain payment | 30,427 to 30,436 | 25,230 to 25,291 |

The last change gained nothing, and was dropped. So about 120 instructions remain, or 0.4 to 0.5%, and where they go was not found.

## Planted bugs

On `e5ba0a79` the oracle caught `refunds-see-only-books` and `anybody-refunds` at seed 2, and `escrow-is-refundable` at seed 582. The black-box checker has no rule for refunds.

A fourth bug let a retention forget a tally before it barred the payment. 600 seeds missed it, so a test in `ledger/src/books/refunds.rs` has taken its place.

## A second look at two choices

**Should the books enforce the limit too?** They could check a tally against the last one, but never the first, since only the payment's shard knows what was paid. And every follower would then wait for its disk on its loop, once for each refund. So this stays with the leader.

We tried to break it instead. `tests/test_refunds_under_faults.py` races refunds at all tiers while leaders are killed, paused and cut off, and followers are wiped, under a retention of 7 s.
A run of two minutes had 49 faults and 278,000 refunds of 7,139 payments. About 61,000 were rejected as too much and 162,000 as too late. No buyer got back more than it had paid.

**Should a refund that comes back restore the remainder?** No answer could show it, since every later refund is rejected as `payee_closed` before the tally is looked at.
Only the last `counted` event keeps the lower `refundable`. The dashboard showed that figure, and now says that the refund came back.
