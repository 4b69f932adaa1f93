# Bug 541: `recover` lost recorded payments for good

**Found by** independent testers of backup and recovery (models).

**How it showed.** With every event given, completed payments were refused however often the command was run: after a doubling whose halves' clocks differed by 3 ms, after a first run that had advised `--past-gaps`, and after a run with a gap. A refund that came in a second run was taken off its payment twice.

**Cause.** The command ordered debits by clocks and by kind, set misfits aside, and went on. A later debit then took the money or the overdraft that an earlier one needed.

**Fix.** [An ordinary run applies a prefix of each lost shard's events](../recovery-prefix.md), and only one last run passes what is missing. The logic moved to `crates/recovery`.

**Tests.** `crates/recovery/tests/histories`, and `test_the_last_run_lends_what_a_gap_has_lost_and_takes_no_other_input`.

**Cost.** Four new steps in `Op::Recover`, at version 20. Input that ends raggedly needs `--past-gaps`, which can be used with one input only.
