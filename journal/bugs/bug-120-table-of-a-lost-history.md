# Bug 120: one table from a lost history of the same archive was believed

**How it showed.** By reading, and then in a test. A shard loses commits by the override. Later somebody puts one old file of `archive/events/tables` back from a copy that was made before the loss, and leaves the rest.
The replica then had lost events in the place of new ones. As leader it would have paid the keys of those new events again. One file of `archive/index/settled` from another life of the same archive hid keys in the same way.

**Cause.** The IDs of [bug 90](bug-90-mixed-archives.md) tell archives apart, and not two lives of one. The snapshot's hash covers only the last event. [Bug 108](bug-108-two-lives-of-one-archive.md) ties the runs to the head,
but nothing tied the old tables to it.

**Fix.** Each opening of an archive, and each cut, draws an ID and puts it in the tables that it finishes. The head lists the first table of each such life, and so knows the ID of every table without listing them.
For the table of events that is not yet full, the head has the checksum of its last block. A merge settles keys only once a durable head lists its life, so no crash leaves a table that the head does not know.
Every read that misses the cache checks its file, so a table that is replaced under a running server is found too.

A list of all tables' checksums would have needed a file, and a sync, of its own. Chaining each table to the one before would have let two pass that were put back together.

**Tests.** Four in `archive/tests/history/copies.rs` put such tables in, and all believe a lost event or forget a key without the fix.

**Cost.** The IDs are part of format 11.
The head grows by about 12 bytes for each restart after which a table was finished, and a retention trims that. A read of an old event or key takes one more small read. A merge that begins before the first write after a start settles nothing.

**A second reading** found that the fix at first kept format 10, and so believed every table that the last release had written: [bug 155](bug-155-tables-of-the-last-release.md).
It then looked for a sound archive that is refused. `no_series_of_kills_and_power_cuts_looks_like_damage_or_swells_the_head` kills one archive at random syncs for 150 lives, with cuts, skips and a retention, and found none.
No test had held the rule that a merge waits for its life to be listed, so `a_merge_before_the_first_write_of_a_life_leaves_a_sound_archive` now does.
By reading alone it also tried a copy of a running replica, a head that is put back by itself, and a cut at the end of a table, and found nothing.
