# Bug 553: moves and repairs filled healthy machines' disks and memory

**Found by** a run on ten real servers with 390 million wallets, and then by an independent tester of the limits (a model).

**How it showed.** `replace` of a dead machine gave its seats to five healthy ones, whose disks filled. Their servers crashed in a loop, and shards that had nothing on the dead machine were down. With room on the disks but not in memory, it said "Done.", and every shard then refused new wallets. `reshard` also skipped its check of memory on a server with one replica.

**Cause.** Nothing that copies a shard asked whether there was room. A server's only replica got an unlimited allowance, which included leave to double.

**Fix.** Each status now tells the replica's size and its server's room. The commands check their plan against that, and `replace` prefers machines that have room. The receiver stops a copy at a reserve, deletes a new one that stays stopped, and declines books that would overfill its budget. [The design](../room.md) has the reasons.

**Tests.** `test_a_move_is_refused_or_dropped_before_it_fills_a_disk`, `a_servers_only_replica_needs_the_memory_for_a_doubling_too`, and those in `copy_room.rs` and `placement/room.rs`.

**Cost.** A server has one more thread, which measures its folders for at most 0.5% of its time, or once in 30 s. A command that moves seats first asks every replica for its status. A replica on a disk that is within its reserve no longer catches up by a copy until it gets room. No format has changed.
