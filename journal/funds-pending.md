# A payment whose money may still arrive is refused, and never rejected

**The problem.** A rejection is recorded for good. Four scripts run from outside showed that the [roll call](roll-call.md)
had closed only one way to a false one:

| what happened | before | now |
|---|---|---|
| The funding's shard could not commit for 280 ms | A spend of its pending value was rejected, and its wallet then held the money | It is paid after 284 ms |
| The salary was debited, and then its shard lost its majority | The rent was rejected in 25 ms | With `after`, it gets `funds_pending`, and is paid under the same key later |
| A coffee of 5 came while a rent of 600 waited for a salary of 600 | The coffee was paid, and the rent rejected | The rent is paid, and the coffee rejected |
| The source of some pending value was known to be down | It was spent at the instant tier, and the spends were doomed | The spends are downgraded, and get `funds_pending` |

The cause of the first two was that a wait had only one way to end. When time ran out, the transfer was decided on the funds that
there were, so a timeout became a fact in the books. Now a rejection takes evidence, and every timeout is a refusal that leaves
the key unused. That includes the roll call's own time limit, which also used to reject.

## Asking about a named funding

| option | verdict |
|---|---|
| Look for the ID among the payee's credits | Remote credits are not indexed by ID, and a miss would not say whether it is still coming |
| Subscribe at the funding's shard | That shard would keep state for strangers, and a change of either leader would need recovery |
| Put the IDs in the roll call | A call goes to every shard and is rationed, so the funding would be hurried late |
| **Ask the funding's leader, and ask again every 20 ms while it matters** | Chosen. It looks only among its uncommitted transfers, and the reply travels behind the receipt on the link |

The first version let a leader say "no" within its lease, as the roll call does. But `after` is the one way for a caller to be sure,
so it should not rest on clocks. A "no" is now confirmed behind a read barrier before it can lead to a rejection. That costs nothing when
the funding is real, and a barrier for each frame of queries when it is not. The confirmation is asked for no sooner than 20 ms after the
payment arrived, because a query can overtake a funding that was sent in the same batch.

The same query is what makes a funding urgent. Its leader starts a round, sends the receipt at once, and passes the query on to whatever
the funding itself has spent.

With `funds_wait_ms` at 0, a shard is absent from the moment at which a roll call asks it. If the funding's shard was also the hub, each try of a short payment
thus found it out of reach, and was refused before the reply could come (seed 90,055,535). A named funding's shard now counts as out of reach only after 250 ms of silence at least.

## Order within a wallet

| option | verdict |
|---|---|
| Strictly first come, first served | Every overdraft would hold up its wallet for a roll call |
| A waiting payment claims its amount if the expected money covers it, and later payments take what is left, in any form | Chosen at first, so that a small fast payment need not wait. It gave wrong answers |
| The same, but only recent pending value counts | Recent value can be withdrawn too, and a payout would still starve |
| The claim comes out of final funds, and later instant payments may spend pending value meanwhile | They could take the one lot that will become final, and leave one that will not |
| **The claim comes out of final funds, and later payments wait until those cover it** | Chosen. It needs no guess about which pending value is good |

A payment whose query has no reply yet claims its amount too, since the funding may be of any size. That lasts a round trip, or a second if
that shard has just failed. So a payment that names a transfer on a failing shard may hold up its own wallet for one wait of at most 1.5 s.

**A wrong guess.** We knew that the first choice failed if some of the expected money was later withdrawn, and left that as a rare case.
Two scripts on a dev cluster showed that it rejects funded payments, and that it does harm even when nothing is withdrawn. The two middle options were only argued.

| what happened | in any form | out of final funds |
|---|---|---|
| A rent of 600 had 500 final, and named a salary of 100. The wallet also showed a gift of 500 that was later reverted. Then came a payment of 500 | The later payment took the final 500, and the rent was rejected | The rent is paid, and the later payment gets `funds_pending` |
| A marketplace owned 1,000, and passed on 200 payments a second, so some of its money was always pending. It asked for a payout of 1,000 | 39 tries and 10.1 s, until the trading stopped | One try, and under 0.1 s |

The price is that a small payment waits for the earlier one's funding to commit, although there may be enough for both. Two stories demanded that it go at once,
and were replaced. In one, a wallet had 100 final and 600 pending, and a payment of 30 went ahead of one of 650. The story
`even_a_small_payment_waits_though_fresh_pending_value_would_cover_both` shows why that is wrong. Its leader sees the same wallet, but the 600 is reverted
while an acknowledged 550 is on its way, and the 650 then needs all of the 100.

## Declines crowded out payments

All waiting transfers shared one queue of 2,048, which was tried whole at every poll. A larger one would have made every funded payment
slower. So transfers now wait in a line for each wallet, which is tried when that wallet has news or a timer runs out. Each reason to wait has a
budget of its own, shared out by token, connection and wallet. The first version had its own limiter for that, which was dropped for the one that reads use.

