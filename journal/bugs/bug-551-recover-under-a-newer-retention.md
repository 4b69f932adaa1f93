# Bug 551: `recover` timed out if the retention was newer than the backup

**Found by** an independent tester of backup and recovery (a model).

**How it showed.** A cluster paid a payroll whose name was no UUIDv7, and was then given a retention. Restored from an earlier backup with that setting, it recovered nothing, and the command ended at its deadline.

**Cause.** The leader judged the run's name by its own floor, which bars undated keys as soon as there is a retention. It calls a key expired only once the books' horizon has followed, and a recovery holds that still. So it answered "not yet" for ever.

**Fix.** During a recovery, a recovered run is judged by the books' horizon alone, as a recovered payment is.

**Test.** `test_a_run_is_recovered_although_the_retention_is_newer_than_the_backup`.

**Cost.** None.
