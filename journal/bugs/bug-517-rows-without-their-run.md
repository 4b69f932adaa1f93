# Bug 517: a restore had a payroll's rows without their run

A run is on its owner's shard, and no receipt ties its rows to it. So a cut can be later on the payer's shard than on the owner's, and have paid rows that no run knows. Another name or another `--from` then paid them again. Tests on real processes showed two ways to get there.

- **A store is cut by time.** With the owner's clock ahead, the run's record was after the moment and its rows before. That was known from [bug 501](bug-501-502-a-shard-that-lags-in-the-store.md), whose fix covered only the rows that `recover` itself brings back.
- **A checkpoint is cut by each shard as it hears of it.** A payroll fitted between the two cuts when the payer's shard heard late. This needs no wrong clock, and was found by reading.

**Fix.** `recover` replays all of a store's history anyway, so it now compares the hashes of the paid and the recorded rows, and adds those that a run lacks. That takes about 25 bytes for each row, and a second replay of a shard only if one is missing.

A backup may be restored with no events at all, so it must be right by itself. It reads what the shards have committed since their cuts, and takes another checkpoint if a run was revised there and paid from before a cut. The first try does not note where the cutting began, so any revision makes it begin again.

| Option not taken | Why |
|---|---|
| The payer's shard witnesses the run's commit | It cannot take a client's word for that, so each payroll would wait for a question between the shards |
| The payroll waits until its payer's clock has passed the run's time | One wrong clock would stop it for as long as that is wrong |
| Check only the last minutes before the moment | No bound on the clocks' difference is known |
| Try again after any revision | A cluster that pays runs all the time would get no backup |

**Tests.** `a_payroll_is_paid_once_although_the_clock_of_its_runs_shard_was_ahead` and `a_backup_has_the_run_of_each_row_that_it_has`.

**What is left.** A restore from a store needs its `recover`, as its escrow does. A hold's reference is what names its run, so a payment that somebody took from such a hold by hand becomes a row of that run.
