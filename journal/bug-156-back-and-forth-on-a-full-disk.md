# Bug 156: going back to the last release on a full disk, and upgrading again, looks like damage (open)

**How it shows.** This release writes a folder. The last release then runs it, fails at least twice to write the archive's head, merges those tries with older runs, and never writes a head. This release then calls the archive damaged.
A shard of one replica does not start. A replica of a larger one sets its files aside and is rebuilt from its peers, so it must not happen to a majority at once.

**Cause.** The fix of [bug 140](bug-140-upgrade-after-a-full-disk.md) lets an index be far ahead only of a head that the last release has written.

**Why it stays.** The same head and the same names of runs are left if the last release has gone on successfully and an old copy is then put over the folder. That index may have dropped keys, and the last release does not note which.
Accepting both would bring [bug 108](bug-108-two-lives-of-one-archive.md) back, and a key that pays twice is worse.

**The way around.** Make room, and let the last release take a snapshot before the upgrade.

**Test.** `an_index_that_an_earlier_release_has_merged_far_beyond_a_head_of_this_one_is_sound` in `storage` is expected to fail.
