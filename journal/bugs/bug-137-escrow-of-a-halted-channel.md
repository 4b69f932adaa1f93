# Bug 137: a halted channel went on taking payments

**How it showed.** By reading. After a channel had halted, fast payments over it were still answered `debited`, until its window was full. That answer promises a completion or a refund, and neither could ever come.

**Cause.** Admission never asked whether a channel had halted. And usually only one end can see the fault: the destination after a lost credit, and the source after a lost debit. The other took it for a shard that was away.

**Fix.** A leader that has halted a channel says so in reply to whatever comes over it. The other end believes that until it hears of a later leader there, so the notice can make no halt outlast the leader that found it.
At both ends the window then has no room. A payment that could be paid is refused at once with `window_full`, and its key stays unused. An overdraft is declined as before.

**Test.** `neither_end_of_a_halted_channel_takes_a_payment_into_its_escrow`, which failed without the fix.

**Cost.** One more message, in protocol 14. A new leader still takes such payments until it has reached the other shard, since it cannot know of the halt before then.

**Second reading.** The notice could outlast the halt after all, if the shard came back on its true disk in an earlier term. That is [bug 151](bug-151-notice-outlasts-the-halt.md).
A resend of a payment that is already in escrow is not refused as if its key were unused, and a lost debit that is sent again after the halt is refused and not paid twice. See `a_halted_channel_refuses_the_resend_of_a_lost_debit_but_not_of_one_in_its_escrow`.
The notice is only ever a reply. So if the halt comes after the other end's last frame, that end takes payments until its next frame has been answered, just as it does while the halting shard is down.

**The changed test.** `a_lost_debit_that_is_sent_again_behind_another_is_not_credited_twice` now puts its resend into escrow before the halt, which would otherwise refuse it. A second reader found it as strict as before:
its assertions are unchanged, and the second receipt is now certain to be in escrow. The former order, with the resend after the halt, is in the test above.
