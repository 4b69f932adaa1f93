# Bug 68: a snapshot could get ahead of an archive that had skipped

**How it showed.** By reading, and then in a test. A copy from a peer skips what the shard has forgotten, and breaks off. The log leads the old books into the skipped stretch, they are saved, and the process is killed.
The next start found the archive behind the snapshot, and discarded the log too. So a plain crash made a bad disk.

**Cause.** A skip reaches the disk only with the event that follows it. Until then the archive counted the skipped events as durable, so the snapshot waited for nothing.

**Fix.** To make a dropped event durable, the archive writes the first one that it keeps.

**Test.** `a_snapshot_of_books_within_a_skipped_stretch_survives_a_crash` in `storage`, which fails without the fix.

**Cost.** One more write of the archive for such a snapshot.

**A second reading** looked for another way in which a snapshot can get ahead of its archive, and found none. Every save waits for the archive, which first makes the head that it found durable.
