# Bug 529: a payroll called a row paid that then came back

**Found by** an independent tester (a model).

**How it showed.** A fast payroll exited with 0 although a payee's ceiling returned a row. `GET /v1/runs` said `completed` while a row was in escrow.

**Cause.** A row counted as paid once it was debited, on the strength of a check of its payee. That check ignored ceilings, and a payee can close or fill up just after any check.

**Fix.** Only `completed` counts, in the one function that the command, the gateway and so both client libraries go by. The fast tier acts as safe. The sum of each readable payee's rows is checked against its ceiling first. A row that seems not to fit is looked up again, since another call may have filled the payee with that very row.

**Tests.** `rows_that_would_pass_their_payees_ceiling_pay_nobody` and `a_run_is_not_paid_while_a_row_is_in_escrow`.

**Cost.** A fast payroll takes as long as a safe one. A payee that also pays in the same run must have room before it pays.
