# Bug 715: a stale follower answered for its shard, and a rolled-back disk was believed

**Found by** an independent tester of the fix of [bug 456](bug-456-hub-never-stands.md) (a model). It came with that fix, and was never released.

**How it showed.** With `strict = false`, a rolled-back replica heard its majority through a peer, and reached only a cut-off follower of the shard that it had paid. It served, and the money was spent again. `fc1cbfc0` waits there.

**Cause.** Any one replica's answer counted as its shard's.

**Fix.** A shard counts once a majority of its replicas has answered, each sure of its term. One of those has whatever that shard has committed.

**Test.** `but_the_answer_of_a_stale_follower_is_not_that_of_its_shard`.
