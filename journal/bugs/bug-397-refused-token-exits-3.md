# Bug 397: a refused token exits with 3 (open)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `wallet show` and other commands exit with 3 for a refused token, where the guide says 1.

**Cause.** `exit::report` takes every lasting refusal for a "no", unless it concerns a transfer.

**No fix has been tried.** It is one line, but five tests expect the 3, and the change needs an upgrade step.

**Test.** `a_refused_token_exits_as_the_guide_says` is expected to fail.
