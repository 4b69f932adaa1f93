# Bug 717: after `store detach`, a captured hold read as rejected

**Found by** an independent tester of the fix of [bug 549](bug-549-earlier-store-is-not-read.md) (a model). It came with that fix, and was never released.

**How it showed.** A hold was in a store that was then detached. Once it had been captured, it read as `rejected`, with nothing captured. `fc1cbfc0` answers 410.

**Cause.** A detached store answers only for transfers that had ended there. It took a hold without its release for one, and a hold with no state is called rejected.

**Fix.** A hold has ended only if that store has its release. Otherwise the answer is a 410.

**Test.** `test_a_hold_that_ended_after_its_store_was_detached_is_not_called_rejected`.
