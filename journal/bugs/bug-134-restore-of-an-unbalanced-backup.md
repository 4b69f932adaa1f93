# Bug 134: `restore` founded a cluster on books that did not add up, and said nothing

**How it showed.** With real processes. A shard lost a debit or a credit of 60 by the override, and the halted cluster was backed up. `restore` exited with 0, and the new cluster began with 160 or with 40 of the 100 that were issued.
The restore itself moves no unit, and once the cluster runs its channel halts again. But by then the old cluster has been stopped for good, and the surplus can be spent.

**Cause.** Only `backup` and `export` [added the cuts up](bug-107-torn-checkpoint-misreported.md). A restore read each shard's files alone, and a machine need not have the others.

**Fix.** `restore` refuses such a backup with exit code 3, and writes nothing. The manifest says what is wrong, for a machine that has only some files. If all books are there, they are added up too, which covers earlier backups.
Since it may be the only backup left, `--unbalanced` restores it all the same. (`tollgate dev` then waits in vain for the halted channel, so use `up`.)

**Test.** `halted::a_backup_of_a_halted_cluster_is_restored_only_on_an_operators_word`, which fails without the fix.

**Cost.** A restore reads the books once more. The format is still 6, and a sound backup is unchanged. The last release calls the manifest of an unbalanced one damaged.

**A second reading** found that an unbalanced backup by that release still passed if each machine lacked some shard's books: [bug 154](bug-154-old-unbalanced-backup.md).
It also tried, by reading alone, `restore --dev`, which has no `init`, and a manifest whose flaw has been deleted. The first needs every `.books` file and so adds them up, and the second no longer matches its ID.
