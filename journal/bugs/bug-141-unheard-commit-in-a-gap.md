# Bug 141: a sound replica whose last commit no peer had heard of fell into a gap

**How it showed.** A replica returned after 140 elections, saved a peer's snapshot, and lost power before it had told anybody. It missed 140 more. It then stopped as `diverged`, although no disk had gone back,
and a majority that needed it would have waited. A snapshot whose fetch outlasted 64 leaders could end in a gap too. So could a replica that lost its log, and started again from an old snapshot. No release had this bug.

**Cause.** It came from [the bound on the lineage](bug-45-lineage-grows.md). Peers kept the leaders that follow the last commit which they knew a seat to have, and this seat was somewhere else.

**What would not do.** Its peers see the same as with a replica of a lost history, and believing that one loses commits. `a_stale_replica_whose_last_commit_lies_in_a_gap_is_not_trusted` shows that case.
A majority could record each position that it offers a seat, before the seat may take it. That changes the folder's format and the protocol, and does not help the replica that has lost its log.

**Fix.** The bound is undone, so a lineage has no gaps. The code that keeps and compares lineages is that of the last release again, and no format changes.

**Tests.** `a_sound_replica_is_believed_although_its_peers_never_heard_that_it_had_caught_up` and `a_replica_that_has_lost_its_log_goes_on_from_a_snapshot_of_many_elections_ago` in `crates/consensus`. Both fail with the bound.

**Cost.** The lineage again grows by 17 bytes for each election while a seat is away, so that part of bug 45 was open again, until [another bound](bug-45-lineage-grows.md#the-fix).
A folder that an unreleased build wrote with a gap in it must be emptied, since the marker would now be read as a leader.

**A second reading** found `lineage.rs` identical to that of the last release, and no code of bugs 129 and 132 left. The tests that changed with the undoing demand more than before, but for the one that shows bug 45 again.
