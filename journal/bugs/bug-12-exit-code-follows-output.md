# Bug 12: the exit code told what became of the output, and not of the money

**How it showed.** A reverted payment exited with 0 when its standard output was a closed pipe, and a completed one with 1 when it was on a full disk (D52).
By the same cause a failed audit or `status --check` exited with 0 into a closed pipe, and `wallet close` stopped after its first wallet and exited with 0.

**The cause.** An error in printing ended the command, and a broken pipe counted as success.

**The fix.** A verdict, or a report of what was changed, is printed by `Format::report`, which cannot fail. If the output is full, the result goes to standard error, and a failure
there is ignored too. Only listings still end at a closed pipe. `token create` fails if it cannot print the token, since that exists nowhere else.

**The test** is `commands::the_exit_code_tells_the_outcome_whatever_becomes_of_the_output`. The fix costs nothing.

**A second reading** went through every place that prints, and found [bug 80](bug-80-violation-exits-0.md).
