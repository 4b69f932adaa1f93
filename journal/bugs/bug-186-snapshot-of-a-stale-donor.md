# Bug 186: a replica installed a snapshot of a lost history, and the shard's new commits were undone

**How it showed.** By reading, and then in a test. A disk was wrongly trusted, and its replica went on with a log-only peer. The third replica had been cut off, and still held the lost commits.
It could reach only the log-only replica, which asks followers first, and lent it its books. The borrower gave up its log for them. The two were then a majority, and the leader stopped as diverged with all that it had confirmed since.
No wrong clock is needed.

**Cause.** Only the archives were compared, and the borrower's ended before the histories parted. A snapshot had to wait for a lineage that reached its term, but nobody asked whether that lineage excluded it.

**Fix.** A request names the borrower's last commit, and each piece names the position of the books. Each side checks the other's against its own history, since only the one that has got further is sure to tell.
So no lost event enters the archive once either side can tell. The borrower checks again before it saves the snapshot, and after. If the history was lost during the save, it stops as diverged, and its next start disowns the snapshot and makes it a bad disk.
A replica that adopts a peer's lineage for a snapshot also moves on to that lineage's term. Otherwise a leader in a lower term could commit entries that the lineage would hide from the next start.

**Tests.** The four in `crates/replica/src/replica/tests/stale_donor.rs`. Taking out the donor's check, the check of each piece, the check before the save, the one after it or the change of term fails one of them.

**Cost.** A request and a piece are each about 20 bytes longer. A fetch from a stale donor is refused, and the next donor is asked.

**Also read,** for a lost commit, a wrong entry or an early vote, with nothing found: skips and the complete index, eviction and read-back, the replay of records at a start, the shared log's index and cleaner, and streams that break off or overlap.

**Second reading.** In 640 runs, a stale donor began to lend between the new leader's election and its first commit, with quick and slow saves and with right and wrong clocks. No commit that the new leader could have confirmed was undone.
By reading, a copy of the log is checked against the same commits, and events that lie ahead of the books are compared again when they are applied or at the next seam. The checks cannot refuse a borrower whose commits are all the shard's, be it empty, restored or far behind.
The cluster tests of disks, rollbacks and machines pass. Three limits remain. Each needs a shard that has lost commits, and none gives a wrong answer:

- A borrower that took lost events before anybody could tell stops as diverged at its next seam with the leader, as it did before.
- If wrong clocks have put the stale term above the new one, such a borrower first keeps the stale books unsaved and stays log-only, until the shard's commits or its term have passed theirs.
- By reading, a joiner whose first copy was stale gets no second one, and has to be emptied. The seam refused it before too, unless the lost entries had made no event.

**Why these three are not bugs.** Each follows a loss of commits through a trusted old disk or the override. The promises exempt that event, the README's known issues name it, and an operator must then empty the stale replica in any case.

- The first is what [the documents](../../docs/disks.md#what-a-trusted-disk-can-hide) prescribe for a replica that holds a lost history. Its status says `diverged`, and the runbook has the remedy. `a_replica_with_an_event_that_its_shard_has_lost_stops_instead_of_skipping` shows it.
- In the second, the borrower still syncs, acknowledges and votes, so its shard commits. The wait ends by itself after at most as many entries as were lost. Only if its log fills first does the shard wait, as in [bug 42](bug-42-majority-waits-for-a-copy.md).
  `books_whose_history_was_lost_before_it_could_save_them_are_dropped` shows that the shard commits, and that the wait ends.
- In the third, the leader gives no seat to a copy whose position is not in its log, so the seat's old holder goes on serving and no answer changes. Only the move waits. But a joiner takes no part in consensus, and so never says `diverged`. The documents now say so.
  A second copy would overwrite what may be the last of the lost commits, so that is left to the operator. `a_joiner_with_a_copy_of_a_lost_history_gets_no_seat` shows the refusal.

A further reading, with no new test, agrees. Each case needs commits that were given up first, and ends in a stop or a wait that the documents describe.
