# Bug 397: a refused token exited with 3

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `wallet show` and other commands exited with 3 for a refused token, where the guide says 1.

**Cause.** `exit::report` took every lasting refusal for a "no", unless it concerned a transfer.

**Fix.** A token that is unknown, lacks the scope or is tied to other wallets gives 1.

**Cost.** A script that relied on the 3 must change.

**Test.** `a_refused_token_exits_as_the_guide_says`.
