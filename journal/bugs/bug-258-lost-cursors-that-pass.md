# Bug 258: two kinds of cursor from a lost history passed for sound

**How it showed.** Both are what the fix of [bug 239](bug-239-cursor-from-a-lost-history.md) leaves. Each needs a shard that has lost commits, and then the reader skips as many new events as were lost, in silence (F9, D13).

- The cursor is first used more than 4,096 leaders later. This was shown on the books alone.
- The shard has given the cursor's term again. On real processes, a cluster's only folder was deleted and founded again under the same cluster file. A cursor from before was taken, and its stream left out the first three of five new issues.
  A rollback that leaves no trace should do the same, and was not staged. After an override the term jumps, so that is not affected.

**Cause.** The books kept the starts of only the latest 4,096 terms. And a term does not name a leader across histories, which is why the log's entries also bear a nonce.

## The term that is given again

**Fix.** The op that begins a term carries 28 bits of its leader's nonce. The books keep them beside the term, and so does a cursor. A leader refuses a cursor that has the right term and another nonce.
A page listed the nonces of the terms that begin in it, and now those events bear them, since the gateway gives a cursor with each event. A status and the refusal for forgotten events give the nonce too.

**Why it is safe.** The nonce is in the committed op, so all replicas of one history agree on it. A cursor always gets its term and its nonce together, and a nonce of 0 is not checked. So no sound cursor is refused.
That includes one beyond a leader's end, whose nonce is compared only if it has the very term of the books' last event. Nothing rests on clocks, or on events that differ ([bug 237](bug-237-equal-seam-in-two-histories.md)).
Two leaders of one term have the same nonce once in 268 million times.

**Tests.** `a_cursor_is_refused_if_its_shard_has_given_its_term_again` was the expected failure. `a_cursor_expires_if_its_shard_was_founded_again_and_has_the_same_term` repeats the case on real processes,
with cursors from within a page, from a leader's end and from a status. It fails if the nonces are not compared. Two tests of the pages count one more byte, and the simulator's streams keep their nonces. Those changes are in the commit of the fix, since they do not pass or compile without it.

**Cost.** The log, the books and the protocol change, as part of folder format 12, backup format 7 and protocol 15. A cursor is about 5 characters longer for each shard, and the books' table takes up to 96 KiB of memory in place of 64.

**Second reading.** Somebody who did not write the fix looked for a sound cursor that it refuses, by reading only, and found none.
Every place that makes a cursor takes the term and the nonce together: a page's end, a term's event within a page, a status, and the refusal for forgotten events.
A term that has left the table gives a nonce of 0, which replaces the previous term's and is not checked. A deposed leader does not move a cursor that is beyond its end.

## The cursor that is older than the table

**Fix.** No cursor is checked against the table any more. It stays only because a reconciliation needs the latest terms without a gap, for bug 290.
The starts of all terms form a Fenwick tree, whose roots are in the books and whose other nodes are in the archive: the event that begins a term has its leader's nonce, and the starts of that term's children.
The books keep one start for each bit that is set in their count of terms, so at most 64. An event has one child on average, and no other kind of event changes.
To find the term of a cursor's event, a leader descends from the first root after that event, with one read for each level. Those reads are steps of the feed, like those of its pages, so they are scheduled fairly and the leader never waits for its disk.
A cursor from the present term needs none.

**Why it is safe.**

- The search gives the very start that a table without a limit would, and the comparison is unchanged. The tree follows from the committed ops alone, so all replicas of a history have the same.
- It reads only events *after* the one that it asks about. So under a retention it needs nothing forgotten, even if the cursor's term began among forgotten events. The same search gives the term in the refusal for forgotten events.
  If the horizon passes a reader meanwhile, the search begins again from there.
- Copies, snapshots and backups already carry the books and all events that are kept. A replica that has only the log has no books, and does not lead.
- No event is given and no wallet's stream skips ahead until the check has passed. A request does not end empty during a search, so a slow disk cannot make it begin again at every request, unless the client's own deadline passes.
- The events in a backup of format 6 or 7 keep their bytes, and its books their digest.
- A restore begins a new tree, so a cursor at a restored event is not checked. That does no harm, since every history of the new cluster begins with those events, and its ancestor's cursors are invalid.
  The first version of this fix kept the tree. A cluster that was restored from a backup whose events do not fit its books then refused its own cursors, which `and_the_restored_cluster_can_still_be_backed_up_and_exported` showed.

