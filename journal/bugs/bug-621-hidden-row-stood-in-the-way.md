# Bug 621: a row from a hidden payer stood in the way (partly open)

**Found by** the developer who fixed bug 618 (a model), by reading the index.

**How it showed.** An owner had a row from a payer that a tied token could not read, and its like from one that it could. That token paid the row again from a third payer.

**Cause.** The hidden rows had the places for any payer, and the leader looked only under the payer of the new row besides.

**Fix.** If it finds only hidden rows, the leader also looks under the token's first 64 wallets. Beyond those the bug is open. To stop the command there would let a token confirm a guess at another firm's salaries. A chain of places for every payer would make a file with thousands of like rows quadratic.

**Tests.** `a_row_is_found_under_each_payer_that_its_run_has_had`. `a_row_is_found_under_any_of_a_tokens_many_wallets` is expected to fail.

**Cost.** Up to 64 more lookups for a row whose like is hidden, which are charged to the caller.
