# Bug 536: a hold's reference put a row into another firm's payroll

**Found by** an independent tester (a model).

**How it showed.** One firm gave its own hold the reference of another firm's run. The next recovery made its capture a row of that run, whose owner could then no longer read it.

**Cause.** A run named itself in its holds' references, which are any sender's text.

**Fix.** From version 20 a hold names its run in a field. A token can set it only if it may change the run's owner, and HTTP cannot set it at all. To refuse such references instead would have made some text special, and `recover` could not have told a checked one from an older one.

**Tests.** `a_hold_names_its_run_only_for_a_token_that_reaches_the_owner`.

**Cost.** A new detail of transfers, and one request to each payer's shard for its version. A hold from before version 20 has only the reference, which proves nothing.
