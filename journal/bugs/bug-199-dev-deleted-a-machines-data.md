# Bug 199: `dev` took a machine's data for the leftovers of a failed start

**How it showed.** By reading, and then in a test. A first start of `dev` that fails, or an `up --found` that is killed, leaves `founding.toml` in the folder. A plain `up` then runs there and leaves that file alone.
If the folder later lost its `cluster.toml`, then `dev`, which has the same default folder, deleted all the machine's replicas without asking.

**Cause.** `founding.toml` without `cluster.toml` was the only proof that the data came from an interrupted first start.

**Fix.** `dev` deletes nothing in a folder where servers have been started, which the file `machine` records.

**Test.** `data_that_servers_have_run_on_is_not_taken_for_a_failed_start`.

**Cost.** None.

**A second reading**, with no new run, found no way to lose data that `up` or `dev` has run on, since both write `machine` before they start a server, and after the cluster file.
Beside a stale `founding.toml` and with no `cluster.toml`, `dev` still deleted data that was restored and never run, or that only a `tollgate server` started by hand had used. That is [bug 216](bug-216-dev-deleted-unmarked-data.md).
