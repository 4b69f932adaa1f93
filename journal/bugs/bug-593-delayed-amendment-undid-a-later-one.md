# Bug 593: a delayed `--amend` paid a row that a later amendment had removed

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A command with `--amend` stalled on its first request. A newer file was paid meanwhile. The first command then amended that, and paid the removed row.

**Cause.** It took whichever revision it first read for the one that it was meant to replace.

**Fix.** The command notes when it began, and asks the leader how old the latest revision is (`RunAction::ReadAge`). It does not amend one that is younger than itself. Only spans of time are compared, so its machine's clock may be wrong. If the answer is too slow to tell, it asks again, and in the end refuses.

That age first came from the revision's date, so it was wrong by as much as the shard's clock had jumped since. Each replica now notes when it first had each revision, by its monotonic clock, and gives that as a lower bound. Followers note it too, or every command that had waited for an election would be refused. A server that speaks version 20 is asked even before the upgrade is finalized.

**What has no fix.** A server of `fc1cbfc0` cannot be asked, and a command that has sent nothing yet leaves no trace. To refuse every `--amend` beside such a server would stop all corrections during an upgrade. So the command refuses only if it has been held up for over 5 s, and 50 µs more for each row. A shorter delay can still undo an amendment that was begun and finished within it.

**Tests.** `an_amending_command_that_was_held_up_does_not_undo_a_later_amendment`, `nor_does_it_if_the_leaders_clock_is_set_forward`, `an_amending_command_is_not_refused_because_it_has_waited_for_an_election`, and `test_an_amendment_that_was_held_up_undoes_no_later_one_at_version_19`.

**Cost.** Two more requests for an amending command, a new request and reply, and up to 100 KiB of memory for each replica. A command is refused, and must be run again, if the run's leader has started after it.
