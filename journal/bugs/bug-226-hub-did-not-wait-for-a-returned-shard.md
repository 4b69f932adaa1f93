# Bug 226: a hub did not wait for a shard that was back

**How it showed.** The fix of [bug 182](bug-182-returning-disk-brings-a-credit-back.md) changed the timing of `and_a_shard_that_is_known_to_be_down_does_not_slow_that`, which then failed.
Without that fix it also failed at 26 of 95 other lengths of its wait. The first overdraft after a shard's return was declined some 16 ms late. No answer was wrong.

**Cause.** A hub stops waiting for a shard that has let a poll time out, until that shard replies. So the first poll after an outage ended without it, unless its reply happened not to be the last. The caller then had to ask it directly.

**Fix.** A hub waits again for a shard that has a new leader, as a caller already did.

**Tests.** `a_hub_waits_again_for_a_shard_that_has_a_new_leader`. The story is unchanged, and passed at all 95 lengths.

**Cost.** If the new leader is silent too, one more poll waits for its timeout.

**Second reading.** The story fails if the leader does not tell its hub of the new term. The flag decides only how long a poll waits, and a shard that has not replied is still named as absent, so no answer can change.
