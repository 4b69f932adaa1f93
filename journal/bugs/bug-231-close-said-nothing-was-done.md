# Bug 231: `wallet close` exited with 5 after it had closed wallets

**How it showed.** It was found by reading, and then staged. The command closed its first wallet for good, and the shard of the second was overloaded. It exited with 5, which promises that nothing was done (D52).

**Cause.** The exit code went by the last request alone.

**Fix.** The command waits out an overloaded shard, as `wallet open`, `set` and `token` do. If the time runs out it exits with 4, and running it again is harmless. No other refusal of a closing leads to 5.

**Test.** `a_command_that_has_closed_a_wallet_does_not_exit_as_if_nothing_was_done`, which failed without the fix.

**Cost.** On an overloaded shard the command takes up to 10 s to fail.

**A second reading** found no fault, and saw the test fail without the fix. By reading, every passing refusal that a closing can get is now tried again, and a timeout or an unreachable shard never exits with 5.
