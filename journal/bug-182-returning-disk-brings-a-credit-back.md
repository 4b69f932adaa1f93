# Bug 182: a disk that returns after its seat has answered can bring a credit back (open in part)

**How it showed.** It was left over from [bug 165](bug-165-witness-had-not-met-its-leader.md). Only the disk of Bob's leader had a credit of 80. After a power cut that replica started on an empty disk, and every volume of Alice's shard had gone back.
All three of Bob's replicas answered, and her shard went on without the debit. The true disk returned before his shard had elected a leader. Its log was the longest, so the credit committed. Alice kept her 80, and Bob got 80 too.

**Cause.** The answers cover only the disks that gave them. A shard goes by the longest log, even on a disk that has been superseded, since its tail may be a commit that other disks have forgotten.

**What cannot be fixed.** The debit is [lost in any design](no-fix.md#disks) that returns from a power cut with one bad disk.

**Fix.** A shard that knows most of its disks to be bad had already stopped answering ([bug 181](bug-181-witness-without-its-disks.md)). Two more rules cover a minority.

- A doubted disk's answer counts only once its peers have synced its claim. So they know the earlier disk for a superseded one when it returns, even after another power cut. A first start is exempt, since there the claim waits for the answers.
- A disk that starts and finds itself superseded records that. Nobody copies its log, and if that log is the longest, the reports of all peers give no floor. The disk then counts as away.
  Its tail is not simply dropped, since it may be a commit that a second disk has forgotten. A majority with marks cannot have, and goes on. After a reboot the shard waits for an operator, and shows `superseded_log`.

**Tests.** `a_disk_that_returns_after_its_seat_has_answered_brings_no_credit_back` was expected to fail. It now sees the wait, ends it with `vouch`, and gets the right balances. Without the fix Bob has 82.
In `an_empty_disk_is_no_witness_until_it_has_claimed_its_seat` a replica rejoins without a commit unless the first rule holds. `the_override_saves_a_commit_that_only_a_superseded_disk_has` shows that the wait loses nothing.
The exemption for a first start has no test.

**Cost.** One byte in an answer, one more kind of doubt in the log, and one more status code, within protocol 14 and folder format 11. After a power cut a shard can now wait with only one bad disk, if that is superseded and has the longest log.
The other rebooted shards wait as long as a doubted disk cannot claim its seat: when a path within its shard is broken, a peer's disk hangs, or that shard shows `missing_commit` or `superseded_log`.

**What is open.** The peers do not always know that a disk was superseded.

1. An old disk that nothing has exposed answers before its claim is synced. That is a matter of milliseconds, unless a broken path or a hung disk holds the claim up.
   `a_disk_that_returns_after_an_old_one_has_answered_without_a_claim_brings_no_credit_back` shows it, and is expected to fail.
2. The true disk synced a claim of its own that no peer heard of, and that outranks its stand-in's. This was found by reading.
3. The peers' disks go back too, or are exchanged too, and so forget the claim. This was found by reading.

**What is left to try.**

- *Wait for the claim of every disk without a mark.* This was built, by leaving the test of doubt out of `is_unclaimed_stand_in`. It closes the first case, in which Alice's shard then does not even lose the debit.
  But a shard with a broken path can make no claims, so both stories of [bug 184](bug-184-one-broken-path-held-up-all-shards.md) failed. All other stories passed. It was not kept, since it brings that bug back and leaves two cases open.
  A claim that needs no direct path would avoid that cost.
- *Ask twice.* A shard would elect a leader after the first answers, but serve only once every other shard has answered again through a leader and a majority. No returning disk can add to the log of such a leader.
  But the wait would have to be in the log, to outlast the leader, and it brings bug 184 back too. It was not built.
- *Ask the other way.* A rebooted shard would tell each other shard what its logs rest on, and wait if that shard has gone on without it. This would cover all three cases, since it needs no memory of the swap.
  But a frame names its sender's commit by term and index alone, and a shard that has gone back can use both again. So frames, entries and books would need the nonce as well. It was not built.
