# Bug 592: a repeat from another payer was missed

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** Under a retention, two runs had a row from one payer, and a third had it from another. Once the two were forgotten, the third was paid again from the first payer.

**Cause.** The two filled the row's places for any payer, so the third was filed only under its own.

**First fix.** Eight places for any payer, of which a row took over the oldest whose payer had a later one there. That still missed a ninth payer. We thought that a whole fix needed a new format of the archive, since its index finds an event by only one ID.

**Fix.** The row gets a second event. One that finds the first two places taken is filed twice: in the older of two more places for any payer, and in the older of its payer's two. The second event follows the page, where no reader of the record looks.

**Tests.** `a_row_from_another_payer_is_found_after_the_runs_before_it_are_forgotten`, `a_row_is_found_however_many_payers_have_had_its_like`, and `each_payers_row_is_found_by_a_token_that_reads_only_that_payer`.

**Cost.** Under a retention, one more event for a row that two kept runs have had already, which streams show. Each row takes six lookups, where the first fix took ten.
