# Bug 587: `backup --verify` passed an incomplete copy in silence

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An incremental backup was copied without its base. `--verify` of the copy said `balanced`, since it had read the base where it was taken, and nothing showed that.

**Cause.** The report named the base only by its ID.

**Fix.** It lists every earlier folder that it has read, as `base_folders` in JSON. The check still passes, because a restore on that machine would work too. The command cannot know whether a folder is a copy or has been moved, and a chain may be spread over several disks.

**Test.** `the_check_of_a_copy_says_that_it_has_read_the_originals_base`.
