# Bug 188: a batch sent a salary whose funding's key was dated too far ahead

**How it showed.** A second reading of [bug 179](bug-179-batch-outruns-a-revocation.md) found it, and then a test with real processes. Under a retention, a batch's funding had a key that was dated over an hour ahead of its shard's clock.
The funding got `invalid_key`, and the salary that named it was sent all the same and was rejected for good. Yet the same funding is accepted once the clocks have come near enough.

**Cause.** After the fix of bug 179, this was the last refusal that passes with time and was taken for a decision, both by the gateway and by the Python client.

**Fix.** An `invalid_key` with `effect: none` decides no funding. The row that names it is not sent, and is answered `funds_pending`.

**Tests.** `a_row_keeps_its_key_if_its_fundings_key_is_dated_too_far_ahead`, and in Python `test_a_row_whose_key_is_dated_too_far_ahead_decides_no_funding`. Without the fix, the salary is rejected in both.

**Cost.** Such a row is held back even if it has other money.

**A second reading** found that a lost answer hides the early key, which is [bug 201](bug-201-early-key-after-a-lost-answer.md).
