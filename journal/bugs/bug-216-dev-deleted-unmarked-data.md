# Bug 216: `dev` deleted data and secrets that no supervisor had run on

**How it showed.** By a second reading of [bug 199](bug-199-dev-deleted-a-machines-data.md), and then in a test. A folder had a stale `founding.toml`, and had lost its `cluster.toml`.
`dev` then deleted data that had been restored there and never run, data that only a server started by hand had used, and the `ca.key` and root token that `init` had written there.

**Cause.** `dev` took the absence of the file `machine` as proof that all was left from its own failed start. Only `up` and `dev` write that file.

**Fix.** `dev` deletes nothing. It moves what it finds to a new folder `failed-start-N`, and says so.

**Test.** `what_looks_like_a_failed_start_is_set_aside_and_not_deleted`.

**Cost.** Each first start of `dev` that is interrupted leaves a folder of empty replicas, until its user deletes that.

**A second reading** found nothing. A start that is killed between two renamings moves the rest to the next number, and the secrets keep their mode. The test fails if the files are deleted again.
