# Bug 179: a batch sent a salary whose funding had been refused for its token

**How it showed.** By reading, and then with real processes. A token was revoked on the shard of a batch's funding, and not yet on the shard of the salary that named it.
The funding got a 401, the salary was sent all the same, and it was rejected for good. When the batch was sent again with a new token, the funding completed and the salary stayed rejected.

**Cause.** Each shard commits a revocation by itself, and one that is down misses it until the command is repeated. The gateway held a row back only if its funding got a 429 or a 503, and took every other error for a decision.
The Python client did the same between the requests of one batch. [Bug 11](bug-11-batch-outruns-its-funding.md) had mended that only for a request that fails as a whole.

**Fix.** A refused token decides no funding. The gateway gives the row the same 401 or 403 without sending it, so a token that is refused everywhere still fails the whole request. The Python client answers the row `funds_pending`.

**Tests.** `a_row_keeps_its_key_if_only_its_fundings_shard_has_revoked_the_token`, and in Python `test_a_row_whose_token_is_refused_decides_no_funding`. Without the fix, the salary is rejected in both.

**Cost.** None.

**Second reading.** It went through every refusal that a funding can get. One more passes with time, which is [bug 188](bug-188-batch-outruns-an-early-key.md). After any other, the same funding is never accepted anew.
