# The checker: bounds, not a search

## The problem

The audit shows that no money was made or lost. It cannot show that a client was told the truth:
a ledger that reverts a safe transfer, or pays the wrong wallet, still balances. That takes a record
of what clients sent and heard, and a judge that owes nothing to the code under test. It has to get
through a million transfers after each drill, and cost little after each of the simulator's seeds.

## Options

| option | why or why not |
|---|---|
| search for a linearization against a model | Exponential in what overlaps, and thousands of transfers overlap here. Nor is there one moment to find: a transfer's debit and credit commit at different times, by design |
| replay the feeds through a second set of books | It trusts the order that the cluster itself gives, and the second books would be a copy of the first, mistakes and all |
| **learn each transfer's fate, then bound every read** | chosen |

The first two were weighed, not built. The third works because every transfer has a name and one
fate, and sums commute. A transfer may have moved money from when it was first sent, and must have
from when anybody knew it; so a read lies between two sums, found by binary search. A history of
189 MB (273,000 transfers and 469,000 events) takes 1.6 s, parsing included.

The price is that reads of a busy wallet have slack. In the random drill 30% of reads were held to
the unit, and in the cascade 96%. Two things narrow it. Each read is also compared with the one
before it, which catches a credit that shows and then goes. And every history ends by reading all of
its wallets when they are quiet.

It does not relate reads of different wallets: one client could see a credit, and another later not
see its debit, if nobody had been told of either. It does not judge P10 to P12, which are about time,
memory and disks. The drills watch those directly.

## Decisions

- **A timeout is resolved by sending again.** A lookup that finds nothing proves nothing while the
  first sending may be on its way. So the load generator ends by making each such transfer happen or
  fail, and balances can then be exact.
- **A stale `tentative` is allowed, as a first answer only.** A leader that answers from memory cannot
  know that it was replaced. Every other answer is held to "never less than was known".
- **A resend frees a transfer from its `depends_on`**, since a second attempt may find other funds.

## Can it fail?

Each rule has hand-made histories that break it and no other, beside near twins that must pass
(`crates/verify/src/check/tests.rs`). Tests on real processes slip money to a wallet behind
`bench`'s back, and tamper with a history and with a saved part.

## What the drills found

- **In the checker.** Its first random drill reported transfers that rested on a payment "that never
  paid their payer". The histories showed that each had spent a refund on its way back, which rightly
  carries the ID of the wallet's own payment. The rule now allows a wallet's own payment unless that
  is known to have ended otherwise, and the rule for a balance's `depends_on`, which had allowed
  completed ones too, became as strict.
- **In the client.** A drill waited for ever for escrow to resolve. The first guess was a stuck
  channel, but the history showed every receipt settled. The drill asked only for leaders' statuses,
  which any replica gives, so its client was never told of a handover, and went on asking a follower.
  A status or ping that shows its sender not to lead now counts as a redirection.
- **In the replica.** Withdrawals left as soon as they were known, so their messages followed the
  steps of the unwinding, and so the transfers. On 16 shards, 6,750 and 108,000 reverts took 1,127 to
  1,481 and 5,926 to 6,509 messages. In volleys 25 ms apart they take 748 to 763 and 1,951 to 2,497.
  That costs a small cascade about 40 ms (33 to 56 ms became 82 to 86), and a large one nothing.
