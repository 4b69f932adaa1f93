# Bug 283: a replica that keeps crashing never finished its copy of the history

**How it showed.** The fix of [bug 237](bug-237-equal-seam-in-two-histories.md) caused it, and recorded it only as a cost. In a test, each life of the replica lasts for half of a copy. After 20 lives it has half of the events.
Before that fix, the third life would have had them all. Nothing is lost, and the copy ends in the first life that is long enough. Until then the shard has one complete replica fewer, and a majority that needs this one [stops when its log is full](bug-42-majority-waits-for-a-copy.md).

**Cause.** Events that lie ahead of the books may be of a lost history, so they are fetched again and compared. How far that has got is kept only in memory.

**The attempt.** The first fetch of a process went on from the archive's last event, and relied on the seam and on the check of [bug 284](bug-284-own-books-of-another-history.md). The test then passed.
But 8 of 1,000 seeds of the random copies with histories that look alike failed, where none of those fails without it. The attempt was undone, since the old bug gives wrong answers and this one only a wait.

**Fix.** After each piece the copy leaves a note in the archive: the number of the last event that it has checked, and the leader that made that event. It follows the leaders by the events that begin terms, and after a skip the donor names the first.
The next request carries the note. A donor whose own history has that event from that leader goes on from there, and any other begins at the books as before.

**Why it is safe.** Two histories in which one leader has made the same event number agree up to there, as in bug 284. The note is written with the batch that holds its event or with a later one, in the archive's head, and a cut that takes the event takes the note in the same write.

| option | verdict |
|---|---|
| Keep the position of the donor's books, as the process does in memory | It is void after a change of leader, and the comparison that follows writes nothing. Not built |
| Read the archive backwards to the last event that begins a term | It reads no faster than a copy does, and a term can be days long. Not built |
| **Keep the last event's leader** | Chosen |

**Cost.** The head of an archive that has been copied to is about 15 bytes longer, within folder format 14. The pages of the books must still arrive in one life, but their size does not grow with the history.

**Tests.** `the_copy_of_the_events_ends_although_the_asker_keeps_crashing` was expected to fail, and passes unchanged. `the_note_of_a_copy_lasts_for_as_long_as_its_event` covers the disk.
All four kinds of random copies passed 1,000 seeds each. With the donor's check of the note taken out, 2 of 400 with histories that look alike fail.
