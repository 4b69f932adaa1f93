# Bug 626: a restore had an entry that never committed

**Found by** an independent tester of the recovery's fixes (a model). No release has it.

**How it showed.** A leader and one follower of five were cut off with an instant payment, and died. The store went down. The other three reverted that payment, and completed another with the same money. After a disaster the restore had the first payment, and `recover` refused the true export as another history.

**Cause.** For [bug 501](bug-501-last-commits-without-a-majority.md), a follower without a leader shipped the entries that it held. A restore took them unless the store showed that the shard had gone on. But a store that shows nothing proves nothing.

**Fix.** Only committed entries are shipped, as before. A flag that leaves the others out would not do, since an operator cannot know when it is needed.

**Cost.** Bug 501 was open again, until such entries were shipped only to be listed.

**Test.** `a_follower_ships_no_entry_that_has_not_committed`.
