# Bug 696: a copy ran ahead of its disk, and so into the reserve

**Found by** a developer (a model), when `test_a_move_is_refused_or_dropped_before_it_fills_a_disk` failed in about one run of three on a crowded machine.

**How it showed.** A copy of 30 MB succeeded on a disk that had 16 MiB beyond its reserve.

**Cause.** The guard went by the free space alone. The archive's writer gives way to other threads, and up to 20 MB of each copy's events can wait for it in memory.

**Fix.** Those events count as written, for their own copy and for its neighbours.

**Tests.** That one, and `events_that_are_not_written_yet_count_as_if_they_were`.

**Cost.** A replica that copies takes its archive's lock once more in each turn.
