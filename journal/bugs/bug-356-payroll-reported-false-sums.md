# Bug 356: a payroll's sums and exit code were false

**Found by** an independent tester of the clients (a model).

**How it showed.** Two overlapping runs each said that they had paid the whole sum. A run that stopped early said that nothing had been paid earlier. A run with unknown rows exited with 1.

**Cause.** Runs shared a hold, so one's capture was a valid resend of the other's. Sums were printed before the rows had been looked up. The exit code was that of the last error.

**Fix.** Each run pays from [a hold of its own](bug-355-payroll-lost-its-hold.md), so another run's payment is a conflict, which it then looks up. Sums are printed only after the survey. Once a row has been sent, the rows decide the exit code. A run that starts over eight times with no more rows paid exits with 5.

At first, two runs took the hold back and forth, and under load one gave up with 4 after a round without progress. A second tester also got `insufficient_funds` for rows that the other run had paid meanwhile. In both cases a run now waits until the other's hold is at rest, and it gives up only after a survey.

**Tests.** `runs_that_overlap_claim_each_row_once` and `a_paid_rows_corrected_payee_is_paid_only_when_told_to` in `crates/cli/tests/cluster/payroll`.
