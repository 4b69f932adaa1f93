# Bug 537: rejected groups revealed a capped wallet's balance

**Found by** an independent tester of access rights (a model).

**How it showed.** A token sent groups whose first member paid a stranger's capped wallet, and whose second could never be paid. The reasons told whether the first would have fitted, so 17 groups found the balance. No money moved, and that wallet's history showed nothing.

**Cause.** A ceiling was asked before rules that the sender controls. Plain payments had the same flaw, within one shard: one from an empty wallet got `payee_limit` or `insufficient_funds`, and an instant one beyond a cap got `payee_limit` or that cap.

**Fix.** Ceilings are asked last. A transfer or a group is first tried as if there were none, and is rejected for one only when it would otherwise be paid. So whoever learns that an amount fits has paid it.

A group could still put a payment to a full wallet behind its probe, and see which was blamed. So if it pays any capped wallet that its token can neither read nor pay from, the blame goes to the last member that could be at fault, whatever the balances are. That still tells which wallets of the family have a ceiling.

| what we considered | why not |
|---|---|
| Do not check the ceiling of a payee that is out of reach | The member would come back and the others stay paid, so a shop's tied token would lose the atomicity that the manual promises within a family |
| Blame the last member that really passes a ceiling | The full wallet then goes first. Any exact blame tells one of two cases from the other |

**Tests.** `speculation/tests/rules/ceilings.rs`.

**Cost.** A payment that is both short and too large for its payee now waits for its roll call, and is rejected as `insufficient_funds`. A group that pays a capped wallet is planned once more.
