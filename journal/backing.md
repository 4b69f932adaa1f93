# Pending value is checked at the checkpoint itself

**The problem.** An audit could show `pending` above `escrow` and say `balanced`. That was correct, since a lot is shown before
its debit commits, but nothing in the answer let a user see why. On four shards at 20,000 transfers a second, 35 of 209 audits looked like that.
The audit read the lots after the checkpoint and looked each one up, so its `pending` and its `escrow` were from different moments.
The periodic checkpoints, which feed the dashboard and the alerts, checked no pending value at all.

**The options.**

- *Add up what the lookups vouch for.* The sum would be made from the list of lots, so it would be no second count. A lookup also
  vouches for a payment that completed long ago, so value that is both final and pending would pass.
- *Read each leader's exposure and escrow, and compare the sums.* The readings are from different moments, so a busy cluster would
  raise false alarms. And one shard's escrow would hide another's dead lots.
- *Chosen: take both sides at the cut.* A checkpoint is already a consistent moment. Each leader notes its lots when it proposes its cut,
  and its instant debits when it applies it. [`pending_cuts.rs`](../crates/shard/src/cuts.rs) has the argument that every
  lot then finds its debit unless that is dead. The client matches each lot with its own debit, by attempt, payee and amount.

This removed the audit's lookups, its polling and its wait for a timeout, and it adds nothing to a transfer's path.

**Decided while building it.**

- *A lot without a debit is reported at once, and fails only when it is overdue.* After a revert there is one until the news arrives.
- *A leader expires what is due before it notes its lots.* A process that wakes from a pause could otherwise cut before its timers had run,
  and fail an audit for lots that no client could have seen.
- *A new leader says that it does not know.* The notes are in memory, like all speculation. Counting a predecessor's uncommitted debits
  as zero would show pending above backing after every handover. So the audit cuts again, and the status shows null.

**Measured**, on one crowded machine with four shards of three replicas at 20,000 transfers a second, auditing every 50 ms. Each row is one run, and the machine's other load varied:

| | audits | pending above escrow | pending above backing | unbacked | failed | median time |
|---|---|---|---|---|---|---|
| before | 209 | 35 | not reported | not reported | 0 | 31 ms |
| after | 293 | 13 | 0 | 0 | 0 | 6 ms |

In 3,000 simulator seeds, 403 checkpoints had pending above escrow and 301 had an unbacked lot. The oracle holds each such lot
to never committing, and none did. With uncommitted debits left out of the backing (`backing-is-only-escrow`), it reports a false alarm at seed 4.

To see the audit fail, we built a real cluster with `ghost-pending`, in which dead lots stay, and killed a leader under an instant payment of 80.
After 1.1 s the audit showed `pending 80`, `backing 0` and `unbacked 80`, and passed. After 6.1 s it failed and named the payment, and
the status and the metrics showed the checkpoint as not balanced.

**What it taught.** The checks asked whether the audit's verdict was right, and it was. None asked whether its figures let a reader reach that verdict.
A promise that users are meant to watch needs both of its sides in the answer, taken at the same moment.
