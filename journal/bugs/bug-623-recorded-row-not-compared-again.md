# Bug 623: a recorded row is not compared again (open)

**Found by** `payroll::sequences`, with the seed 600 and a retention.

**How it showed.** A run paid a row from a payer that a tied token could not read. That token recorded its like under another name, and could not fund it. The root token then finished that run and paid the row, with no `--again`.

**Cause.** Only new rows are compared, so that a run which was begun with `--again` can be finished without it. The record does not say whether a row was accepted on purpose, or unseen.

**Fix.** None has been tried. It needs that fact in the record, or `--again` on each try. The tied token could have paid the row itself. The seeded test allows this one case.

**Test.** `a_row_that_a_tied_token_has_recorded_is_compared_again_for_a_wider_one` is expected to fail.
