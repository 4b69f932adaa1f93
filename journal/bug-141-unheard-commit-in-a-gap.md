# Bug 141: a sound replica whose last commit no peer has heard of can fall into a gap (open)

**How it showed.** A replica returns after 140 elections, saves a peer's snapshot, and loses power before it has told anybody. It misses 140 more. It then stops as `diverged`, although no disk has gone back,
and a majority that needs it would wait. It takes at least 64 leaders on each side of the snapshot. A snapshot whose fetch outlasts 64 leaders can end in a gap too.

**Cause.** This is the cost of [bounding the lineage](bug-45-lineage-grows.md). Peers keep the leaders that follow the last commit which they know a seat to have, and this seat has got further than they know.

**Why it is open.** Its peers see the same as with a replica of a lost history, and believing that one loses commits. `a_stale_replica_whose_last_commit_lies_in_a_gap_is_not_trusted` shows that case.
A fix would have a majority record each position that it offers a seat, before the seat may take it. That changes the folder's format and the protocol, and has not been built.
Without the bound this cannot happen, but the lineage then grows for as long as a seat is away.

**The way out** is to empty the replica's folder, which its peers then fill. If the third replica is away too, the shard waits for that one.

**Test.** `a_sound_replica_is_believed_although_its_peers_never_heard_that_it_had_caught_up` in `crates/consensus`, which is expected to fail.

**Another way in.** A replica whose log is damaged starts again from its snapshot. If that is old enough to lie in a gap, it stops as `diverged` too, and must be emptied. That was staged with 300 leaders and one seat away. Nothing is lost.
