# Bug 303: a shard that goes back past one election holds up a rebooted shard that knows its leader only through a third

**This is [fixed](#the-fix)** from version 18, and [for more than 66 shards](#the-fix-for-larger-clusters) from version 20.

**How it showed.** In the second reading of [bug 299](bug-299-shard-that-went-on-in-a-lower-term.md), and then in a story. Alice's shard holds an election, pays Bob, and holds another. Bob pays Carol.
Every volume of Alice's shard goes back past the first election, and Carol's shard reboots. It waits until her true volumes return. No path is broken, nothing is lost, and no answer is wrong.
[Bug 281](bug-281-money-that-was-passed-on.md) had listed that wait as a cost.

**Cause.** Logs that have [only gone back](bug-240-rolled-back-shard-holds-up-its-witness.md) are known by the lineage of the recorded commit. A third shard passes on only the latest leader of that lineage.

**What was tried.** In `abcc7d4` it passed on the whole lineage, once on each link and again when that changed. That ended the wait. The receiver then concluded what it would have if that leader had told it directly.

**Why it was undone.** The second reading found that this conclusion can itself be wrong, which is [bug 305](bug-305-two-histories-pay-two-shards.md). Let Alice pay the same 80 to Dave on her old disks, which then go back once more.
With the fix Carol and Dave both redeemed them, and without it Carol's shard waits. So the fix ended a wait, and created money in a case that had been right.

The reading found no other fault. A lineage is replaced only by one of a later term, and a shard takes none while it reconciles.
By arithmetic, 1,024 shards would have added up to 250 KiB to the first receipts on each link. That fits a frame and the log, but is about five times as much as before.

**Tests.** `a_shard_that_has_gone_back_does_not_hold_up_one_that_its_money_was_passed_on_to` was expected to fail. `it_must_do_so_if_it_has_paid_that_money_to_a_fourth` failed with that fix.

**The removed test.** `110d0b0` removed `the_lineage_of_a_leader_that_a_third_shard_has_named_is_completed_only_by_its_own`, and put nothing in its place.
The fix had removed its rule, but no other test of the books showed that a namesake cannot replace a lineage. It is back as it was.

**A reading of the undoing** found no fault. The code of the books and of the leader is again exactly what it was before the fix.

## A second attempt, also undone

[Bug 305](bug-305-two-histories-pay-two-shards.md) has since been fixed: shards compare what they record of a third. So from version 18 the lineage was passed on again, in an item of its own ahead of the sources. The books' rules are unchanged, and a lineage counts only for the leader that it begins with.
Both stories above passed.

**Cost.** About 100 bytes for each third shard, in a link's first receipts and after that shard's elections. A frame has at most 64 lineages, so with more than 66 shards the wait can remain, as it does for records that were made before version 18.

**Why it was undone.** An independent tester (a model) rebooted the fourth shard too, so that it had no leader. Of 100 issued, 160 were redeemed, in two runs of two. The cause is the older [bug 438](bug-438-leaderless-payee-hid-a-second-history.md), which this wait had covered in that case.

## The fix

Bug 438 is now fixed, so the second attempt is back unchanged, at the same cost. The tester's script, which had paid twice with it, no longer does.

**Tests.** The first story is an ordinary test. `a_leaderless_fourth_hides_nothing_after_a_further_election` is the tester's case. `however_many_shards_there_are` shows that a frame leaves out the 65th lineage, and is expected to fail.

## An attempt for larger clusters

A patch lifted the limit of 64, and the expected failure then passed. Its probe encoded what a link's first receipts bring along, with eight leaders in each lineage. The last column is by arithmetic.

| shards | records | lineages | both, on all the links of one new leader |
|--:|--:|--:|--:|
| 66 | 1.3 kB | 7.6 kB | 0.6 MB |
| 128 | 2.5 kB | 14.9 kB | 2.2 MB |
| 256 | 5.2 kB | 30.1 kB | 9.0 MB |
| 1,024 | 21.3 kB | 121.5 kB | 146 MB, against 30 MB with the limit |

It was not kept. A server drops a replica's messages once 8 MiB are unsent, so any election in a large cluster would risk that, to shorten a wait that takes a rollback of a whole shard. It was not run on real processes.

## The fix for larger clusters

The patch sent every lineage on every link, though a receiver needs each only once, and usually has it from that shard itself.

**Fix.** The limit stays. From version 20, a receiver that gets 64 lineages asks for those of the remaining shards of which it knows only the one leader. The answer is the same two items again, for those shards, so it brings 64 in each round trip.
A lineage that arrives later than its leader is now logged too.

**Why it is safe.** The receiver ends with the books that it would have had if the first frame had held them all, or with a later commit that the sender's books record. The books' rules are unchanged: a lineage completes only the very leader that it begins with.

**Cost.** One link item, which is never sent among 66 shards or fewer. No frame is larger than before.

**What is left.** If the link breaks within those round trips, the lineages come only with the next link's first receipts. A rollback before then can still cause the wait.

**Tests.** `however_many_shards_there_are` now has two leaders exchange frames, among 67 and 1,024 shards. `but_nobody_asks_a_server_that_may_be_of_version_19` shows the old gap. Stories have four shards, so none reaches this, and it was not run on real processes.
