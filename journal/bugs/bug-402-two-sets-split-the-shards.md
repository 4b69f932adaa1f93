# Bug 402: two `set` commands succeeded, and left the shards on different values

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `set caps.amount=0` crossed another change of that cap. Both exited with 0, and three shards of eight still answered `tentative`.

**Cause.** Each shard orders the two by itself. The command read the values back, but did not compare them.

**Fix.** It fails if the shards differ, and says to run it again. The command that finishes last always sees the final state. The shards do stay split until that rerun.

**Test.** `two_changes_of_one_setting_do_not_both_succeed_if_the_shards_differ_afterwards`.
