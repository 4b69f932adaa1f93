# Bug 450: another file spent or released a payroll's money

**Found by** an independent tester of the clients (a model).

**How it showed.** A file of bonuses that had one row of a half-paid payroll was paid from that payroll's hold. An extract of every tenth row released the rest.

**Cause.** One shared row made a run take all its rows for the wider file's. And it told an extract by a sample of eight keys, all of which a regular extract can have.

**Fix.** The reference also has the number of rows. A run uses a wider file's hold only if all its due rows are in the sample, and otherwise takes a hold of its own. Amounts cannot tell an extract, since one removed row may be most of the sum.

**Cost.** An extract of a half-paid payroll usually needs free money of its own. Without that, run the whole file.

**Tests.** `a_file_with_some_rows_of_a_wider_one_neither_spends_its_money_nor_releases_it`.

**Two regressions.** Another tester (a model) found both in files with several payers.

- A correction that moved most of a payer's rows to another passed for an extract, and needed its money twice. A hold's sample is now also looked for among the other payers whose rows have changed. The test is `a_hold_is_taken_over_and_released_however_few_of_its_rows_stay`.
- Before finalizing, an extract voided the wider file's hold, and held only its own sum. The void must stay, since version 17 has no other way to stop a paused run. The run now holds again what the void released, and pays from that. The money is free for one survey in between, and stays free if the run stops there. The test is `until_finalizing_an_extract_holds_again_what_it_voids`.

## Four more

An independent tester of `5b99faff` (a model) found these. That commit caused the first three. We kept it, since it ended a double payment and unblocked corrected files.

| What happens | Cause |
|---|---|
| A correction that is refused for want of funds frees the moved rows' money | The old payer's hold shrinks before the new payer has one |
| An extract releases a payer's whole hold if payers number their rows alike | `has_lost_rows_to` takes another payer's own keys for moved rows |
| An extract's sum stays held after a paused run of the whole file has ended | That run sees a new hold, and keeps its rest |
| Under version 17, a refused extract leaves a payer's money free | Another payer's failure returns before that money is held again |

**Fix.** A hold [never shrinks as it is taken over, and is released only on proof](../payroll.md#whose-hold-it-is). The guess at moved rows is gone, and so is the adding of an extract's sum to the wider hold. Under version 17 a run checks the funds before it voids, and holds the money again with its next request. It is still free for that round trip, and stays free if the run is killed in it.

**Cost.** The money of an unpaid row that is removed from a file with a `key` column stays held until it expires. A correction that both moves most of a payer's rows and changes the file's keys or payees needs free money for the rows that stay, or a void of the old hold.

**Tests.** `a_refused_correction_frees_no_money`, `an_extract_frees_no_money_although_payers_number_their_rows_alike`, `nothing_stays_held_once_a_run_that_was_paused_beside_an_extract_has_ended` and `until_finalizing_a_refused_extract_leaves_the_money_held`.

## What version 17 leaves open

**A kill between the void and the next hold leaves the money free.** Version 17 has no op that ends one hold and grants another, and its rules are released. A paused run can pay for as long as its hold stands, so sharing that hold [pays moved rows twice](bug-468-payroll-paused-between-holds.md). Holding before the void needs the money twice, which a payer with just enough does not have. The only other way is to refuse every such correction, which `288e0d4b` pays. `until_finalizing_a_killed_correction_leaves_the_money_held` is expected to fail.

**What a file with a `key` column leaves of a hold of `288e0d4b` stays held.** An independent tester of the clients (a model) found this by lowering an unpaid amount. That hold records only its sum. So a lowered amount and an extract give the same file and the same ledger, and the second must release nothing. `4d6c4269` released it. We keep it, since the command names the hold and a void frees it. `a_lowered_amount_is_released_from_a_hold_that_records_no_rows` is expected to fail.

## Since version 19

The ledger records each payroll as a [run](../runs.md), and the mechanisms above are gone.
