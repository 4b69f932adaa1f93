# Bug 673: a later row spent what a refused row needed (partly open)

**Found by** an independent tester of the clients (a model), and by one of the core (a model) with connections that were reset.

**How it showed.** A batch paid a shop 100, the shop paid B 100, B paid it back, and the shop paid C. The shop's first row got `window_full`. Its second was then paid with the first one's money, and two funded rows were rejected at the resend.

**Cause.** A row that was sent as it stood was forgotten, although later rows of its payer still went on trial ahead of their fundings.

**Fix.** All the rows of a payer whom the batch funds go through one place, also those before the first funding. One that is sent while later ones still wait is watched like a trial: their trials leave its amount, and an answer that decides nothing stops them. A payer's last rows are not watched, so a funded payroll costs what it did.

**Test.** `no_later_row_spends_what_a_refused_row_needs`.

**What is unchanged.** Rows whose fundings are all decided go together. If one is refused and keeps no place, a later one can pass it, which matters only if the payer cannot pay both.

**Still open.** After a reset connection, the client resends a payment that gets `funds_pending`, and tells nobody. If that payment was only waiting behind another, it has lost its place. The tester's two runs with resets had 16 and 4 such rows before the fix, and 1 and 0 after it. To pass the refusal on would turn waits through a failover into 503s, and the caller's own resend would be rejected just the same. The leader would have to keep that place, which needs a flag in the request. `a_payment_that_is_put_off_in_doubt_is_not_passed_unseen` is expected to fail.
