# Bug 267: a copy credited its comparison to a longer history than the one it had copied

**How it showed.** By reading the fix of [bug 261](bug-261-donor-changed-its-history-between-streams.md), which caused it, and then in a test. It needs all that bug 237 needs, and three streams.
The first offered books at index 100. The second began at index 90 under the same leader, and went on under another, whose history had more events by index 95. The third came from the first history again, and only its seam was compared.

**Cause.** The source of a comparison only moved to a higher index. So it stayed in the first history, while events of the second were counted as compared.

**Fix.** Books that are not in doubt, and that have all the compared events, become the source whatever their index.

**Why it is safe.** Those books are of the source's history, or later in a stream whose books were the source. They have every compared event, and the events in their piece are their own. A donor with fewer events still leaves the source alone, and is checked in every piece.

**Test.** `events_of_a_shorter_history_do_not_count_as_compared_with_the_longer` in `replica` fails without the fix.

**Cost.** None was found. No format changes.

**Second reading.** The argument took for granted that a piece has only events of the books that it names. That was not so, which is [bug 275](bug-275-piece-had-events-of-later-books.md) and older than this fix.
Nothing else was found by reading, for a donor that lags, a gap in a stream, a notice as its first piece, and a source that moves back while forgotten events are kept.

**A reading with tests.** It found no bug. Its test fails if the fix is undone. No test failed if any books became the source, or only those with more than the compared events. `books_that_lack_compared_events_do_not_become_their_source` now fails for both.
