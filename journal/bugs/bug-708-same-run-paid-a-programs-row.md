# Bug 708: a run that had lacked funds paid a program's row again

**Found by** an independent tester of the fixes to payrolls and the recovery (a model).

**How it showed.** A program paid a row, and a payroll with that row and key stopped for lack of funds. The same name and owner then paid the row again, from a richer payer or from a file without the keys.

**Cause.** The fix of [bug 639](bug-639-unfunded-run-is-no-namesake.md) filed such rows only for other runs. Their draft was numbered by a hash of the rows, so the run itself could not find it.

**Fix.** They are added to the run's draft 0, which each round reads. A new row that is unpaid stands for a filed like that is paid, unless another row does.

| Option | Why not |
|---|---|
| Record those rows as a revision | The same file would then need `--amend`, and could not drop such a row. |
| Ask the index as another run | It cannot tell a filed row from a withdrawn one, or from one that an interrupted command has stored. |

**Tests.** `nor_does_that_run_pay_such_a_row_from_another_payer_or_under_another_key`, and the random sequences of `nor_is_one_that_a_program_has_paid`.

**Cost.** One more read for each round. The filed pages are written and read one at a time.
