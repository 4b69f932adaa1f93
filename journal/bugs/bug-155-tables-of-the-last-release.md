# Bug 155: a table that the last release wrote could be replaced unnoticed

**How it showed.** By reading, and then in a test. A folder of the last release was run by this one. Somebody then replaced one of its full tables by the table of that number from a copy whose history the shard had lost.
The replica believed the lost events, or missed keys, and as leader it could have paid a key again. A run that the last release had merged was believed in the same way, [although it may have dropped keys](bug-153-old-head-and-thinned-index.md).

**Cause.** [Bug 120](bug-120-table-of-a-lost-history.md) knows a table by the ID of the life that wrote it. The last release wrote none, so a table without one had to pass.

**Fix.** The data folder has format 11, and a folder of format 10 is refused untouched. Every exception for the last release's files is gone: a table must have the ID that the head lists, and an index must end exactly where the head says.
A restore writes every table anew.

Giving the old tables IDs in place would have needed a background job with its own recovery, since a year of a busy shard has over a million. It could also not have found a table that was replaced before the upgrade.

**Tests.** `format_10_is_refused`, `a_head_that_lists_no_lives_is_damage` and `a_head_does_not_pass_with_an_index_that_has_merged_any_later_write` in `storage`. All fail without the fix.
The test that first showed the bug ran on from a head of format 10, which can no longer be opened.

**Cost.** An upgrade from the last release takes [a backup and a restore](../../docs/operations.md#restart-or-upgrade), and so an outage that grows with the history. The format of backups is still 6.

The upgrade was tried with both programs, on three shards with 150,000 events. This release refused the old folders and changed no byte of them. It restored their backup, knew an old key, and balanced after more load and a restart.
The last release refused the new folders in turn, and restored a backup of them.

**A second reading** repeated the upgrade from formats 9 and 10, with a retention and without, in both layouts, from backups that were taken at rest and under load, after failovers and a wiped replica.
Each restored cluster then lost a replica's disk and a majority, restarted, and was backed up and restored again. Nothing was refused or set aside.
It also checked the tests that were changed for format 11. Those that went need a head of format 10, and the new ones demand more, but for one reopening of an index, which has been put back.
