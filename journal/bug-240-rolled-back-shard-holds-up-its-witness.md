# Bug 240: a shard that has been rolled back holds up a witness that has only rebooted (open)

**How it showed.** In the check from outside on `ca8fe2b`, with `--shared --shards 4 --faults witnesses --seed 86620`. During `roll_back_while_witness_reboots` no shard completed anything, which breaches `other_shards_go_on` (P10).
Nothing was lost, and the cluster recovered once the true volumes were back. The same faults had passed on `56f1807` and `6cf6ed7`.

**Cause.** The logs show that the rebooted shards waited for the others to elect a leader, which those rightly did not, since they lacked a commit. That wait probably came with the fix of [bug 182](bug-182-returning-disk-brings-a-credit-back.md). The code has not been read for this.

**Fix.** None has been tried.

**Test.** There is no expected failure yet. `.ci/faults` makes the same faults, and will probably fail.
