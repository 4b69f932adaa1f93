# Bug 392: a history's cursor outlived a restore

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A reader went on with its cursor on the restored cluster, and silently missed payments.

**Cause.** The cursor was an event's number and a wallet. A restored cluster gives the numbers after its backup to other events.

**Fix.** A restored cluster puts a hash of its ID in front of its cursors, and refuses all others. Cursors of other clusters are unchanged, so none is lost in an upgrade. `288e0d4b` cannot read the new form, so it is used only where the restored cluster is founded at version 18.

**Test.** `a_history_cursor_does_not_outlive_a_restore`.
