# Bug 422: drafts of marker files were never deleted

**Found by** an independent tester of the core (a model), from the code.

**How it showed.** A draft in `archive/markers/` outlived every restart, so each crash or full disk during a merge took some room for good.

**Cause.** A draft's name says how far it covers the history, so the next one does not overwrite it.

**Fix.** Opening an archive deletes them, and so does a write that fails.

**Test.** `a_draft_that_a_crash_has_left_is_deleted` in `storage`.
