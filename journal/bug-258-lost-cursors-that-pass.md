# Bug 258: two kinds of cursor from a lost history still pass for sound (open)

**How it showed.** Both are what the fix of [bug 239](bug-239-cursor-from-a-lost-history.md) leaves. Each needs a shard that has lost commits, and then the reader skips as many new events as were lost, in silence (F9, D13).

- The cursor is first used more than 4,096 leaders later. This was shown on the books alone.
- The shard has given the cursor's term again. On real processes, a cluster's only folder was deleted and founded again under the same cluster file. A cursor from before was taken, and its stream left out the first three of five new issues.
  A rollback that leaves no trace should do the same, and was not staged. After an override the term jumps, so that is not affected.

**Cause.** The books keep the starts of only the latest 4,096 terms. And a term does not name a leader across histories, which is why the log's entries also bear a nonce.

**What was considered.** The first was built, and the others were only thought through.

- *Keep every term's start.* The first test then passes, but the books grow with every election, which P11 forbids. After a million leaders their first page had 8 MB, and it must fit a frame of 64 MiB.
  Every cluster would pay that, for a fault that needs a loss of commits first, so it was undone.
- *Refuse a cursor that is older than the table.* It may be sound, and without a retention F9 promises that it resumes. With one, D27 forbids `cursor_expired` before the retention has passed.
- *Read back through the archive to the event that began the cursor's term.* That is exact and needs no memory, but a term may have millions of events. The search would have to outlast requests and leaders, and may run into forgotten events.
- *Put a hash of its event in the cursor.* That would close both kinds. The leader would read that event with each page, and the books would keep the hashes of the last event and of the last forgotten one.
  It changes the books, the protocol and the path of every page, and is the fix to try next.

**Tests.** `a_cursor_from_a_lost_history_is_refused_however_many_leaders_have_followed` and `and_also_if_its_shard_was_founded_again_and_has_the_same_term` are expected to fail.
