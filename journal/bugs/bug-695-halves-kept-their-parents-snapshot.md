# Bug 695: after a doubling, restarts stayed slow

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With 1.8 million holds, a restart took 4.6 s before a doubling, and 9 to 11 s for as long as the halves had little traffic afterwards.

**Cause.** Each half decodes and halves its parent's whole snapshot until it has one of its own. The schedule counted the halving as one small op.

**Fix.** The halving counts as enough work for a snapshot, which is then due 5 to 10 s after the start. It is not due at once, so that it does not lengthen the pause.

**Test.** `test_idle_halves_soon_save_snapshots_of_their_own`.

**Cost.** Each doubling writes the books once more. A crash before those snapshots are saved still makes one slow restart.
