# Bug 49: the simulator saved the cluster file at once, and its archives were never full

**How it showed.** No seed could find bug 35 or bug 37, since the simulator had no state in which either could happen.

**Fix.** A simulated server now takes two syncs to save its cluster file, and goes back to the saved copy when it stops. An archive can be stuck: it is behind at once,
and full after a random number of events. That is a fault of every seed's repertoire, and in the liveness check it may strike any replica outside the majority for good.

**Tests.** The stories of bugs 35 and 37 use both, and fail without those fixes. The path `ClusterFileUnsaved` shows that seeds lose unsaved files.

**What is left.** News of a server's own seats is still saved at once, because the simulator cannot bring back a holder that has left. A stuck archive does not hold up its snapshots.

**Second reading.** 5,000 fresh seeds passed. An earlier, rough model had missed a deadline in 24 of 10,600 seeds. It kept an archive full for a number of polls, and woke nobody afterwards.
On the present code it missed one in 2,000, in a shard of one replica, and that seed passed with the same model counted in time. Counted so, 6 of 3,000 seeds failed. One was real, and is [bug 71](bug-71-hold-back-deadlock.md).
In the other five a leader stayed on a slow machine. That model was not kept, so those five were not traced.

A later reading stalled archives at random in 500 busy runs each. Stalling only the slow leader's followers, it missed the deadline twice, both times after one move had been tried, and the next waits four times as long.
Stalling every other replica, it missed seven times with no move tried. A leader whose archive is behind refuses payments, and a second with too few rounds leaves it without a measure of its jitter for three.
That is the likely cause, since leaders are compared only while four have one. No other rule was broken, so such a leader stays for longer and gives no wrong answer.
