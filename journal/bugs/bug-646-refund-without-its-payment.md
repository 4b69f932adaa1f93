# Bug 646: a recovered refund stood without its payment

**Found by** an independent tester of the recovery's fixes (a model), once, with random faults. Seeded histories then showed it in one of about 35.

**How it showed.** The last run left out a recent payment that lacked its money, and applied its refund from the payee's other money.

**Cause.** A recovered outcome needed only its money.

**Fix.** A recent refund waits until the run has applied its payment, and is left out with it. Such a refund also proves that its payment was credited, so that end is no longer guessed.

**What is left.** An older refund is a confirmed payment, and stands even if its payment is lost in a gap or refused.

**Test.** `a_recent_refund_stands_only_with_its_payment`.

**Cost.** Up to one more round of requests for each recent refund of a recent payment.
