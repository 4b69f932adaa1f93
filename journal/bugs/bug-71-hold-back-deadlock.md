# Bug 71: the fix of bug 7 could stop a shard that needed a log-only replica

**How it showed.** In one of 3,000 seeds with archives that filled up often, a leader was elected after a disk had been trusted. Its only follower was log-only and full,
and needed a snapshot before it could take another entry. The shard committed nothing until a third replica returned.

**Cause.** Such a leader applied nothing at all until its second entry had committed. So it never reached the entry from which the follower needed its snapshot.

**Fix.** Only the entries of its own term are held back. A leader answers nobody before it has applied the first of those, so the protection is the same.

**Test.** `a_leader_after_a_trusted_disk_applies_what_a_full_follower_needs_for_its_snapshot` in `crates/consensus`, which failed without the fix.

**Cost.** None.

**Second reading.** A leader that is deposed, elected again or handing over while it holds its term back was read, and showed nothing. Nothing speaks for the shard until the term's own first batch is applied.
