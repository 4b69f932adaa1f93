# Bug 623: a recorded row is not compared again

**Found by** `payroll::sequences`, with the seed 600 and a retention.

**How it showed.** A run paid a row from a payer that a tied token could not read. That token recorded its like under another name, and could not fund it. The root token then finished that run and paid the row, with no `--again`.

**Cause.** Only new rows are compared, so that a run which was begun with `--again` can be finished without it. The record does not say whether a row was accepted on purpose, or unseen.

**Fix.** Each command without `--again` compares all the rows that it would pay, recorded or not, with the owner's other runs and with its namesakes. That also covers the other order, in which the row was recorded first and a narrower token has paid its like since. A flag in the record for "accepted on purpose" would not have. The seeded checker now allows a repeat only to a command that has `again`. With the seed 600 it found that a first version let a recorded row pass if the token could not ask its namesake.

**Tests.** `a_row_that_a_tied_token_has_recorded_is_compared_again_for_a_wider_one`, `a_recorded_row_is_compared_with_later_runs_and_namesakes_too` and `payroll::sequences`.

**Cost.** A run that needed `--again` needs it until its rows are paid. So does one whose unpaid row another run has had meanwhile, even a rival that was stopped. So does a tied token beside a namesake that it cannot ask. A resumed command asks one more question for every 64 rows.
