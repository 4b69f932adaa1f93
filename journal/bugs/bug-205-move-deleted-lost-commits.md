# Bug 205: `up` removed a moved seat's folder that held commits which its shard had lost

**How it showed.** A second reading of bugs [189](bug-189-lost-commits-erased-at-a-checkpoint.md) and [191](bug-191-move-deleted-lost-events.md) found it, then tests of one replica, and then real processes.
A replica applied the entry that named a joiner for its seat, and was paused. The override let the shard go on without its last commits, and the joiner took the seat.
The replica marked its folder as replaced, and `up` removed it. That folder was the last copy of those commits, and it had no file of lost events.

**Cause.** The mark needed only that the replica's own log had named the joiner. That does not show that the joiner has copied the same history.

**The first fix** was that a replica which has stopped as diverged leaves no mark. It stays, but it is not enough. A replica that hears of the move first never finds that it has diverged, since its peers ignore it from then on.
Nor does one know it that has restarted, or that is still replaying its log.

**Tried, and failed.** The mark was made to wait until the replica had reached the move in its own log. But a sound follower mostly hears of the move from a peer first, so ordinary moves freed no folders.
Nor would that have closed the bug, since the move's own entry may be among the lost commits.

**Fix.** A folder now goes only on proof. The mark names the last entry of the replica's log by term, index and nonce. The sweep asks the seat's holder, which agrees only if it has caught up, and has applied an entry of the same leader at that index or a later one.
It remembers the last entry that it has applied of each of 32 earlier leaders for this, because its log and its lineage forget them too soon. `up` warns of every folder that stays, and says why.

**Why that is safe.**

- A term and a nonce name one leader, and a leader only appends. So a history that has a later entry of that leader has the marked one, and all before it.
- The mark names the log's end and not its last commit, since a follower may hold an acknowledged payment without having heard that it has committed.
- The holder applies only what is on its own disk. If the shard later loses those commits, the holder's folder is kept by the same rule. It is asked only by earlier generations, so two folders never vouch for each other.
- Nothing rests on what the old replica knows of itself, so a restart or a replay makes no difference.
- A folder can hold more than its log shows. So a replica leaves no mark if it is log-only, or if its archive is ahead of its books. The sweep leaves a folder with lost events or with `aside/`.
- A replica that runs again, by an older cluster file, first removes its mark. A mark that was cut short, or that an earlier release left empty, proves nothing.

The messages that tell an operator when a moved seat's folder can be deleted now name the exception. The runbook said to copy a diverged replica's folder, but a shared server keeps the log outside that, so it now says to copy all of `server/`.

**Tests.** `a_move_leaves_the_last_copy_of_a_payment_that_the_override_gave_up` stages it with real processes in both layouts, and fails if the holder is not asked.
`nor_is_that_of_a_replica_which_hears_of_the_move_first`, which was expected to fail, now puts the question to five histories. The other rules have `nor_is_a_folder_whose_history_reaches_further_than_its_books`,
`or_files_that_were_set_aside`, `a_mark_that_was_cut_short_frees_no_folder` and `a_replaced_replica_that_runs_again_loses_its_mark`.
`a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted` shows unchanged that ordinary moves still free their folders.

**Cost.** `Serves` carries a position, which makes it protocol 15. A sound folder can stay until an operator deletes it: if its last entries never committed, or if the leader has changed and the holder has since restarted or fetched a snapshot.

**A second reading of this fix** found no way to lose a commit. With a holder that always agrees, the test of real processes fails in both layouts, and so does that of the five histories. The rest is by reading.

- The same term and index of another history bear another nonce, since each load of a replica draws its own. Only a resumed snapshot of a machine's memory repeats one, which the documents forbid.
- A holder that restarts or installs a snapshot can only forget leaders, and then refuses. After a second move the latest holder is asked, and must show the same.
- A moved process that is started again ends before it opens its folder, by the cluster file saved there, so it keeps its mark. A shared server keeps a seat's records for as long as its folder.
- `Serves` takes no token, and costs at most 33 comparisons. Without a leader's nonce, its answer says nothing of how far the log has got.
- The tests that this fix edited are as strict as before. Two only build the new request, and the sweep's test asks the function that the sweep now uses.

It did find that [a short stall left a sound folder](bug-241-short-stall-left-a-moved-folder.md), and that [other files went with a folder](bug-242-move-deleted-other-files.md).
