# Bug 558: `trust-disk` never serves from a disk from before a doubling (open)

**Found by** an independent tester (a model).

**How it shows.** Every disk is lost after `reshard`, and one machine gets back a copy from before it. The status advises `trust-disk`. After that no shard serves, and the replicas discard their data again and again, although it is the last copy.

**Cause.** A new leader whose books have too few shards proposes a halving, in `crates/replica/src/replica/term.rs`. The books refuse it because they are not drained, and each replica then counts itself as diverged. Draining cannot help, since the peers ended that escrow long ago. So `trust-disk` should refuse such a disk.

**Test.** `test_trust_disk_serves_or_refuses_a_disk_from_before_a_doubling` in `tests/test_open_bugs.py`, an expected failure.
