# Bug 67: a kill and then a power cut left an honest archive damaged

**How it showed.** In a test that kills the archive at each of its syncs, and cuts the power in its next life. The replica found its index behind its events, and gave up its folder.
A shard of one replica would not have started again. The fix of [bug 33](bug-33-archive-slows-with-history.md) brought this.

**Cause.** Once a retention forgets the undated keys, the archive's head says so, and their files are deleted. A killed process can leave that head renamed but not durable.
The next start deleted the files on its word, and a power cut then brought back the earlier head, which needs them.

**Fix.** A start makes the head durable before it deletes them.

**Test.** `a_power_cut_after_a_kill_at_any_step_loses_nothing_that_was_durable` in `storage`, which fails without the fix. It also covers a cut and both kinds of merge.

**Cost.** One sync, at a start that finds such files.
