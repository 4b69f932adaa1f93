# Bug 692: storing a day's history filled the leaders' disks

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On disks that were 80% full, the end of the UTC day or `store attach` took all of them to 0 bytes in the same second. Replicas of other shards stopped and restarted. No payment was lost.

**Cause.** Sorting wrote its scratch file until the disk refused. A store that hung could also keep that file for many minutes.

**Fix.** Before each write, a scratch file must leave twice the reserve and its own size free. Otherwise the volume ends there, with its last run in memory, so no work is wasted and a full disk still ships. If other writes bring the disk down to its reserve during an upload, the volume is given up, which frees the file.

**Tests.** `a_day_is_cut_into_volumes_that_memory_can_sort_if_the_disk_has_only_its_reserve` and `a_volume_that_is_sorted_on_the_disk_is_given_up_at_the_reserve`.

**Cost.** One `statvfs` for each 8 MiB, and up to 16 MiB more of memory. A nearly full disk makes more and smaller volumes.
