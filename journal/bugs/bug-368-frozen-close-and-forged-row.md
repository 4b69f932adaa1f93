# Bug 368: a frozen wallet could be closed, and a reference could forge a row

**Found by** an independent tester of the clients (a model).

**How it showed.** A `transfer` token closed an empty, frozen wallet, which could then no longer be paid. A reference with a carriage return overwrote its own row of `statement --csv` on a terminal.

**Cause.** Closing looked only for a freeze that was under way. The statement quoted references as an export's files do, which keep line breaks.

**Fix.** A leader refuses to close a frozen wallet, with `wallet_not_empty`. The statement escapes every character that steers a terminal. It does so for pipes too, because `| head` ends on a terminal. The cost is that only `--json` gives such a reference exactly.

**Tests.** `a_frozen_wallet_cannot_be_closed` and `a_reference_cannot_forge_a_row_of_a_statement`, under `crates/cli/tests/cluster/`.
