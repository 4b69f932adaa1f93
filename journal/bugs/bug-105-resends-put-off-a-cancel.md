# Bug 105: steady resends put off a cancel for ever

**How it showed.** Bob's safe payment waited for pending value whose shard could not commit. While it was resent ten times a second, every `POST /v1/transfers/cancel` for it ended in a 503.
So the doubt that [bug 46](bug-46-doubt-without-end.md) was meant to end went on, and the payment would have been made whenever its money came.

**Cause.** A cancel waited until the ID was free. But a resend that has joined a waiting payment takes its place when that is refused, so overlapping resends never leave the ID free.

**Fix.** A cancel takes a payment that is merely waiting out of its line, as a ticket already did. All who waited for it are told `cancelled`.

**Test.** `a_cancel_does_not_wait_behind_the_resends_of_a_payment_that_waits_for_money`, which failed without the fix.

**Cost.** None.

**Second reading.** It found no way for a payment to pay after `cancelled`, since all are told only once the rejection has committed.
A cancel that names another payee or amount under the same ID interrupts the waiting payment too, whose sender gets `conflict`. That is what it would have heard had the cancel come first, and nothing had been accepted.
See `a_cancel_with_another_body_takes_the_id_of_a_waiting_payment_whose_sender_gets_a_conflict`.
