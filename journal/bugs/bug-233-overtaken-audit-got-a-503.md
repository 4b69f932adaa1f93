# Bug 233: an audit that other audits kept overtaking got a 503 from healthy shards

**How it showed.** With 800 audits at a time through one gateway, 3 of 16,813 got a 503, although every shard kept its leader and no turn took over 26 ms.
[The API](../../docs/api.md#errors) keeps that answer for a shard that is down or takes 5 s. Their bodies were not kept, and it did not recur in eight more floods, so the cause comes from reading.

**Cause.** A leader keeps only its last few cuts, and its pending value for a few more. An audit whose cut has been pushed out takes another, and gives up after eight tries.
It then called the shard unavailable, or said that its leader kept changing, although the shard had answered every time.

**Fix.** Both cases are now `overloaded`, a 429. Such an audit is still never a pass.

**Tests.** `an_audit_that_others_keep_overtaking_is_told_to_back_off` and `a_leader_that_keeps_forgetting_its_part_of_a_cut_is_overloaded_and_not_unreachable` fail without the fix.

**A second reading** found that the 429 could hide a shard that was down, which is [bug 250](bug-250-busy-shard-hid-a-dead-one.md). No other route of the gateway passes on the refusal of a forgotten cut.

**Cost.** A shard whose leader really changes during each of eight tries is also called overloaded. Both answers carry `Retry-After`.
