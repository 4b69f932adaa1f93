# Bug 277: after a power cut, one restored copy with the longest log stops its shard

**This is fixed**, [first](#a-fix-for-a-log-whose-end-is-its-shards-own) for a log whose end is its shard's own, and then [for the rest](#the-fix-for-the-rest). It was an outage, and a cost of the first fixes of [bug 182](bug-182-returning-disk-brings-a-credit-back.md). That entry names the cost, but it had no expected failure and was not among the known issues.

**How it showed.** Seed 961023185 failed the liveness check at `f9f14b9`, in a run of 30,000 seeds. The power failed while the leader of shard 0 had nine entries, and its followers had eight and four.
All three came back and claimed their seats, but elected nobody. The leader's folder was then replaced by a copy that had the same nine entries, but not the new claim.
From then on all three showed `superseded_log`, although all were up and two disks were sound. Nothing was lost.

**Cause.** A disk that hears of a later claim to its seat is superseded. If only such a disk has the longest log, the reports of all peers give no floor, and after a power cut no majority has marks.
Here the later holder had the very same log, so the wait protects nothing. But the peers keep only a holder's claim on disk, and not where its log ended. So this looks the same as bug 182, where the later holder was an empty disk.

**Why it was left.** Three fixes were weighed by reading, and none was built.

- *Copy the longest log anyway.* That undoes the first fixes of bug 182. A credit whose debit is lost would commit, and its shard would then stay in `books_disagree`, which an empty disk does not mend.
- *Drop the tail.* That loses a commit if a second disk has gone back without a trace, as in `the_override_saves_a_commit_that_only_a_superseded_disk_has`.
- *Record with each claim where its log ended,* and spare a superseded disk whose log ends there too. That would cover this seed, but it changes the protocol and the folder format,
  and it would have to hold for every holder in between. The wait would remain whenever the later holder's log was shorter.

**Test.** `and_even_if_only_that_log_has_a_credit` was expected to fail. The story passes without the restore, and also if the replica is then started on an empty disk, as the runbook says.
The simulator does not excuse this wait, so a new seed may run into it.

**More seeds.** Three more of that run failed P10 for the same reason: a client still waited 10 s after healing. In each, the other rebooted shards had an answer from every shard but the one with the superseded disk.
In none did the copy hold more than the disk that had claimed the seat. But in the last it held less, so the third fix would have to spare any prefix of the claimant's log.

| Seed | Replica | Its claim, and the end of its log | The same for the copy | The end of the next longest log |
|---|---|---|---|---|
| 961025173 | 1.0 | 131, index 67 | 1, index 67 | index 65 |
| 961028115 | 4.0 | 19, index 11 | 1, index 11 | index 10 |
| 961028432 | 0.0 | 867, index 438 | 1, index 436 | index 433 |

At `1f98076` seed 961028115 takes another course and passes, while the other three still fail.
At `a341b60` seed 977000166 fails in the same way: the rolled-back disk of 0.0 is superseded, and its log ends at index 19 while the others end at 18.

**The first fix was then tried.** With no disk ever recorded as superseded, those three pass. But `a_disk_that_returns_after_its_seat_has_answered_brings_no_credit_back` ends in `books_disagree`, as was foreseen. So it was undone.
The number 276 was given to this same bug, and is not used.

## A fix for a log whose end is its shard's own

**Fix.** A superseded disk that has every peer's report takes the longest log on a disk that is not superseded. If its own log holds that one's last entry, it reads the entries that follow.
If it knows none of them to be committed, and none records another shard's commit, a credit or a report, the disk counts as merely old. A further claim to its seat makes it judge afresh.

**Why it is safe.** Nothing is dropped, so no commit is lost. Up to that entry the log is one that the shard would have gone on with anyway.
The rest names no commit of another shard, and changes nothing that the shard has received or settled. So the stand-in's answers have left out nothing that an asker needed. The reconciliation is unchanged.
A peer's report counts only if that peer has heard of the latest holder of its own seat. Otherwise two superseded disks could speak for each other. `one_superseded_disk_cannot_speak_for_the_log_of_another` ends in `books_disagree` without that guard.

**Tests.** `a_shard_serves_after_a_power_cut_although_its_longest_log_is_restored_from_a_copy` was expected to fail. It now passes, and checks the balances too.
Seeds 961023185 and 961025173 failed before the fix and pass with it, and seed 961028432 had taken another course. The stories of bug 182 pass unchanged.

**What was left.** The wait remained if that end rests on another shard, if the two logs have forked, or if the disk knows of a commit beyond the other log.
To go on with such a credit, the shard would have to compare that disk's books with the payer's before it elects a leader. That is one more round between all shards, and was not built.

**Cost.** No format changes.

**Second reading.** It found no fault. In 1,080 generated stories a minority held the end of a log, with credits and payments of its own in any order, and its disks were put back while others were exchanged, restarted or cut off.
Each ran with and without the fix, and none lost an acknowledged payment or created money. The fix changed the course of about one in ten.
By reading, the old wait could save a commit by chance, if a second of three disks had gone back too. The same disks lose it if the superseded log is no longer than the others.
Seed 977000166 still fails, and belongs to what is left. The leader of shard 0 took a report from shard 1 just before the power failed, and only its superseded disk has an entry 19.
So does seed 1050046670 at `35f56a4a`. The leader of shard 0 took receipts from shard 1 into entry 9, and lost power. An empty disk claimed its seat before its own came back, with ten entries where the others had at most eight.

## The fix for the rest

**Fix.** The wait protects against one thing: a credit whose debit another shard has since lost. So the superseded disk now asks each shard of which it records a commit whether that is still there, and counts as merely old once all say so (`replica/recovery/put_back.rs`).
That covers forked logs and known commits too, since it asks about all that the disk records. [The recovery argument](../recovery-argument.md#a-disk-that-is-put-back) has the rule.

It cannot wait for the other shard's leader, nor use an inquiry's answers. After a power cut that shard is waiting for this one's claims, and may have a superseded disk of its own. So it compares the logs of replicas that have no leader and no claim.

**Tests.** `and_even_if_only_that_log_has_a_credit` was an expected failure. In `a_commit_that_only_a_superseded_disk_has_is_saved_once_the_payer_confirms_it`, a confirmed payment no longer needs the override.
The story of that override now keeps the payer out of reach, so that there is still a wait to end. The stories of bug 182, in which the debit is lost, wait as before.

Generated stories ran with and without the fix, with three seats and five.

| stories | without the fix | with it |
|---|---|---|
| 150, with at most one bad seat in each of two shards | 75 wait with `superseded_log` | none waits, and the oracle finds nothing |
| 600, in which any of those shards' disks are exchanged, some with stopped clocks | in none do the balances that are served show money created or destroyed | the same. The oracle reports a lost commit in the same 99 as without it |

**Cost.** No format or message changes. In one of the 600, all of the payer's volumes went back, returned in time to confirm the credit, and were exchanged again. Both shards then showed `books_disagree`, where one had shown `superseded_log`, which an empty disk mends.
Until version 18, the superseded replica must itself reach one replica of each shard that it asks.

An independent tester of the core (a model) showed that without such a path every shard waited. So from version 18 its question is [flooded](bug-335-helper-cut-from-its-leader.md) too, once each seat has been asked. Only the route differs. The test is `a_superseded_disk_gets_its_confirmation_through_its_peers`.
