# Bug 98: an order still overlooked two kinds of starting replica

**How it showed.** It was found in a second reading of bug 77. While a replica of a shared server paused between failed loads, `trust-disk` said that none was waiting, and exited with 0.
Both it and `vouch` also passed in silence over a server that had locked a wiped folder but not yet written to it, if another server of the machine answered. Nothing was lost, but the shard went on waiting.

**Cause.** A replica counted as loading only until its first load had ended. And only a folder with a `server` file counted as a server's.

**Fix.** Every replica that does not run counts as loading. A locked folder counts as a server's, and the order is left there once the `server` file is.

**Tests.** `the_override_waits_for_a_replica_that_pauses_between_failed_loads` and `an_order_waits_for_a_server_that_has_yet_to_write_to_its_empty_folder`. Both were seen to fail without the fix.

**Cost.** While one replica of a server cannot be loaded, an override that names none reaches none of that server's, and exits with 1 after a minute. It then says to name the others.
A process that has not yet locked its folder cannot be told from one that was never started.

**Second reading.** By reading, no starting replica is still overlooked, and a seat that has moved away stops counting as loading at its next turn.
The command tests a folder's lock by taking it for an instant, and a server tries that lock only once. So a server that starts in that instant would stop, saying that its folder is in use, and need another start. That was not reproduced.
