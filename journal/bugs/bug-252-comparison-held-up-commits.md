# Bug 252: a replica that compared its events with a donor's held up its shard's commits

**How it showed.** By reading the fix of [bug 237](bug-237-equal-seam-in-two-histories.md), which caused it, and then with three servers. One was killed when it had copied 160 of 200 MB of events.
It was started again as the second of a bare majority, with 1 ms added to each read of its events. Its shard committed nothing in the 40 s that were watched, and the status called it unreachable. Before that fix, the first commit took 2.4 s.

**Cause.** It read its own events on the replica's thread, which a shared server's replicas share. One piece is 128 blocks, and the donor keeps eight pieces in flight.

**Fix.** Pieces wait in order, 16 at most, while the archive's threads read the events in their place. Meanwhile the asker keeps its stream.

**Why it is safe.** The same events are compared before the same piece is taken, only later. Nothing changes them meanwhile, since applying an entry ends the fetch and drops its pieces.
Whatever the background read does not give is compared as before. That is the events still in memory, and one piece that begins among dropped events. A piece that finds no room is like one that was lost.

**Tests.** In `replica`, `it_counts_toward_commits_while_its_disk_hangs` and `the_copy_ends_and_the_replicas_thread_reads_nothing_but_seams` fail without the fix. The second also has reads that outlast the timeouts of a piece and of a loan.
`a_lost_event_is_found_in_what_was_read_in_the_background` guards the comparison.

**Cost.** A fetch holds up to 16 pieces, about 6 MB, and the events of one. No format changes.

**Second reading.** The fix caused [bug 268](bug-268-hung-read-kept-a-loan.md) and [bug 269](bug-269-old-piece-halted-a-sound-replica.md). The same reading found [bug 270](bug-270-new-streams-starved-behind-old-ones.md), which is older.
`a_read_that_outlasts_its_fetch_is_not_used` and `the_copy_ends_although_both_disks_are_slow` passed at once. Two cases were only read. An archive is cut only while an entry is applied, which has dropped the fetch and its read by then. A read that fails marks the archive as failed, which stops the replica.
The fix also changed the tests' helper `try_fetch`, which now passes no events as already read. That is as strict as before, since every event of the overlap is then read and compared, as it was.
