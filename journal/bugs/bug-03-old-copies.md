# Bug 03: Old copies of most of a shard's folders rolled it back, even under `strict`

**How it showed.** Two folders of three were put back from copies that were older than a safe payment, and the third replica had been down since before it.
Both were seen to be copies. The shard served all the same, without the payment, and `status --check` passed.

**The cause.** A doubted majority waited only if one of its disks was empty, damaged or known to be old. A majority of mere copies was taken for a cluster whose folders had been moved.

**The fix.** Any doubted majority waits for the operator, since nothing tells a moved folder from an old one. `tollgate trust-disk` now takes a whole machine at once, so a move needs one command on each.
A shard of one replica is such a majority too, and the override now works for it, unless it has lost everything.

**The tests.** `marks::old_copies_of_most_folders_wait_for_the_operator` in both layouts, and `old_copies_of_a_majority_wait_even_with_every_replica_up` in consensus.

**The cost.** A cluster whose folders were copied while it was stopped, or had `chown -R` run on them, no longer starts by itself. The override that starts it ignores other shards' word, so the operator must know that the copies are the latest.

**A second reading.** It looked at copies beside empty and old disks, at copies that start one after another, and at `vouch` given to copies, and found no way past the wait.
The test in consensus fails with the old rule put back, and the reproduction with real processes now waits for the operator.
