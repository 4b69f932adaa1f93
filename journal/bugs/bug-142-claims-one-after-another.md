# Bug 142: after a power cut, sound replicas claimed their seats only after their doubted peers

**How it showed.** Seed 940009975 of the simulator missed the 10 s at `cca095a`. Under `strict`, all five replicas of a shard lost power and came back with syncs of a second.
Two had disks that had forgotten. The first two replicas rejoined after 7.5 s, and the election then ended 9.4 s after the power cut.

**Cause.** A replica without a mark needs two floors: one to claim its seat, and one to take part. A doubted peer may be a twin, so the second must wait until every report shows that peer's claim.
The first waited for that too. So the doubted replicas synced their claims, and only then did the others begin on theirs.

**Fix.** The floor that is used only for a claim no longer waits. A claim is no vote, and a doubted disk has always claimed on such a floor. The second floor has the same conditions as before.
With this fix alone, the seed keeps its course until the power cut. The first two replicas then rejoin after 5.3 s, and it passes.

**Test.** `a_copied_disk_adds_no_sync_to_the_return_from_a_power_cut` in `crates/consensus`. The first commit takes 5.3 s, and took 6.4 s without the fix.

**Cost.** None is known.

**Second reading.** It was read for a use of the first floor other than the claim. That floor is never taken, and the second is worked out afresh from reports that show the claim. Nothing was found.
