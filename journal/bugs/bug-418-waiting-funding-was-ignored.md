# Bug 418: a spend was rejected while its funding was waiting

**Found by** an independent tester of the fix of [bug 339](bug-339-later-payment-takes-the-money.md) (a model), and by a review of the manual's limits.

**How it showed.** A batch had an overdraft of A, then A to B, then B to C. The third row was rejected for good, where `288e0d4b` paid it. Outside a batch, naming the second row in `after` did not help.

**Cause.** Only accepted transfers counted as fundings, so that waits could form no cycle. Since bug 339 was fixed, a funded payment waits behind an overdraft, and the roll call that freed it also rejected its spend.

**Fix.** A named funding is waited for while it waits, unless it lacks the money and expects none. If it is told to try again, that is remembered for `funds_wait_ms`, so its spend hears the same.
A payment that only waits for its turn also counts as coming to its payees for up to 2 s, named or not. Another shard is told of that from version 18. That notice is not part of the roll call, so only `after` is sure to wait for a funding that has not been acknowledged.

**Cost.** Unfunded payments that name each other are rejected after `funds_wait_ms`, where it took about 20 ms. If a delayed payment is refused and not sent again, a spend that it would have covered gets `funds_pending` for those 2 s. [Bug 454](bug-454-kept-places-jammed-each-other.md) has since ended that, and shortened the wait for unnamed fundings.

**Tests.** `a_funding_that_is_itself_waiting_is_waited_for` and the three stories after it, in `crates/sim/tests/stories/funding.rs`.

[Bug 470](bug-470-funded-chain-rejected.md) has since replaced this fix.
