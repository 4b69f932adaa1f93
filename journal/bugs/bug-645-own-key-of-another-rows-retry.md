# Bug 645: a row's own key could be that of another row's retry

**Found by** a developer (a model), by reading the plan of an amendment.

**How it showed.** The row with the key `a` bounced, and was paid as `a.try2`. An amendment gave it the key `b`, and added its like with the key `a.try2`. Both were called paid, by one payment.

**Cause.** Only the file's own keys were compared with each other. A paid row keeps its recorded keys, whatever the file calls it.

**Fix.** A new row whose ID is that of another row's later attempt is a `conflict`, and nobody is paid.

**Test.** `a_rows_own_key_cannot_be_that_of_another_rows_retry`.

**Cost.** One lookup in memory for each new row.
