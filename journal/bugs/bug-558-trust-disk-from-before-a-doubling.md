# Bug 558: `trust-disk` discarded a disk from before a doubling

**Found by** an independent tester (a model).

**How it showed.** Every disk was lost after `reshard`, and one machine got back a copy from before it. The status advised `trust-disk`. After that no shard served, and the replicas discarded their data again and again, although it was the last copy.

**Cause.** There were two.

- A new leader whose books had too few shards proposed a halving without knowing whether they would take it. These did not, since they had never drained.
- A leader took the refusal of its entry by most followers as proof that its own books were wrong. It did so even if it had refused the entry too.

**Fix.**

- Such a leader first applies the log that it has inherited, and then proposes the halving only if the books would take it. Otherwise it proposes nothing, and shows `predates_doubling`. This holds however it was elected, also by `vouch` or with `strict = false`.
- A leader that has refused an entry itself does not count as diverged for that.
- `trust-disk` is refused for a replica whose log ends before the last doubling's pause, unless a peer has reported a longer one. An old disk beside a current one therefore still takes the order. So does an empty disk beside the old one, since a report does not say what a log holds. Since [bug 701](bug-701-later-disk-was-called-diverged.md), that log then wins no election.

**Why it does not serve.** The halves inherit each channel where it ended. An old disk has receipts in escrow, and no order of the halves' channels says where those belong. But it can serve the cluster from before the doubling, and `docs/disks.md` has the steps.

**Why it is safe.** The entry that a leader proposes is the same as before, and only comes one commit later. Until then it has an empty entry and answers nobody, as any new leader. The refusal only withholds an override.
A leader of version 19 still discards its own disk, so finish an upgrade before you try this.

**Cost.** A doubling's pause has one more commit. The status has a new field, since version 19 cannot read a new kind of trouble.

**Tests.** `tests/test_undoubled_disk.py`, which ends with those steps, and `a_leader_that_has_refused_the_entry_too_has_not_diverged`.
