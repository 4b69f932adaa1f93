# Bug 304: `shrink` says "Done" although a shard without a leader has logged a move to the machine that it removes

**This bug is open.**

**How it showed.** By reading the fix of [bug 298](bug-298-done-with-a-seat-on-the-removed-machine.md), and then with real processes. A leader logs a move to machine d that has no joiner, as for a dead replica or with `--at-once`.
It loses its majority before the entry commits, and that command fails or is interrupted. `shrink d` then removes d through another shard's leader, says "Done" and exits with 0.
When the first shard has a leader again, the entry commits, and the seat is on a removed machine. `replace` takes the same last steps.

**What it breaks.** The move neither finishes (D46) nor is called off, and the command has returned without that seat being filled (D48).
D45's exception, that a shard without a leader cannot move a seat, would excuse a failure but not a "Done". D47 holds, since the leader has judged the move like any other, so the shard is one replica short and no more.
No data is lost.

**Cause.** The command goes by the cluster file, and an uncommitted entry is in no copy of it. A move with a joiner is not affected once the command can see that joiner, which an earlier entry has named.

**The way out.** Run the same `shrink` again once every shard has a leader. It finds the seat, and moves it to a living machine. The test checks that too.

**An attempt that failed.** The command's last check asked each shard's leader for a linearizable read, and failed without one. The test below then no longer showed the bug.
But `replace` of a dead machine then failed while a shard that had no seat on it was down. That works today, and `a_dead_machine_is_replaced_while_a_shard_that_has_no_seat_on_it_is_down` now checks it.
No check in `shrink` or `replace` can do both: a shard that is silent looks the same with and without such an entry. The attempt was undone, since it would refuse a repair in every such outage for the sake of a rare one.

**What has not been built.**

- Every move could name a joiner first. But a leader names one only if the other shards know a majority of its seats, so some dead replicas could no longer be replaced while another shard is away.
  A replica that sees a joiner take its seat also frees its folder, which `--at-once` does not make it do today.
- Replicas could skip a committed move to a machine that has been removed. But they hear of a removal outside the log and at different times, so they could disagree on who has the seat.

**The test** is `shrink_is_not_done_while_a_shard_without_a_leader_has_logged_a_move_to_its_machine`, which is expected to fail. It goes on only with a cluster whose leader was seen to log the move.
It keeps the old holder paused until the move has committed, so that no leader can be elected without that entry.

**Cost.** None, since only tests and documents have changed.
