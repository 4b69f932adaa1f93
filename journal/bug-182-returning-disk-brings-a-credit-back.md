# Bug 182: a disk that returns after its seat has answered can bring a credit back

**How it showed.** It was left over from [bug 165](bug-165-witness-had-not-met-its-leader.md). Only the disk of Bob's leader had a credit of 80. After a power cut that replica started on an empty disk, and every volume of Alice's shard had gone back.
All three of Bob's replicas answered, and her shard went on without the debit. The true disk returned before his shard had elected a leader. Its log was the longest, so the credit committed. Alice kept her 80, and Bob got 80 too.

**Cause.** The answers cover only the disks that gave them. A shard goes by the longest log, even on a disk that has been superseded, since its tail may be a commit that other disks have forgotten.

**What has been fixed.** A shard that knows most of its disks to be bad no longer answers: see [bug 181](bug-181-witness-without-its-disks.md).

**What cannot be.** The debit is [lost in any design](no-fix.md#disks) that returns from a power cut with one bad disk.

**What is open.** The credit need not commit after that. Three ways were worked through on paper, and none was built.

- *Take no answers while any disk is doubted.* Two shards that have each lost one disk in a power cut would then wait for each other for ever. An old disk that nothing exposes would still answer.
- *Drop the tail of a superseded disk.* That tail may be a commit, if a second disk has gone back without a trace. Today the returning disk saves that commit, and it would then be lost.
- *Ask twice.* A shard would elect a leader after the first answers, but serve only once every other shard has answered again through a leader and a majority. No returning disk can add to the log of such a leader.
  This would close the case. But the wait would have to be in the log, to outlast the leader, and every shard that cannot elect one would hold up all the others, which is [bug 184](bug-184-one-broken-path-held-up-all-shards.md) again.

**Test.** `a_disk_that_returns_after_its_seat_has_answered_brings_no_credit_back` is expected to fail.
