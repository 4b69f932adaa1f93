# Bug 557: `reshard` of 256 shards deposed leaders, and refused itself

**Found by** an independent tester of the limits (a model).

**How it showed.** On an idle cluster, `reshard` stalled the event loops, hundreds of leaders changed, and the command blamed a replica that did not answer.

**Cause.** Each replica measured every replica's folder, on its event loop, twice in each round of questions.

**Fix.** One thread inspects the folders for all of a server's replicas, and what it finds holds for a second. A replica says that it is still preparing meanwhile.

**Test.** `the_replicas_of_a_server_wait_for_one_inspection`.

**Cost.** A round of questions can take 100 ms longer. The pause is as before.
