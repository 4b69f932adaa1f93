# Bug 468: a paused payroll paid a moved row twice

**Found by** an independent tester of the clients (a model), with three lesser faults. `a62af482` brought the three under version 17, although `288e0d4b` has the first of those too.

| How it showed | Cause | Fix |
|---|---|---|
| A run with `--key` was paused between two payers' holds, and paid a row that a correction had moved | The correction looked at the departed payer too early, and the first run never saw that it was overtaken | A run checks that its holds still stand once it has them all. An earlier run's new hold at a departed payer is a rival |
| Under version 17, two runs that resumed a payroll of `288e0d4b` both paid a moved row | They shared its hold | A file with several payers replaces that hold |
| Under version 17, a refused run left money held | It held anew what had ended, and took that for inherited | It surveys again if the hold has changed, and inherits only by a granted hold |
| Under version 17, rows could not leave a frozen payer | Its money could not be held again | That hold is voided, once the other payers' money is held |
| Of two runs with different least keys, one said that it was unfunded | Their holds had different names, and never conflicted | A declined run surveys again if another has got a hold since its survey |

**Cost.** One lookup for each payer of a named payroll that has several. The command of `288e0d4b` cannot finish a payroll with several payers once this release has resumed it.

**Tests.** In that order: `a_named_run_that_is_paused_between_its_holds_pays_no_moved_row`, `until_finalizing_several_payers_share_no_hold_that_names_none`, `until_finalizing_a_hold_that_has_ended_is_not_held_anew`, `until_finalizing_rows_can_leave_a_frozen_payer` and `runs_that_begin_together_need_their_money_once_although_their_least_keys_differ`.
