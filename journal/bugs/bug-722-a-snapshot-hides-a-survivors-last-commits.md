# Bug 722: a snapshot hides a restarted survivor's last commits from the store (open)

**Found by** the developer who fixed [bug 721](bug-721-a-restarted-survivor-shipped-nothing.md) (a model).

**How it shows.** A shard loses its majority, and its survivors restart before they have shipped, which they do after a second. Each has saved a snapshot beyond the end of the store's log. Later their disks are lost too. The restore lacks that shard's last second, and `recover` names only the requests that the survivors had not applied. The busier a shard is, the likelier such a snapshot is.

**Cause.** The entries that a replica keeps for the store are in memory, and a start rebuilds them only from the snapshot on. They then do not continue the store's log.

**A fix, not tried.** The survivor could ship a gap and new books, as a leader does. It must first be sure that its books are later than the store's, and of the same history. Or a replica could keep its log on disk for a few seconds beyond each snapshot.

**Test.** `a_survivor_that_has_restarted_ships_the_commits_before_its_snapshot` is expected to fail.
