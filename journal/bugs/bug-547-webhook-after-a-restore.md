# Bug 547: after a restore, a webhook delivered all history under new IDs

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The webhook advised a new `--dir`. With `--from-start`, its receiver then credited everything twice. Without, it missed whatever had not been delivered.

**Cause.** An ID was made of the cluster's ID and the event's number. A restored cluster has a new ID, and gives recovered events new numbers.

**Fix.**

- The ID of a transfer's step is now a hash of what happened: the transfer's ID, its leg, payee and amount, and the step. An ID is decided once, so that is unique.
- The hash also has the last 12 characters of the cluster's ID, which a restored cluster inherits. A field of its own would have kept `fc1cbfc0` from running a cluster that was restored from its backup.
- The webhook keeps its folder, and goes on from its cursor or the backup's end, whichever is earlier. To deliver everything again would not have been enough, since receivers remember IDs for days, and not for years.
- A backup from before a doubling turns a payment between the halves into one step. That step has the ID of the credit, or for the payer's own webhook that of the debit.

**What the first fix got wrong.** An independent tester of it (a model) found five flaws:

| flaw | now |
|---|---|
| Each folder noted the time until which it gave the old IDs. So a new folder, or going back to the old program, counted payments twice | The books record their last event from before version 20, and every webhook changes its IDs there |
| A `--shard` from before a doubling lost its upper half after a restore | The folder keeps the cursor's number of shards |
| A second restore from one backup delivered all history | The folder keeps its places in the lost clusters |
| A whole refund that came back had two `counted` events with one ID | The ID says whether it is the return |
| An upper half's `--wallet` repeated history from before the backup | The same as the second |

A second tester (a model) found that a recovery at version 19 gave later payments the old IDs. So `recover` now always finalizes the upgrade.

**A missed restore.** A webhook that had not run between two restores still delivered all history again. Its cursor could not tell where its cluster's events ended in the second backup. So a restore now adds the backup's cluster and last event to a list in the books, which the status shows. Books from before version 20 get that entry as `recover` finalizes the upgrade.

| Option not taken | Why |
|---|---|
| Read back from the cursor to a leader of its cluster | That is one leader's whole time in office, and a retention may have forgotten its start |
| Keep hashes of some delivered events in the folder | It finds only a place near the backup's end, and makes each save of the cursor far larger |

**Cost.** IDs have a new form from version 20, and the books two new sections. Until then, a webhook asks for a status with each page.

**What is left.** Events from before version 20 get other IDs on a restored cluster. The same folder skips those that the backup has, but not recovered ones. Recovered freezes, bounds, openings, closings and runs' records get new IDs too, since they can happen again. They move no money.
A webhook that has missed a restore still delivers all history again, if that restore was of a backup from before version 20 and its recovery ended before the upgrade.
After a restore across a doubling, a receiver that adds up the debits of all wallets can count one twice, if it had got the debit and not yet the credit.

**Tests.** `test_a_webhook_that_has_missed_a_restore_skips_what_it_had_delivered`, `test_a_payment_of_version_20_counts_once_although_the_backup_is_older`, `test_each_payment_counts_once_after_a_restore`, `test_a_shard_keeps_its_halves_through_a_restore`, `test_an_event_from_before_version_20_keeps_its_id` and `a_whole_refund_that_comes_back_is_counted_under_two_ids`.
