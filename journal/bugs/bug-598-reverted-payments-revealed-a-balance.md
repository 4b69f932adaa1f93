# Bug 598: reverted payments revealed a capped wallet's balance

**Found by** an independent tester of the fix of [bug 537](bug-537-rejections-revealed-a-balance.md) (a model).

**How it showed.** A tied token spent pending value on a stranger's capped wallet, and was told `tentative` or `payee_limit`. It then filled its own capped wallet, so that the pending value was withdrawn and the payment reverted. Ten probes found the exact balance, and paid nothing.

**Cause.** The ceiling was asked as soon as a payment could be accepted. But a dependent debit that is accepted may never be paid, and its sender can see to that.

**Fix.** If the token can neither read the payee nor pay from it, a dependent debit is accepted whether or not it fits. The ceiling is asked when its money is final, as it always was for a second time. The payment is then made, or reverted as `payee_limit`. Splits and payments to other shards already worked in this way.

We could instead have made every such payment wait for final money. That would take the instant tier from those that fit, which are nearly all.

**Test.** `nor_does_a_strangers_payment_until_the_pending_value_that_it_spends_is_final`, in `speculation/tests/rules/ceilings.rs`.

**Cost.** Such a payment to a full wallet is `tentative` and then `reverted`, where it was `rejected` at once. Its payee is shown no pending value for it. Only a payment that passes a ceiling reaches the new code.
