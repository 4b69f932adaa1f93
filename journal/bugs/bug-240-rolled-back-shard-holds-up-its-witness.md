# Bug 240: a shard that has been rolled back holds up a witness that has only rebooted

**How it showed.** In the check from outside on `ca8fe2b`, with `--shared --shards 4 --faults witnesses --seed 86620`. During `roll_back_while_witness_reboots` no shard completed anything, which breaches `other_shards_go_on` (P10).
Nothing was lost, and the cluster recovered once the true volumes were back. The same faults had passed on `56f1807` and `6cf6ed7`.

**Cause.** The fix of [bug 182](bug-182-returning-disk-brings-a-credit-back.md). A rebooted shard took the answers of a shard without a leader only if one of its logs held every receipt that the asker had applied.
Otherwise it waited for that shard's leader. But logs that have gone back lack those receipts, and rightly elect nobody.

**Fix.** The answers also count if every log ends before a commit which the asker's books record. The other conditions stay, so that shard must itself reconcile before it serves again.
[The argument](../recovery-argument.md#reconciliation) has the argument.

**Why that alone was not safe.** A shard may have served on old disks while the asker's true ones were away, and spent the money again without writing a receipt. Its new term could be below the lost one, and its logs then looked as if they had only gone back.
So the first election after a reboot of a majority now jumps to the Unix time, as it already did after a disk was trusted. A log that went on then ranks above the commit, and the asker waits as before.

**What it relied on.** The new term had to rank above the lost one, and only the wall clocks saw to that. That was [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md).
Its fix compares the leaders too, and leaves [bug 278](bug-278-rollback-past-the-lineage.md).

**Tests.** `a_shard_that_has_gone_back_does_not_hold_up_its_rebooted_witness` fails without the fix. In `nor_if_that_shard_has_since_served_with_a_shorter_log_and_no_receipt` Bob redeemed 82 if only the jump was left out.
The check from outside passes with seeds 86620 and 2 on shared servers, and with seed 2 on separate ones.

**Changed tests.** Three stories need a new term that is no later than a lost one, which the jump now prevents. They stop the wall clocks first, and are otherwise the same.

**Cost.** One position in each answer, within protocol 15. After a reboot of a majority, terms are in the billions, and the first leader waits for one more sync.

**Second reading.** Money could be created again, with wrong clocks or with right ones and quick elections. That was [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md).

A wrong clock does an honest shard no lasting harm. Real processes were rebooted in 2200, in 2097 and in the present by turns. Every ticket and cursor still worked, the books balanced, and a backup was taken.
In 1970 their certificates are not yet valid, so they refuse to start until the clock is right. `wrong_clocks_at_one_power_cut_do_no_harm_at_later_ones` has those years too.
After a clock that was far ahead, each reboot adds a random step of under 65,536. At least 4,096 of those fit before the term would look like a restore's. A term needs two million restores to outgrow a JSON number.

The three changed stories are as strict as before. With running clocks the one in `witnesses.rs` never gets the term that it is about.
In the other two Bob is still refused, but with `missing_commit`, so they would no longer reach the comparison of the books. None of the three could show bug 264.
