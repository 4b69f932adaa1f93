# Bug 561: a busy wallet could not be swept or charged back

**Found by** an independent tester of the ledger's rules (a model).

**How it showed.** A shop at its ceiling got `funds_pending` for every sweep, as long as customers tried to pay it at the instant tier. So did an instant forced refund from a wallet that was being paid.

**Cause.** Both waited for a condition that steady traffic never lets come true. The sweep counted offers that the ceiling would send back, and there were always new ones. A small overdraft of that wallet did the same. The refund waited until no uncommitted credit lay under it, although force needs no money.

**Fix.** A forced refund does not wait for credits. An offer that the ceiling has no room for no longer counts as money on its way.

To ignore such offers wholly would be wrong, since one is credited after all if room appears before its receipt. So offers are numbered, and a decline or a sweep waits for those that had come by the end of its roll call. Later ones were not acknowledged before it was sent.

**Tests.** Three stories in `bounds.rs`. One shows that a decline still waits for an offer that finds room.

**Cost.** Offers that are not shown are listed in a second tree. On a capped wallet, a decline can take one commit of another shard longer.
