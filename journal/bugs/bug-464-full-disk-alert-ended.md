# Bug 464: the alert for a full disk ended while it was full

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `TollgateDiskFull` resolved when the replica's shard lost its leader. No release had this alert.

**Cause.** The metric came from the replica's one trouble, and a full disk ranks last among those.

**Fix.** A replica reports a full disk in a field of its own, under either version.

**Test.** `tests/test_full_disk.py`.
