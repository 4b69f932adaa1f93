# Bug 478: what was unknown was shown as nothing

**Found by** an independent tester (a model).

**The reverts.** A replica applies ops in two places, and only one noted reverts. The replay at a start did not, and left `has_applied_all` true. The first guess was a follower that lagged. A restart just after a cascade hid it, since the replay stops at the last commit that the log records, and only a second restart lost a revert. Both places now share `apply_and_count`. The list is also `truncated` if its only full witness is in trouble, or its events are gone.

**The dashboard.** A shard without a leader reports zeros, which were summed. Such a sum is now "at least" or "unknown". Refunds and captures were looked for in one page of history. The page now knows when it has gone back far enough, says so if it has not, and searches ten times as far on a click. Always searching to the end would read a busy merchant's whole history every five seconds. A split's refunds were cut to eight before they were sorted.

**Tests.** `it_notes_the_reverts_that_it_passes`, and three in `tests/test_dashboard.py`.
