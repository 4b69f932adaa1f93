# Bug 298: `shrink` said "Done" although a seat had just reached the machine that it removed

**How it showed.** By reading, and then with real processes. A move that has been interrupted finishes by itself. If `shrink` or `replace` took out that move's destination while the move was being committed,
the seat ended up on a removed machine, and its shard was one replica short. The command said "Done" and exited with 0 (D48), and no command was left to report the move.

**Cause.** The command looked for seats on the machine before it removed it, but not for joiners. Its last check then went by the cluster file from before the removal.

**Fix.** Before it removes a machine, the command calls off every move to it. A shard commits either the move or its end, so the seat cannot arrive afterwards.
The last check also asks the replicas for the cluster file again, and so names a seat that another operator has moved there meanwhile.

**Why it is safe.** No server has changed. Calling off moves no seat, and the removal would have ended those joiners anyway.

**Tests.** `shrink_calls_off_an_interrupted_move_to_the_machine_that_it_takes_out` and `a_command_is_not_done_if_a_seat_has_reached_the_machine_that_it_has_just_taken_out` fail without the fix.
The second calls the command's steps itself and puts the move between them, since the moment is too short to hit from outside.

**Cost.** One more request to each replica. A machine with a joiner cannot be removed while that joiner's shard has no leader, as was already so for one with a seat.

**Two operators.** If a move that another operator has only just ordered is committed after the last check, it is that operator's command which fails ([bug 84](bug-84-move-to-a-removed-machine.md)).
If such a move took a machine's last seat away, `shrink` waited until its timeout for that machine to confirm the removal. It now stops waiting for a machine that no replica answers for, once it knows that machine to have no seat.
That is the rule which already held for a machine with no seat at the start, and the last check still names the seat. `a_removal_does_not_wait_for_a_machine_whose_last_seat_has_left_it_meanwhile` fails without this.

**Second reading.** No fault was found in the fix, apart from that wait. The reproductions of bugs 16 and 40 still pass.
`replace_calls_off_a_move_although_its_destination_and_its_source_are_both_dead` takes out both machines of an interrupted move, and runs the command again.
`a_machine_stays_until_the_shard_of_its_joiner_has_a_leader_to_call_that_move_off` shows the cost: the command fails within seconds, names the shard and removes nothing, and it succeeds once that shard has a leader.
Calling off a move is itself a move of the seat to its present machine (D48), which a shard without a leader cannot make (D45).

**What it does not cover.** A move without a joiner that is still uncommitted in a shard without a leader is in no cluster file, and can commit after "Done". That is [bug 304](bug-304-done-before-an-uncommitted-move.md), which has since been fixed.

**A second reading of the change to that wait** (a99403f) found no fault. Its test was run again and passed, and the rest is by reading.
The new line applies only if none of the machine's replicas has answered, so one that answers and has not heard is still waited for. The client's copy of the file only gains moves, so an old copy cannot end the wait early.
A machine that gains another seat while it loses its last one may still be waited for until the timeout. That takes two moves by another operator, and the command then fails and can be run again.
