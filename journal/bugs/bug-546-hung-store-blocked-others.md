# Bug 546: a store that hung blocked the others

**Found by** an independent tester of the store (a model), on real processes.

**How it showed.** After a mount had hung for half a minute, nothing was ever written to a newly attached store. An earlier store that hung stopped all history in the present one, while the status was content.

**Cause.** All stores shared 32 threads, which a hung mount never gives back, and opening a folder held a lock that all shared.

**Fix.** Each URL has its own slots, and a thread that is stuck keeps only one of those. Once all are stuck, calls to that store fail and say so. Opening a store asks nothing of it. Books and history that are on their way to a store are given up when another is attached. A 503 names the earlier store that has failed.

An earlier store that *trickled* could still hold up all history of a server. A volume is copied from it while its shard has the server's only turn to write, and a call failed only after silence. A call to an earlier store now has 5 s in all, after which the volume is written from the archive. Reads for `files.csv` have a deadline too, and if they fail, the status names that store.

**Tests.** `a_folder_that_hangs_holds_up_no_other`, `an_earlier_store_that_trickles_is_not_waited_for`, and the end of `test_history_is_served_after_its_store_has_moved_twice`.

**Cost.** A thread is started for each call to a folder. From an earlier store that gives less than about 3 MB a second, large volumes are written again and not copied. An earlier store that answers, and lacks its objects, is no warning, since nothing could end that.
