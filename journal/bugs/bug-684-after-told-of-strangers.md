# Bug 684: `after` told a tied token whether a stranger's ID was decided

**Found by** nobody new: `docs/security.md` had long listed it as a limit.

**How it showed.** A token that was tied to one wallet sent an overdraft that named any ID in `after`. It got `funds_pending` while that ID was undecided, and a rejection once it was decided, whomever it paid.

**Cause.** The ID's shard gave every asker the same reply, and the asker's shard took it for every token.

**Fix.** An ID that was never sent must get `funds_pending`, since it may yet pay the asker. So a stranger's ID must get that for good. From version 20, if any token has limits, the ID's shard replies as it does for an unused ID unless the transfer pays the asking wallet. A notice behind the reply has the rest:

| The ID | Notice | A token that reaches its wallet | Any other |
|---|---|---|---|
| Waits, or its decision has not committed | `Taken` | Waits, as before | As if unused |
| Has ended | `EndedFor`, with the payees of the transfer and its group | Ended | Ended if it reaches one of those payees, and otherwise as if unused |

The asker's leader judges for each waiter, by the rule that hides a capped wallet's room ([bug 537](bug-537-rejections-revealed-a-balance.md)). Between the reply and the notice the ID looks live to everybody. A waiter that is told nothing makes the same queries as for an unused ID, and is refused after the same 20 ms. A key that has expired is no secret, so it ends as before.

**What else was considered.**

- *Decide on the payee's shard alone.* It never hears of a rejected payment, so a merchant would wait for ever for its customer's failed one.
- *A flag in the query.* One query serves all of a wallet's waiters, whose tokens differ. It would also miss a group that names a payment to one of its other payers.

**Test.** `test_after_tells_a_tied_token_only_of_transfers_that_are_for_its_wallets`, within a shard and across two. The simulator has no tied tokens, so it does not reach the new notices.

**Cost.** It is all on clusters where some token has limits.

- A tied token that names a stranger's transfer must resend without it to get its rejection. So must one that names a transfer whose key is dated far ahead, once the retention has forgotten it.
- If its customer's payment is itself waiting, a tied merchant gets `funds_pending` after 20 ms, where it waited for up to `funds_wait_ms`.
- The leader reads a named transfer's events, as it does for a resend. For a group's member it reads up to 512 events, and may wait for the disk.
- A short payment that names one on its own shard is rejected only after that has committed.

**What remains.** Version 19 leaks as before. The work on the ID's shard differs by that read, which a token with a very exact clock might measure.

**Found afterwards**, by an independent tester of this fix (a model). A member that was cancelled ahead of its group does not name that group. If it was not itself to pay the tied token's wallet, it looks unused, although its group was. This has no test.
