# Bug 112: declines stopped behind two halted channels that only different hubs could bridge

**How it showed.** In a test of the fix of [bug 4](bug-04-rejected-without-every-word.md). A leader's channels to two shards had halted, and each of those was reached by another third shard.
Once both counted as absent, every overdraft got `funds_pending`. No answer was wrong.

**Cause.** An absent shard was given up after one poll, and a leader remembered only a hub that had reached all the silent shards. Here each poll brought one word and lacked the other.

**Fix.** A leader remembers for each silent shard the hub that last brought its word. If a poll lacks that word, that hub is called at once, before the shard is given up.

**Test.** `nor_do_two_that_only_different_hubs_can_bridge`, which failed without the fix. It also demands quick refusals once one of the hubs has gone.

**Cost.** Such a decline takes a poll for each hub. Nothing changes while no shard is silent.

**Second reading.** A rejection still needs every shard's word on a call that was made after the payment came, and the detours do not change what counts as that word.
Under floods of overdrafts, with and without a hub that had gone, the backlog stayed bounded, but many were refused for no reason. That is [bug 138](bug-138-detour-ends-a-later-call.md).
