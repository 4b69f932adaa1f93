# Bug 568: two `replace` commands emptied a home, and both said "Done."

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Each command took one of a shard's two seats out of its home, and waited for its new machine. Both machines were then removed for good.

**Cause.** A command checked the homes only when it made its plan.

**Fix.** Each move checks again with the latest cluster file, just before it is ordered and once it is done. The second check covers two moves that commit at almost the same moment, and it fails before any machine is removed. The leader cannot decide this, because a sound plan for three replicas must empty the home for one step.

**Test.** `of_two_moves_that_together_would_empty_a_home_the_later_says_so`.
