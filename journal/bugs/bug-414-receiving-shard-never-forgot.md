# Bug 414: a shard that only received never began to forget

**Found by** an independent tester of the core (a model), from the code.

**How it showed.** Under a retention, a shard whose wallets were paid, but paid nobody, kept all its history.

**Cause.** The first horizon waits until a client's key agrees with the clocks. Only keys that the shard had decided itself counted.

**Fix.** The key of the last payment that the leader has credited counts too, also for catching up.

**Test.** `a_shard_that_only_receives_forgets_too`, on real processes.
