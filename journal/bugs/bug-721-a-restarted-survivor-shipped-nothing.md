# Bug 721: a survivor that had restarted shipped nothing, and named nothing

**Found by** an independent tester of the recovery (a model). It was a hole in the fix of [bug 501](bug-501-last-commits-without-a-majority.md).

**How it showed.** Two of three machines died under load, and the third restarted within a second. It ran for 9 s, and then its disk was lost too. In seven of seven trials the restore lacked 13 to 275 acknowledged payments, and `unsure` was empty.

**Cause.** A follower ships its last entries once it has been without a leader for a second. That time counted as zero while it was rejoining, which never ends without peers.

**Fix.** It ships while it is rejoining too, unless it has halted, lost its seat, or awaits a halving. What it has applied has committed, even if its disk has gone back. As before, it adds to the log only if its entries continue the store's and no later term has written there. After a kill, a stop and a power cut, the tester's script lost one payment each, and `recover` named it. [Bug 722](bug-722-a-snapshot-hides-a-survivors-last-commits.md) is what is left.

**Cost.** A replica that finds no leader within a second of its start lists its shard's log in the store, and writes up to two objects.

**Test.** `a_survivor_that_has_restarted_ships_what_its_leader_has_not`.
