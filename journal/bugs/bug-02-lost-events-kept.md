# Bug 02: after `trust-disk`, a new key paid on every resend

**How it showed.** Every replica's log was damaged, and the operator went on from the snapshots. A new payment of 100 that was sent three times paid 300, and its lookup
found nothing. A lost payment that was sent again was called `completed`, and moved nothing. The audit passed.

**Cause.** An archive is usually ahead of its snapshot. `Books::emit` appended nothing until the books had caught up, and never compared, so the lost events stood in the
places of the new ones. The index of dated keys had the same flaw: a crash can leave it ahead of the events, and its answer was believed.

**Fix.** The books compare every event that they make with the one that the archive already has. If the two differ, the archive is cut back. On disk that is done at the next
opening, when nothing else uses the files: the replica writes down where to cut, and restarts. The cut is one atomic write, and is safe to repeat. The lost events are first
copied to `lost-events-*.txt`. The index keeps their keys, so every key that is found on disk is now checked against its event.

**Tests.** `books_that_go_on_from_an_earlier_state_replace_the_events_that_were_lost` in `ledger`; `tests/lost_history.rs` in `storage`, with a crash in the cut and one between
the index and the events; and `after_the_override_no_replica_takes_a_lost_event_for_a_new_one`, which sends the keys to each real replica as leader.

**Cost.** A replica that has lost events restarts once more. A resend of an old dated key reads its event twice, and a replay compares events that it was reading anyway.
A folder can hold two new files, `archive-cut` and `lost-events-*.txt`.

**Second reading.** The restart for the cut ends the override, but the replica has joined by then and its mark vouches for it: `one_override_outlasts_the_cut` shows that in both layouts.
A kill at each sync of a cut, with a power cut after it, loses nothing. But a cut left the index of dated keys unchecked, which is [bug 69](bug-69-index-unchecked-after-cut.md).

**A full disk** was staged later, while the lost events were being written, with no bytes or no inodes left. Each replica stopped, and made its cut by itself within 5 s of getting room.
All 70,000 lost keys then paid once when they were sent again twice.
