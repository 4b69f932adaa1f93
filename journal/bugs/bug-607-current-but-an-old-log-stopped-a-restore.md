# Bug 607: a store was `current` although an old log object stopped a restore

**Found by** an independent tester of the store's fixes (a model).

**How it showed.** S3 answered 403 for an earlier leader's log, all older than the latest books. The status said `current`, and `restore` failed.

**Cause.** A restore reads the last object of each of the latest eight writers, to rule out a second history. The leader's check never read those.

**Fix.** The scrub reads them too, so the status says `unverified` and names the object. The restore's error gives the `--branch` with which it succeeds.

The restore still does not skip the object by itself. Only its header says whether that leader went past its successor's first entry, so a passing error would hide a second history, and the payments in it. That is the mistake of bug 544.

**Test.** `a_store_that_refuses_an_earlier_leaders_log_is_not_current`, in `ship/tests.rs`.

**Cost.** Each round of a scrub reads up to seven more objects. A store that archives them stays `unverified` until they are readable or deleted.
