# Whoever was shown a transfer is told its end

**The problem.** A black-box test paid at the instant tier, sent the same key again as `fast`, and killed
the leader. The new leader had never heard of the ID, and rejected the resend because its funding had died too. The
ticket was then answered `rejected`, three times out of three, so a client that undoes orders on
`reverted` never would. In a second test, a payee on the payer's shard got `pending`, then `term`, and nothing more.

Looking for others of the kind, we found four more ways to be left without an end:

| who | why |
|---|---|
| Payer and payee, on the stream | The ID went to another payee or amount. Only the ticket was told `superseded` |
| Any payee | Its own shard's leader died, and with it the memory of what had been shown |
| A slow reader | Notices were dropped without a word, `withdrawn` among them |
| A user of the Python client | It reconnects by itself, and a `withdrawn` in the gap was never repeated |

## The ticket

A new leader cannot know that an ID was once acknowledged. That is the price of the instant tier, so the rejection
cannot be prevented. We considered three answers:

- **Turn the rejection into a revert.** A terminal status would change, and the resender has been told it.
- **Tell only the ticket `reverted`.** That is one line. But a backend that listens to the stream would still never undo
  its order, and the payee would hear nothing.
- **Chosen: commit a second event.** A ticket whose ID was decided by a later request makes the leader propose
  `Supersede`. The books record `reverted` with the reason `superseded`, and leave the decision alone.

The event is indexed under its ID and a hash of its payee and amount, so it is written once however often the ticket is shown, and
once for each transfer that lost the ID. The leader remembers only that it has proposed the op, so that the log has it once too, and it answers "ask again" until the event is there. Our first version queued the
caller among the admin requests, and needed a special case for an ID that expired meanwhile. Asking again costs about 10 ms.

The price is that one ID can have two terminal events, and a reader must compare `to` and `amount`, or look at the reason.

## The payee

A revert is now in the history of a payee on the same shard, since it is one event of that shard anyway. For a payee on another
shard we considered committing `withdrawn`. That would survive a reconnection, but would add an op for every withdrawn lot
in a cascade, would change what a history holds, and would still say nothing when the payee's own leader dies.

Instead the reader's side remembers. `PendingTracker` keeps the payments that one feed has shown as pending, and withdraws
them by name at a new term, or where the leader says that notices were lost. The gateway and `tollgate watch` use it,
and the Python client does the same when a connection breaks. A needless `withdrawn` is harmless, because
it never proved anything and `credited` still follows. The tracker is bounded: a `pending` that it has no room for is not sent.

One gap stays, and [the limits](../docs/limits.md) state it. If nobody ever shows the ticket, no replica knows the lost transfer's name, so its payer's
stream has only the `term`.

## What it taught

All three checkers passed this for the same reason: each kept **one fate for each ID**, and asked whether every answer agreed with it.
A rejected ticket agreed. The history checker even had the right rule, and excused any transfer that was sent twice. A promise that is made to
one caller has to be checked for that caller, and an exemption in a checker marks the place where nobody has decided what is right.

The payee was missed because the oracle asked the books' own function whom an event concerns, and because every checker
threw uncommitted events away. The oracle now has its own rule, and follows each `pending` to its end.

| planted bug | the oracle | the history checker |
|---|---|---|
| `ticket-takes-rejection` | seed 6 | seed 6 |
| `revert-skips-payee` | seed 10 | missed, since it reads only whole feeds |
| `silent-withdrawal` | seed 42 | missed, since it reads no notices |

The outside check's random load did not reach a rejected resend in an 80 s run, so it has a fault that stages one. Our first two versions of that
fault lost nothing, and only running it against the defective build showed that. The third made that build fail five times out of five.
It also showed that our new rule had a comparison backwards, which no run had exercised until then.

## One more, from the long run

One seed in 100,000 left a `pending` without an end. The reader had seen a new term begin, and then happened to ask the deposed leader, which did not know yet and showed it
a payment. The term that would have ended that payment was already behind the reader. A leader now gives no notices to a reader whose cursor is beyond its own last event, or is
from a later term. We had assumed that a reader meets leaders in the order of their terms.
