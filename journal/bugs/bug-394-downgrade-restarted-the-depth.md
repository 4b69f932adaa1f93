# Bug 394: a downgraded payment restarted the count for `caps.depth`

**Found by** an independent tester of the core (a model).

**How it showed.** In a chain within one shard, the payment beyond the cap was downgraded, and the next one was instant again, although nothing had committed.

**Cause.** The credit of any payment that was not instant had a depth of 0, even if it had spent tentative ones.

**Fix.** Such a credit continues the longest chain under it, until the last tentative payment in that has committed. Without that end, fast payments that circle between busy wallets would keep each other too deep for ever.

**Cost.** While instant payments are uncommitted, a slower payment that needs uncommitted credits looks at each. Beyond 256 it assumes the worst, so what spends it before they commit is downgraded.

**Test.** The story `and_across_a_downgraded_payment`, which fails without the fix.
