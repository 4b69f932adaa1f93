# Bug 96: `wallet show` of a missing wallet exited with 0 into a closed pipe

**How it showed.** It was found in a second reading of bug 80. Given an open wallet and a missing one, in either order, the command exited with 0 instead of 3 if nobody read its output.

**Cause.** It stopped at the first line that it could not print, as a listing does, although its exit code is also a verdict.

**Fix.** It goes on when the pipe has closed. A full output still fails it with 1, since the balances are then lost.

**Test.** `a_missing_wallet_decides_the_exit_code_although_nobody_reads_the_others`, which was seen to fail without the fix.

**Cost.** A large range that is piped into `head` is read to its end.

**Second reading.** The code was read for a closed standard error, a full output and other commands that stop before their verdict. Warnings ignore a failed write, and `wallet open` prints only at its end. Nothing was found.
