# Bug 724: a program's row was paid again once its payer and its amount were corrected

**Found by** an independent tester of the fix of [bug 708](bug-708-same-run-paid-a-programs-row.md) (a model).

**How it showed.** A program paid a row, and its payroll stopped for lack of funds. The same run and key from a richer payer, with a corrected amount or reference, paid the payee again and exited with 0.

**Cause.** A run took a filed row for a new one only if the two were alike.

**Fix.** A new row with the key and payee of a filed, paid one is that row. If it differs otherwise, it stops the run, as it does under its first payer.

**Test.** `nor_if_that_row_has_been_corrected_too`.
