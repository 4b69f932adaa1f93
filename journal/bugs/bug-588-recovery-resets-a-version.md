# Bug 588: a recovery forgets a freeze or a bound that changed nothing

This bug is open.

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** An unfreeze of a wallet that is not frozen raises its `freeze_version`, which stops a freeze that is still on its way. After an earlier backup is restored and recovered, the version is what the backup had. If that freeze then reaches the new cluster with a valid token, it lands. `bounds_version` and `close_version` go back likewise. No money is affected.

**Cause.** Only a change is an event, and `recover` reads only events.

| Option, weighed but not built | Why not |
|---|---|
| Write an event for every such request | Readers would hear of freezes that did not happen, unless it is a new kind of event, which every reader and export must learn. It would not help a restore without events |
| Raise every wallet's versions in a restore | A freeze that leaves its version out would then get `conflict` on every wallet. It needs a new section, which a backup of version 19 cannot have |

**Test.** `a_freeze_that_was_outdated_stays_so_after_a_restore_and_a_recovery` is expected to fail.
