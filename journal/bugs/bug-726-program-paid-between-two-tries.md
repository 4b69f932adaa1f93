# Bug 726: a row that a program paid between two tries of a payroll is paid again from a new payer

**Found by** the script of an independent tester of the fix of [bug 708](bug-708-same-run-paid-a-programs-row.md) (a model), when a developer (a model) ran it again.

**How it showed.** A payroll with its own keys stopped for lack of funds. A program then paid one of its rows, from that payer and under that key. The same run from a richer payer paid the row again, and exited with 0.

**Cause.** A key belongs to its payer. A run that lacks funds files only the rows that are paid by then, so the next try does not know of the first payer, and does not look there.

**Open.** No fix has been tried. Such a run could file all its rows that have their own keys, since `adopt_filed` already surveys each filed row afresh. Other runs would then have to tell an unpaid filed row from a paid one.

**Test.** `nor_if_the_program_has_paid_that_row_since_the_last_try` is expected to fail.
