# Bug 368: a frozen wallet could be closed, and a reference could forge a row

**Found by** an independent tester of the clients (a model).

**How it showed.** A `transfer` token closed an empty, frozen wallet, which could then no longer be paid. A reference with a carriage return overwrote its own row of `statement --csv` on a terminal.

**Cause.** Closing looked only for a freeze that was under way. The statement quoted references as an export's files do, which keep line breaks.

**Fix.** A leader refuses to close a frozen wallet, with `wallet_not_empty`. On a terminal, the statement escapes every character that would steer it. A first attempt did so for pipes too, which changed the references that programs read, and failed `tests/test_statements.py`. So `| head` still shows them raw, as `cat` does an export.

**Tests.** `a_frozen_wallet_cannot_be_closed` in `crates/cli/tests/cluster/http/holds.rs`, and the last test of `tests/test_statements.py`.
