# Bug 139: a stream skipped events in silence if its first gateway's clock was ahead

**How it showed.** With real processes. A gateway whose clock was a year ahead opened a stream while a shard was gone. The clock was put right, the shard came back, and a credit was made and then forgotten under the retention.
The reader resumed, and got the later events with no `cursor_expired` (D32). A clock that was ahead by half the retention would have been enough.

**Cause.** A guessed cursor may pass over forgotten events while it is young, and both checks of that went by the date that one gateway's clock had given it. See [bug 116](bug-116-guessed-cursor-skips.md).

**Fix.** A guess is dated by the earliest of the gateway's clock and the times of the shards that do answer. Each of those is the median of a shard's clocks. If none gives its time, the cursor may skip nothing.
A skip now takes a wrong majority in every answering shard as well, or in the absent one, and such clocks already decide when the retention forgets.

**Test.** `nor_if_the_clock_of_its_first_gateway_was_ahead`, which failed without the fix.

**Cost.** Opening a stream while a shard is gone asks the other shards for their status. That status has a few more bytes, in protocol 14.
While a gateway's clock, or one shard's time, is wrong by half the retention, such a stream may end with a `cursor_expired` although it has missed nothing.

**Second reading.** It found no silent skip: the date is never later than before, and an earlier one only makes both checks stricter.
But a guess without a date could end a stream that had missed nothing, which is [bug 152](bug-152-guess-without-a-date.md). Such a stream is now not opened.
