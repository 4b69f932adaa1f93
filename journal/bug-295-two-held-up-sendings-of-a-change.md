# Bug 295: two sendings that were held up on one connection counted as asking twice

**How it showed.** In the second reading of [bug 289](bug-289-held-up-set.md). Its fix rests on a client sending a change again on one connection only after it has been refused there.

**Cause.** The router could do so without a refusal. It keeps a silent connection for three seconds, and `tollgate move` gives a request two, and then repeats it.
It also kept the connection to a leader that it had left, and could return to that. Both sendings could then arrive together after a later change, and undo it.

**Fix.** The router hangs up when a change passes its deadline, and when it leaves a leader that owes the answer to one. The next sending is then on another connection.

**Why it is safe.** A connection may be lost at any time, and all that was sent on it is already treated as in doubt. A server never gives two connections or streams the same session.

**Test.** `a_change_is_not_sent_again_on_a_connection_that_has_left_it_unanswered`.

**Cost.** One more connection is made in those two cases. Transfers that share the client are sent again with it, and no gateway sends such a change.

**What it does not cover.** A program that gives the library the same change twice at once has asked twice itself. No command does that.
