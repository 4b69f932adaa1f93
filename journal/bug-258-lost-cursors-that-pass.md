# Bug 258: two kinds of cursor from a lost history passed for sound (one is fixed, and one is open)

**How it showed.** Both are what the fix of [bug 239](bug-239-cursor-from-a-lost-history.md) leaves. Each needs a shard that has lost commits, and then the reader skips as many new events as were lost, in silence (F9, D13).

- The cursor is first used more than 4,096 leaders later. This was shown on the books alone.
- The shard has given the cursor's term again. On real processes, a cluster's only folder was deleted and founded again under the same cluster file. A cursor from before was taken, and its stream left out the first three of five new issues.
  A rollback that leaves no trace should do the same, and was not staged. After an override the term jumps, so that is not affected.

**Cause.** The books keep the starts of only the latest 4,096 terms. And a term does not name a leader across histories, which is why the log's entries also bear a nonce.

## The term that is given again (fixed)

**Fix.** The op that begins a term carries 28 bits of its leader's nonce. The books keep them beside the term, and so does a cursor. A leader refuses a cursor that has the right term and another nonce.
A page lists the nonces of the terms that begin in it, since the gateway gives a cursor with each event. A status and the refusal for forgotten events give the nonce too.

**Why it is safe.** The nonce is in the committed op, so all replicas of one history agree on it. A cursor always gets its term and its nonce together, and a nonce of 0 is not checked. So no sound cursor is refused.
That includes one beyond a leader's end, whose nonce is compared only if it has the very term of the books' last event. Nothing rests on clocks, or on events that differ ([bug 237](bug-237-equal-seam-in-two-histories.md)).
Two leaders of one term have the same nonce once in 268 million times.

**Tests.** `a_cursor_is_refused_if_its_shard_has_given_its_term_again` was the expected failure. `a_cursor_expires_if_its_shard_was_founded_again_and_has_the_same_term` repeats the case on real processes,
with cursors from within a page, from a leader's end and from a status. It fails if the nonces are not compared. Two tests of the pages count one more byte, and the simulator's streams keep their nonces. Those changes are in the commit of the fix, since they do not pass or compile without it.

**Cost.** The log, the books and the protocol change, as part of folder format 12, backup format 7 and protocol 15. A cursor is about 5 characters longer for each shard, and the books' table takes up to 96 KiB of memory in place of 64.

**Second reading.** Somebody who did not write the fix looked for a sound cursor that it refuses, by reading only, and found none.
Every place that makes a cursor takes the term and the nonce together: a page's end, a term's event within a page, a status, and the refusal for forgotten events.
A term that has left the table gives a nonce of 0, which replaces the previous term's and is not checked. A deposed leader does not move a cursor that is beyond its end.

## The cursor that is older than the table (open)

**What was considered.** The first was built, and the others were only thought through.

- *Keep every term's start.* The first test then passes, but the books grow with every election, which P11 forbids. After a million leaders their first page had 8 MB, and it must fit a frame of 64 MiB.
  Every cluster would pay that, for a fault that needs a loss of commits first, so it was undone.
- *Refuse a cursor that is older than the table.* It may be sound, and without a retention F9 promises that it resumes. With one, D27 forbids `cursor_expired` before the retention has passed.
- *Read back through the archive to the event that began the cursor's term.* That is exact and needs no memory, but a term may have millions of events. The search would have to outlast requests and leaders, and may run into forgotten events.
- *Put a hash of its event in the cursor.* The leader would read that event, and the books would keep the hashes of the last event and of the last forgotten one. But that is not exact:
  two histories can have the same event under one number, as in bug 237, and the reader would then have missed those before it.
- *Keep for longer only the starts at which the term jumped.* Any start that is kept can refute a cursor, and an override makes a jump. But so does every reboot of a majority, so that table needs a limit too, and a shard that is founded again makes none.
- *Put the term and the nonce in every event.* One read would then decide exactly, with the last forgotten event's kept in the books. It changes the format of every event in the archive, the protocol and the backup, and is the fix that remains.

**Test.** `a_cursor_from_a_lost_history_is_refused_however_many_leaders_have_followed` is expected to fail.
