# Bug 410: an expired hold could get a payment rejected

**Found by** an independent tester of the core (a model), as a lead.

**How it showed.** Only in a test of the leader's logic. It has not been shown on real processes.

**Cause.** A shard releases at most 64,000 holds a second. After an outage, a wallet's expired hold can wait behind others, and its money counted as missing meanwhile.

**Fix.** While any hold is overdue, a payment that its wallet's held money would cover waits, and then gets `funds_reserved`.

**Cost.** The leader does not look whose holds are overdue, so a few real overdrafts are answered later.

**Test.** `a_payment_is_not_short_of_money_whose_hold_has_expired`.
