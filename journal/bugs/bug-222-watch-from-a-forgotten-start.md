# Bug 222: with a retention, `watch --from-start` always failed

**How it showed.** It was found by reading, and then staged. Once a shard had forgotten any event, the command ended with an error, and printed nothing of what that shard still had. No answer was wrong.

**Cause.** It asked for the shard's first event ever, and took the refusal for final.

**Fix.** Until a shard has given its first page, the command goes on from the oldest event kept, and says which events are gone. The same holds for the guess of [bug 221](bug-221-watch-skips-after-an-outage.md).
A watch that falls behind the retention later still ends with the error.

**Test.** `a_watch_from_the_start_begins_with_the_oldest_event_that_is_kept`, which failed without the fix.

**Cost.** None.

**Second reading.** The test fails without the fix. Each refusal moves the cursor forward, so the command cannot spin, and it never skips without a warning.
Every page gives the cursor a term, so a watch that has begun on a shard skips nothing there. Nothing was found.
