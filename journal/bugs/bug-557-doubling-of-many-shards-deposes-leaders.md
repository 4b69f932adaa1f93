# Bug 557: `reshard` of 256 shards deposed leaders, and refused itself

**Found by** an independent tester of the limits (a model).

**How it showed.** On an idle cluster, `reshard` stalled the event loops, hundreds of leaders changed, and the command blamed a replica that did not answer.

**Cause.** Each replica measured every replica's folder, on its event loop, twice in each round of questions.

**Fix.** One thread inspects the folders for all of a server's replicas, and what it finds holds for a second. A replica says that it is still preparing meanwhile.

**The hang.** Once, a second try had hung for 120 s while payments failed. With that fix in place, a hang like it showed whenever the doubling went through under a light load, on three servers that shared four busy cores. 512 leaders then open 260,000 links at once. Payments put escrow on links that are still down, so leaders flooded for routes after a second. The floods held up heartbeats, and each new leader opened its links again. [A first start](../many-shards-start.md) has guards against such a storm, but they act only on replicas that are not reconciled, and these are.

So after a doubling to more than 64 shards, replicas bear 3 s more of silence, and a leader looks for no route until no link has come up for 5 s. That lasts 4 s at 128 shards, 16 s at 256 and 64 s at 512.

| 256 shards to 512, with four payers | doublings that ended | took |
|---|---|---|
| before | 0 of 3, after 160 s | |
| floods are shed while a loop is late, as with a process for each replica | 0 of 1, after 55 s | |
| no floods at all, as a trial | 1 of 1 | 24 s |
| the fix | 5 of 5, though one failed its check 5 s later | 19 to 44 s |

**Tests.** `the_replicas_of_a_server_wait_for_one_inspection`, and `after_a_doubling_a_large_cluster_floods_for_no_link_at_all_while_others_are_still_coming_up`.

**Cost.** A round of questions can take 100 ms longer. For that time after a large doubling, a leader that falls silent is replaced 3 s later, and a broken path is relayed later. On cores as short as those, payments still stall for 4 to 21 s while the links open.
