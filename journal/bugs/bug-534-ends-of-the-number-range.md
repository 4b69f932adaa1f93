# Bug 534: forced payments and sweeps went wrong at the ends of the number range

**Found by** an independent tester of the ledger's rules (a model).

**How it showed.** A forced payment that took a wallet's debt past 2^64-1 made each leader panic in turn. As a later member of a group, it left the earlier members paid. A forced refund was rejected as `supply_limit` although its payer had the money. A sweep of 2^64-1 took the overdraft too.

**Cause.** The plan of a transfer did not say all that applying it would need. The limit on one wallet's debt was checked only as the books lent the money, the supply limit was asked about the whole amount, and a sweep's need was a sum that saturated.

**Fix.** A plan has a `margin` in 128 bits, which is what the debit must leave of its payer's free money, and says how much is `lent`. A sweep's margin is the overdraft. A forced debit's is negative, and as large as the supply limit and the 64 bits of a debt allow. So every kind of debit has one need, which the books compare with the balance and the leader waits for. A forced payment at the limit therefore waits for money on its way, as any other does.

- The leader works out what is lent from the balance at the op's place in the log, with every op that it has proposed. A dependent debit comes later in the log, and a forced one already waits unless the balance covers both.
- The group's draft carries the same sums, and the leader's separate arithmetic for groups is gone.
- A wider overdraft counted against the limit even if the wallet already owed that much. Now only the rest does.
- Books before version 20 decide as they did, since replicas of `fc1cbfc0` replay the same log. Their leader keeps to both sets of rules. So the panic, the partial group and the sweep are fixed at once, and the funded chargeback at version 20.

**Tests.** `speculation/tests/rules/extremes.rs` has two properties: whatever a leader proposes applies, and a breach changes nothing. The first also fails if the leader leaves its proposed debits out of the new debt.

**Cost.** One word in the leader's memory for each forced payment in flight.
Under callgrind, deciding 100,000 plain payments took 761 instructions each against 759 before, and 1,465 against 1,488 at the instant tier. That includes the fix of [bug 537](bug-537-rejections-revealed-a-balance.md).
