# Bug 572: `--url` lost to `TOLLGATE_CLUSTER`

**Found by** an independent tester of the clients (a model).

**How it showed.** With `TOLLGATE_CLUSTER` exported, as the manual advises, `tollgate issue --url DEV` made money in the other cluster, and exited with 0.

**Cause.** A cluster file came before a URL, wherever each came from. `fault` had the opposite mistake: it checked the cluster of `--cluster`, and then sent the fault to `TOLLGATE_URL`.

**Fix.** `Remote` settles this once, as it is parsed. A flag overrides both variables, and the two flags together are refused. `fault` uses the gateway of the file. Every other variable stands for one flag alone, which the parser already prefers.

**Tests.** `tests/test_connection_flags.py`.

**Cost.** A command that gives both `--url` and `--cluster` now exits with 2.
