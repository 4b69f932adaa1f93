# Bug 118: a refused token made a completed payment look as if it had failed

**How it showed.** A payment's token was revoked while it waited. The command exited with 4, and said to repeat it. By then the payment had completed, but the repetition said "was not made" and exited with 3, like a rejection.
`lookup` exited with 3 too, as for a transfer that does not exist.

**Cause.** Every lasting refusal counted as a no, also one that is given before the shard looks at the ID.

**Fix.** If the token is refused, `transfer`, `issue` and `redeem` exit with 1, and say that they cannot tell. `lookup` gives 3 for no refusal but `not_found`.

**Test.** `a_token_that_is_refused_is_no_verdict_on_a_transfer`, which was seen to fail without the fix.

**Cost.** A script that took 3 from these commands for a bad token now sees 1.

**A second reading** followed each refusal to its exit code, and found no fault. It ran no new case.
