# Bug 283: a replica that keeps crashing never finishes its copy of the history (open)

**How it showed.** The fix of [bug 237](bug-237-equal-seam-in-two-histories.md) caused it, and recorded it only as a cost. In a test, each life of the replica lasts for half of a copy. After 20 lives it has half of the events.
Before that fix, the third life would have had them all. Nothing is lost, and the copy ends in the first life that is long enough. Until then the shard has one complete replica fewer, and a majority that needs this one [stops when its log is full](bug-42-majority-waits-for-a-copy.md).

**Cause.** Events that lie ahead of the books may be of a lost history, so they are fetched again and compared. How far that has got is kept only in memory.

**The attempt.** The first fetch of a process went on from the archive's last event, and relied on the seam and on the check of [bug 284](bug-284-own-books-of-another-history.md). The test then passed.
But 8 of 1,000 seeds of the random copies with histories that look alike failed, where none of those fails without it. The attempt was undone, since the old bug gives wrong answers and this one only a wait.

**What would fix it.** The archive would have to know the leader of its last event, in the same atomic write as that event, and the donor would check that as it now checks the books' last event.
A skip would have to learn that leader from the donor, and a cut from the books. That changes the archive's head, the pieces and every implementation of an archive, and has not been built.

**Test.** `the_copy_of_the_events_ends_although_the_asker_keeps_crashing` in `replica` is expected to fail.
