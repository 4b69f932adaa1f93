# Bug 140: an upgrade called a sound archive damaged, if its disk had been full

**How it showed.** By reading, and then with both programs. Under the last release the archive's head could not be written for a few starts in a row, as on a full disk. The new program then refused that folder, since its index had "files of another".
A shard of one replica did not start. Larger ones would have set their data aside, on every replica whose disk had filled. No release had this bug.

**Cause.** The fix of [bug 108](bug-108-two-lives-of-one-archive.md) let an index end at most one write beyond its head. But the last release kept the run of every failed try, and merged those with older runs, so that they cannot be discarded.

**Fix.** An index may be up to 65,536 writes beyond a head that the last release has written, and the next head takes those writes over. The first write after an opening now takes more numbers than that.
So such a head still does not pass with an index that this release has gone on with.

**Tests.** `an_index_that_an_earlier_release_has_merged_far_beyond_its_head_is_sound` in `storage` fails without the fix. The test after it holds the other side.

**Cost.** Two copies that were both written by the last release can be mixed unnoticed, as they could under that release.
One case is still refused: going back to the last release, which then fails twice without writing a single head, and then upgrading again. That is [bug 156](bug-156-back-and-forth-on-a-full-disk.md).

**A second reading** found that an index which may be ahead can also have dropped keys that its head keeps: [bug 153](bug-153-old-head-and-thinned-index.md).
