# Bug 37: under `strict`, a power cut as a seat moved left its shard without a leader

**How it showed.** A move committed, and the old holder heard of it and left. The power failed before any other replica had saved the new cluster file, or had
logged that the entry was committed. Afterwards the others waited for a report from the old holder, which never starts again, and the new holder still took itself for a joiner.

**Cause.** A replica went by a move as soon as it had applied the entry, while another thread was still saving the file. The entry was safe in the logs, but
only an election could show that it had committed, and under `strict` that election needs every seat.

**Fix.** A replica that applies a move hands its file to the server, and goes on as before until that has been saved. So whoever hears of a move, in a file or as a generation in
consensus, hears of one that is on some disk, from which gossip spreads it after a restart. Meanwhile the replica plans no other move and lends no snapshot. It goes on
leading and applying, so a slow disk causes no election.

**Test.** The story `a_strict_shard_returns_from_a_power_cut_just_after_a_move_has_committed`. The simulator could not show this before, since it saved the file at once (bug 49).

**Cost.** A move, and the naming of a joiner, take effect two syncs later. Copies from a replica start again if it applies a move meanwhile.
If the only disk that had saved the move is also lost in the power cut, see [bug 445](bug-445-power-cut-after-a-move.md).

**A second reading.** The story fails if a replica goes by a move at once, and the reproduction with real processes passes.
It followed a kill or a power cut between the commit, the save, the answer and the next snapshot, and found nothing new.
