# Bug 677: a withdrawal ended the places of its batch's resend (partly open)

**Found by** an independent tester of the core (a model). It came with the fix of bug 577, and was never released.

**How it showed.** A leader went silent as a gateway gave a row up. The batch was resent 1.3 s later, and a later request took its row's money.

**Cause.** A withdrawal is always answered with `funds_pending`. Once it was in doubt, the client resent it every 10 ms for 5 s, as in [bug 671](bug-671-trial-in-doubt-was-resent-for-ever.md).

**Fix.** That bug's fix ends it at its first answer. It also has a deadline of half the second that a caller waits before resending. And a leader ignores a withdrawal if another connection has sent that row since.

**Test.** That of bug 671, and `a_withdrawal_does_not_end_the_place_of_another_gateways_resend`. None shows the deadline.

**Still open.** A second tester (a model) resent a batch at the same gateway while its first sending was still waiting. That one ran out of time after 4 s, and its withdrawal ended the resend's places. They would have ended after 5 s in any case, since a resend takes over the old places with their time. A withdrawal would have to name its sending, which is a new form of trial. No fix was tried. `nor_that_of_the_same_gateways` is expected to fail.
