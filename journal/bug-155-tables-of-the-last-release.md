# Bug 155: a table that the last release wrote can be replaced unnoticed (open)

**How it shows.** A folder of the last release is run by this one. Somebody then replaces one of its full tables by the table of that number from a copy whose history the shard has lost.
The replica believes the lost events, or misses keys, and as leader it can pay a key again. A run that the last release has merged is believed in the same way, [although it may have dropped keys](bug-153-old-head-and-thinned-index.md).

**Cause.** [Bug 120](bug-120-table-of-a-lost-history.md) knows a table by the ID of the life that wrote it, and the last release wrote none.

**What is left to try.** No fix has been written. A table that was replaced before the upgrade cannot be told from the true one. For later ones, each old table would have to be read once, and then be rewritten with an ID or listed in a file of checksums.
That cannot be part of a start, since a year of a busy shard has over a million tables. So it needs a background job with its own recovery.

**The way around.** Upgrade by [a backup and a restore](../docs/operations.md#restart-or-upgrade), or empty one replica at a time. Both write every table anew. Never put single files of a copy into a folder.

**Test.** `a_table_from_a_lost_history_is_damage_although_an_earlier_release_wrote_the_true_one` in `storage` is expected to fail.
