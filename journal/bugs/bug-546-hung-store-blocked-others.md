# Bug 546: a store that hung blocked the others

**Found by** an independent tester of the store (a model), on real processes.

**How it showed.** After a mount had hung for half a minute, nothing was ever written to a newly attached store. An earlier store that hung stopped all history in the present one, while the status was content.

**Cause.** All stores shared 32 threads, which a hung mount never gives back, and opening a folder held a lock that all shared.

**Fix.** Each URL has its own slots, and a thread that is stuck keeps only one of those. Once all are stuck, calls to that store fail and say so. Opening a store asks nothing of it. Books and history that are on their way to a store are given up when another is attached. A 503 names the earlier store that has failed.

**Tests.** `a_folder_that_hangs_holds_up_no_other`.

**Cost.** A thread is started for each call to a folder. The status names only the attached store, so a hung earlier one shows only in the log and in the answers that need it.
