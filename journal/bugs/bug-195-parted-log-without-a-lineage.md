# Bug 195: a parted log still restarted a backfill for ever if the leader had no lineage

**How it showed.** The fix of [bug 187](bug-187-parted-log-undid-a-backfill.md) left this case, and a test staged it. A leader of five had only a snapshot, as a joiner does. The one peer with the earlier entries took a second for each read.
A quick peer had uncommitted entries in their place, of a term that could precede the snapshot. The shard committed nothing in 100 s. Nothing was lost.

**Cause.** The leader had to tell from the chunks which log was the right one. Without a lineage, only the last chunk shows that.

**Fix.** The peer can tell at once. A request now names the position at which the leader's log begins, and a peer that does not hold it gives no answer. That replaces both halves of the fix of bug 187.
The leader's own checks on a copy are unchanged. Undoing [bug 174](bug-174-backfill-stuck-to-a-slow-peer.md) would not have helped, since a peer this slow was left before that too.

**Tests.** `nor_does_it_if_the_leader_has_no_lineage_to_tell_that_by` in `crates/consensus`, and the test of bug 187 before it. Both fail without the fix.

**Cost.** A backfill's request is about 20 bytes longer, and any other request for the log one byte.

**Second reading.** A parted peer cannot undo a copy any more, but the fix had two side effects. A peer with a short log no longer told its complete index, which is part of [bug 203](bug-203-backfill-needed-one-peer-with-all.md). A peer of a lost history was believed about it, which is [bug 204](bug-204-complete-index-of-a-lost-history.md).
The unit test that this fix removed had one log that its replacement lacked: a parted one that ends before the leader's snapshot. That log has been added. The delay and the time limit are the same, and a commit is asked for rather than only a copy.

A further reading found that the test fails with that short log alone if a parted peer answers.
