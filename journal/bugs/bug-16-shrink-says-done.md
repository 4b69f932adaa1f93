# Bug 16: `shrink` said "Done" while a seat was unfilled

**How it showed.** `shrink` gave a dead machine's seat to another machine, which died before it had started the replica. Run again, the command said "Done" and exited with 0 (D46, D48).

**The cause.** A second run waited for moved replicas only on machines that were up, and said nothing of the others.

**The fix.** `expand`, `shrink` and `replace` end by naming every moved seat whose machine is down, and exit with 1 if there is one. They do all their other work first, so a dead machine is still removed.

**The test** is `machines::growth::a_command_that_is_run_again_is_not_done_while_a_seat_that_it_moved_is_unfilled`.

**The cost.** The command cannot tell whether a replica had caught up before its machine went down. So it also exits with 1 for a seat that was moved and filled long ago, if that machine is down now.

**A second reading** ran the case again, and let the machine come up between the last two steps. That was [bug 82](bug-82-done-at-the-last-moment.md).
