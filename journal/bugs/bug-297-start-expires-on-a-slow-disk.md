# Bug 297: a stream from `cursor=start` expired if its leader's disk was slow

**How it showed.** It was found by reading the fix of [bug 258](bug-258-lost-cursors-that-pass.md), and then shown on real processes.
A shard had forgotten some events, and one read of its leader's archive took two seconds. A stream with `cursor=start` opened, and then ended with `cursor_expired`.
It should have begun with the oldest event that is kept. Nothing was skipped in silence.

**Cause.** A gateway asks for the first event, and learns from the refusal where the kept events begin. It waited 1.5 seconds for that, and otherwise began at event 0.
That start is corrected later only if it is marked as a guess, which it was not if the shard had just answered another request.
Until the fix of bug 258 the refusal came from memory, so this needed a leader that failed between the two requests. Since that fix the leader first reads its archive, up to once for each doubling of its count of terms.

There was a second way to the same end. When a token changes, a leader answers all readers with an empty page, and it did so before it had checked their cursors.
The gateway takes any page as a sign that its start is good, also if that start was a guess. The reads of the check made this more likely too.

**Fix.** If a shard has answered, the gateway gives it a request's whole deadline to say where its events begin. If it cannot, the stream does not open, and the request gets a 503.
A leader finishes the check of a cursor before it gives that empty page.

**Why it is safe.** No stream starts anywhere that it could not start before, and no new start counts as a guess, so nothing more can be skipped.
A dismissed reader still gets no event and no notice. It may now get the refusal of its cursor, for which its token was valid when it asked. A revoked token is refused before each step, as it was.

**Tests.** `a_stream_from_the_start_does_not_expire_if_the_leaders_disk_is_slow` and `a_reader_that_is_dismissed_at_any_step_gets_no_page_before_its_cursor_is_checked`. Both fail without the fix.

**Cost.** If a shard fails just between those two requests, or its reads take longer than the deadline of five seconds, a request with `cursor=start` gets a 503 and must be sent again.
Without forgotten events, such a stream used to open and then wait for that shard.
The 503 is for the whole stream, also if its other shards are well, and it recurs for as long as the reads are that slow. Those shards can be read with `?shard=`.

**Second reading.** Somebody who did not write the fix tried to break it. They found no stream that skips an event or expires without cause.

- `nor_does_a_dismissed_reader_move_on_whenever_the_horizon_passes_it` puts a dismissal and a move of the horizon between any two steps of a sound and of a forged cursor. Each gets the right refusal, or an empty page with its cursor unchanged.
- On real processes with two shards, every read of a file was made slow, in one run each. With 0.9 s a read the stream opened after 1.8 s, and with 2 s after 4 s. Both gave the other shard's events at once, and said `stalled` for the one that had forgotten some.
  Its events followed in the first run, and had not after 12 s in the second, since the search and the page must fit [one deadline](../../docs/limits.md#size-and-growth).
  With 7 s a read the request got its 503 after 5 s, twice, and the stream opened once the disk was quick again. None of them expired.
- The rest was only read. A leader checks for revocation before each step, so the longer check shows a revoked token nothing. `tollgate watch` needs no such wait, since it goes on from the refusal whenever that comes.
  If the horizon moves on before the first page, the stream expires. That is right, since it has then missed events that were kept when it opened.

A slow shard's start could be marked as a guess in place of the 503. That was not done, since a guess may skip events that are forgotten meanwhile.
