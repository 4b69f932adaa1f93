# Bug 459: sound payrolls were refused

**Found by** an independent tester of the clients (a model).

**How it showed.** Three payrolls that `288e0d4b` pays exited with 3, because of the checks for [bug 353](bug-353-payroll-paid-again.md).

1. After a payer left the file, its rows were ambiguous with another payroll of that name, whose payer was only in last month's file.
2. A payer whose rows were all paid had an unrelated, killed payroll with the other kind of key.
3. Two payrolls with different kinds of key shared 20 payers and began together. In 2 of 32 pairs, one or both gave up.

**Cause.** In the first case, a run followed the links of all of a former payer's payrolls. In the second, it looks for rivals at every payer. In the third, each wallet orders its own holds, so each run can wait for the other.

**Fix.** A wallet's payments count as removed rows only if holds of this name link it to the file. That costs no further reads.

A hold with the other kind of key is now a rival only at a payer with due rows, since only that payer's payments are compared with them. Of runs that wait for each other, all but the one with the greatest nonce end their holds first, and park what they have taken over. That one does so after a second, so that a third run does not take it for stalled.

**Tests.** `a_payer_of_last_months_file_may_use_this_months_name`, `another_payroll_of_a_payer_without_due_rows_stops_nothing`, `two_live_payrolls_that_share_payers_take_turns`, `a_run_makes_way_for_a_rival_that_may_be_waiting_for_it` and `a_run_that_goes_first_does_not_look_stalled_while_it_waits`.
