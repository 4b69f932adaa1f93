# Bug 601: `recover` left a wallet in debt, and did not say so

**Found by** an independent tester of the rewritten `recover` (a model).

**How it showed.** A wallet that had once had an overdraft was paid 900, and paid that on through a hold. The events lacked the funding. An ordinary run applied the hold, exited with 0, and left the wallet at -900. At version 19 a plain payment did the same.

**Cause.** A recovered hold could borrow the most that its wallet had ever been allowed, because a takeover is recovered as an end and a new hold, and its wallet may be in debt. At version 19 every debit could, since old logs rest on that. No such loan was marked.

**Fix.** The leader proposes a recovered debit only if it fits the present overdraft, is forced, or takes over a hold that had as much left. The books keep their one rule for replay, so this works at version 19 too. Any other debit waits for its money, or for the last run, which names the debt.

**Test.** `test_an_overdraft_that_has_ended_funds_nothing`.

**Cost.** None.
