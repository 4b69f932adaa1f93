# Bug 401: the only void of an old hold got a 410

**Found by** an independent tester of the core (a model).

**How it showed.** 3,000 holds outlasted the retention, and each was voided once while leaders were killed. About 40 of those requests ended their hold and got `expired`.

**Cause.** The gateway resent a void whose answer was lost. The index drops IDs by their keys' dates, so the end of such a hold is unknown from the moment it commits.

**Fix.** Before it says `expired` to a void, the leader searches the latest 16,384 events for the hold's end. It reads no event twice. What a lost leader left unanswered is at the end of its log, so this needs no new format.

**What remains.** A resend that comes more events later than that still gets a 410.

**Test.** `a_void_that_is_resent_finds_the_end_of_a_hold_that_outlasted_the_retention`.
