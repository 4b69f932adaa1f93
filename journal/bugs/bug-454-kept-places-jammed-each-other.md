# Bug 454: wallets that pay each other stopped paying

**Found by** the simulator, at seed 298 with `--cancels`.

**How it showed.** A leader stayed on a slow machine, because no shard committed enough to measure its strain. Sixteen wallets paid each other about 300 times a second, with some overdrafts. After three seconds almost nothing completed, and about 230 a second got `funds_pending` for as long as the load lasted.

**Cause.** Two fixes met. Since [bug 418](bug-418-waiting-funding-was-ignored.md), a payment that only waits for its turn counts as coming to its payee, so an overdraft there is refused and not rejected. Since the last fix of [bug 339](bug-339-later-payment-takes-the-money.md), a refused payment keeps its place for 1.25 s. That held up its wallet's next payments, which then counted as coming to further overdrafts. No release had this.

**Fix.** A payment keeps no place if it needs money that is itself only waiting for its turn. Nobody has acknowledged that money. The same seed now completes 250 to 300 payments in each second.

**Cost.** A later payment can pass such a refused one, unless that names its funding in `after`.

**Tests.** The story `no_place_is_kept_for_money_that_is_itself_waiting_for_its_turn` and that seed both fail without the fix.

**On real processes**, sixteen wallets paid each other 300 times a second, each naming its latest funding, and one server was paused for 0.6 s. Ten seconds later about 40 payments a second were accepted without the fix, and 240 with it, in one run each. About 60 a second still got `funds_pending` while that load lasted, where `288e0d4b` gave almost none and accepted 210. Without `after`, that run did not jam.

**Still open.** An independent tester of the core (a model) had 24 callers pay between four wallets, often more than those had, and resend after each 429. With no fault, 1,770 payments were begun in 30 s, and the longest waited 7.9 s. `288e0d4b` began 26,009, and `2918563e` 207. With 64 callers one waited 29.5 s. `2918563e` lacks the longer places, so undoing those would not help. By reading, the cause is that each overdraft waits `funds_wait_ms` for payments that are delayed or already refused, and delays further ones meanwhile. No fix for that was tried. The expected failure `an_overdraft_does_not_wait_for_a_payment_that_was_refused` shows that wait, but not the whole crawl.
