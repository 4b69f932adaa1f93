# Bug 511: a doubling left a gap in a slow store's log

**Found by** an independent tester of the store (a model). It came with [the short pause](../doubling.md#a-short-pause), and was never released.

**How it showed.** With writes of 0.4 s, five of six doublings left a gap. `--at` was refused around them, and each half shipped its whole books again.

**Cause.** A half's log tail now begins at the snapshot just before the pause. Its leader listed the store before the parent's last objects had landed, and could not continue what it found.

**Fix.** A half's first leader lists the store again, for up to 4 s, until it can continue the log. Handing over the parent's tail in memory would not help a leader on another machine. A store that is further behind still gets a gap and a new base.

**Test.** `test_a_doubling_leaves_no_gap_in_a_store_that_writes_slowly`.
