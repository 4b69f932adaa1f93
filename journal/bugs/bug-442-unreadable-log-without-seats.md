# Bug 442: an unreadable log kept a machine without seats down for good

**Found by** a developer (a model), by reading the fix of [bug 385](bug-385-bad-sector.md).

**How it showed.** The log of a spare machine gave EIO. Its server failed at every start, so no seat could move there.

**Cause.** A server gives such a log up once each of its shards has a sound majority without it. With no shards, the answer was always no.

**Fix.** Its log may still hold the records of seats that have left, so it asks that of every shard. The log is set aside, not deleted.

**Test.** `a_machine_without_seats_gives_up_an_unreadable_log_and_can_take_a_seat`, on real processes.
