# Bug 304: `shrink` said "Done" although a shard without a leader had logged a move to the machine that it removed

**How it showed.** By reading the fix of [bug 298](bug-298-done-with-a-seat-on-the-removed-machine.md), and then with real processes. A leader logs a move to machine d that has no joiner, as for a dead replica or with `--at-once`.
It loses its majority before the entry commits, and that command fails or is interrupted. `shrink d` then removes d through another shard's leader, says "Done" and exits with 0.
When the first shard has a leader again, the entry commits, and the seat is on a removed machine. `replace` takes the same last steps.

**What it breaks.** The move neither finishes (D46) nor is called off, and the command has returned without that seat being filled (D48).
D45's exception, that a shard without a leader cannot move a seat, would excuse a failure but not a "Done". D47 holds, since the leader has judged the move like any other, so the shard is one replica short and no more.
No data is lost.

**Cause.** The command goes by the cluster file, and an uncommitted entry is in no copy of it. A move with a joiner is not affected once the command can see that joiner, which an earlier entry has named.

**Fix.** `shrink` and `replace` do all their work as before. Their last check then gives each shard's leader the cluster file, commits an empty change of settings there, waits until that leader has saved its cluster file, and takes its copy.
Every move that the shard had logged is then in it, and the command names that seat. If a shard cannot commit for 10 s, the command names the shard and exits with 1. Running it again completes it.

**Why it is safe.** No server has changed, and the check only withholds "Done". A leader refuses a move to a machine that it knows to be removed, and an entry commits only behind all earlier ones.

**Tests.** `shrink_is_not_done_while_a_shard_without_a_leader_has_logged_a_move_to_its_machine` was expected to fail, and now passes. It goes on only with a cluster whose leader was seen to log the move,
and keeps the old holder paused until the move has committed, so that no leader can be elected without that entry.

**Changed test.** `a_dead_machine_is_replaced_while_a_shard_that_has_no_seat_on_it_is_down` demanded "Done" beside a silent shard. No command can say that truly, since such a shard looks the same with and without the entry.
It now demands that the repair is made all the same, that the shard is named, and that the command says "Done" once the shard is back.

**Cost.** Five more requests to each shard, and one log entry, which its replicas log as a change of settings. While any shard cannot commit, `shrink` and `replace` still move the seats and remove the machine, but take up to 10 s longer and must be run again afterwards.

## The second reading

The first fix asked for a linearizable read, and then sent the cluster file once to the replica that had answered. Reading it found three flaws, which the fix above no longer has.

- **A false "Done" remained.** A read waits for what the leader has inherited, but not for a move that it has proposed itself. Followers with slow disks confirm reads without syncing, so the read passed that move by.
  `nor_while_a_leader_waits_for_its_followers_disks_to_commit_that_move` shows it.
- **One handover between the two requests failed the command on a healthy cluster**, and so did one refusal for overload. The check now begins again, for 10 s. `one_failed_request_does_not_fail_a_removal` shows it.
- **The leader's own copy of the file could be missed**, if that leader went away before the survey that followed. The check now needs that copy. `a_removal_is_not_done_without_the_leaders_own_file` shows it.

These held. An `admin` token that is not root may make every one of these requests. A leader on the removed machine has no seat left by then, or the command names that seat.
Both kinds of move go through `seat_to_move`, which refuses a machine that is no member, and so does a joiner's move when its copy is judged.
The changed test is as strict as before about the repair, which it now checks in the cluster file, and it still demands "Done" in the end.
The faults `moves` and the probe `a_replaced_machine_stays_out` passed in both layouts.

**A reading of that second fix** found no fault. An empty change of settings alters no setting, and each retry begins again with the cluster file. The change of the test's wait for a turn leaves its assertions as they were.
