# Bug 404: `shrink` was logged as a `set`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `shrink`, `token log` listed a `set` that nobody had run.

**Cause.** The command sends an empty `Set` to wait for each shard's log, and leaders recorded it.

**Fix.** An empty `Set` is not recorded.

**Test.** `a_set_that_changes_nothing_is_not_logged_as_an_act`.
