# Bug 129: a sound replica fell into a gap of the lineage

**How it showed.** A second reading of [the bound on the lineage](bug-45-lineage-grows.md) staged this in a shard of five. One seat stays away, a second stops just after a change of leader, and 140 leaders come before and after that.
Its peers then ignored the second replica's reports, so a good majority that needed it never elected. Once three peers had reported, it would have stopped as `diverged`.

**Cause.** The peers keep the leaders from the last commit that they have seen a seat sync. But a disk learns of a commit only with a later write. So the replica came back with an earlier commit of an earlier leader, which lay in the gap before those.

**Fix.** A replica whose last commit lies in a peer's gap looks in its own log for the first entry of a later leader that the peer remembers. That entry is committed, and two logs that share a position share all before it. So the replica goes on from that commit, which the peer can check.
A replica with another history holds no such entry, and is doubted as before. It costs nothing, and no format changes.

**Test.** `a_sound_replica_is_believed_although_its_disk_does_not_know_its_last_commit` in `crates/consensus` stops the replica at 20 moments, and fails without the fix.

**Since then** the bound has been undone because of [bug 141](bug-141-unheard-commit-in-a-gap.md), and this fix with it, for a lineage has no gaps any more. The test stays, and passes.
