# Bug 355: a half-paid payroll lost its held money

**Found by** an independent tester of the clients (a model).

**How it showed.** A correction that needed more money, or a run that stopped early, left the rest of the payroll unheld. A rerun ignored `--hold-for`. A new least key in a `key` column left the old hold in the way of the new one.

**Cause.** A hold could neither grow nor last longer, so a run voided it and asked for another, or kept it as it was. Every run voided its holds as it ended. Holds were found only by a name that came from the least key.

**Fix.** From version 18, an authorisation can take over an active hold in one op, and leaves it alone if it is rejected. Each run takes over the hold of the run before, and voids only what no row needs. A renamed hold is found through the rows that it has paid, or through a sample of keys in its reference. Until the upgrade is finalized, a run still shares the old hold, or voids it to get a larger one.

A second tester found three holes in that. An overtaken run voided its successor's hold, and so did a file with one row of a larger one. Such runs now keep the hold's whole amount and time. A frozen payer's hold could not be renewed, so a takeover that adds no money now passes a freeze.

**Tests.** `payroll::holds` in `crates/cli/tests/cluster`, which starts from what `288e0d4b` leaves behind.
