# Bug 137: a halted channel went on taking payments

**How it showed.** By reading. After a channel had halted, fast payments over it were still answered `debited`, until its window was full. That answer promises a completion or a refund, and neither could ever come.

**Cause.** Admission never asked whether a channel had halted. And usually only one end can see the fault: the destination after a lost credit, and the source after a lost debit. The other took it for a shard that was away.

**Fix.** A leader that has halted a channel says so in reply to whatever comes over it. The other end believes that until it hears of a later leader there, so the notice can make no halt outlast the leader that found it.
At both ends the window then has no room. A payment that could be paid is refused at once with `window_full`, and its key stays unused. An overdraft is declined as before.

**Test.** `neither_end_of_a_halted_channel_takes_a_payment_into_its_escrow`, which failed without the fix.

**Cost.** One more message, in protocol 14. A new leader still takes such payments until it has reached the other shard, since it cannot know of the halt before then.
