# Bug 277: after a power cut, one restored copy with the longest log stops its shard (open)

**This is open.** It is an outage, and a cost of the first fixes of [bug 182](bug-182-returning-disk-brings-a-credit-back.md). That entry names the cost, but it had no expected failure and was not among the known issues.

**How it showed.** Seed 961023185 failed the liveness check at `f9f14b9`, in a run of 30,000 seeds. The power failed while the leader of shard 0 had nine entries, and its followers had eight and four.
All three came back and claimed their seats, but elected nobody. The leader's folder was then replaced by a copy that had the same nine entries, but not the new claim.
From then on all three showed `superseded_log`, although all were up and two disks were sound. Nothing was lost.

**Cause.** A disk that hears of a later claim to its seat is superseded. If only such a disk has the longest log, the reports of all peers give no floor, and after a power cut no majority has marks.
Here the later holder had the very same log, so the wait protects nothing. But the peers keep only a holder's claim on disk, and not where its log ended. So this looks the same as bug 182, where the later holder was an empty disk.

**Why it is left.** Three fixes were weighed by reading, and none was built.

- *Copy the longest log anyway.* That undoes the first fixes of bug 182. A credit whose debit is lost would commit, and its shard would then stay in `books_disagree`, which an empty disk does not mend.
- *Drop the tail.* That loses a commit if a second disk has gone back without a trace, as in `the_override_saves_a_commit_that_only_a_superseded_disk_has`.
- *Record with each claim where its log ended,* and spare a superseded disk whose log ends there too. That would cover this seed, but it changes the protocol and the folder format,
  and it would have to hold for every holder in between. The wait would remain whenever the later holder's log was shorter.

**Test.** `a_shard_serves_after_a_power_cut_although_its_longest_log_is_restored_from_a_copy` is expected to fail. The story passes without the restore, and also if the replica is then started on an empty disk, as the runbook says.
The simulator does not excuse this wait, so a new seed may run into it.
