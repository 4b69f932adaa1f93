# Bug 234: `up` stopped a moved replica before it had marked its folder

**How it showed.** `a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted` failed in one of eight runs beside six busy loops, with a process for each replica. One folder stayed for good after an ordinary move. Nothing was lost.

**Cause.** `up` had heard of the move a moment before the replica, and ended its process at once. A replica leaves its mark only when it hears of the move itself, and [without a mark](bug-205-move-deleted-lost-commits.md) the folder stays.

**Fix.** `up` has by then written the new cluster file, which the replica reads within 200 ms. So it lets that process end by itself, and signals it only after 20 s. A shared server was never signalled for a move.

**Test.** `a_replica_marks_its_folder_although_up_hears_of_the_move_first`.

**Cost.** If such a process hangs, `up` takes up the new cluster file up to 20 s later.
