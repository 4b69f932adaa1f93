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

**With shards of five replicas.** This was measured at a fifth of the size: 13 shards on five servers, with a fifth of the load, and with one limit on the reads of all five.
So each shard was of the target's size, and each server had a fifth of a disk. The marks were deleted, as by a reboot. Each row is one run.

| | MiB and operations a second | all reads, MiB | escrow is empty after |
|---|--:|--:|--:|
| while a start still waited out its grace of 2 s | 100, 500 | 1,008 | 12.3 s |
| the same again | 100, 500 | 1,050 | 12.7 s |
| since the fix of [bug 102](bug-102-long-election-timeout-eats-the-grace.md), with which it waits for the other shards instead | 100, 500 | 1,042 | 11.4 s |
| the same | 125, 3,000 | 1,051 | 9.0 s |
| the same | 160, 3,000 | 1,025 | 7.2 s |
| the same, with no read-ahead in the archives | 100, 500 | 1,015 | 23.0 s |

Of 1,050 MiB, about 525 were snapshots, 290 log, 155 events and 80 the index. Five logs have more slack than one, so a real server should read nearer 930.

**What remains.** Escrow takes as long as the reads, and up to a second more. That leaves 9 s for them, so the promise needs 103 MiB a second for 930 MiB, and 117 for 1,050. No small fix was found.
- Turning off the kernel's read-ahead in the archives was tried. It saved 3% of the bytes, and doubled the time, because the disk then ran out of operations. It was not kept.
- Snapshots twice as often would at best halve the log and the events, and so lower the need to about 80 MiB a second. But they would write 54 MiB a second to that same disk, all the time. That was not built.
- Below 58 MiB a second the snapshots alone take those 9 s. **That part has no fix while a shard reads all its wallets before it serves.** It would take books that are paged from the disk, which is another design.

Escrow was also seen to take 11 s under load with syncs of a second. A power cut of two idle shards with such syncs
took under 6 s in the simulator, so that case was not reproduced, and nothing was changed for it.

**Tests.** `scrubbing_leaves_the_disk_to_a_server_that_is_starting` and `a_server_at_the_targets_load_has_little_to_read_besides_its_snapshots`.
`a_server_of_the_targets_size_starts_within_10_s_on_a_disk_of_20_mib_a_second` is expected to fail.

**Cost.** Snapshots are written up to twice as often, which is about 27 MiB a second for a server at 150,000 transfers a second, by calculation. The effect on latency was not measured.
A server that never runs for 30 s does not scrub.

## How much of the rest any design could avoid

This is by calculation, for the server of the first table.

- **Below 58 MiB a second, none that carries the load.** Books that are paged from the disk could answer their first payment early. But the target's 50,000 transfers a second have payers all over the books, and each wallet that is not yet in memory costs a read.
  A disk of 500 to 3,000 operations a second keeps up with that only once 94 to 99% of the wallets are in memory, and reading those takes as long as reading the snapshots does now. At 14 bytes for each wallet, there is little to compress.
  So paging would keep the promise only for a server that is nearly idle.
- **From there to about 77 MiB a second, none that saves whole snapshots.** Whatever has changed since the last snapshot must be read as well. That is about 450 MiB while snapshots take 27 MiB a second of the disk, and it shrinks in proportion as they take more.
  If they took all of a disk of 77 MiB a second, a start would read 534 + 158 MiB, in exactly the 9 s. Saving only the changes is what the log already does.
- **From 77 to 120 MiB a second it is a choice.** More frequent snapshots would keep the promise after a reboot, and would keep the same disk busy at all other times, when every commit waits for it. That was weighed above, and not built.
- **Slow syncs and few operations.** After a reboot a vote, the term's first entry, the credit and the settlement must each be synced before the next can begin. On a shared log each may first wait for a sync that is under way.
  With syncs of a second that is up to 8 s before any read, any grace or any second election. So every design has a disk that is too slow, and syncs of a second are close to it. It has not been shown that the 11 to 14 s which were seen are the least possible.

**A second reading** checked the sums, and ran nothing. They are right: 534 MiB in 9 s are 59 MiB a second, and 450 MiB at 27 MiB a second become 158 at 77. But they are estimates for two families of designs, and no proof.
The first assumes that payers are spread evenly and that one read brings one wallet. A load with few busy wallets would be served early by paged books. The second assumes that the log is no more compact than it is.
What holds for any design is that some disk is too slow. So this stays an open bug, and is not among those that no design can fix.

## Packed wallets and increments

Two assumptions above were wrong. A wallet packs into 6 to 8 bytes, and saving only the changed wallets is far more compact than the log. With [both](../increments.md), servers of 62 million wallets in eight shards
read 580 MiB, and served 6.5 s after a power cut on an imitated disk of 125 MiB a second. A server of 64 small shards gains only the packing under load, and was not measured again. The bug stays open for slower disks.

## A small server

Three real machines with four shards and 20,000 transfers were killed, and started with `up` and without their marks. A preloaded library made each sync take a second. The times are until 200 safe payments across the shards had completed.

These syncs came one after another:

| syncs | what for | needed? |
|--:|---|---|
| 2 | The server's folder, and the log's last frame | Yes, since a killed process may have left either unsynced. They could overlap |
| 1 | Each replica's first write, which holds nothing new | No |
| 2 | Its claim on its seat, and its peers' claims | Yes |
| 1 or more | Claims that just miss a sync, since replicas load and meet at different moments. Every shard waits for the last | No |
| 3 | The vote, the term's first entry, and the entry that records its commit | Yes |
| 1 | The entry that ends the reconciliation | A payment could share it, but is resent too late |
| 2 | The debit and the credit | Yes |

**The attempt** left out the first write of a replica that has yet to claim its seat. It also delayed a server's first sync as later ones are delayed, by how long opening its log had taken, so that more claims would share it.

| | runs | least | median | most |
|---|--:|--:|--:|--:|
| unchanged | 16 | 13.0 s | 14.1 s | 17.4 s |
| without the first write | 4 | 14.2 s | 16.2 s | 17.9 s |
| and with the first sync delayed | 16 | 10.9 s | 13.2 s | 17.4 s |

So it gained one sync, and no run kept the promise. Nine syncs are needed, and with their delays they alone take 9.6 s. That gain did not justify a change to how replicas rejoin, and it was taken out. With its marks, the changed cluster took 7.7 s in one run.

**Few operations did not show the bug.** The library charged 25 ms, in one queue, for each sync and for each 512 KiB that had not been read before. Unchanged servers with 4 or 16 shards and up to 200,000 transfers took 1.5 to 5.4 s. Nearly all their small reads are of bytes that the start has just read whole.
That model charges nothing for folders and inodes, so a real disk of 40 operations a second will take longer.
