# Bug 108: a copy that was put over its own archive left an index that forgot keys

**How it showed.** By reading, and then in three tests. An operator goes back to an old copy of a folder, runs on it, and then puts the newer copy back with `cp -r`, which leaves the files that it does not replace.
The archive opened without complaint, and lacked a stretch of its keys. As leader the replica would have paid each of them again. An old copy that was put over an archive with a retention lacked keys too.

**Cause.** A whole copy keeps the IDs of [bug 90](bug-90-mixed-archives.md), and both lives numbered their next writes alike. So a run of one fitted between the runs of the other.
And an index could be any number of writes ahead of its head, although a later merge may have dropped keys that this head still needs.

**Fix.** The first write after an opening takes one of 65,536 random counts of numbers, so two lives part ways. The runs must end where the head says.
To make that true after a crash, a run is merged only once a durable head has its write, and an opening deletes any later runs. Runs that do not fit are damage, and the replica is rebuilt from its peers.

**Tests.** `archive/tests/history/copies.rs`. Three of its tests lose a key without the fix. The fourth shows that runs which wait for a head cannot pile up until they stop all writes.

**Cost.** The last release does not keep these rules, so they are part of [format 11](bug-155-tables-of-the-last-release.md).
A merge that a restart has interrupted waits for the next write or snapshot. A copy that is taken of a running replica is more often found damaged. Two lives draw the same count once in 65,536 times.

Before the format changed, one folder was also run by this release and the last in turns, through 24 kills on a full disk. Neither found any damage, and each of 412,000 keys paid once.

**A second reading** found that the last release can leave an index many writes beyond its head, which was then refused: [bug 140](bug-140-upgrade-after-a-full-disk.md).
It also ran a folder of 25 million events by both releases in turns, through 24 kills under load, and neither found any damage.
