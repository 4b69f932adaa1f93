# Bug 275: a piece that outlasted its stream had events of later books than it named

**How it showed.** By reading the fix of [bug 267](bug-267-comparison-credited-to-a-longer-history.md), whose argument says that the events in a piece are those of its books, and then in a test. It needs all that [bug 237](bug-237-equal-seam-in-two-histories.md) needs.
A donor's read outlasted a stream and a change of leader. The asker took that piece, and turned to a donor that had the old leader's lost commits. It then held that donor's books beside the other history's events.

**Cause.** A new stream takes over a piece that is being read. The piece still named the earlier books, but was filled up to the last event of the present ones. So the asker counted a later leader's events as compared with the earlier leader's history.

**Fix.** A piece ends at the last event of the books that it names.

**Why it is safe.** For every other piece the two numbers are the same. This one only ends sooner, and keeps all that was read for it, so a slow disk still makes progress. The next piece names the later books and goes on from there.

**Test.** `a_piece_that_outlasts_its_stream_has_no_events_of_later_books` in `replica` fails without the fix.

**Cost.** At most one more piece in such a stream. No format changes.

**Second reading.** It found no fault, by reading. A piece is begun only before its last event, and no read goes beyond that, so the count of missing events cannot fall below zero.
A piece of pages is never taken over, since only events are read in the background. The test fails with the fix taken out.
The random copies now also run with histories that look alike and with slow reads. They found no fault in this fix, but they found [bug 284](bug-284-own-books-of-another-history.md).
