# Bug 295: two sendings that were held up on one connection counted as asking twice

**How it showed.** In the second reading of [bug 289](bug-289-held-up-set.md). Its fix rests on a client sending a change again on one connection only after it has been refused there.

**Cause.** The router could do so without a refusal. It keeps a silent connection for three seconds, and `tollgate move` gives a request two, and then repeats it.
It also kept the connection to a leader that it had left, and could return to that. Both sendings could then arrive together after a later change, and undo it.

**Fix.** The router hangs up when a change passes its deadline, and when it leaves a leader that owes the answer to one. The next sending is then on another connection.

**Why it is safe.** A connection may be lost at any time, and all that was sent on it is already treated as in doubt. A server never gives two connections or streams the same session.

**Test.** `a_change_is_not_sent_again_on_a_connection_that_has_left_it_unanswered`.

**Cost.** One more connection is made in those two cases. Transfers that share the client are sent again with it, and no gateway sends such a change.

**Second reading.** Somebody who did not write the fix found two more ways for a program that uses the library to leave two sendings on one connection. No command takes either.
The program could give the same change again while the first was under way, as it does if it stops waiting and repeats the call. Or the change could fail without passing its deadline, when the circuit breaker opened or most seats turned out to be strangers.

Now a change waits while an equal one is in flight, and the router hangs up in those two failures too. These are all the ways in which an unanswered change leaves the router, so a connection never carries two equal ones.
A change that waits has not been sent, and keeps its deadline. It costs such a program a round trip and 10 ms.
The tests are `a_change_waits_until_an_equal_one_has_been_answered` and `a_change_that_fails_with_its_whole_shard_takes_its_connection_with_it`.
An order for one named seat is never repeated by the router, so a program that sends a change in that way speaks the protocol by itself.

Hanging up harms no other order for the leader, as `hanging_up_for_a_change_loses_no_other_order` shows. A tentative payment is looked up by its ticket, a debited one and a read of the feed are asked again, the token is shown again, and an unanswered payment gets no ticket.
By reading, only that replica's stream is closed, unless its whole server has been silent for three seconds. A question to that one replica fails as in doubt, as with any lost connection.
All cluster tests pass with these changes, and in a run from outside under load, eight commands that move seats finished while machines or the command died.

**Reading of the second fix.** Somebody who wrote neither fix found no fault in it. With only the hang-up for a majority of strangers taken out, `a_change_that_fails_with_its_whole_shard_takes_its_connection_with_it` fails.
A throwaway test gave one router 400,000 changes of two values in 20,000 random stories, with refusals, lost connections, strangers, elections and silence, and with the circuit breaker in half of them.
Every call ended, the router never asked to be woken at once, every error was in doubt, and no connection had two equal changes unanswered. Without that hang-up, its second story fails.

The rest was by reading. A change that waits is looked at every 10 ms, and ends at its deadline like any other. The hang-up for strangers cannot recur, since it reports a broken connection and not a stranger.
If a change expires while it waits, the router hangs up although it was never sent. That only makes the other orders be sent again.

A caller that stops waiting does not withdraw its call, before or after these fixes. The router goes on with it until it is answered or its deadline passes, so it is concurrent with that caller's later changes and may be taken after them. `Client::ask` now says so.
One command does stop waiting: a move that gives way to another seat's. Its order then lives for at most two seconds, and asks for a move that the command still means to make.
