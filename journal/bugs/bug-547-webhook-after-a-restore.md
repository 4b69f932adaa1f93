# Bug 547: after a restore, a webhook delivered all history under new IDs

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The webhook advised a new `--dir`. With `--from-start`, its receiver then credited everything twice. Without, it missed whatever had not been delivered.

**Cause.** An ID was made of the cluster's ID and the event's number. A restored cluster has a new ID, and gives recovered events new numbers.

**Fix.**

- The ID of a transfer's step is now a hash of what happened: the transfer's ID, its leg, payee and amount, and the step. An ID is decided once, so that is unique.
- The hash also has the last 12 characters of the cluster's ID, which a restored cluster inherits. A field of its own would have kept `fc1cbfc0` from running a cluster that was restored from its backup.
- The webhook keeps its folder, and goes on from its cursor or the backup's end, whichever is earlier. To deliver everything again would not have been enough, since receivers remember IDs for days, and not for years.
- A backup from before a doubling turns a payment between the halves into one step. That step has the ID of the credit, or for the payer's own webhook that of the debit.

**Cost.** IDs have a new form. A folder of an earlier release keeps the old form until a minute after the upgrade, or a request that was under way would count twice.

**What is left.** Recovered events that were first delivered under the old form get new IDs. So do recovered freezes, bounds, openings, closings and runs' records, which can happen again, and move no money.
After a restore across a doubling, a receiver that adds up the debits of all wallets can count one twice, if it had got the debit and not yet the credit.

**Tests.** `test_each_payment_counts_once_after_a_restore` and `test_an_event_that_the_last_release_had_sent_keeps_its_id`.
