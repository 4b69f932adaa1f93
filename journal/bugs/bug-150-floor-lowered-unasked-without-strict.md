# Bug 150: without `strict`, a floor was lowered and no other shard was asked

**How it showed.** It was found in a second reading of [bug 125](bug-125-floor-lowered-without-witnesses.md). With `strict = false`, a leader's volume went back across a reboot, and it took its floor from its peers' reports.
Before it had copied the last commit, the only holder went away or back too. The replica lowered its floor and helped to elect a leader without that commit, although another shard would have told of it.

**Cause.** A replica stopped asking the other shards as soon as it had a floor, and a lower floor from reports did not wait for the grace.

**Fix.** A replica whose disk may be trusted asks for as long as its floor can be lowered. Without `strict`, a lower floor waits for the grace whenever a first one would.

**Test.** `without_strict_the_other_shards_are_asked_for_the_grace_before_a_floor_is_lowered`. Without the fix, a leader lacks a commit.

**Cost.** Such a replica asks each other shard eight times in a grace, until it has caught up or a leader has given it a floor.

**Second reading.** The test fails without either half of the fix. It was read for a second rollback after the grace is over. The questions have then been going on all along, and nothing was found.

Another reading looked for an honest start that now waits longer. A lower floor waits for the same grace as the first, which is not begun again, and nothing was found.
