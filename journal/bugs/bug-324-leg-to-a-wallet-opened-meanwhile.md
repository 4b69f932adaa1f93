# Bug 324: a wallet was declined for want of a leg that was on its way

**How it showed.** Seed 3691 on `4987e14f` rejected a spend for lack of funds, although a payment to that wallet had been called tentative before, and later completed. About 6,000 other seeds had passed.

**Cause.** An instant split spent pending value, and so waited to be proposed. One leg paid a wallet of the same shard that was not open. The leader took that leg for one that comes back, and noted nothing.
That is right for a split that is proposed at once, since the log's order then settles it. This one waited, the wallet was opened meanwhile, and the leg was paid after all.
A plain payment to such a wallet is rejected, and a leg to another shard is noted there as an offer that is not shown. So only this case was missing.

**Fix.** Such a leg is noted in the same table, until its split is proposed or reverted. The spend then waits, or gets `funds_pending`.
`a_leg_to_an_unopened_wallet_is_expected_for_as_long_as_its_split_is_dependent` failed before the fix. No release had legs.
