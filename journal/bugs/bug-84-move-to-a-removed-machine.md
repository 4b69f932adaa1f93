# Bug 84: a move waited for a machine that had been removed

**How it showed.** `move` waited for its new machine to start, and another operator took that machine out. It could then never start, but the command waited for it until its timeout of an hour.
Since [a removal is final](bug-31-cluster-file-believed-and-unbounded.md), a move that had crossed the removal waited in the same way for its replica to catch up.

**The cause.** Neither wait looked at the cluster file again.

**The fix.** Each move watches for the removal of its destination, and then fails and says what to run.

**The test** is `a_move_gives_up_once_its_destination_has_been_taken_out`, which hung without the fix. The cost is one request a second for each move under way.

**A second reading.** It read the watch for a removal, which covers both the wait for the machine and the wait for the replica, and found no fault. It ran no new case.
