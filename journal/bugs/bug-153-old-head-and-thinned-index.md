# Bug 153: an old head passed with an index that had dropped keys since

**How it showed.** By reading, and then in a test. A replica with a retention is copied. It makes one more write, and a merge drops the keys behind the new horizon.
Then the copy is put back with `cp -r`, which leaves the merged run. The archive opened without complaint, and lacked keys that its books still rely on. As leader the replica would have paid those again, until its horizon had passed them.

**Cause.** [Bug 108](bug-108-two-lives-of-one-archive.md) finds this by counting writes. But an index could be one write ahead of its head, and the horizon also moves with writes that have no dated key, which are not counted.

**Fix.** A merged run says below which date it has dropped keys. If that is beyond the head's floor, the archive is damaged. No crash can cause this, since a merge takes its floor from a durable head.

**Test.** `nor_does_a_head_that_is_only_one_write_older` in `storage`, which loses a key without the fix.

**Cost.** One more number in the footer of a run. The last release wrote none, which is one reason for [format 11](bug-155-tables-of-the-last-release.md).

**A second reading** looked for a sound archive that this refuses, after a kill or a power cut at each step, a cut, a skip and a restore. It found none: the head's floor only rises, and a merge confirms the head before it uses that floor.
