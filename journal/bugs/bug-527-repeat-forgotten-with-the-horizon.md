# Bug 527: a payroll was paid again under a second name

**Found by** an independent tester (a model).

**How it showed.** With a retention of 30 days, a shard's first payroll was paid again 2 s later under a new name.

**Cause.** A row was filed under the time rounded down to half of the distance to the horizon. Any jump of the horizon passed that date while the run was still kept: the shard's first dated key, a lowered retention, or the end of a store's outage.

**Fix.** From version 20 a row is filed under a UUIDv7 of the date 0. The index keeps such a key until its event is dropped, and a run's events outlast its name. These keys are forgotten one by one, so a new run takes the place of the oldest, and a reader looks past an empty place.

| Option not taken | Why |
|---|---|
| Round the date up | A key from the future is above every new payment's key, so each payment would search the index on disk. It would also keep the history, and stop tables from settling |
| Round up by only half an hour | A reader would try over a thousand dates for each row |
| File under the date of the run's name, and list the owner's runs | Each row would be looked for once in every run |
| Undated keys | That index never drops a single key, and a retention deletes it whole |

**Tests.** `a_row_is_found_for_as_long_as_its_run_however_the_horizon_jumps`, `the_last_of_many_runs_with_one_row_is_found_after_the_others_are_forgotten`, `a_key_of_the_date_0_lasts_for_as_long_as_its_event` and `the_first_payroll_of_a_shard_with_a_retention_is_noticed_under_a_second_name`.

**Cost.** Four more lookups for each row, beside about forty that still find the rows of version 19. Those rows, and any that are recorded before the upgrade is finalized, keep the old weakness, because a replica of version 19 would drop the new keys.
