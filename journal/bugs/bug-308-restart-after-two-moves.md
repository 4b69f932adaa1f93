# Bug 308: a restart just after two of three seats have moved can leave a shard without a leader (open)

**How it showed.** Seed 982020052 failed P10 at `c01793e`, in a run of 50,000 seeds. Shard 2 still had no leader 20 s after all faults had healed, and clients waited. No check of the money failed.

**Cause, as far as the trace shows.** Seat 2 had moved, and its new holder rejoined at 3,992 ms with a log that was still behind. At 4,435 ms seat 1 moved too. At 4,603 ms the server of seat 2 was killed, and it started again 100 ms later.
From then on both new holders report the doubt `Forgot` and ask for a floor. Their logs end at entries 37 and 38. Seat 0 is sound and has all 47 entries, but one sound disk of three is no majority.
So the second move was committed while the first new holder could not yet survive a restart as a voter. We have not found which check let it through. The seed fails at `f6b2154` too. It passes at `6306e1d`, where it may only take another course.

**What was tried.** No fix. The bug was found after the last change to the product. A leader could refuse a move until every other new holder has synced its log up to its floor.

**The way out.** This is the state of a shard that has lost a majority of its disks, for which the [override](../../docs/disks.md) on the sound replica is the remedy. That was not tried on this seed.
To avoid it, wait for `tollgate status --check` between two moves within one shard.

**Test.** `a_shard_survives_a_restart_just_after_two_of_its_seats_have_moved` runs the seed, and is expected to fail.

**Two other seeds of that run** missed the 10 s too, and lost nothing. In 982004891 and 982037870, a shard that was cut off from the others lost its leader, and the next waited in `awaits_shards`.
That is how [bug 279](bug-279-reconciled-but-not-told.md) shows, but neither was traced to its cause.
