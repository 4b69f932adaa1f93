# Bug 99: the grace still ran out unheard during a slow sync or a pause

**How it showed.** It was found by reading the fix of [bug 86](bug-86-grace-runs-out-while-cut-off.md). Every volume of a shard went back across a reboot.
Just after the start, the replicas were paused, or were cut off while their syncs were slow. Afterwards they elected a leader at once, and lost a commit that another shard would have told them of.

**Cause.** A sync of the replica's own was taken to explain any silence, even if the network was down too. And the time between two polls counted in full, although a paused replica asks nobody.

**Fix.** The grace that a claim began runs only while a majority is heard or another shard answers. For a disk without a mark, the time between two polls counts for at most an election timeout, with or without `strict`.

**Tests.** `nor_does_it_if_their_syncs_hang_meanwhile`, `nor_does_it_while_they_are_paused` and `without_strict_a_pause_does_not_use_up_the_grace_either` in `crates/consensus`. Without the fix, a leader lacks a commit in each.

**Cost.** After a power cut on slow disks, a shard may wait up to one grace longer if no other shard answers, or if its syncs hold up its polls.

**What is left.** The grace still runs for the two election timeouts in which a lost peer counts as heard. A witness that is silent for the whole grace is done without, as before.

**Second reading.** The three tests fail with the fix undone. No hang was found in 480 simulated power cuts with no witness answering: three and five seats, with and without `strict`, syncs of up to a second, and a cut or none.
Every replica had rejoined within 5.3 s of the start or of the healing, and each shard committed. Repeated pauses stretch the grace further than the cost above says: running for 60 ms in each second, a shard rejoined after 8.5 s, where it took 3.2 s before.
Without `strict` it does not rejoin while such pauses last, with or without this fix. The grace can still end unheard if the election timeout is long, which is [bug 102](bug-102-long-election-timeout-eats-the-grace.md).

This mechanism has since been replaced by [the second fix of bug 102](bug-102-long-election-timeout-eats-the-grace.md#the-second-fix). The tests remain.
