# Bug 531: a run that had been given up was paid by a delayed request

**Found by** an independent tester (a model).

**How it showed.** A run was declined, and amended to no rows. Its payer was then funded, and a delayed copy of the first request paid it. The Python client sends such copies beside a slow gateway.

**Cause.** An amendment was recorded only if it changed a recorded row and could be paid. Otherwise it left nothing for an earlier request to run into.

**Fix.** An amendment of the latest revision always takes the next one, even if it changes nothing or is declined. Recording only the withdrawals of a declined one was considered, but the run would then read as `completed`. Python and TypeScript report an error of unknown effect in place of `declined` or `incomplete` if an earlier try got no answer.

**Tests.** `an_amendment_fences_every_earlier_request_although_it_changes_nothing`, `an_amendment_that_is_declined_fences_too_and_is_paid_when_it_is_sent_again`, and one in each client library.

**Cost.** After a declined amendment, other rows must name the `revision` of its answer. At first its rows were recorded under keys that no hold had claimed, which was [bug 591](bug-591-another-firms-row-called-paid.md).
