# Bug 607: a store was `current` although an old log object stopped a restore

**Found by** an independent tester of the store's fixes (a model).

**How it showed.** S3 answered 403 for an earlier leader's log, all older than the latest books. The status said `current`, and `restore` failed.

**Cause.** A restore reads the last object of each of the latest eight writers, to rule out a second history. The leader's check never read those.

**Fix.** A restore needs only the last index in such an object. Each leader reads that once, and its own objects repeat it beside the hash of that object's name. So a restore reads an earlier leader's object only if no successor has, or if it is of a second history.

At first the scrub merely read those objects too. The status was then true, but stayed `unverified` for as long as they were archived.

The restore still does not skip an object that nobody has read. Only its header says whether that leader went past its successor's first entry, so a passing error would hide a second history, and the payments in it. That is the mistake of bug 544. The status then says `unverified`, and the restore's error gives the `--branch` with which it succeeds.

**Tests.** `an_earlier_leaders_log_may_be_archived` and `a_store_that_refuses_an_earlier_leaders_log_is_not_current`, in `ship/tests.rs`.

**Cost.** Up to 220 bytes in each object of the log. A leader lists the earlier logs every 10 minutes, and more often at first.
