# Bug 229: a new stream began past the end of a shard that had lost commits

**How it showed.** It was found in the second reading of [bug 221](bug-221-watch-skips-after-an-outage.md), and then staged. A shard lost commits by the override, and the replica that had them came back and stopped as diverged.
From then on, a stream from the `cursor` of `/v1/status` skipped new payments in silence, as many as had been lost (D14). So did a stream that began while the shard had no leader, and `watch` uses the same code.

**Cause.** Each took the furthest event that any replica had applied. A diverged replica still answers for its status, and its books reach further than the shard's.

**Fix.** They share one function, which leaves out a replica that has stopped as diverged. Of the others it goes by those in the latest term, and of those by the ones that serve.
It gives a number that some replica has applied, or zero, and never a later one than before. So it cannot skip what the old rule did not.

**Test.** `a_cursor_is_not_taken_from_a_replica_with_commits_that_its_shard_has_lost` and `nor_is_the_start_of_a_stream_while_that_shard_has_no_leader`, which both failed without the fix.

**Cost.** A stream that begins during an election may repeat more events, if only a replica that lags has reached the latest term.

**What it left.** A cursor that comes from the lost history still skipped events in silence. That included one which is guessed while only a holder of that history answers, and has not heard of the loss.
That is [bug 239](bug-239-cursor-from-a-lost-history.md), and such a cursor now expires.

**A second reading** saw both tests fail without the fix, and found no fault in the rule. But their set-up could fail on a slow machine. With a pause of 10 s before the loss, the other shard had heard of the later commits, and the replica without the override waited for them for ever. Both replicas now get the override.
