# Bug 250: an audit could get a 429 although a shard was down

**How it showed.** In the second reading of [bug 233](bug-233-overtaken-audit-got-a-503.md), by reading. Let other audits overtake this one on shard 0, while shard 1 goes down.
The promise (D12) is a 503 if any shard cannot be reached. The audit was never a pass.

**Cause.** The answer took its code from the first shard that had failed, and the fix of bug 233 had made an overtaken shard's code `overloaded`.

**Fix.** The answer is `overloaded` only if every shard that failed says so.

**Test.** `an_audit_is_unavailable_if_one_shard_is_down_although_it_was_overtaken_on_another` was seen to fail without the fix.

**Cost.** None.

**A second reading** found no fault. The test fails without the fix. Each step of an audit waits for every shard, so a busy one cannot keep a dead one out of the list, and a list that is not empty never gives a pass.
