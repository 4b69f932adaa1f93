# Bug 138: behind two hubs, overdrafts that overlapped were not declined

**How it showed.** In a test of the fix of [bug 112](bug-112-two-hubs.md). A leader reached two silent shards through a different hub each. Of a steady stream of overdrafts from one wallet, up to two in three got `funds_pending`. No answer was wrong.

**Cause.** The call to the second hub took the next number, which was also the one that a newly arrived overdraft waited for. Its result ended that call too, although the first hub had never been asked for it.

**Fix.** Such a detour ends only the call that it serves. Results can then come in any order, so a hub counts as the way to a shard only if its own result has that shard's word.

**Tests.** `overdrafts_that_overlap_are_declined_behind_those_two`, which failed without the fix, and `and_so_is_a_steady_stream_of_them`, which failed with its first half alone.

**Cost.** None while no shard is silent. Otherwise such an overdraft waits for two more polls instead of being refused.

**Second reading.** It looked for a decline that lacks a shard's word, and found none. A word counts only for the number of the call that asked for it, and ending a call early can only lead to `funds_pending`.
`but_none_that_comes_once_a_shard_is_away` takes each shard away in turn while results from two proven hubs keep coming, and no later overdraft is declined.
