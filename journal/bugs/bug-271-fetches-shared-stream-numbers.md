# Bug 271: a late piece of an earlier fetch could pass for one of the current stream

**How it showed.** By reading the fix of [bug 261](bug-261-donor-changed-its-history-between-streams.md), which checks a donor's history in the first piece of each stream. Each fetch numbered its streams from the same base.
So a late first piece, from before the donor changed its history, could stand for the first of a later fetch, whose other pieces were then compared only at the seam. The test shows the shared numbers, and not the joined archive.

**Cause.** The base was random for each process, but the same for all its fetches.

**Fix.** A fetch goes on from the last number of the one before.

**Why it is safe.** Each number is asked for once, so all pieces that bear it come from one loan. Other pieces are ignored, as if lost.
By itself this fix made [bug 270](bug-270-new-streams-starved-behind-old-ones.md) much more likely, since copies had got through on such late pieces. So that was fixed first.

**Test.** `no_two_fetches_give_a_stream_the_same_number` in `replica` fails without the fix.

**Cost.** None beyond that of bug 270. No format changes.

**Second reading.** Nothing was found by reading. Streams are opened only in a poll, and the number is kept after every poll, however the fetch then ends. A piece that a new stream takes over gets that stream's number, but see [bug 275](bug-275-piece-had-events-of-later-books.md).
With the fixes of bugs 267 to 271, 48 cluster tests of real processes passed at their first run, among them those of damaged and old disks, a follower far behind, and moves. None of them slows a disk or a path during a comparison.

**A reading with tests.** It found no bug. Its test fails if the fix is undone.
