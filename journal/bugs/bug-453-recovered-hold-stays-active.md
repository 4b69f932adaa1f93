# Bug 453: a recovery left an ended hold active

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a backup, a capture came back as `unknown_payee`, and ended its hold. The tester restored the backup and followed the guide. The hold was then active again, in full.

**Cause.** The guide said to leave out each payment that had come back, and a recovering cluster refused it. But a capture takes from its hold even so.

**Fix.** `return_legs` lets a capture through as it does a split, and the guide says to send it. A void in its place would not do for a capture with `keep`.

**Test.** `a_capture_that_had_come_back_takes_from_its_hold_again`.
