# Bug 49: the simulator saved the cluster file at once, and its archives were never full

**How it showed.** No seed could find bug 35 or bug 37, since the simulator had no state in which either could happen.

**Fix.** A simulated server now takes two syncs to save its cluster file, and goes back to the saved copy when it stops. An archive can be stuck: it is behind at once,
and full after a random number of events. That is a fault of every seed's repertoire, and in the liveness check it may strike any replica outside the majority for good.

**Tests.** The stories of bugs 35 and 37 use both, and fail without those fixes. The path `ClusterFileUnsaved` shows that seeds lose unsaved files.

**What is left.** News of a server's own seats is still saved at once, because the simulator cannot bring back a holder that has left. A stuck archive does not hold up its snapshots.
