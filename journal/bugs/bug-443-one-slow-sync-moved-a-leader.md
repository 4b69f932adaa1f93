# Bug 443: one slow sync moved a leader for ten minutes

**Found by** the check from outside, run by an independent tester (a model).

**How it showed.** One probe in about 300 failed in its setup, on saturated cores. A leader logged that its machine was slower than the others, with `strain=None`, 0.75 s after its election. Its seat did not get the lead back within the probe's 60 s. No promise was broken.

**Cause.** A leader leaves if its disk has been far slower than its followers' for 700 ms. The last sync stood for the disk during one election timeout. The probe sets that to 1,500 ms, so on an idle shard a single sync that was a few milliseconds late outlasted the 700 ms. An idle shard then stays away for ten minutes. The fix of bug 432 was suspected, but has no part in it.

**Fix.** A sync that has ended counts for 300 ms, whatever the election timeout. Nothing changes with the default settings.

**Cost.** With a longer timeout, a leader that syncs less than about three times a second now stays on a slow disk, as it always did by default.

**Tests.** The story `one_slow_sync_moves_no_leader_however_long_the_election_timeout` fails without the fix. The probe's logs were not kept, but no other path hands over without a strain.
