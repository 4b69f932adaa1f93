# Bug 182: a disk that returns after its seat has answered can bring a credit back

**How it showed.** It was left over from [bug 165](bug-165-witness-had-not-met-its-leader.md). Only the disk of Bob's leader had a credit of 80. After a power cut that replica started on an empty disk, and every volume of Alice's shard had gone back.
All three of Bob's replicas answered, and her shard went on without the debit. The true disk returned before his shard had elected a leader. Its log was the longest, so the credit committed. Alice kept her 80, and Bob got 80 too.

**Cause.** The answers cover only the disks that gave them. A shard goes by the longest log, even on a disk that has been superseded, since its tail may be a commit that other disks have forgotten.

**What cannot be fixed.** The debit is [lost in any design](../no-fix.md#disks) that returns from a power cut with one bad disk.

**First fixes.** A shard that knows most of its disks to be bad had already stopped answering ([bug 181](bug-181-witness-without-its-disks.md)). Two more rules cover a minority.

- The answer of a disk that is doubted or has no mark counts only once its peers have synced its claim. So they know the earlier disk for a superseded one when it returns, even after another power cut. A first start is exempt, since there the claim waits for the answers.
  So is a sound disk with a mark, which never claims, and would hold the others up until its grace was over.
- A disk that starts and finds itself superseded records that. Nobody copies its log, and if that log is the longest, the reports of all peers give no floor. The disk then counts as away.
  Its tail is not simply dropped, since it may be a commit that a second disk has forgotten. A majority with marks cannot have, and goes on. After a reboot the shard waits for an operator, and shows `superseded_log`.

**Tests.** `a_disk_that_returns_after_its_seat_has_answered_brings_no_credit_back` was expected to fail. It now sees the wait, ends it with `vouch`, and gets the right balances. Without the fix Bob has 82.
In `an_empty_disk_is_no_witness_until_it_has_claimed_its_seat` a replica rejoins without a commit unless the first rule holds. `the_override_saves_a_commit_that_only_a_superseded_disk_has` shows that the wait loses nothing.
`a_disk_that_returns_after_an_old_one_has_answered_without_a_claim_brings_no_credit_back` was expected to fail while the first rule covered only doubted disks. Alice's shard now waits, and does not even lose the debit.
`a_disk_with_a_mark_is_a_witness_without_a_claim` shows that two shards with one mark each do not wait for each other for good. Neither exemption has a test of its own.

**Cost.** One byte in an answer, one more kind of doubt in the log, and one more status code, within protocol 14 and folder format 11. After a power cut a shard can now wait with only one bad disk, if that is superseded and has the longest log. That is [bug 277](bug-277-restored-copy-has-the-longest-log.md).
The other rebooted shards wait as long as a disk that is doubted or has no mark cannot claim its seat: when a path within its shard is broken, a peer's disk hangs, or that shard shows `missing_commit` or `superseded_log`.
After a power cut no disk has a mark, so this opens [bug 184](bug-184-one-broken-path-held-up-all-shards.md) again. We chose that, since `vouch` ends the outage, and nothing takes created money back.
An ordinary return from a power cut also has its answers after the claims, where the two used to overlap. The first answers mostly come too early, so the inquiry is repeated after its pause of 100 ms and 10 ms for each shard.
Four simulated shards return 60 to 140 ms later for that. By that formula it is 0.74 s for 64 shards and 2.7 s for 256, which we have not measured.

**Second reading.** Can leaving out a superseded disk's log lose a confirmed commit? This was answered by reading.

- *With marks,* no. A replica without one still needs a leader or all its peers, and the second way is closed while that log is the longest. So only a majority with marks goes on, and one of them has every commit.
- *With `vouch`,* only if the operator vouches for a second disk that has gone back. The superseded disk's tail used to be copied then, and is now given up, as if that disk were away. If the disk knows the tail to be committed, the floor still includes it.
- *With the override* on the superseded disk, no. On another replica it can, in the same case as `vouch`. So can the advice to start on an empty disk, which is why the status says to keep the old one.
- *With `strict = false`* no disk records that it is superseded. One that recorded it before the setting changed counts as away, which that setting accepts.

The changed story has the same faults and demands the same balances. It no longer demands that the shard go on by itself, which is the cost above, and it now checks that the wait outlasts a reboot.

**A gap in the exemption for a first start.** A further reading found that every empty disk takes its start for the first until it has read a report. It could meet both peers by their greetings, miss their answers, and so be a witness without a claim.
If the peers needed no claims themselves and had no leader yet, Alice's shard went on, and Bob had 82 once the true disk was back. A disk that was founded again did the same.
The exemption now needs the report of every peer that the disk has met. `an_empty_disk_that_has_read_no_report_is_not_taken_for_one_at_its_first_start` fails without that.
A real first start may ask once more for it. It waits longer only while a path within a shard is broken, and that shard cannot be founded then.

**Can the wait for claims last for good?** Not with sound disks and paths. A claim waits for the other shards only at a first start, which is exempt, and a shard of one replica or with `strict = false` claims no more than before.
That was read, and 779 random stories of overlapping power cuts and restarts all came back, with three and five seats, shared servers, slow disks and either setting. They had no first start, restore or shard of one.
The changed stories keep their faults. The one that no longer checks the balances now demands that no replica rejoin without the debit, which is stricter. The planted bug `no-claim` is still caught at seed 20.

## The fix at the cause

**What those rules left.** They rest on the peers' memory of a claim, and the peers do not always have it.

1. The true disk synced a claim of its own that no peer heard of, and that outranks its stand-in's.
2. The peers' disks go back too, or are exchanged too, and so forget the claim.
3. The whole shard serves on old disks, and its true ones return later with a higher term. This was found while the fix was designed.

In the last two, Bob's disks equal a true state after a power cut. So only Alice's shard can know better, and his must ask it before it serves. Terms and indexes cannot settle that, since both histories may have used them.

**Fix.** A leader that is elected after a reboot of most of its shard compares its channels with those of every other shard, by the hashes of their receipts, before it serves.
[The argument](../recovery-argument.md#reconciliation) has the rule and the argument. It joins the two designs that this entry used to list:

- *Ask the other way.* The rebooted shard asks whether its books fit. The receipts already bear a hash, so no frame, entry or book needs a nonce.
- *Ask twice.* A shard whose marks spare it that question must answer through a leader, after which no returning disk can add to its log. The wait need not be in the log, since a replica gets no mark until it is over.

**What it does not do.** The debit is [still lost](../no-fix.md#disks). The credit commits before the books can be compared, so Bob's shard stays out of service until an operator acts. It gives no wrong answer, and pays nothing on.
The first fixes therefore stay. Where they apply, the shard stops before the credit commits, and an empty disk mends it.

**What was tried.** At first only a leader could answer. One shard that could not reach a second then held up all the rest, and the simulator missed its deadlines in 5 of 1,000 seeds.
A shard without a leader now answers from its logs, if it is bound to compare its own books later. Logs that had only gone back could not, which was [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md).

**Tests.** The stories in `reconciliation.rs`. The first three stage the three cases, and without the fix Bob has 82, or redeems them. The fourth has the payer's shard without a leader, and another receipt under the same number.
`a_shard_with_marks_is_a_witness_only_once_it_has_a_leader` fails without the fix too. `shards_that_reboot_together_compare_what_their_logs_would_commit` and the story after it guard against the wait that was tried.
Three rules had no test of their own at first: the entry after a reconciliation, a serving leader's account of what it has yet to commit, and the doubt that outlasts the restart of a disk with a mark.

**Changed tests.** The story of case 2 was expected to fail, and demanded that Bob's shard serve with a balance of 2. It has the same faults, and now demands that his shard serve nothing.
The simulator excuses a rebooted shard that has no path to some other one. That excuse ended when its replicas rejoined, and now ends when they are reconciled. Its model also no longer expects a mark that a rollback has voided.

**Cost.** Protocol 15, and the status code `books_disagree`. No format on disk changes.
After a reboot of a majority, a shard serves one round of questions later, and writes one more empty entry. A path to another shard that breaks between the two rounds now holds it up, as one that broke before the first did.
It waits for another shard's election if most of that one's disks have marks, or if its logs cannot be compared unapplied. A process that is killed before it is reconciled starts as after a reboot.
A shard with a halted channel needs `vouch` after each reboot of its majority.

## Second reading of the reconciliation

It found one wrong answer and three waits: bugs [247](bug-247-founders-were-not-reconciled.md), [253](bug-253-copied-disk-stayed-doubted.md), [254](bug-254-doubted-log-only-witness.md) and [255](bug-255-logs-that-cannot-be-compared.md). The runs below were made before those fixes.

**Safety.** 2,367 random stories gave two shards two histories each, and exchanged some or all of their disks among restarts, cuts, stalls and slow disks, with three and five seats. In none did the two serve books that did not fit.
Moves, the override, `vouch`, retention and relays during a reconciliation were only read. `vouch` ends even `books_disagree`, as the documents say.

**False alarms.** 200 random stories of honest power cuts, partial reboots, refunds and instant payments, on separate and shared servers, all came to rest, and no leader contradicted another even briefly.
With real processes, clusters came back and balanced after all were killed and their marks deleted: one shard, one seat, idle shards, a restored cluster, and one that `56f1807` had run until the cut.

**The three rules without a test** now each have a story in `reconciliation.rs`, which fails if its rule is taken out.

**The changed tests.**

- The story of case 2 has the same faults, and allows no wrong balance. It no longer demands that Bob's shard serve, which is the cost above, in a case where three of three volumes have gone back.
- The simulator's excuse now asks a replica whether it is reconciled, so a replica that never was would be excused for good while a path is down.
  `a_shard_that_has_been_reconciled_needs_no_other_for_an_election_or_a_restart` closes that gap, and fails if followers are never reconciled.
- The model of marks forgets a mark only at a start where the disk is bad and the store has refused the mark. A sound disk that loses its mark still fails the run.
- The three removed tests covered only the naming of processes. A replica now names fewer processes than before, and each name has been met, which is the rule of bugs 160 and 165. Bugs 197, 198 and 206 had no other cause.
  One of them was also the only direct test that a disk counts as doubted until it has read its peers' reports. A claim now implies that for every disk without a mark, and `a_disk_may_be_doubted_until_it_has_read_the_peers_that_it_has_met` tests it again.

**Measured.** 64 shards of five replicas ran on five servers and four cores of a busy machine. Under load every process was killed, and the marks were deleted, seven times for each build.

| seconds from the start until | `56f1807` | with the reconciliation |
|---|---|---|
| the first shard serves | 1.0 to 1.1 | 1.1 to 1.2 |
| half of the shards serve | 1.0 to 1.9 | 1.2 to 1.9 |
| the last shard serves | 1.3 to 4.0, median 2.5 | 1.3 to 4.1, median 3.4 |

So it costs about 0.1 s. The last shard's time comes in steps of 0.74 s, the pause between two questions, and seven runs cannot tell whether it takes one more of those.

## A check of two later changes to the tests

- `a_disk_may_be_doubted_until_it_has_read_the_peers_that_it_has_met` fails if its rule is taken out.
- With the wall clocks stopped, `a_credit_counts_although_the_leader_that_took_it_has_yet_to_commit_it` still fails without its rule.
- `one_disk_from_another_history_cannot_displace_a_majority_that_has_been_reconciled` has its low term again, but no longer fails if only the entry after a reconciliation is taken out.
  Since the fix of [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md), the first leader after a reboot records its first commit anyway. The story fails if both are taken out. A founder's extra entry has no story of its own.
