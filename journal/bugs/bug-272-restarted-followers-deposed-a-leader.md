# Bug 272: a quick restart of its followers deposed a sound leader

**How it showed.** Seed 960034108 of the simulator, whose faults are all planned, reverted an instant payment with `leader_lost`. A seat of three had just been moved, and its new replica had rejoined.
The other follower restarted 39 ms later, before the heartbeat that the new one would have been the first to answer. The leader stepped down as soon as it met the restarted process, and was elected again 265 ms later.
No money was lost, and the client was told of the revert.

**Cause.** A leader steps down when a majority has been silent for two election timeouts. When it met a new process it forgot all about that seat, including when it had last heard from it.
So a seat that had answered a few milliseconds ago counted as silent for ever, and a follower that came back at once did more harm than one that stayed dead.

**Fix.** A seat's silence counts from its last answer, whichever process gave that.

**Why it is safe.** That time decides only when a leader steps down or says that it is stalled, and whether it reads ahead for a follower. The lease, the barriers, the commits and a follower's fitness to take over rest on other fields, which are still forgotten.
Meeting a process does not advance the time. So the leader goes on no longer than if the earlier process had died and none had come, and followers that only ever restart cannot keep it.

**Tests.** `a_quick_rolling_restart_of_the_followers_deposes_no_leader` in `crates/consensus` and the story `a_leader_that_meets_two_restarted_followers_at_once_reverts_nothing` both fail without the fix.
The seed passes, and takes the same course until the leader meets the restarted follower. `followers_that_only_ever_restart_neither_renew_a_lease_nor_keep_a_leader` guards the argument above, and passes either way.

**Cost.** If most of a shard's replicas restart at once and cannot rejoin, their leader steps down up to two election timeouts later than before, as it does if they die. It has no lease meanwhile.
A replica that waits to be trusted copies no log while it hears that leader. No format changes.

## Second reading

It found no new bug. The field has three readers, and they were checked by reading alone.

- **`could_lead`** is behind moves, joiners and the choice of an heir. It also needs `willing` and a streaming log, which are forgotten. Only an answer of the new process sets those, and that answer overwrites the time. So the old time never decides.
- **`read_ahead`** may read evicted entries for a process that has not answered, for at most one election timeout after the seat's last answer.
- **`is_heard_within`** decides on stepping down and on a stall. Here a restarted or replaced seat does count as heard, for at most two election timeouts after its last answer, as a dead one always has.
  The longer allowance for a follower that is syncing does not carry over, since a new process begins with a probe and nothing in flight.

The lease rests on `followed_at` and a read on `heard_round`, and both are forgotten. `status --check` takes its unheard seats from the gossip, and each replica reports its own trouble. Only the leader's `stalled` can come later, by those two timeouts.

The comparison with a dead process is not exact in one respect. `is_lossy` is forgotten, so the restart of a lossy follower can end a stall for what is left of those two timeouts, where its death would not.
That gives no lease, which after a stall needs a majority's answers to heartbeats sent since.

**Seed 961012397 is another case of this bug.** A seat moved at 1,061 ms, and its new replica rejoined at 1,076 ms. The other follower restarted at 1,086 ms.
The leader met it and stepped down at 1,087.7 ms, which was 0.7 ms before the new replica's first answer. The next term reverted payment 1:166. No handover took place, although the oracle's message names one.
The seed passes with the fix, and fails in the same way when only the fix is undone. The 400 seeds after it pass too.

**A reading with tests.** It found no bug. Both tests fail if the fix is undone. `followers_that_only_ever_restart_neither_renew_a_lease_nor_keep_a_leader` fails if meeting a process counts as hearing it, and also if the lease is kept across the restart.
