# Bug 10: `status --check` passed while the cluster could not spare a machine

**How it showed.** The check is the gate for touching the next machine. It passed while two disks of five hung, and stopping a third machine then stopped every shard.
It also passed with a hung archive or snapshot, and with shards that could not reach each other.

**The cause.** `healthy` looked only at roles and halted channels. A replica reported a hung log as a `trouble`, which was ignored, and did not report its archive or snapshot at all.

**The fix.** A cluster is healthy only if no replica has a `trouble` and no link is down. Two new troubles, `archive_behind` and `slow_snapshot`, report the rest of the disk.
If only links are down, the check looks again for up to 3 s, since a new leader takes a moment to open them. A disk that has been given nothing to write cannot be seen to hang.

**The tests** are `a_shard_with_a_troubled_replica_or_a_dead_link_is_not_healthy` in the gateway, and `a_replica_whose_snapshot_is_never_saved_says_so` and
`it_applies_nothing_and_does_not_spin_until_there_is_room` in the replica.

**The cost.** The two troubles change the protocol, and a cluster with a slow disk no longer passes the check.

**A second reading** ran the case again, and looked for other states in which the next stop ends a shard. It found [bug 81](bug-81-followers-cut-apart.md).
