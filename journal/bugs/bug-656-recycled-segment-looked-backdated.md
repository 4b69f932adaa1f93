# Bug 656: a recycled segment could look backdated after a power cut

**Found by** an independent tester of the disks (a model), as a lead. A segment's time of change was 134 ms after its time of writing, against 20 ms of slack. No power cut has shown it.

**How it would show.** After a power cut, a sound disk would count as a copy. On most of a shard's machines at once, the shard would wait for `trust-disk`.

**Cause.** A spare is filled with zeros, synced and then renamed, and the renaming changes it. The next frame's write would set both times again, but `fdatasync` does not make times durable.

**Fix.** Preparing a segment ends with one more write and a full `fsync`. The slack stays as it is.

**Test.** `a_recycled_segment_was_last_changed_by_a_write`.

**Cost.** One more sync for each segment of up to 8 MiB, in the background.
