# Bug 251: a disk stayed superseded after it had taken its leader's log

**How it showed.** Seed 487 found it, with the timing of the fix for [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md). A replica with a damaged log was taken for a superseded one. It claimed its seat and followed its leader,
but was still copying the history when the power failed. Its log was then the longest, so the shard stayed in `superseded_log`, and the other rebooted shards waited for it (F8). Nothing was lost.

**Cause.** The doubt ended only when the replica rejoined, and that also needs the history. [Bug 238](bug-238-empty-disk-taken-for-superseded.md) had spared only disks with an empty log.

**Fix.** Once it has synced its log up to a floor that a leader gave it, the disk is only doubted as one that has forgotten.

**Why it is safe.** The doubt is about an end of the log that the disk brought with it. That floor was committed after its claim, so all before it is committed, and all after it came from a leader since.
A replica that has the history drops every doubt at the same point.

**Test.** The story `nor_is_one_that_has_since_taken_its_leaders_log` ends in `superseded_log` without the fix.

**Cost.** One more write of the replica's standing.

**Second reading.** It found nothing. In 300 random stories a superseded disk came back with a credit whose debit was lost, and its shard lost power 1 to 600 ms later, some with slow disks or a stalled copy.
Every shard came back, and none had the credit. The rule uses the same comparison as rejoining does, and it can only lower `Superseded` to `Forgot`.
