# Bug 438: a payee's shard without a leader hid a second history (open)

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** Alice's 80 reach Carol through Bob. All their volumes go back, Alice pays the 80 to Dave, and he redeems them. Then Bob's and Carol's true volumes return, while Dave's shard reboots and elects nobody. Carol redeems the 80 too.

**Cause.** In the fix of [bug 305](bug-305-two-histories-pay-two-shards.md), only a leader names what it records of third shards. A shard without one promises to reconcile later, but that does not undo what it has paid out. The second fix of [bug 303](bug-303-lineage-through-a-third-shard.md) widened the case, and was undone.

**Test.** `even_if_the_fourth_has_no_leader` is expected to fail.
