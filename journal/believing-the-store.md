# Believing the store only after reading it

**The problem.** Bugs [542](bugs/bug-542-retention-forgot-what-no-store-had.md) to [546](bugs/bug-546-hung-store-blocked-others.md) had three causes. A put that had once succeeded counted as stored for good. An error could pass for an absence. And a deadline bounded size, not silence.

## What `current` rests on

| option | why not |
|---|---|
| Look for one object of the last base, as before | New bases outran it |
| Run a whole restore | Servers lack the key, and its cost grows with the history |
| Read back each object after its put | It doubles the traffic, and says nothing of a later loss |
| An ID in the marker, alone | A stale copy of the volume has the same ID, S3 has no marker, and version 19 has no place for it |
| **List what a restore needs, read it slowly in turn, and watch the next shard** | |

Watching the next shard makes a ring. If the machines have two stores at one URL, some leader's neighbour is in the other. It cannot tell that from a neighbour that is down, so it says both. The marker's ID covers what the ring cannot: one shard, or all leaders on one machine.

The seeded test found two more ways to be wrong. A new leader checked only the events that its own books remembered, while its predecessor's base needed older ones. So a base now records what it has forgotten.

The other is about writers' numbers. After an outage, a deposed leader can take a higher writer's number than its successor, and a restore then sees two histories. The first fix had the successor go on under a higher number, if its books know that leader. That takes up to 10 s, and seed 154 restored in between. So a writer's number is now also at least its term, and the first fix remains for writers of `fc1cbfc0` and for numbers that have run ahead of the terms. Readers have since learned to go [by lineage](bugs/bug-550-two-histories-after-an-outage.md).

## What may be forgotten

The plan was a new op at version 20, in which `Forget` carries the last proven event, and a rewind of the shelf with a generation against stale steps. Neither was needed:

- The horizon already has `limit_to_keep`, for backups. The leader holds it at the proven event, at any version.
- An `Extend` with no events replaces the catalogue. So a volume is replaced where it is, the shelf never goes back, and a stale step cannot match again. A rewind would also have written every later volume again.

A volume is copied under its own name if an earlier store has it. That is cheaper than sorting it again. One that is written again has a new name, so DuckDB must tell rows apart, and not volumes ([bug 606](bugs/bug-606-mended-history-counted-twice.md)).

The hard case is a volume that is partly forgotten and cannot be read, which is the usual one when a store is lost. Its node stays for the forgotten part, in case the store comes back, and a new volume gets the rest. Both then have some of the same events. So the two nodes' bounds divide the topics by date, which also keeps a server of `fc1cbfc0` from counting a refund twice, and `files.csv` lists no files for the new one. Such a server can still find a wallet's markers twice there, but only if the lost store comes back during the upgrade.

A node above the volumes that is lost is written again as a whole, so a change of leader restarts that work.

## Silence

Counting the bytes that a connection takes is not enough for uploads. Socket buffers and proxies take megabytes at once, and the rest of the upload is silent. Shrinking the object after a timeout is unsafe, since the abandoned put may land later under the same name. So uploads take turns, and their allowed silence grows with the bytes handed over. Even if a buffer hides everything, that needs only about 0.5 Mbit/s.

| on a stand-in for S3, with a debug build | before | after |
|---|---|---|
| 92 MiB of backlog through 20 Mbit/s | never | 39 s, with no byte sent twice |
| a restore of 16 shards through 50 Mbit/s | fails | 51 s |
| a restore of 4 shards through 12 Mbit/s | fails | 51 s |

## The seeded tests

`ship/tests.rs` runs the real tasks on paused time, against a store in memory that is slow, hangs, fails, lists late, lands puts late, loses or damages objects, is emptied, or goes back to an older copy. Whenever the status is `current`, the real restore must work. `history/tests_of_loss.rs` does the same for writing, proving and mending volumes. `STORE_SEEDS=300` runs more than the 12 seeds of CI. They have no real replicas and no doublings, and the order of a scrub is not drawn from the seed.
