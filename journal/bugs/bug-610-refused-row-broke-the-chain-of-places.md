# Bug 610: the rows behind a refused one had no places

**Found by** an independent tester of the fix of [bug 577](bug-577-later-request-passed-a-batchs-row.md) (a model).

**How it showed.** A shop had 50. A batch paid it 100, and then had it pay 100, 1 and 50. The key of the 1 had no date, which a retention refuses. A later request took 50 while the rows waited, and the last row was rejected for good.

**Cause.** Every refusal but `funds_pending` broke the chain of places. That is right for a row that may be sent again, since the gateway then gives up those behind it. Behind a row that is refused for good they went on waiting, without places.

**Fix.** A row that is refused as expired, undated or invalid leaves the chain whole.

**Test.** `nor_one_behind_a_row_that_can_never_be_paid`, in `http/chains.rs` among the cluster tests.

**Cost.** None.

**What remains.** By reading, the chain still breaks at a row that is refused before its trial begins, such as a forced payment from a token that may not force, and when the budget for places is full.
