# Bug 41: after a reboot on a modest disk, escrow took more than 10 s

**This is fixed in part.**

**How it showed.** A server of the target's size, with 64 replicas of 625,000 wallets, was killed under 150,000 transfers a second. It was started with an empty page cache on a disk of
100 MiB a second and 500 operations. Escrow took 18 s to resolve.

**Cause.** The start is as long as its reads: the snapshots, the log, the events that the replay compares, and whatever the scrub reads meanwhile.

**Fix.** The scrub begins 30 s after the start, and work makes a snapshot due twice as soon. With [bug 33](bug-33-archive-slows-with-history.md), an archive also opens only a few files.
Each row is one run, with shards of one replica.

| | log, MiB | snapshots, MiB | all reads, MiB | escrow is empty after |
|---|--:|--:|--:|--:|
| with the fix of bug 33 alone, after 10 s of load | 413 | 485 | 1,157 | 11.7 s |
| with all of it | 224 | 510 | 871 | 9.0 s |
| the same after 50 s of load | 240 | 534 | 930 | 9.4 s |
| a second reader's run, with the fix of bug 33 alone, after 10 s | 423 | 474 | 1,183 | 12.1 s |
| with all of it | 160 | 512 | 777 | 7.9 s |
| the same after 50 s | 210 | 534 | 885 | 9.0 s |

Only reads were limited. The second reader's machine was crowded, so its runs may have had less load than was asked for. That reader also saw both tests fail without the fix.

**What remains.** That leaves less than a second for the elections of larger shards, which were not measured. The snapshots alone take 10 s at 53 MiB a second, so no schedule helps
below that. A shard would have to serve before it has read its wallets. Escrow was also seen to take 11 s under load with syncs of a second. A power cut of two idle shards with such syncs
took under 6 s in the simulator, so that case was not reproduced, and nothing was changed for it.

**Tests.** `scrubbing_leaves_the_disk_to_a_server_that_is_starting` and `a_server_at_the_targets_load_has_little_to_read_besides_its_snapshots`.
`a_server_of_the_targets_size_starts_within_10_s_on_a_disk_of_20_mib_a_second` is expected to fail.

**Cost.** Snapshots are written up to twice as often, which is about 27 MiB a second for a server at 150,000 transfers a second, by calculation. The effect on latency was not measured.
A server that never runs for 30 s does not scrub.
