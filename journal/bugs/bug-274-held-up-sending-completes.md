# Bug 274: a payment that its caller sent once could complete after a new term had written it off

**How it showed.** In the trace of [bug 273](bug-273-checker-overlooked-held-up-sending.md).

**Cause.** A gateway, like the Rust client, sends a payment again if the first leader is silent. The first sending may still be on its way.
If the second is answered `tentative` and is lost, and the first reaches a later leader before the ticket does, that is a new attempt, and it may complete.

No money moves twice, and the ticket gives the true outcome. But F5 says that such a payment is reverted unless it is sent again, and the caller has sent nothing again.
One who undoes an order on the `term` event alone, or because something in `depends_on` was reverted, is misled. The Python client's own tries had the same flaw.

**Fix.** Once a sending is in doubt, the router keeps every `tentative` answer to that call to itself. The leader goes on to tell the committed status under the same number, and that is the caller's first answer.
If that leader is lost too, the router sends the payment again, as it does with any that has not been acknowledged. After a try that may have had an effect, the Python client takes `tentative` as a reason to try again, in a batch too.

**Why it is safe.** A caller gets a ticket only if every earlier sending of that call surely had no effect. Otherwise it gets a committed status, which no late sending can change, or an error whose effect is unknown.
An answer that is kept back is like one that the network lost. The request is unchanged, so caps and downgrades work as before.

A reader of the stream can still see a `tentative` notice, a new term and then a debit, while the payer's call is unanswered. That is the resend which F5 allows.

**Other designs.** A resend as `fast` would have bypassed the caps. Naming a term in each sending would have kept the answer instant, but it changes the protocol.
Nor would it help the Python client, whose first try may be held up before it reaches a gateway.

**Tests.** `nothing_is_called_tentative_while_an_earlier_sending_may_be_on_its_way`, `a_refusal_that_leaves_doubt_keeps_the_ticket_back_and_no_other_does`, the two tests of `a_payment_whose_ticket_is_kept_back`,
and `test_nothing_is_called_tentative_while_an_earlier_try_may_be_on_its_way`.
The expected failure became `no_ticket_is_given_out_that_a_held_up_sending_could_outlive`, with the same faults. It demanded a ticket and then a revert. It now demands that the caller hears nothing until the payment completes.

**Cost.** An instant payment that was under way when its connection or its leader changed, also in a handover, waits for its commit, and for that of any pending value that it spent. In the Python client it waits at least 50 ms more.
Its first answer may be `reverted`, or an error at the deadline. After such an error nobody holds its ticket, so if it is lost, the stream has only the `term` event to say so. No format or protocol changes.

**Second reading.** Somebody who did not write the fix checked it, and its change to the story. The story is as strict: either ending keeps F5, and it fails without the fix.

The first version kept the ticket back only after a sending that was never answered. But `Deposed` and `Undecided` leave doubt too, and the next to answer may be a replaced leader of an earlier term, whose clock is slow.
So the second reader made any doubt enough, which needs no new state and is the Python client's rule. The test of `resent` now answers the resend `debited`, since `tentative` is no longer passed on.

**A later reading,** of the fix as it landed, found no way to a ticket while an earlier sending of the same call is in doubt. It followed every way in which the router gives up a sending, and the Python client's tries, single and in a batch.
The five drills pass at their small size in both layouts. The load generator's own resend to a second gateway was missing from its history, which is [bug 296](bug-296-unrecorded-resend-to-a-second-gateway.md).

The changes to existing tests are as strict. The test of `resent` asserts the same for the same refusals, and the `tentative` answer that it lost has a test of its own.
The checker excuses less than before, and each history that it used to accept for the library's resend must now be refused. The probe lost only its mark as an expected failure.
