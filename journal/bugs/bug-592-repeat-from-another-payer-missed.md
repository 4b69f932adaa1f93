# Bug 592: a repeat from another payer was missed

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** Under a retention, two runs had a row from one payer, and a third had it from another. Once the two were forgotten, the third was paid again from the first payer.

**Cause.** The two filled the row's places for any payer, so the third was filed only under its own.

**Fix.** A lasting row has eight places for any payer. If none is free, it takes over the oldest row whose payer has a later one there.

**Still open.** If eight different payers have the same row in runs that are still kept, a ninth is filed only under its own payer. To take over one of the eight would hide that row from a token which reads only its payer. A whole fix needs two IDs in the index for one event, which is a new format of the archive.

**Tests.** `a_row_from_another_payer_is_found_after_the_runs_before_it_are_forgotten`, and the expected failure `a_row_is_found_however_many_payers_have_had_its_like`.

**Cost.** Under a retention, six more lookups for each row that is compared or recorded.
