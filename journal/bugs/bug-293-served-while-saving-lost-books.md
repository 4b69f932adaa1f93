# Bug 293: a replica served while it saved fetched books that its shard had lost

**How it showed.** By reading, and then in a test. A replica was saving a peer's books, and still had its own log. Its peers went back and were trusted, so it won the election and began to serve.
With a retention, the end of that save trims the archive to the lost books' horizon, on another thread. Until the replica heard of the save and stopped, it would have taken the dropped keys for new ones.
The test shows that it served. The second payment, which needs a resend within that moment, has not been staged.

**Cause.** A leader asks only once, when its term begins, whether its archive has all that its books remember ([bug 8](bug-08-op-depended-on-archive.md)).

**Fix.** A term does not begin while books from beyond its first entry are being saved. The end of that save stops the replica as diverged, as before ([bug 186](bug-186-snapshot-of-a-stale-donor.md)).

**Why it is safe.** It only waits. A term's first entry follows all that its shard has committed, so in a shard with one history no fetched books are beyond it.
No such save begins later in the term: those books either contradict its first commit, or need the lineage of a later term, which ends this one.

**Test.** `a_replica_does_not_serve_while_it_saves_books_that_its_shard_has_lost` in `replica` fails without the fix.

**Cost.** A shard that has lost commits and elects such a replica waits for that save. No format changes.

**Second reading.** The fix compared only the indexes. If the shard's new history grew past the lost books during their save, the replica served all the same.
Now a term also waits for the save of books that its commits contradict. The end of that save stops the replica for the same reason, so no replica waits that could have led for long.
`nor_if_it_has_applied_more_entries_than_those_books_have` fails without that. In a shard with one history neither condition can hold, and each wait ends with the save.

**Second reading of that change.** Nothing was found, by reading. `contradicts` is sure only up to the last entry that is committed and on the replica's own disk, but no later entry is ever applied.
So the two conditions leave no index out. A trial that stalled the new leader's log applied nothing more, and did not serve. The wait ends in the same call that stops the replica.