| on a dev cluster of 4 shards of 3 | before | now |
|---|---|---|
| A batch of 10,000 charges on 20 empty wallets | 2,048 rejected, 7,952 `overloaded` | 10,000 rejected |
| 200 fast onward spends while three callers repeat such batches | 146 paid, 54 `overloaded` | 200 paid |

A plain transfer pays two lookups in the table of lines, which is usually empty. At 60,000 transfers a second on two shards, the replicas' CPU time
for each was 17.3, 10.9 and 10.6 µs before, and 13.9, 10.7 and 11.2 µs after. The machine was busy, so that shows only that the cost is small.

That bounded the memory, and a review found that the time was still unbounded. A line was reviewed whole in one turn of the leader, and each refusal
looked at every resend that had joined it. A review now takes steps of 1,024 visits, and a refusal serves eight of those who had joined and tells
the others to ask again. These are another caller's instant payments over HTTP, on a busy machine, while three connections flood their shard:

| the flood | before, p50 and p99 | now |
|---|---|---|
| Overdrafts of one wallet | 2.1 and 20 ms | 0.8 and 5.6 ms |
| The same, each naming eight fundings | 20 and 43 ms | 3.3 and 11 ms |
| Resends of one payment whose funding's shard is down | 6.4 and 13 ms | 0.7 and 5.1 ms |

## A shard that has just come back

The payee's leader stops waiting for a shard that has been silent for a second. That shard's next leader did not know this, and could answer `debited`
before it had found the payee's leader. A spend was then rejected, though both shards were up and could reach each other. A story with two dead seats on the
payee's shard showed it at one of twenty timings. 115,000 salaries that were each spent at once, while leaders were killed and paused, had not.

| option | verdict |
|---|---|
| Greet every seat of every shard at once | It only narrows the race, and costs a new leader 315 connections at 64 shards of 5 |
| Ask the absent shard again before each rejection | Nothing says how long to wait for a shard that is most likely still down |
| Make the payment wait for the link before it is accepted | A backlog would fill the room for waiting payments, and be refused |
| **Commit the debit, and hold back only the answer** | Chosen. It is given when the payee's shard first answers, or after half a second |

The payee's leader in turn waits for a shard again as soon as it hears of a new leader there, and not only once that has answered a roll call.

## One dead path to a healthy shard

On real machines, cutting only the path between two leaders rejected 45 to 148 funded payments each time. The roll call gave up on the silent shard after a second, and
the relay around the path began after 2.4 s. Refusing overdrafts for that much longer would have made every real outage worse for callers. So a shard that has been silent
for 600 ms is now searched for at once, which is after most failovers and leaves 400 ms for its answer to come by the new route. Only four searches begin in 250 ms, so
when many shards fall silent together, each is waited for until its own search has had 350 ms.

## A funding in the same batch

A shard waits only for a funding that has been accepted. The gateway sent all the rows of a batch at once, so a salary that named the
batch's first row was paid only if that row reached its own shard within the 20 ms above. A script that sent such a batch while the funding's
shard was busy, or changing its leader, saw the salaries rejected for good.

| option | verdict |
|---|---|
| Let a shard wait for an ID that it does not know | No wait is long enough for a failover, and a mistyped ID could never be ruled out |
| Stop the whole batch at each row that names another | It is the least code, but 5,000 independent pairs would take 5,000 round trips, and one dead shard would hold up every later row |
| **Keep only that row in the gateway, with its payer's later rows behind it** | Chosen. Without the second part, a later row could take the money that the first is waiting to add to |

Waiting is not enough when the funding ends in a 429 or a 503, because its caller will send it again. The row is then answered `funds_pending`
without being sent, and so in turn is every row that it funds. The batch keeps its one deadline of 5 s, so a long chain cannot outlast a caller's
timeout or a gateway's shutdown.

## More of the same kind

- An offer that was not shown as pending value was forgotten: when its lot timed out, when it was beyond the cap, and when the payee's shard had a new leader
  and the offer was over 500 ms old. The roll call then passed, and the spend was rejected though its funding's shard was reachable. Such offers are now remembered.
- A payment that waited for a full window could lose its money to a later one.
- Closing a wallet withdrew the pending value that a payment was waiting for.
- A resend that had joined a waiting transfer was decided without its own `after`, or was told `unknown` when nothing had happened. It now gets a turn of its own.

**A wrong guess.** At first a timed-out offer counted only while its shard answered, so that a dead shard could not keep a wallet from being told no. A script
then showed a spend rejected five seconds into an outage, and its funding completing afterwards. Such an offer now prevents the rejection, and merely lets nobody reserve money.

## What this class of defect taught

Every check asked whether a rejection was deserved by the books at its place in the log, and each of these was. None asked whether it was *premature*. Worse, two tests
used the false rejection as their proof that a safe payment cannot spend pending value, the outside check had a clause that excused it, and the documents listed it as a limit. A
limit that loses a payroll is a defect that has been written down.

For an answer that is kept for good, the oracle must judge what the leader could have known, and what happened next. It now remembers the lots that were shown and the fundings that
were named, and can blame a rejection when a credit comes later. With the old leader under the new oracle, 100 of the first 250 seeds fail.
