# Bug 201: after a lost answer, a batch still sent a salary whose funding's key was dated too far ahead

**How it showed.** A second reading of [bug 188](bug-188-batch-outruns-an-early-key.md) found it, and then a test of the Python client. A funding's first sending got no answer, and its second got `invalid_key`.
The salary that named it was sent and was rejected for good, although the funding is accepted once the clocks have come near enough.

**Cause.** `invalid_key` is the code both for an early key and for one with no date. The fix of bug 188 told them apart by the effect, but after a lost answer the effect is `unknown` for both.

**Fix.** The gateway and the Python client look at the key itself. One that has a date is invalid only for being early, and so decides no funding.

**Tests.** `an_early_key_is_told_from_an_undated_one_after_a_lost_answer`, and in Python `test_nor_does_it_after_a_try_whose_answer_was_lost`. Both fail without the fix.

**Cost.** None beyond that of bug 188.

**Second reading.** Nothing was found, by reading. A shard calls a dated key invalid only for being early, every such refusal bears the transfer's ID, and the Python pattern dates the same keys as `Key::date_ms`, which takes an upper-case UUID for text.
