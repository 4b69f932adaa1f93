# Bug 630: the gauge told nothing where file times have whole seconds

**Found by** an independent tester of the fix of [bug 589](bug-589-old-bytes-in-the-active-segment.md) (a model).

**How it showed.** On ext4 with 128-byte inodes, `rsync -rc --inplace` after a reboot still put an old log back unnoticed. A completed payment was gone, and its money was spent again.

**Cause.** The gauge had the segment in the seconds of its time, and the offset in the nanoseconds, which that file system drops.

**Fix.** The seconds have the offset in steps of 8 bytes, which is less than any frame, and the segment's number modulo 300. The nanoseconds have the rest of that number. Without them, the gauge is believed only if it names the log's last segment or one of the next two.

**Cost.** With whole seconds, a gauge that has stood still for a multiple of about 300 segments can accuse a sound disk once, after a reboot. That takes an earlier release running on the folder in between, and the disk then catches up from its peers.

**Test.** `it_tells_of_its_frame_in_any_lap_even_if_times_have_whole_seconds`.
