# Bug 90: an archive believed files that came from another

**How it showed.** By reading, and then in two tests. The `undated` folder of a stopped replica was replaced with a peer's, or one file of its `index` or `events` with another archive's.
It opened without complaint, and no longer knew some of its keys. As leader it would have paid each of them again. This is the rest of [bug 52](bug-52-foreign-archive.md), which covered only a whole archive.

**Cause.** A start compared how many writes the index had taken with the count in the head. But replicas write the same events in pieces of different sizes, so a peer that is behind can have as many.
And a table's checksums depended on its name, which is the same in every archive.

**Fix.** Each part of the index has a random ID, which is in each of its files and in the head. The checksums of the events depend on a random number in the head.
A file of any other archive is then damage, which is found at the start or else at the first read, and the replica is rebuilt from its peers.

**Tests.** `a_part_of_the_index_that_was_copied_from_a_peer_is_damage` and `a_table_of_events_that_was_copied_from_another_history_is_damage` in `storage`. Each of their three copies loses a key without its part of the fix.

**Cost.** Three more numbers in the head, and one in each table of dated keys. That is part of format 10, which has not been released. A damaged table cannot be repaired with a peer's file, although both hold the same events.
A copy of a whole archive keeps its IDs, so they do not tell the files of such a copy from the original's.

**A second reading.** It read the change for a crash between the first table and the head, and for a table that is opened without its ID being checked, and found no fault. It ran no new case.

**A third reading** attacked the copies that keep their IDs. It found [bug 108](bug-108-two-lives-of-one-archive.md) and [bug 120](bug-120-table-of-a-lost-history.md), which are both fixed.
