# Bug 255: a shard whose logs cannot be compared holds up a reconciliation

**This is [fixed](#a-fix-for-the-replaced-entry)** from version 20 for a log-only replica whose last entry its peers have replaced. It was fixed earlier for [other log-only replicas](#a-fix-for-a-log-that-another-one-holds), and for [refunds](#a-fix-for-refunds). It is an outage, and a cost of the fix of [bug 182](bug-182-returning-disk-brings-a-credit-back.md).

**How it shows.** After a power cut, a shard that cannot reach some other one elects nobody. If one of its sound replicas is log-only, or a refund lies only in the unapplied end of its logs, a third shard cannot compare its books with them.
That one then waits in `awaits_shards` too, until the path is mended or an operator vouches. The simulator does not excuse this wait, so a new seed may run into it.

**Why it is left.** The log-only replica could be passed over, as a doubted one is since [bug 254](bug-254-doubted-log-only-witness.md). But it is the only one to know of a commit if its peers' volumes have gone back, so that would trade evidence for time. It was not built.

**Test.** `a_refund_that_no_disk_knows_to_be_committed_holds_up_no_other_shard` was expected to fail.

**Second reading.** It agreed, by reading. No small fix is plainly safe, since whatever lets a shard go on with fewer logs rests on the other's promise to reconcile, and that does not cover what it has already served.

**A seed that shows it.** Seed 961012799 failed the liveness check at `f9f14b9`, in a run of 30,000 seeds. Shards 1 and 2 had lost power, and shard 1 elected nobody, since its inquiry of shard 0 was not answered over the broken paths.
Shard 2 elected a leader and asked for accounts. Seats 0 and 2 of shard 1 gave theirs each time, and seat 1 gave none in 9 s. It was sound but log-only, with books at entry 158 and a known commit of 191,
and it could not catch up, since a replica that is rejoining lends no snapshot. The syncs of a second in shard 2 only delayed the first question. Later changes have given that seed another course.

**Two more seeds.** Both failed at `cb1a046`, in another run of 30,000. In each, the awaited shard had lost power and elected nobody, since its inquiry of a third shard went unanswered. All five of its replicas answered the reconciliation.

- In seed 962021843, replica 2.3 was sound but log-only, with a known commit of 143. No peer lent it a snapshot, so it gave shard 0 no account.
- In seed 962021548, shard 5 had applied a refund from shard 1, which lay only in the unapplied end of that shard's logs. So no account said that it had been written.

## A fix for a log that another one holds

**Fix.** A sound replica that gives no account is passed over if one that does has a log which ends with an entry of the same leader, at the same or a later index.

**Why it is safe.** A leader is named by its term and its 64-bit nonce, so the first log is a prefix of the second. The second must rest on nothing that the asker lacks, and then neither does any prefix.
No evidence is given up. If the log-only replica alone knows of a commit, its log is longer or ends with another leader, and the asker waits as before.

**Tests.** `a_sound_disk_that_is_copying_the_history_holds_up_no_other_shard` was expected to fail, and now passes, as does seed 962021843.

**What is left.** The asker still waits if no log that was compared ends with that leader and reaches as far. Seed 962021548, with the refund, still fails. Two fixes for that were weighed by reading, and neither was built.

- *Work out the refunds of the unapplied entries.* Whether a receipt is returned depends on the books, so this would apply uncommitted entries to a copy of them.
- *Take a log that reaches the commit which the asker's books record.* That goes by terms and indexes, where the comparison goes by the receipts themselves. Trusting those created money in [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md).

**Seed 1588000241**, with `--cancels --streams` at `d3b4137`, is the first of those cases. Shard 1 had rebooted, elected a leader and asked shard 2, whose three replicas had no floor and all answered.
Replica 2.2 was sound and gave no account. Its log ended at entry 40 of term 4, and the one log that was compared at entry 42 of a later leader, so nothing showed that the first was a prefix of the second.
Shard 1 waited until the faults were healed. Sending each log's lineage with the answer could show that. It was not built.

**Cost.** No format changes.

**Changed test.** `so_is_one_whose_logs_cannot_be_compared_unapplied` had the same faults as the expected failure, and demanded the wait. Its log-only replica now has the longest log.
It demands the same answers, and fails if that replica is passed over.

**Second reading of that fix.** It found no fault. In 540 generated stories a log-only replica was a witness while the disks of both shards were exchanged, and each ran with and without the fix. The 250 that read both balances never saw the credit beside a missing debit.
In some, the old code had waited and the new one lost a payment, or let its money be spent twice. Nine of those were looked at. Every disk that knew of the payment had gone back, and the old code did the same once that replica was not log-only. So the wait had rested on no evidence.
The changed test is as strict as before. It passes with and without the fix, and fails if every replica without an account is passed over.

## A fix for refunds

**Fix.** A replica without a leader that cannot find the asker's last receipt, and has unapplied credits from that shard, applies the end of its log to a copy of its books. The receipts that this writes are compared by their hashes, as all others are. The real archive is only read.

**Cost.** One copy of the books and one more application of those entries, in that case only. No format changes.

**Tests.** `a_refund_that_no_disk_knows_to_be_committed_holds_up_no_other_shard` passes. The case of seed 1588000241 is now `a_disk_that_is_copying_the_history_and_has_missed_an_election_holds_up_no_other_shard`.

## A fix for a missed election

**Fix.** A replica that can give no account looks at the lineages in its peers' reports. If one lists the leader of its last entry at that index, below that peer's commit, its whole log is a prefix of the peer's. It then names an entry of the peer's last leader in place of its own end.
The asker's rule is unchanged: a log that was compared must hold that entry, and so holds all of this one.

**Cost.** No format changes.

**What is left.** If its last entry has been replaced, no compared log holds it. That entry may be a commit which the peers have forgotten, so the asker waits. `a_disk_that_is_copying_the_history_and_has_a_dead_entry_holds_up_no_other_shard` is expected to fail.

## Two attempts at the replaced entry

In both, a replica named a peer's entry in place of its own uncommitted tail, if sound peers that make a majority held all of its commits and had gone on.

| the peers must have | result |
|---|---|
| a commit of a later term | The expected failure still failed |
| a log that ends in a later term | It passed, as did all 457 stories, 100 seeds with `--rollbacks` and 500 with `--forks` |

The second was not kept. Such a tail cannot win an election among those disks. But if they have gone back, it may be the only trace of a credit that was paid out, and the asker would go on without comparing it.
No wrong answer was seen. The forks had the same digest with and without the change, though, so they never reached it. And the end of a like wait had [created money](bug-303-lineage-through-a-third-shard.md) twice.

## A fix for the replaced entry

Those attempts hid the end of the log from the asker. But a log-only replica has that end in memory, and needs no history to read it.

**Fix.** From version 20 it gives a *partial* account, of its books and of every entry after some commit. With that it names entries of its peers' last leaders, which by their lineages only a log with that commit can hold.
The asker accepts it if it rests on nothing that the asker lacks, and a log with a whole account holds one of those entries. The same goes for its records of third shards.

**Why it is safe.** Each entry of that log is compared, either in the partial account or in the whole one. An account has the last receipt, report and record in its entries, and each of those covers all earlier ones.
A partial account never shows that a receipt was written, never ends a doubt, and never stands for another log. The replica still names the true end of its log, so the check for logs that have only gone back is unchanged.

**Cost.** A third form of an answer's account. The other two keep their bytes. A replica whose books are from before version 20 gives none, unless the cluster was founded at 20.

**Tests.** `a_disk_that_is_copying_the_history_and_has_a_dead_entry_holds_up_no_other_shard` passes. New are `nor_does_one_whose_dead_entry_is_a_credit`, `but_the_end_of_a_log_can_be_compared_without_its_history` and `a_partial_account_counts_only_if_it_fits_and_a_whole_one_has_the_rest`.
`so_is_one_whose_logs_cannot_be_compared_unapplied` demands the wait, and now runs at version 19.
