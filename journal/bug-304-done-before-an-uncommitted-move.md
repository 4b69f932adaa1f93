# Bug 304: `shrink` said "Done" although a shard without a leader had logged a move to the machine that it removed

**How it showed.** By reading the fix of [bug 298](bug-298-done-with-a-seat-on-the-removed-machine.md), and then with real processes. A leader logs a move to machine d that has no joiner, as for a dead replica or with `--at-once`.
It loses its majority before the entry commits, and that command fails or is interrupted. `shrink d` then removes d through another shard's leader, says "Done" and exits with 0.
When the first shard has a leader again, the entry commits, and the seat is on a removed machine. `replace` takes the same last steps.

**What it breaks.** The move neither finishes (D46) nor is called off, and the command has returned without that seat being filled (D48).
D45's exception, that a shard without a leader cannot move a seat, would excuse a failure but not a "Done". D47 holds, since the leader has judged the move like any other, so the shard is one replica short and no more.
No data is lost.

**Cause.** The command goes by the cluster file, and an uncommitted entry is in no copy of it. A move with a joiner is not affected once the command can see that joiner, which an earlier entry has named.

**Fix.** `shrink` and `replace` do all their work as before. Their last check then asks each shard's leader for a linearizable read, waits until that leader has saved its cluster file, and fetches the file again.
A move that the leader has inherited is then in it, and the command names that seat. If a shard has no leader for 10 s, the command names the shard and exits with 1. Running it again completes it.

**Why it is safe.** No server has changed, and the check only withholds "Done". A leader that serves has committed or dropped every entry of its predecessors, and it refuses a move to a machine that it knows to be removed.

**Tests.** `shrink_is_not_done_while_a_shard_without_a_leader_has_logged_a_move_to_its_machine` was expected to fail, and now passes. It goes on only with a cluster whose leader was seen to log the move,
and keeps the old holder paused until the move has committed, so that no leader can be elected without that entry.

**Changed test.** `a_dead_machine_is_replaced_while_a_shard_that_has_no_seat_on_it_is_down` demanded "Done" beside a silent shard. No command can say that truly, since such a shard looks the same with and without the entry.
It now demands that the repair is made all the same, that the shard is named, and that the command says "Done" once the shard is back.

**Cost.** Two more requests to each shard. While any shard has no leader, `shrink` and `replace` still move the seats and remove the machine, but take up to 10 s longer and must be run again afterwards.
