# Bug 205: `up` removes a moved seat's folder that holds commits which its shard has lost

This bug is partly fixed, and is still open.

**How it showed.** A second reading of bugs [189](bug-189-lost-commits-erased-at-a-checkpoint.md) and [191](bug-191-move-deleted-lost-events.md) found it, and then tests of one replica. It has not been staged with real processes.
A replica applies the entry that names a joiner for its seat, and is paused. The override lets the shard go on without its last commits, and the joiner takes the seat.
The replica marks its folder as replaced, and `up` removes it. That folder was the last copy of those commits, and it has no file of lost events.

**Cause.** The mark needs only that the replica's own log named the joiner. That does not show that the joiner has copied the same history.

**Fix so far.** A replica that has stopped as diverged leaves no mark. `nor_is_its_folder_removed_when_its_seat_moves` fails without that.
A second reading found a gap in it. A message of consensus that names the seat's new holder turns a diverged replica into a replaced one, and the cluster file then found no sign of the divergence.
The replica now looks before each such message too. `nor_if_consensus_tells_it_of_the_move_before_the_cluster_file_does` fails without that.

**What is open.** A replica that hears of the move first never finds that it has diverged, since its peers ignore it from then on. `nor_is_that_of_a_replica_which_hears_of_the_move_first` is expected to fail.

**Tried, and failed.** The mark was made to wait until the replica had reached the move in its own log (`has_reached_own_move`). But a sound follower mostly hears of the move from a peer first.
With real processes, `a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted` then failed in both layouts: of the three folders that its first machine should lose, three stayed in one layout and two in the other.
Nor would it close the bug, since the move's own entry may be among the lost commits, and the shard may then make the same move again.

**Fix left to try.** The mark could name the replica's last commit, and the sweep could ask the new holder whether its history has that.
The holder must show that it has the commit, and `Consensus::contradicts` is not enough for that: the lineage is trimmed, and an entry from before its beginning passes if its term is low enough.

**Cost.** The folder of a diverged replica stays until an operator deletes it.

**Third reading.** Consensus hears of a later holder only through a message or the cluster file, and the replica looks before both. Two narrow ways remain, which were read and not staged.
A replica that restarts forgets that it had diverged, and is then in the open case. And one that diverges and is replaced while it still replays its log may apply the joiner's order afterwards, and so leave the mark.
