# Bug 140: an upgrade called a sound archive damaged, if its disk had been full

**How it showed.** By reading, and then with both programs. Under the last release the archive's head could not be written for a few starts in a row, as on a full disk. The new program then refused that folder, since its index had "files of another".
A shard of one replica did not start. Larger ones would have set their data aside, on every replica whose disk had filled. No release had this bug.

**Cause.** The fix of [bug 108](bug-108-two-lives-of-one-archive.md) let an index end at most one write beyond its head. But the last release kept the run of every failed try, and merged those with older runs, so that they cannot be discarded.

**The first fix** let an index be up to 65,536 writes beyond a head that the last release had written.

**A second reading** broke that in three ways. Two copies that the last release had written could be mixed unnoticed. An index that is ahead can have dropped keys that its head keeps ([bug 153](bug-153-old-head-and-thinned-index.md)).
And going back to the last release and upgrading again still looked like damage ([bug 156](bug-156-back-and-forth-on-a-full-disk.md)).

**Fix.** The first fix has been removed. A folder of the last release is [refused by its format](bug-155-tables-of-the-last-release.md), and so is neither called damaged nor set aside.

**Test.** `format_10_is_refused` in `storage`, which fails without the fix.

**Cost.** An upgrade takes a backup and a restore.
