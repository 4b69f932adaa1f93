# Bug 69: after a cut, a lost index went unnoticed

**How it showed.** By reading, and then in a test. An archive was cut back as in [bug 2](bug-02-lost-events-kept.md), and its `index` folder was then deleted. It opened without complaint,
and knew none of its dated keys. As leader the replica would have paid each of them again.

**Cause.** A start checked the index of dated keys by looking up the last of them, the *anchor*. A cut that takes the anchor away leaves none, until another dated key is written.

**Fix.** The head counts the writes of dated keys, as it does those of undated ones. An index with fewer is damaged.

**Test.** `an_index_that_is_lost_after_a_cut_is_damage` in `storage`, which fails without the fix.

**Cost.** One more number in the head. That is part of format 10, which has not been released.

**A second reading** found that a count of writes cannot tell an index from a peer's. That is [bug 90](bug-90-mixed-archives.md), which is fixed.
