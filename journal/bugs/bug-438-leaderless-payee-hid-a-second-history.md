# Bug 438: a payee's shard without a leader hid a second history

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** Alice's 80 reach Carol through Bob. All their volumes go back, Alice pays the 80 to Dave, and he redeems them. Then Bob's and Carol's true volumes return, while Dave's shard reboots and elects nobody. Carol redeems the 80 too.

**Cause.** In the fix of [bug 305](bug-305-two-histories-pay-two-shards.md), only a leader names what it records of third shards. A shard without one promises to reconcile later, but that does not undo what it has paid out. The second fix of [bug 303](bug-303-lineage-through-a-third-shard.md) widened the case, and was undone.

**Fix.** Every replica names those records, from its books and from the unapplied end of its log. It marks the end of a complete list. A follower leaves that to its leader, and the asker checks that a log which did name them holds all of the follower's.
That only adds doubts and a condition, so every answer that counts now would have counted before. To have followers name them too was simpler, but would multiply bytes that grow with the cube of the shards.

**Cost.** No format changes. A shard without a leader sends one list for each replica, and its records can now hold up an asker as a leader's do. While it runs `288e0d4b`, the asker waits for its leader. A tester (a model) met what is probably that wait in 2 of 25 power cuts of a mixed cluster with broken paths, against none of 38 before.

**A first form** marked the lists that were incomplete. An independent tester of the core (a model) showed that the empty lists of `288e0d4b` then passed for complete, and redeemed the money twice during an upgrade. The test for that is `an_empty_list_of_sources_is_believed_only_from_a_leader_or_with_its_end`.
A replica of the asking shard that itself runs `288e0d4b` still believes those lists, and its leader takes its word.
That case has no expected failure. The simulator's version 17 is the present program, which has the fix, so only processes of `288e0d4b` can show it. They would need four shards, two swaps of volumes across reboots and changing cuts between shards, with elections in a certain order. The tests of released programs cannot cut shards apart or order elections, and we have not tried to build that.

**Test.** `even_if_the_fourth_has_no_leader`, which was expected to fail. The tester's script pays twice without the fix, and not with it.

Generated stories varied that case, once [bug 303](bug-303-lineage-through-a-third-shard.md)'s fix was back: three or five seats, a log-only replica or a minority of bad disks in Dave's shard, wrong clocks, cuts and further reboots.
Without the fix Carol redeemed the money in 42 of the first 100. With it she did in none of 600, of which 569 got as far as her attempt.
