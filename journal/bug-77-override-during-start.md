# Bug 77: `trust-disk` passed over replicas that were still loading

**How it showed.** In [the check from outside](../outside/promises/results.md), the disaster `wipe_majority` ran on shared servers and a very slow disk (seed 63016, on `54bd57e`).
The wiped servers took 9 s to start, and the override was given in that time. On two of them the command said "Not waiting to rejoin" and exited with 0, a third of a second before the replica had loaded and begun to wait.
On the third it said that no server was running. The shard then showed `doubted_majority` until the run gave up, three minutes later. Nothing was lost.

To see it again, wipe two of three shared servers of 64 shards, start them with syncs that take 200 ms, and repeat `trust-disk --yes` until it exits with 0. It had then reached 5 to 8 of the 64 replicas.

**Cause.** `Server::obey` gives the override only to the replicas that have been loaded. The command cannot tell one that is loading from one that has no need of it.

**Fix.** There is none yet. A server could take the order only once its replicas have loaded, and say meanwhile that it is starting. Until then, give the command again if `tollgate status` still shows replicas that wait.
