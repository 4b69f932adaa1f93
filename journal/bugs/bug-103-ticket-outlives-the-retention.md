# Bug 103: a ticket that is first shown after the retention never ends (no fix)

**How it showed.** The check from outside breached `tickets_are_not_rejected` with seed 70013 and a retention of 20 s. An instant payment died with its leader and its gateway, and its resend was rejected.
The client showed its ticket 95 s later, and was told `expired`. P6 says that a ticket always ends `completed`, `refunded` or `reverted`. No money moved.

**Cause.** A shard learns of a lost payment only from its ticket, and by then it had forgotten the ID, as the retention demands.

**Why there is no fix.** Once an ID is forgotten, the ticket of a payment that completed and that of one which was lost meet the same books. Any answer but `expired` would be wrong for one of them.
Keeping enough to tell them apart means keeping something for every payment for good, which is to have no retention. A client must show its tickets within the retention.

**Test.** None is expected to fail, since `expired` is the only right answer, and the retention's tests demand it. The outside rule asks for no revert if every showing of the ticket got `expired`, and another rule checks that this came no sooner than the retention allows.
