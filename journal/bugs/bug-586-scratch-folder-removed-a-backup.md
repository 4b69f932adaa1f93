# Bug 586: a command removed a user's folder that had the name of its scratch folder

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `store fetch URL from-store`, an `init --restore URL` in the same folder deleted that backup, even if it then failed. `restore` did the same inside `--dir`.

**Cause.** Each run removes what an interrupted one has left, and knew that only by a name that a user might well choose. A search found two more: `export` removed `backup-for-export`, even if it was the backup to export, and `init` removed `secrets.unfinished`.

**Fix.** These folders are now `.tollgate-scratch` and `.tollgate-unfinished-secrets`. Random names were not taken, since nothing would then remove an interrupted run's copy of the books or the keys.

**Cost.** What an interrupted run of an earlier release has left must be deleted by hand.

**Test.** `no_command_takes_a_users_backup_for_its_own_leftovers`.
