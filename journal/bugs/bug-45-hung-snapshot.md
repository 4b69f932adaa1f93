# Bug 45, in part: a hung snapshot let the log grow without limit

**How it showed.** In the simulator a follower's snapshot was held up while its log went on syncing. Its log grew for as long as payments came (P11).
On a shared server a few such snapshots hold every turn, so that no other replica takes one either, and the disk fills.

**The cause.** Only a saved snapshot frees the log, and nothing slowed a replica whose snapshot did not end.

**The fix.** A replica whose next snapshot is overdue by 256 MiB of log, because the disk has not finished its last or those of its neighbours, stops applying.
It is then treated like one whose archive is full: it does not stand, hands over if it leads, and takes no entries beyond another 256 MiB.
A snapshot that waits for consensus does not count, because releasing it may take this very replica as leader.

**The tests** are the stories `a_follower_whose_snapshot_hangs_stops_growing_its_log` and `a_shard_whose_snapshots_all_hang_waits_for_them_and_goes_on`. No real disk was made to hang.

**The cost.** If the snapshots of a majority hang, their shard stops until one ends, where it used to go on until the disk was full. By default the bound is about 830 MiB for each replica.

**A second reading** saw both stories fail without the fix. It looked for a replica that is paused while its snapshot needs it to apply, and found none: books are frozen at whatever index has been applied.
