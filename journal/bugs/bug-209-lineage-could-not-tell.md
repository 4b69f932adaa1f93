# Bug 209: a backfill believed a peer whose lineage could not tell that its history was lost

**How it showed.** The journal of [bug 204](bug-204-complete-index-of-a-lost-history.md) left this case, and a test staged it. It needs a shard that has lost commits. A peer of the lost history had a log that began beyond the leader's snapshot, and no lineage.
It took that snapshot for part of its own past, and the leader believed its complete index up to there. Log-only replicas could then skip entries that no majority held while complete. No loss that follows from it has been staged.

**Cause.** Bugs 187, 195, 203, 204, 207, this one and [210](bug-210-successor-asked-nobody.md) have one cause. Nobody had said what a leader may take from a peer, so each fix guessed it from an index, a term or a lineage.
A guess that was too generous let a parted log in (187, 195, 204, 209), and one that was too mean kept a right one out (203, 207, 210). Bug 174 only made the leader ask more peers, and so exposed that.

**The invariant.** A leader takes from its peers all that lies at or before a position which both logs hold, and nothing else. A position has its leader's nonce, so two logs that share one share all before it.

**Fix.** An answer names the earliest position that covers all it says, its *anchor*. That is the latest of the leader's snapshot, the peer's complete index and the beginning of the peer's log.
The leader ignores the answer unless its own log has that very position. This is one check, in `backfill_log`, for entries and for the complete index alike, and also for a late answer to a request from before the term.
The lineage is no longer consulted. Gone too are the two limits on believing an index, the matching of answers to requests, and the rule by which a copy began again.

**Why it is safe.** The check only refuses what was taken before, or takes what a peer with the same history knows. An honest anchor is committed or is the leader's own snapshot, so every later leader holds it.
A copy is still used only if it connects and ends where the leader's log begins. The anchor travels as the end of the peer's log, and a log that is cut off there is still a prefix of a leader's log. So an answer that is relayed, or that arrives after the term, is harmless.

**Tests.** `nor_does_it_take_the_word_of_a_peer_that_cannot_tell_whether_it_holds_that_position`, and the seeded test in `consensus/src/consensus/random_backfills.rs`. That runs a real leader among real peers with short, trimmed, evicted, parted and lost logs.
They restart and are replaced, their answers are lost, late and repeated, and any of the five may crash at any write. It checks both halves of the invariant. Before the fix, 4 of its 500 seeds showed this bug, and 106 showed bug 210.

**Cost.** A peer of a lost history is no longer believed about anything once its complete index has passed the place where the histories part. No format changes.

**Second reading.** No fault was found in the fix. Without the check of the anchor, three unit tests and 40 of the 500 seeds fail. Late, relayed and garbled answers, and those that cross the end of a term, were followed by reading.
Two older tests had been loosened for the fix. One demands an exact complete index again, both from a lost history and from the leader's own. The case that the other had lost is now `a_copy_is_whole_although_a_log_that_has_parted_answers_too`.

A further reading looked for a lost commit or logs that diverge, and found neither. It followed a copy into the log and its evicted part, the commit index that a leader takes from an answer, and an answer that reaches a follower.
The seeded test also passed 20,000 fresh seeds, the first 5,000 from each of 974000000, 974010000, 974020000 and 974030000.
