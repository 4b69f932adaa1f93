# Bug 282: a follower could lead a client to a machine that the client knew to be removed

**How it showed.** It was found by reading the client's ways to take a cluster file, and then by a test. A client had the latest file, and could not reach the new holder of a seat.
A follower that had missed the move still named that seat as its leader's. After a second the client dialled the removed machine, sent it a payment with its token, and believed `completed`.
A gateway would have done that with the tokens of all its callers. The documents said that a removed machine could deceive only a client with an older file.

**Cause.** A client that cannot find a leader [dials it where a follower's file has it](seat-authority.md), and checks the certificate against that file too. It never asked whether its own file had removed that machine.
And when its file changed, it left only the seats that had moved in that file. A stream that a follower had directed stayed open when its machine was removed.

**Fix.** A client does not follow a follower to a machine that its own file has removed, and closes any stream to a machine when it hears of its removal.
That is safe, since a removal is final and no replica that knows of it hears that machine. A request that is cut off is sent again, as after any lost connection.

**Tests.** `a_follower_cannot_lead_a_client_to_a_machine_that_it_knows_to_be_removed` and `a_client_that_was_led_to_a_machine_leaves_it_when_it_hears_of_its_removal` fail without the fix.

**Cost.** None in an honest cluster.
