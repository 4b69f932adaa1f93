# Bug 588: a recovery forgot a freeze or a bound that changed nothing

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An unfreeze of a wallet that is not frozen raises its `freeze_version`, which stops a freeze that is still on its way. After an earlier backup was restored and recovered, the version was what the backup had. If that freeze then reached the new cluster with a valid token, it landed. `bounds_version` and `close_version` went back likewise. No money was affected.

**Cause.** Only a change is an event, and `recover` read only events.

**Fix.** A store and an export both come from the lost cluster's books, which have the versions. An export now lists them in `versions.csv`. `recover` takes them from there or from the store's replay, and raises each wallet's own with `Recovered::Versions`.

| Option not taken | Why |
|---|---|
| Write an event for every such request | Every reader would have to learn a new type. If streams hid it, their numbers would show gaps, which stop a recovery |
| Raise every wallet's versions in a restore | A freeze that leaves its version out would then get `conflict` on every wallet |

**Cost.** One more file in an export, if any wallet has a version. `recover` sends one item for each such wallet.

**What is left.** A saved stream and an earlier release's export do not have these versions, so a recovery from those alone cannot bring them back.

**Tests.** `a_freeze_that_was_outdated_stays_so_after_a_restore_and_a_recovery` and `a_store_brings_back_a_version_that_its_backup_lacks`.