A cursor that is both lost and behind the horizon is now refused as forgotten, and no longer as lost. Both are `cursor_expired`. Only a reader that has guessed its start and been shown nothing goes on from there, and it then gets every event that is kept.

**Tests.** `a_cursor_from_a_lost_history_is_refused_however_many_leaders_have_followed` was the expected failure. Its neighbours resume sound cursors from nearly 5,000 terms, and move the horizon at each step of a search.
`ledger/tests/terms.rs` finds every event's term after up to 9,000 leaders, counts the reads and bounds the books.
`cursors_are_told_apart_likewise_after_thousands_of_leaders` stages a loss and 4,100 handovers on real processes.
The simulator's oracle now finds the term of every page's cursor by a plain scan, and compares it. Any run with a few leaders uses the tree, so it is no rare path.
By hand, a cluster of `6306e1d` had six leaders and was backed up. This release refused its folder by name, and verified, exported and restored the backup. After four more failovers, a stream was resumed from each of its 26 cursors, and gave just the later events.

The changes to existing tests are in the commit of the fix, since they do not compile without it. The feed's tests now take a reader's real steps, and the tests of the pages count five more bytes.
The one that asserted the table's limit now compares the whole books.

**Cost.** Protocol 16, folder format 13 and backup format 8, so an upgrade goes by backup and restore. Backups of formats 6 and 7 are still read. The event that begins a term grows by about 15 bytes.
Each page from an earlier term takes up to one more read for each doubling of the count of terms, which is 13 after 5,000 leaders. The books grow by at most 64 starts.

**Second reading.** Somebody who did not write this fix tried to break it, and found [bug 297](bug-297-start-expires-on-a-slow-disk.md): the gateway did not allow for the time that the new reads take.
They found no lost cursor that passes, and no other sound one that is refused.

- `the_check_agrees_with_a_list_of_every_events_leader` asks about every event of 60 random histories, with sound and forged cursors, while leaders, a restore and the horizon change the books.
- By hand, the build before this fix had six leaders and wrote a backup of format 7. That was restored, and so was the restored cluster's own backup of format 8. Each had more failovers and a wiped follower.
  Streams of the shard and of a wallet were resumed from every cursor, 309 in all, with leaders being killed during the first of them. All gave just the later events, and the exports and audits passed.
- `cursors_are_told_apart_likewise_after_thousands_of_leaders` fails on the commit before the fix, since the lost cursor is given event 117. It waits only for conditions. It takes over a minute, so `cargo quick-test` leaves it out.
- The changes to existing tests are as strict as what they replace. The books are compared whole, `ledger/tests/terms.rs` bounds their size, and the simulator's oracle checks more than before.
- The rest was only read. A backup of format 6 is restored like one of format 7, since a restore begins a new tree. A read that fails stops the replica, and one that finds nothing means that the horizon has passed the reader.
  A term's children are all earlier than itself, so every search ends, and a cursor chooses only which path it takes.

**What else was considered.** The first was built, and the others were only thought through.

- *Keep every term's start.* The first test then passes, but the books grow with every election, which P11 forbids. After a million leaders their first page had 8 MB, and it must fit a frame of 64 MiB.
  Every cluster would pay that, for a fault that needs a loss of commits first, so it was undone.
- *Refuse a cursor that is older than the table.* It may be sound, and without a retention F9 promises that it resumes. With one, D27 forbids `cursor_expired` before the retention has passed.
- *Read back through the archive to the event that began the cursor's term.* That is exact and needs no memory, but a term may have millions of events. The search would have to outlast requests and leaders, and may run into forgotten events.
- *Put a hash of its event in the cursor.* The leader would read that event, and the books would keep the hashes of the last event and of the last forgotten one. But that is not exact:
  two histories can have the same event under one number, as in bug 237, and the reader would then have missed those before it.
- *Keep for longer only the starts at which the term jumped.* Any start that is kept can refute a cursor, and an override makes a jump. But so does every reboot of a majority, so that table needs a limit too, and a shard that is founded again makes none.
- *Put the term and the nonce in every event.* One read would then decide exactly, with the last forgotten event's kept in the books. It changes the format of every event in the archive, the protocol and the backup, and costs several bytes for each event.
