# Bug 80: a violation exited with 0 into a closed pipe

**How it showed.** `tollgate check` of a history with a violation exited with 0 if nobody read its output, and `bench` and `drill` print the same way.
On a full disk `init`, `certify`, `restore`, `vouch`, `trust-disk` and the commands that move seats panicked at their first line, before or after their work.

**The cause** is that of [bug 12](bug-12-exit-code-follows-output.md), whose fix missed these commands.

**The fix.** They print in a way that cannot fail, and turn to standard error if the output is full.

**The test** is `a_violation_and_a_change_keep_their_exit_codes_whatever_becomes_of_the_output`, which failed without the fix. The fix costs nothing.

**A second reading.** It looked at each command that still stops at a closed pipe. Only `wallet show` also gives a verdict, which is [bug 96](bug-96-missing-wallet-into-a-closed-pipe.md).
Eighteen command lines were later run against a real cluster with their output full, closed, and in a closed pipe. Each kept its verdict, and only those whose result was lost with the output exited with 1.
