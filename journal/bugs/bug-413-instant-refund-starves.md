# Bug 413: an instant refund starves on a busy wallet (open)

**Found by** an independent tester of the fix of bug 346 (a model). That fix caused it, and is kept because the old rule broke a promise about refunds.

**How it showed.** A wallet had 50 final, and passed on at the instant tier each 100 that it was paid. Its instant refund of 50 got `funds_pending` six times of six, while its later payments were accepted. No money was wrong.

**Cause.** The refund waits until the final balance covers it beside all uncommitted debits. Later payments pass its reservation by spending uncommitted credits, and so keep those debits high.

**No fix has been tried**, and it has no test yet. Such a refund could be downgraded, where it allows that.
