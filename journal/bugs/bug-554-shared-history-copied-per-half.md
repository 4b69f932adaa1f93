# Bug 554: each half copies the history that it shares (open)

**Found by** an independent tester (a model).

**How it shows.** Each doubling doubles the size of a backup and of a replica's copy. After two doublings, a machine whose disk was 40% full could not refill an empty disk of the same size.

**Cause.** The halves share their old history only through hard links. A copy or a backup takes each shard's files on their own.

**Test.** `test_a_backup_has_the_history_from_before_a_doubling_once` in `tests/test_open_bugs.py`, an expected failure. It checks the backup, and not the copy.
