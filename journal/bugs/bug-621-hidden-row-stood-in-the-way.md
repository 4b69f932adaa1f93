# Bug 621: a row from a hidden payer stood in the way

**Found by** the developer who fixed bug 618 (a model), by reading the index.

**How it showed.** An owner had a row from a payer that a tied token could not read, and its like from one that it could. That token paid the row again from a third payer.

**Cause.** The hidden rows had the places for any payer, and the leader looked only under the payer of the new row besides.

**Fix.** If it finds only hidden rows, the leader also looks under the token's first 64 wallets. For a token with more, it reads a list of up to 16 payers that the row has been filed under, which is kept from version 20. One run gets at most eight places. So if the list lacks a payer, it has eight of other runs than the one that asks. A readable one is a repeat, and if eight are hidden, the row counts as a repeat of the run `hidden`. That tells a token only that eight or more wallets pay one payee the same, which is no salary.

| Option | Why not |
|---|---|
| Stop at any hidden row | A token could confirm a guess at another firm's salaries. |
| Stop every token with more than 64 wallets | Most firms' tokens have a range, so they would always give `--again`, and lose every other check. |
| List every payer | A file with thousands of like rows would take quadratic time. |
| File the payers in a tree | A retention forgets its root first. |

**What is left.** Rows that were recorded before version 20 are not listed.

**Tests.** `a_row_is_found_under_each_payer_that_its_run_has_had` and `a_row_is_found_under_any_of_a_tokens_many_wallets`.

**Cost.** Up to 96 more lookups for a row whose like is hidden, which are charged to the caller. From an owner's third like row on, one more event for each new payer, or with a retention for each row, and up to 16 lookups. The third run with the same 50,000 rows took 6.6 and 7.0 s of CPU time, where it had taken 4.8 and 5.0 s. With a retention that was 6.6 and 7.3 s, against 5.4 and 5.8 s.
