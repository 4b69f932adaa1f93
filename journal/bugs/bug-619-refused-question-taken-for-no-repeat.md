# Bug 619: a refused question was taken for "no repeat"

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A run had paid from one wallet, and a namesake without an owner paid a row from another. A tied token amended the first run to add that row, and paid it again with no `--again`. `fc1cbfc0` paid it once.

**Cause.** A tied token may not ask about the cluster's own runs. The command took that refusal for an empty answer, because a later rule stops every namesake without an owner. But that rule lapses once a run has paid somebody.

**Fix.** A refusal always stops the command, which names the namesake.

**Tests.** `a_token_that_may_not_ask_a_namesake_adds_rows_only_when_told_to`.

**Cost.** Beside a namesake without an owner, a tied token needs `--again` for each amendment that adds a row.
