# Bug 230: with a retention, the cursor of a status from an outage had expired from the start

**How it showed.** It was found by reading, and then staged. A reader took the `cursor` of `/v1/status` while no replica of one shard answered.
When that shard came back, the stream ended with `cursor_expired`, although nothing since the status had been forgotten. No event was skipped in silence.

**Cause.** The cursor gave zero as the place on that shard. A stream that must guess its start says so in its cursor, and may then pass over what was forgotten before. The status did not.

**Fix.** The status marks the place on each shard without a leader as a guess. It dates it by the rule of [bug 139](bug-139-guess-dated-by-one-clock.md): the earliest of its own clock and the leaders' times.
The stream checks that date as it checks any other. If no shard has a leader there is no date to trust, and the cursor may skip nothing, as before.

**Test.** `nor_does_one_from_the_cursor_of_a_status`, which failed without the fix.

**Cost.** That cursor is about 10 characters longer for each shard without a leader.

**A second reading** found no fault, and saw the test fail without the fix. By reading, the date cannot be too late: a survey takes its own time before it asks, also if it is shown again, and the stream checks that date against the shard's horizon.
