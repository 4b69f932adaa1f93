# Bug 693: `recover` filled the cluster's disks

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A recovery filled disks that the original cluster had filled to 80%. With more room, a second run was exact.

**Cause.** It never looked at the disks. Its history can be three times the original, because it has an event for each wallet that was opened in a range.

**Fix.** It asks each machine five times a second, and stops with the cause once one is down to its reserve. A later run carries on. The larger history remains.

**Test.** `test_recover_stops_at_a_disks_reserve_and_carries_on_with_room`.

**Cost.** A cluster whose disk is within its reserve needs room before any recovery.
