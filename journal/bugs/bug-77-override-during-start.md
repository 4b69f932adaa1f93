# Bug 77: `trust-disk` passed over replicas that were still loading

**How it showed.** In [the check from outside](../../outside/promises/results.md), the disaster `wipe_majority` ran on shared servers and a very slow disk (seed 63016, on `54bd57e`).
The wiped servers took 9 s to start, and the override was given in that time. On two of them the command said "Not waiting to rejoin" and exited with 0, a third of a second before the replica had loaded and begun to wait.
On the third it said that no server was running. The shard then showed `doubted_majority` until the run gave up, three minutes later. Nothing was lost.

To see it again, wipe two of three shared servers of 64 shards, start them with syncs that take 200 ms, and repeat `trust-disk --yes` until it exits with 0. It had then reached 5 to 8 of the 64 replicas.

**Cause.** `Server::obey` gives the override only to the replicas that have been loaded. The command cannot tell one that is loading from one that has no need of it.

Before that, while it reads its log, a server takes no orders at all, and both this command and `vouch` took it for stopped. They exited with 0 if another server of the folder had answered.

**Fix.** A server does nothing with an override while a replica that it is meant for is loading, and says so. Both commands repeat their order to such a server, and to one that holds
the lock on its folder but does not answer. After a minute they exit with 1. A vouch needs no more, since a replica that is loading finds it in the mark.

**Tests.** `the_override_waits_for_a_replica_that_is_loading` and `an_order_waits_for_a_server_that_has_its_folder_but_takes_no_orders_yet`. Both were seen to fail without the fix.

**Cost.** The commands can take a minute, also if a server is paused. If one replica's load hangs, the others must be named. To see whether a silent server runs, the command tries its lock,
so a server that starts in that very instant finds its folder in use and must be started again.

**A second reading.** It tried a wiped folder without a `server` file, a replica between failed loads, and an order that finds no room. They are [bug 98](bug-98-orders-overlook-starting-servers.md) and [bug 97](bug-97-order-blames-the-user.md).
