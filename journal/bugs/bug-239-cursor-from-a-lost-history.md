# Bug 239: a cursor from a lost history skipped new events in silence

**How it showed.** It was noticed while [bug 229](bug-229-cursor-from-a-lost-history.md) was fixed, and then staged. A reader had followed a shard to its end, and the shard then lost those commits by the override.
The reader's stream went on without an error, and left out as many new payments as had been lost (F9, D13). An open stream and the cursor of a status rest on the same number.

**Cause.** A cursor named its event by number alone, and a shard that has lost events gives their numbers to new ones.

**Fix.** A cursor names its event by number and term, as Raft names an entry. The books keep the number of the event that began each term, so a leader compares the two without reading its disk.
If they differ it refuses, and the stream ends with `cursor_expired`. That already tells a reader to read the wallets afresh, which it must, since it has been told of events that no longer stand.
A cursor beyond the shard's end is refused too, if its term is earlier than the leader's.

**Why it is safe.**

- It refuses no sound cursor. Books hold only committed events, so without a loss an event has the same term on all replicas for ever. A cursor beyond a leader's end is then from that term or a later one, and the leader waits as before.
- It finds a lost one. A new event takes a lost number only under a new leader, whose first event begins its term. If that term is below the lost one, as wrong clocks can make it, the refusal comes once the shard reaches the cursor's number.
- The term is the event's own, and not that of the leader which sent it. So a reader that had not reached the lost events goes on, and misses nothing.
- A term of 0 means unknown, and is not checked. The first page that a leader gives fills it in.

**What else was considered.** To refuse only a cursor beyond the end fails once the numbers have been used again. Event numbers cannot jump, since the archive and backups rely on their having no gaps.
A hash of the event needs no new state, but costs a read from disk, and cannot be checked once that event is forgotten.

**A restore** had no such fault. It makes a cluster with a new ID, which seeds the cursor's checksum, so every earlier cursor gets `invalid_cursor`. The page on backups said otherwise, and has been corrected.
`a_restored_cluster_refuses_the_cursors_of_its_ancestor` shows it, with or without this fix.

**Tests.** `a_cursor_from_a_history_that_its_shard_has_lost_expires_and_an_earlier_one_does_not` and `a_cursor_is_refused_just_if_its_event_is_of_another_history`, which both fail without the check.
The simulator's streams now keep their terms across failovers and reconnections, and its oracle fails any such refusal.

**Cost.** Folders have format 12, so an upgrade goes by backup and restore. Backups have format 7, and those of format 6 are still read. The change to the protocol is part of version 15.
A cursor is 1 to 7 characters longer for each shard. The books grow by 16 bytes for each leader, up to 64 KiB.

**Limits.** The books kept the latest 4,096 terms, and a cursor from before those was not checked. Nor was one told apart whose term had been given again. Both are [bug 258](bug-258-lost-cursors-that-pass.md), which has been fixed.

**Also checked.** A backup of format 6 from the build before this fix was restored, and served its wallets and events. The events that such a backup brings have no known term, which does no harm, since every replica begins with them.

## Second reading

It found that the fix had broken the check of older backups ([bug 256](bug-256-old-backups-did-not-verify.md)), closed one of its limits ([bug 257](bug-257-cursor-after-forgotten-events.md)), and found another
([bug 258](bug-258-lost-cursors-that-pass.md)). A refused start also spoilt an old cluster file, which this fix did not cause ([bug 262](bug-262-refused-folder-lost-its-cluster-file.md)). No sound cursor was refused.

**By test.**

- Clusters of `22038bf` and `56f1807` were run in both layouts. This release refused their folders, named both formats, and changed no data. It restored their backups, and a key from before paid nothing again.
  Their cursors got `invalid_cursor`, as after any restore. Both refuse a backup of format 7 by name.
- On each restored cluster, after a failover, a stream was resumed from every one of the 21 cursors of a stream from the start. None was refused, although the restored events have no known term.
- The cluster tests on events, retention, watches and backups passed. They include `Last-Event-ID`, wallets' streams and a leader that was rebuilt from a snapshot. So did the tests of the Python client and the dashboard.
- 1,300 seeds passed, with `--cancels`, `--streams` or both. Their oracle fails any refusal of a cursor as lost.

**By reading.** Only `Op::Begin` changes the starts of terms, and they travel on the first page, which the digest of a cut covers. So replicas agree on them, whether they have applied the log or fetched a snapshot.
A wallet's stream skips ahead only within the leader's own term, so the gateway sees every `term` that it counts by. There are no incremental backups.

**The changes to tests** are as strict as what they replaced.

- `727ecda` adds a hook that the earlier tests leave empty.
- `610773e` gives the override to both replicas of the majority, as [the page on disks](../../docs/disks.md#the-override) says to. To wait with only one is right once another shard has heard of the lost commits.
  The set-up still asserts that the payments are lost and that their holder has diverged, and the tests' own assertions are unchanged.
- `722c6bc` only pays more. A stream that skips events still fails at its first `completed`.
- `deb4a38` fills in the new fields, and has the simulator keep terms and reject a false refusal. Those changes were not in a commit of their own, since they do not compile without the fix.

With the checks of bugs 229 and 239 taken out, all three changed tests fail, each on a skipped payment.
