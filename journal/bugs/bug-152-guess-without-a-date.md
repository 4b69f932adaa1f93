# Bug 152: a new stream could expire although it had missed nothing

**How it showed.** In a second reading of the fix of [bug 139](bug-139-guess-dated-by-one-clock.md), and then with real processes. Under a retention, a stream was opened while one shard of two was gone, and the other failed in the same second.
The stream opened. When the first shard came back, it ended with `cursor_expired`, and its reader could not get the events since.

**Cause.** That fix dates a guessed cursor by the shards that answer. If none gave its time within half a second, the guess had no date, and so could not pass over events that had been forgotten long before.

**Fix.** The gateway waits as long for a date as it does for a leader. If it gets none, it answers 503 and does not open the stream, as it already did when no shard answered at all.

**Test.** `nor_does_it_if_the_other_shard_fails_just_as_it_is_opened`, which failed without the fix.

**Cost.** In that case opening a stream takes up to a second longer, and may have to be tried again.

**Second reading.** It was read for a leader that steps down between the two questions, and for a resumed stream. The first gets 503 at once, and the second keeps the dates in its cursor. No guess is left without a date.
