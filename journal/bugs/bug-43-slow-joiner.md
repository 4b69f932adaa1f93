# Bug 43, in part: a joiner that copied more slowly than its shard wrote never got its seat

**How it showed.** It was found by reading, and two tests then showed it. In one a shard made 50,000 events a second, and a copy at 1 MiB a second never reached its books.
In the other each copy took longer than the leader's log reached back, so the leader asked for one after another, for ever (F8).

**The cause.** The pace took no account of what the shard wrote meanwhile. And the leader kept only its usual 60,000 entries, or 16 MiB behind a snapshot, whether or not a joiner needed more.

**The fix.** A paced copy may send 128 more bytes for each new event, so it gains on the history and outruns the log. A leader that has found a copy too old keeps up to 128 MiB of log,
until that seat has caught up. That is the room which a log-only replica has, so a joiner now succeeds wherever `--at-once` would, unless the leader changes during every copy.

**The tests** are `loans::tests::a_paced_loan_gains_on_a_shard_that_writes_faster_than_its_pace` and the story `a_joiner_that_the_log_has_outrun_gets_its_seat_with_the_next_copy`.

**The cost.** On a busy shard a copy goes faster than `copy_mib_per_s`. The leader may hold 128 MiB of log, within its server's budget, also while such a joiner is dead.

**What remains.** A machine whose network or disk is itself too slow for that never gets the seat. It could not keep up as a replica either, so the old holder stays.

**A second reading** took out each half of the fix, and saw its test fail. It looked for a long log that outlives its joiner, and found that only while the seat itself is behind.
