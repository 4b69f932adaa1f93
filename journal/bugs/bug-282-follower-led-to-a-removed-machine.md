# Bug 282: a follower could lead a client to a machine that the client knew to be removed

**How it showed.** It was found by reading the client's ways to take a cluster file, and then by a test. A client had the latest file, and could not reach the new holder of a seat.
A follower that had missed the move still named that seat as its leader's. After a second the client dialled the removed machine, sent it a payment with its token, and believed `completed`.
A gateway would have done that with the tokens of all its callers. The documents said that a removed machine could deceive only a client with an older file.

**Cause.** A client that cannot find a leader [dials it where a follower's file has it](../seat-authority.md), and checks the certificate against that file too. It never asked whether its own file had removed that machine.
And when its file changed, it left only the seats that had moved in that file. A stream that a follower had directed stayed open when its machine was removed.

**Fix.** A client does not follow a follower to a machine that its own file has removed, and closes any stream to a machine when it hears of its removal.
That is safe, since a removal is final and no replica that knows of it hears that machine. A request that is cut off is sent again, as after any lost connection.

**Tests.** `a_follower_cannot_lead_a_client_to_a_machine_that_it_knows_to_be_removed` and `a_client_that_was_led_to_a_machine_leaves_it_when_it_hears_of_its_removal` fail without the fix.

**Cost.** None in an honest cluster.

**A second reading** found that the client read its sockets before it left removed machines. News from a caller, such as a gateway that watches its file, does not wake the client's task. So if an answer of the removed machine was the next thing to wake it, that answer was believed.
The client now leaves first. `an_answer_that_comes_just_after_the_news_of_its_machines_removal_is_not_believed` fails without that. An answer that an honest former holder gives at that moment is lost, as on any broken connection.
A client with an older file goes on as before, since it knows of no removal. One with a newer file loses only a leader on a removed machine, which no replica that knows of the removal would hear. Those two cases were only read.

**A third reading** looked for harm from the new order in an honest move, and found none. Reading a socket never changes the client's file, so no news is acted on later than before.
A request whose answer is dropped counts as in doubt and is sent again, and a tentative transfer is asked about by its ticket. At worst an instant transfer then waits for its commit. That was only read.
