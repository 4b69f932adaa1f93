# Bug 08: with a retention, one damaged snapshot made a recent key pay twice

**How it showed.** A replica's snapshot was damaged, and the leader's log still reached back to its first entry. Once that replica led again, a recent payment that was sent again was paid twice.

**Cause.** The replica kept an archive that had dropped its old events, and applied the whole log to empty books. `Op::Supersede` looked for a decision among the dropped events, did not
find it, and was skipped. From there on the books counted one event too few. A copy that skipped ahead and then broke off leaves the same state, so discarding the archive with the snapshot is not enough.

**Fix.** What a correct leader's op does no longer depends on what the archive has dropped. A `Supersede` is void if its key is older than the books' own horizon, and otherwise a decision that
may have been dropped is taken on the leader's word. Old books thus catch up with a trimmed archive. If they have applied all that is committed and still need what it has dropped, the shard has lost
commits, and the replica stops as diverged instead of leading. The comparison of [bug 2](bug-02-lost-events-kept.md) would now also catch a miscount.

**Tests.** `old_books_come_to_the_same_state_whatever_their_archive_has_dropped` in `ledger`, for a trimmed and for a skipped archive, and
`a_replica_whose_archive_followed_the_horizon_of_a_lost_history_does_not_lead` in `replica`.

**Cost.** None in speed. One op changed its meaning: a `Supersede` of a key dated far ahead, whose decision was forgotten while the op was on its way, now makes an event.
After an override, a replica with such an archive must be emptied.

**Second reading.** A `Supersede` that is already recorded would still count twice beside a trimmed archive, but no leader proposes one twice. The state in which old books follow the log beside such an archive
had two more holes: [bug 68](bug-68-snapshot-ahead-of-a-skip.md) and [bug 70](bug-70-follower-with-a-gap.md).
