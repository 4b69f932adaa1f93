# Bug 120 (open): one table from a lost history of the same archive is believed

**How it shows.** By reading, and then in a test. A shard loses commits by the override. Later somebody puts one old file of `archive/events/tables` back from a copy that was made before the loss, and leaves the rest.
The replica then has lost events in the place of new ones. As leader it would pay the keys of those new events again. One file of `archive/index/settled` from another life of the same archive can hide keys in the same way.

**Cause.** The IDs of [bug 90](bug-90-mixed-archives.md) tell archives apart, and not two lives of one. The snapshot's hash covers only the last event. [Bug 108](bug-108-two-lives-of-one-archive.md) ties the runs to the head,
but nothing lists the old tables, so that an archive's cost does not grow with its history.

**What was considered.** A new ID at each cut would void the tables that stay, and a folder that is put back whole is never cut. Each table could name the checksum of the one before it, but two tables that are put back together would still pass.
A fix needs a list of the checksums of all full tables, in a file that is only appended to and whose own checksum is in the head. That changes the folder's format, and has not been built.

**The test.** `a_table_of_events_from_a_lost_history_of_the_same_archive_is_damage` in `storage` is expected to fail.
