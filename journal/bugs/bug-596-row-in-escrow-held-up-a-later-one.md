# Bug 596: a row in escrow held up a later one that had its money

**Found by** an independent tester of the fix of [bug 532](bug-532-later-row-took-a-waiting-rows-money.md) (a model).

**How it showed.** A shop had 100, and its supplier's shard was down. In one batch the supplier paid it 10, and it paid the supplier 60 and its landlord 40. The 60 was debited at once, but the 40 got `funds_pending` at every resend. `fc1cbfc0` paid it.

**Cause.** The trial of the 40 had to leave the 60, which was gone already. A second round would have paid it. But the gateway took the 60's answer for the end of its trial, and at the safe tier that answer is about the credit. It was a 503, which stops all retrials, or it came only at the deadline.

**Fix.** A trial ends once the payer's shard has decided the row. If the payee's shard is known to be unreachable, the gateway has asked for the debit alone, and so knows. Otherwise it looks the row up if it has no answer after 500 ms. The row's own answer is as before.

Sending every trial at the fast tier first would need no lookup, but would double the requests of a healthy batch.

**Tests.** Two in `http/chains.rs` among the cluster tests.

**Cost.** None that showed. 10,000 rows among 20 rich wallets took 0.19 to 0.25 s before and 0.18 to 0.27 s after, in ten runs each of debug builds on a busy machine.

**What remains.** The lookup needs a token that may read. Without that, a credit that outlasts the batch while its shard is reachable still holds up such a row.
