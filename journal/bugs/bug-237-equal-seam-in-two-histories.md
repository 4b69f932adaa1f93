# Bug 237: two histories had the same event at the seam, and a copy joined them

**How it showed.** By reading the fix of [bug 223](bug-223-copy-joined-two-histories-without-a-seam.md), and then in a test. It needs a shard that has lost commits, and a replica whose archive has lost events that its books have not applied.
The new leader's clock was 2 s behind, so the books' clock stood still. Its first event took the number of one lost payment, and a client sent the next lost payment again. That got the same number, date and links in both histories.
The seam fitted, and the replica kept the lost event before it. It then skipped a payment with that key as a repeat, and so had wrong books.

**Cause.** One event stood for all before it, but an event does not name its history. Only a differing date kept two histories apart, and no clock can be trusted for that.

**Fix.** An asker asks from the last event of its *books*, and compares every event that it already has with the donor's. A difference is treated as a seam that does not fit.
It remembers how far it has compared, in memory. The next donor goes on from there if its books end in an entry of the same leader, since one leader's entries are of one history. Otherwise the comparison begins again.

**Why it is safe.** Each event that fetched books remember was either made by the asker's own books, whose position the donor checks ([bug 186](bug-186-snapshot-of-a-stale-donor.md)), or has come from a donor of the same history.
Pages are taken only once that holds through their last event. If the asker keeps events that a donor has forgotten, the next donor inherits nothing. Applying an entry ends the inheritance too, since that can cut the archive back.
Nothing is discarded that was not before, and a comparison can only fail if there are two histories.

**Tests.** `lost_events_are_found_although_both_histories_have_the_same_one_at_the_seam` in `replica`, with and without a restart between the donors, fails without the fix. `a_donor_with_the_same_leader_goes_on_where_the_last_one_ended` guards the inheritance.

**Cost.** A copy that is broken off by a restart sends its events again, and so does one that changes both its donor and its leader. They are not written again, but the asker reads them from its disk, one piece at a time and on the replica's thread.
A replica that has lost its snapshot and kept its archive copies as much as an empty one. No format changes. A term in each event would avoid this cost, and would change the formats of the folder and the backup.

**Second reading.** The fix caused [bug 252](bug-252-comparison-held-up-commits.md), so the asker now reads in the background. It left [bug 261](bug-261-donor-changed-its-history-between-streams.md), whose fix also carries a comparison across a change of leader.
Its test fails without either half of the fix. Nothing failed when the inheritance or the rule for forgotten events was taken out. Now `the_copy_ends_although_its_donors_keep_failing_under_one_leader` and a test of forgotten events do. Since [bug 291](bug-291-joined-behind-forgotten-events.md) that one is `events_that_one_donor_has_forgotten_are_not_kept_for_the_next`.
[Bug 291](bug-291-joined-behind-forgotten-events.md) has since replaced that rule and its test. The asker's own books were [bug 284](bug-284-own-books-of-another-history.md).

**Measured cost.** One of three servers was killed at 80% of a copy of about 4 million events, on `tmpfs`, and started again. Each row is one run, on cores that a build was using too.

| | before this fix | now |
|---|---|---|
| the first commit that needs it, with 1 ms added to each read of events | 2.4 s | 2.4 s, and the same with 5 ms |
| the end of the copy, with 1 ms added | within 2.4 s | not within the 10 s that were watched, in which commits took 7 ms |
| the end of the copy, with nothing added | not measured | 5.8 s, where the first 80% had taken 4.5 s |
| the same with 0.1 ms added, and the leader killed every 3 s | not measured | 25 s, and it never began again |

A replica that crashes more often than one whole copy takes no longer finishes it. That breaks no promise: a replica must recover once faults end, and a shard does not wait for a copy until the log is full
([bug 42](bug-42-majority-waits-for-a-copy.md)), where a restart now lengthens the wait. `docs/limits.md` says so. To resume safely, the replica would have to keep on its disk how far it has compared, which changes the folder's format. This is now [bug 283](bug-283-crashing-replica-never-finishes-a-copy.md).
