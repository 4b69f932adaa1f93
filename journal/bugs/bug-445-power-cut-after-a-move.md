# Bug 445: after a power cut, a shard waited for a replica whose seat had moved

**Found by** an independent reader of the manual (a model). It is what [bug 37](bug-37-move-before-save.md) had left.

**How it showed.** A seat of a shard of five moved, on shared servers. The leader and the old holder saved the new cluster file, and the power failed before anybody else had. The leader's disk was lost. All six machines started again, and the shard waited for the old replica for good.

**Cause.** The other three had the move in their logs, but only an election could show that it had committed, and that needed the old holder. Its machine had no seat left, so only its gateway knew. A gateway's word only leads `up` to the new holder, which did not run, since it had not heard either.

**Fix.** If the new holder does not answer, `up` shows its servers the seal all the same, as a rumour. A seal leaves the logs only once its move has committed. So a replica without a leader believes the rumour if its own log has a move with that seal.

The seal alone would not do. It does not cover the port, so a gateway could choose that. The replica takes everything from its log instead.

**Cost.** It takes a few seconds, since `up` asks one gateway a second. It needs `up` on the machines, and the old holder's gateway.

**Tests.** `a_rumour_of_a_move_counts_only_if_the_log_has_that_move` in `replica`, and `a_new_holder_that_does_not_answer_is_shown_as_a_rumour` in `local`. The case on real processes needs a library that kills them as they save the file, so it is not in the suite. With the fix, that cluster was healthy after 3.6 and 5.6 s.
