# Bug 294: an order to move a seat that was held up could start a move again that had been called off

**How it showed.** In the second reading of [bug 289](bug-289-held-up-set.md), which took every move to be guarded by its generation.

**Cause.** Only the move itself ends a generation. Naming a joiner does not, and neither does calling it off. So `tollgate move` could begin by its resend, the operator could call it off, and the first sending could then name the joiner again.
The leader would go on to move the seat by itself. In the same way a call-off that was held up could end a later move. No data was at risk, since the leader judges every move anew.

**Fix.** An order that would name a joiner or call one off must be asked for twice, like a change of settings. One that changes nothing is answered at once, as before.

**Why it is safe.** The argument is that of bug 289. The only new answer is a refusal that proposes nothing, and on which the client asks again. The second request is judged from the start.

**Test.** `an_order_about_a_joiner_that_was_held_up_does_not_undo_a_later_one`. The simulator's operator and the tests of revocation now send such an order twice, and the oracle lets the refused one excuse no entry.
Those tests' replicas now also take the cluster file of a move that they have committed, as their host would have them do.

**Cost.** A move with a copy takes one more round trip and 10 ms. No format or message changes.

**Second reading.** Somebody who did not write the fix found no fault in it. The cluster tests of `move`, `expand`, `replace`, `shrink` and `set` pass with it, and so do the probes that hold up each write of a command.

The rest was by reading. An order that changes nothing does not make the leader forget one that was asked for once. That is harmless to a command that succeeded: its resend can have found nothing to change only after another change or a move, and either disarms the sending that was held up.
A command that failed or was interrupted may still take effect, as any request in doubt may.

The changes to existing tests are as strict. A leader answers a proposed order only with `Done` or `Deposed`, so `Undecided` does mean that nothing was proposed.
The oracle used to let such an order excuse a later entry. Now it does not, and it also fails if that order was committed. With a leader that proposes an order as it refuses it, 9 of 30 seeds fail. The revoked token sends its order twice, so that it is not refused merely for asking once.
