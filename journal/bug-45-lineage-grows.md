# Bug 45, in part: the lineage grew while a seat was away

**How it showed.** One seat of three stayed down through 600 elections, and the others' lineage grew to 9,950 bytes (P11). It was cut back only once the seat had returned or been replaced.

**The cause.** The [lineage](forgotten-terms.md#telling-histories-apart-without-a-clock) must reach back to the last commit that every seat is known to have. It is how a returning replica learns whether its commits are in the shard's history.

**What failed.** Keeping only the last 128 leaders took a replica with another history for a sound one. Keeping the first few too has the same defect, since a rollback can hide that the seat had returned.

**The fix.** A replica keeps the 64 leaders that follow each seat's last known commit, the last 64, and those since its snapshot or the start of its log. One marker stands for each *gap* between them, and no format changes.
A position in a gap is never taken for one of ours. Its replica gives no floor and no pre-vote, is not followed and takes no entries, and it stops as `diverged` once a majority of the seats cannot check it.
A sound replica returns within the leaders that were kept for it. While it catches up on one peer's long log, it may pass through the gaps of others. Its own lineage then shows that its commit leads to a leader whom they remember.
The first version lacked that rule, and stopped a sound replica in one of ten runs.

**The tests** are in `crates/consensus`. `the_lineage_stays_short_while_a_seat_is_away` was the expected failure, and now also has the seat return.
`a_stale_replica_whose_last_commit_lies_in_a_gap_is_not_trusted` fails if a gap is believed. `sound_replicas_catch_up_however_many_elections_they_have_missed` has five replicas with different gaps.

**The cost.** Gaps appear only after more than 128 leaders with a seat away. An old copy of a folder whose last commit lies in one must then be emptied, where it used to catch up.
So must a replica that followed more than 64 leaders without any of them recording that, and then missed 64 more. The bound is about 6.5 KB, and 17 bytes for each leader since the snapshot or in the log.

**A second reading** tried to have a gap believed in a report, a pre-vote, an append and an adopted lineage, and failed. It found that a sound replica could fall into one, which is [bug 129](bug-129-sound-replica-in-a-gap.md).
With 3 leaders kept in place of 64, 1,500 runs of random faults and constant handovers broke no rule of safety. Sound replicas stopped in many, as the cost above says, and that is now [bug 141](bug-141-unheard-commit-in-a-gap.md).
