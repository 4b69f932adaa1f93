# Bug 09: a safe payment was rejected because of an instant one that was about to be reverted

**How it showed.** Bob's instant payment drew on pending value from Alice and from Dave. Dave's was withdrawn in a large cascade, so the revert of Bob's payment waited its turn.
Meanwhile his safe payment, which Alice's money covered, was rejected for good.

**Cause.** Admission knew that a revert frees the final funds which a held debit has reserved. It did not know that a revert also frees what the debit has drawn from other lots.
The cascade only widened the gap: the same rejection was made whenever the held debit was reverted later.

**Fix.** A wallet's purse counts what its held debits have drawn from lots that are still shown. A payment that this would cover waits, and is then refused with `funds_reserved`, which leaves its key unused.

**Tests.** The stories `nor_does_a_payment_that_is_about_to_be_reverted_fail_a_payroll` and `nor_does_one_that_has_spent_sound_pending_value_and_is_reverted_later`.

**Cost.** A second spend of the same pending value is declined only once the first spend's fundings have arrived. If that takes longer than `funds_wait_ms`, it gets a 429.

**Second reading.** It followed what held debits have drawn through each way in which a lot or a debit ends, and found no gap. Both stories fail if admission ignores that sum.
