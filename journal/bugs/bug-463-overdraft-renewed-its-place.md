# Bug 463: while clocks were in doubt, a resent overdraft stopped its wallet

**Found by** an independent tester of the core (a model).

**How it showed.** Two of five machines were away, and one clock was an hour fast. A wallet had 1,000, of which 500 were held. A payment of 600 got `funds_reserved` and was resent each second. All 38 payments of 1 then got `funds_pending`. `288e0d4b` paid them.

**Cause.** Money in holds that may have expired counted as reserved by dependent debits. A payment that waits for such money renews its place with each resend, and the doubt can last for a whole outage.

**Fix.** That wait has its own obstacle, `HeldFunds`. As with a shortfall, its place lasts only `funds_wait_ms` from its first sending.

**Cost.** Each resend still delays its wallet by `funds_wait_ms`. A later payment can pass the refused one.

**The other renewals** were only read. Resends still renew a place that waits for pending value, dependent debits or a full window. That money has been seen, and the wait ends when it settles or the window has room.

**Tests.** `a_payment_is_not_short_of_money_whose_hold_has_expired` checks the obstacle. No test in the repository stages the resends.
