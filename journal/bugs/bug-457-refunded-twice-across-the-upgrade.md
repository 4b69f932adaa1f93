# Bug 457: a payment was refunded twice across the upgrade

**Found by** an independent tester of the core (a model).

**How it showed.** Under version 17, payments with undated keys were being refunded while a retention was set. After `upgrade finalize`, some could be refunded in full again, in 5 of 5 runs.

**Cause.** A refund that had been accepted just before the retention began was applied just after. The books counted no refund of a barred payment, since the bar was for good. Our fix of bug 415 then lifted it with version 18.

**Fix.** A shard whose retention began before version 18 keeps the bar. To close the race would not do, because `288e0d4b` has already written such histories.

**Cost.** On those shards, bug 415 stays as it was in that release.

**Test.** `a_refund_that_was_not_counted_is_not_allowed_again_by_the_upgrade`.
