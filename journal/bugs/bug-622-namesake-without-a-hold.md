# Bug 622: a namesake was missed outside the payers of its holds

**Found by** an independent tester of the payroll's fixes (a model). The developer who fixed it (a model) found the third case.

**How it showed.** A mistyped owner paid rows again in three cases. The user's program had paid all rows under their own keys. Or an amendment had moved paid rows to another payer. Or the file had the row from another payer, although it shared a second payer with the namesake.

**Cause.** Only a hold made a run a namesake in a payer, and a namesake was asked only about that payer's rows.

**Fix.** A run signs the list of each payer for which it has paid rows and no hold that has paid. Each namesake is asked about all rows that are about to be paid.

**Tests.** `a_run_is_a_namesake_in_a_payer_from_which_it_has_held_nothing` and `a_namesake_in_one_payer_is_asked_about_the_rows_of_all`.

**Cost.** One cancelled hold in each such payer. A file with several payers is compared in full with each namesake.
