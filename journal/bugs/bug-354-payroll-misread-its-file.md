# Bug 354: a payroll exited with 0, though it had not paid what the file said

**Found by** an independent tester of the clients (a model).

**How it showed.** Rows that said JPY were paid in euros. Rows between two ditto marks were skipped. A row was reported as paid by another row's payment. A tied token checked no payee at all.

**Cause.** An `asset` column was ignored like any other. Two lone quotes are a valid cell of several lines. The key of a row's second try could be another row's own key. One refused read of all payees ended the check.

**Fix.** An `asset` or `currency` is compared with the payer's. A cell whose lines look like rows is refused. A row stops the run if its next key is another row's. A tied token reads the payees one by one, and pays those that it cannot read at the safe tier, which is slower than `--tier fast`. The header is now the first row with the required columns, unless something above it looks like a payment, and `encoding_rs` reads UTF-16.

**Tests.** `payroll::corrections` in `crates/cli/tests/cluster`, and the last two tests of `crates/table`.
