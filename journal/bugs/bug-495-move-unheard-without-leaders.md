# Bug 495: after a power cut, a shard never heard that its seat had moved

**Found by** seed 1069 of the simulator, once new features had changed what each seed does.

**How it showed.** All three shards waited for good with `awaits_shards`, although every machine was up. Nothing was lost.

**Cause.** Shard 2 had moved a seat just before a power cut, and only shard 1 still had the cluster file that said so. The seat's old holder heard of it from shard 1, told its peers a digest, and stopped before they could ask for the file. So they waited for a holder that was gone, and the joiner for a seat that it did not know it had. Files cross shards between leaders, and no shard could elect one before shard 2 had answered in full.

**Fix.** A replica that has had no leader for 2 s, and has not heard some peer for as long, tells its digest to any other shard that asks or answers it about a recovery, at most once a second. Whoever has a later file sends it.

The first fix told one seat of every other shard. After a power cut with a dead machine, that opened the connections which bug 323 had saved, and its test failed.

Having the old holder send the whole file as it stops would have mended this seed. But that one message can be lost, and the old holder can be dead.

**Tests.** `a_replica_without_a_leader_asks_other_shards_only_while_a_peer_is_silent`.
