# Bug 550: `restore` saw two histories after an outage of the store

**Found by** an independent tester (a model).

**How it shows.** The store is down while leaders change, and then comes back for one machine after another. No commit is lost, but `restore` and `store fetch` see two histories, and ask for `--branch`.

**Cause.** A deposed leader still writes its last objects, and could take a higher number than the present leader. Readers went by that number. So did the check of the disks for `lost_after_ms`, which could then take an old commit for the store's last.

**The first fix** [numbered writers from their terms](../believing-the-store.md), and had a running cluster mend such a store. That left a disaster within 10 s of the late write, if the numbers had run ahead of the terms.

**Fix.** A writer's first object names the last 32 leaders of its books. Whoever finds a lower term with a higher number reads that list, and puts such a leader before its successor. That holds for a restore, for `lost_after_ms`, and for a new leader that seeks the end of the log. A leader that is not on the list, or has shipped an entry past its successor's first, is still a second history.

**Cost.** Under 1 KB for each election. `fc1cbfc0` ignores the list and writes none, so the mending stays for its sake.

**Test.** `a_deposed_leader_that_writes_late_makes_no_second_history`, which now restores right after the late write.
