# Bug 464: the alert for a full disk ended while it was full

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `TollgateDiskFull` resolved when the replica's shard lost its leader. And under version 17, a shard that was stopped by stuck archives paged nobody. No release had these alerts.

**Cause.** The metric came from the replica's one trouble, and a full disk ranks last among those. Version 17 has one word for a full disk and a stuck archive, so the metric for stalls ignored both.

**Fix.** A replica reports a full disk in a field of its own, under either version.

**Tests.** `tests/test_full_disk.py` and `under_version_17_a_stuck_archive_is_a_stall_and_a_full_disk_is_not`.
