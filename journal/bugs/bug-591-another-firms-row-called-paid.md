# Bug 591: at version 19, another firm's row was called paid

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** One firm's amendment was declined. Another firm then paid a like row from the same wallet under the same name, and the first firm's row read as paid.

**Cause.** The declined amendment recorded keys that no hold had claimed. And a recorded row was adopted whenever its hold had no `run`, which no hold has at version 19.

**Fix.** A declined amendment [claims its keys](bug-590-forgotten-owner-paid-again.md) first, by cancelling its first hold. A hold's label now ends in `+`, so only a row that version 19's own command has paid is adopted. That also covers rows with their own keys.

**Tests.** `a_row_that_was_paid_before_the_upgrade_is_finalized_counts_only_for_its_owner` and `a_run_that_was_given_up_has_cancelled_no_key_of_another_owner`.

**Cost.** Such an amendment leaves one cancelled hold in each new payer's history.
