# Bug 725: with a fast clock, a recovery applies a refund without its payment (open)

**Found by** an independent tester of the fix of [bug 707](bug-707-ordinary-run-undid-the-last-runs-care.md) (a model). `fc1cbfc0` has it too.

**How it shows.** A payer's shard is 1.8 s ahead. Just before a disaster it pays a merchant, who refunds a part, and the payment's own funding is not shipped. `recover` leaves the payment out, applies the refund, and exits with 0. A forced payment in the refund's place leaves a wallet in debt that never owed, which is named. A skew of 0.9 s does no harm.

**Cause.** One time, from the fastest clock, says what is recent. The payment is recent by its clock, and the later refund is old by its own, so the guards of bugs 642, 646 and 707 pass it.

**Still open.** No fix has been tried. Whatever follows the credit of a recent payment in its shard's order could count as recent too.

**Test.** `nor_does_one_that_only_a_fast_clock_makes_older_than_its_funding` is expected to fail.
