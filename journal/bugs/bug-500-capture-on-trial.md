# Bug 500: a capture in a batch was rejected before its hold came

**Found by** an independent tester (a model).

**How it showed.** A capture named its hold in `after`, and overtook the authorisation. If an earlier row of its batch paid its payer, it was rejected for good with `hold_not_active`.

**Cause.** The gateway first sends such a row on trial, which replaces its `after`. So the shard saw a capture that named nothing.

**Fix.** A capture on trial is never rejected for a hold whose ID is unused. The trial fails, and the gateway sends the row as it stands.

**Test.** `a_capture_that_overtakes_its_hold_waits_although_an_earlier_row_pays_its_payer`.
