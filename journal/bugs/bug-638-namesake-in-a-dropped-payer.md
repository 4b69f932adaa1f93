# Bug 638: an amendment missed a namesake in the payer that it dropped

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** Two owners' runs of one name had paid different rows from one payer. The second was amended to another payer, and gained a row that the first had paid. It paid that again without `--again`.

**Cause.** Namesakes were sought only in the file's payers, and not in those that the run had recorded.

**Fix.** They are sought in both.

**Test.** `a_namesake_in_a_payer_that_an_amendment_drops_is_still_asked`.

**Cost.** A few lookups for each former payer.
