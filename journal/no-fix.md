# What no design can fix

Each case here breaks a promise as it was first worded. The argument has one form throughout: two situations look the same to everybody who must act, and the promises demand
different actions in them. Where that is so, Tollgate gives the right answer and not the timely one.

## Instant payments

**Pending value outlives its dead debit.** An instant debit exists only in its leader's memory, and the payee sees it before anything is on a disk. Let that leader crash just after its offer left.
Until some message arrives or fails to arrive, the payee's shard is in the same state as if the leader lived. So it shows value that nothing backs. The only way out is to show nothing
before the debit commits, which is the fast tier. What can be done is done: the value is never final, it goes at the payer's next term or after `pending_timeout_ms`, and a checkpoint reports it as `unbacked`.

**A revert is told only through a ticket or a live gateway.** Three parties are sure to know of an instant payment: its leader, the gateway that passed the answer on, and the client.
If the first two die, no process of the cluster need ever have heard of it, so none can announce its end. Telling another replica before the answer would cost the round trip that the tier exists to save.
The client therefore holds the record, as a ticket, and is told whenever it shows that.

**A replaced leader can say `tentative`.** An instant answer asks no other replica, so a leader knows that it still leads only from its lease, and a lease rests on clocks that run at about the same rate.
A firewall could once do the same, and [that had a fix](bug-59-refusal-ended-the-lease.md). Nothing final [rests on the lease](bug-58-roll-call-trusted-the-lease.md).
The answer promises no more than any `tentative`: its ticket ends `reverted`, and no money moves twice.

## Finding the cluster

**An empty replica whose peers have all moved needs the latest cluster file.** It knows only addresses at which nobody listens. A present member may dial it, but it has lost the key with which it could tell
a true move from a forged one. Believing any caller would let one machine's certificate take over an empty replica's view of the cluster.
