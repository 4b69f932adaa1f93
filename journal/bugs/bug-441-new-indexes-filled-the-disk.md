# Bug 441: the first start after an upgrade could still fill the disk

**Found by** a developer (a model), by reading the room check of [bug 338](bug-338-stray-block.md).

**How it showed.** A server of `288e0d4b` with four shards and 1.2 million transfers was upgraded on a small file system. With 3.5 to 11 MB free, up to 52 writes in 15 s found the disk full. With up to 6.6 MB no replica started in that time, and each try took the room again.

**Cause.** Each replica checked for its own room, and up to 16 index at once. The check also asked only for the old index's size, although a merge holds its keys twice.

**Fix.** A replica claims room for its largest merge too, and leaves 16 MiB for the others. It shows its claim by a lock on its archive's folder, so that works between processes and ends with a crash. It waits while its neighbours' claims leave too little, and says how much it needs if there is too little without them.

One at a time would have been simpler, but would make a large server's first start up to 16 times as long.

**Cost.** A start is refused with a little more free space than it might have needed. Only replicas whose folders lie side by side see each other's claims, as they do in both layouts of `up`.

**Tests.** `replicas_take_turns_unless_the_disk_has_room_for_all_their_merges` and `a_new_indexing_does_not_begin_without_room` in `storage`. On the real server, no write found the disk full afterwards. With 31 MB free, all four replicas started in turn within 4.2 s.
