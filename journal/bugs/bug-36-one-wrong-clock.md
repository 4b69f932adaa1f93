# Bug 36: with a retention, one wrong clock of five stopped a shard

**How it showed.** With its leader's clock behind, a shard refused every new key as too far ahead. With that clock ahead, the horizon passed the present, and every key was `expired`,
also after the clock was put right. A clock that was wrong for seconds could stop the forgetting for a year. Rust's `new_key()` kept the date of a clock that had once been ahead.

**Cause.** The leader committed a horizon, which never goes back, on the word of its own clock. It could gain a quarter on real time for ever, and the first horizon was checked
against the keys in one direction only. `Uuid::now_v7` never goes back either.

**Fix.** Every message of consensus carries its sender's clock, and a replica whose own is over a second from the median goes by the median. A new leader has just heard its voters,
so this holds from its first entry. If the clocks are split evenly, the time of the last commit decides. A delayed message looks like a clock that has gone back, so a step back is believed only after a second.
In case most clocks are wrong, the horizon gains on real time only as far as the keys show that it is behind, and is first set only when a key agrees with the time either way. `new_key()` reads the clock afresh.

**Tests.** `replica/src/replica/tests/wrong_clocks.rs`, the tests in `clocks.rs` and `leader/retention.rs`, and `client/tests/new_key.rs`.

**Cost.** Six bytes in each message of consensus, in protocol version 13. A leader with a right clock is outvoted by a majority of wrong ones. A shard without traffic does not catch up
after an outage. Keys that one Rust process makes within a millisecond are no longer in order.

**Second reading.** The median is of the clocks that a replica has heard since it started, so two wrong clocks of five prevail if two right ones have been down since then. Nothing tells that from one wrong clock of three,
and docs/retention.md now says so. With most clocks wrong no key pays twice. One harm outlasts them, a first horizon that is set far ahead, and [that has no fix](../no-fix.md).
