# Bug 175: the witness that answered last had dropped a credit, which its peers had copied since they answered

**How it showed.** It was found in a second reading of [bug 165](bug-165-witness-had-not-met-its-leader.md). Bob's leader lost power when only one follower had its credit of 80, and every volume of Alice's shard went back across a reboot.
The other two replicas answered without the credit. They then copied it and committed it, while the follower was cut off and fell so far behind that it skipped its log. When it was at last asked, it knew of no credit either.
So all three had answered, and Alice's shard went on without a debit whose credit was final.

**Cause.** The answers are given at different times, and a replica searched its log only when it was asked. An entry could thus move from one that had not answered to one that had, and escape every search.
With five seats a new leader that overwrites the follower's entry can do the same as the skip.

**Fix.** Entries that are replaced or skipped before they are applied are searched too, as evicted ones already were. So a process tells of every entry that it has ever held.

**Tests.** The story `a_witness_that_answers_last_remembers_a_credit_that_has_since_left_its_log`. Without the fix, a replica rejoins without a commit.
`entries_that_are_replaced_or_skipped_are_kept_for_the_caller` covers each way in which an entry can leave the log.

**Cost.** A replica decodes the unapplied entries that it drops, once.

**Second reading.** Every call that shortens the log was read, and each keeps the entries. Those that are then left out for being at or below the applied index are in the books, or have lost their place to a commit.
But a replica also holds credits outside its log, which is [bug 183](bug-183-witness-left-out-what-it-carried.md).
