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
If such a move takes a machine's last seat away, `shrink` may wait for that machine to confirm the removal until its timeout. It then exits with 1, and can be run again.
