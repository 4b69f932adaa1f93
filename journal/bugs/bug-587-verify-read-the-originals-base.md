# Bug 587: `backup --verify` passed a copy that lacked its base

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An incremental backup was copied without its base. `--verify` of the copy said `balanced`, since it had read the base where it was taken.

**Cause.** Nothing told a copy from a backup that had been moved, or whose chain is spread over several disks. The first fix therefore only listed the folders that it had read.

**Fix.** A copy has an original. An incremental backup's manifest now notes its own folder, outside its ID. `--verify` fails if a backup of the chain is still in that folder too, or beside its base, and both copies read the same base. A base that lies beside the copy is always its own. The second place also finds the original of a backup from an earlier release, which notes no folder.

`restore` and `export --from` still use whatever base they find, since that is better than none.

**Cost.** A copy that is meant to share its original's base now fails the check. A symbolic link to the base, beside the copy, says that it is meant.

**What it cannot tell.** Once the original has been deleted, its copy is a backup that was moved. It passes while the base is on that machine, and the report lists that folder.

**Test.** `the_check_of_a_copy_fails_until_it_has_every_base`.
