# Bug 01: With the default settings, one rolled-back volume lost a safe payment

**How it showed.** A safe payment was on two replicas of three. One of them stayed down, and the other came back on a volume from before the payment.
After the grace the shard served again, without the payment.

**The cause.** Unless `strict` was set, a disk was trusted once a majority had been heard for the grace and nothing spoke against it. A volume that is rolled back leaves nothing that could.

**The fix.** `strict` is the default. So that a crash or an upgrade does not then need an operator, each server keeps a [mark](../../docs/disks.md#the-mark) of its log's last synced frame in `/dev/shm`.
A disk that ends at its mark is trusted as before, one that lacks the marked frame is recorded as old, and one with no mark waits for a leader, for every peer, or for `tollgate vouch`.
If most replicas have no mark, other shards are asked for the grace even when every peer has reported.

The mark is named after the cluster and the server, and not after the folder. A mark for each folder would go stale while the seat ran on other files, and vouch for the first ones when they returned.
For the same reason it does not vouch for a log that has gone on by more than one frame without it.

**The tests.** `marks::a_volume_that_goes_back_loses_nothing` with real processes, the stories in `marks.rs`, and `tests::marks` in storage.
The simulator's planted bugs `trust-without-mark`, `mark-vouches-for-rollback` and `mark-vouches-before-joining` show that its seeds can see such a loss.

**The cost.**

- A shard waits for an operator if its majority needs a rebooted machine while another replica stays away. That misses P10, and `a_bare_majority_serves_within_10_s_of_a_reboot` is expected to fail.
  No design avoids it: the disks and the messages are the same after an honest reboot as after a rollback past a commit that only the absent held.
- A first start and a restore need every replica. A cluster of several shards takes the grace, 2 s, longer to return from a power cut.
- Each sync is followed by one small write to memory, and each frame is hashed once more.
- Reports between replicas and a replica's status each have one more field. The log can record that it is old, which an earlier release takes for damage.

**A second reading.** It ran `up` as an ordinary user while another user tried to write, remove, link and plant the mark. The planted copy was not believed, and the status warned that there was no mark.
All three planted bugs are caught within 150 seeds, and a changed ctime of the `server` file no longer hides a rollback. The systemd unit was only read, and not run.
It found that a clone made no claim ([bug 60](bug-60-clone-made-no-claim.md)), and that a deleted mark stayed gone ([bug 73](bug-73-deleted-mark-stayed-gone.md)).
A log that lacks its marked frame but reaches further is not accused. It counts as unmarked, so it waits and claims its seat.

**A third reading** put back single segments, snapshots and archives beside an intact mark, and each was harmless or was found. The mark vouches only for the log, so it also vouched for a foreign snapshot: [bug 109](bug-109-foreign-snapshot.md).
