# Bug 593: a delayed `--amend` paid a row that a later amendment had removed

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A command with `--amend` stalled on its first request. A newer file was paid meanwhile. The first command then amended that, and paid the removed row.

**Cause.** It took whichever revision it first read for the one that it was meant to replace.

**Fix.** The command notes when it began, and asks the leader how old the latest revision is (`RunAction::ReadAge`). It does not amend one that is younger than itself. Only spans of time are compared, so its machine's clock may be wrong. If the answer is too slow to tell, it asks again, and in the end refuses.

**Still open.** A server of version 19 cannot be asked, so this waits for version 20. And the age is wrong by as much as the shard's clock has jumped since the revision, as after a failover to a leader whose clock differs.

**Test.** `an_amending_command_that_was_held_up_does_not_undo_a_later_amendment`.

**Cost.** Two more requests for an amending command, and a new request and reply in version 20.
