# Bug 566: some advice is wrong, or too drastic (open)

**Found by** an independent tester (a model).

**How it shows.**

- `lost` is offered for a machine that is running and still loading its wallets.
- `trust-disk` is offered where `lost` is enough.
- After `lost`, the status says to start that machine, and not to replace it.
- A full disk shows as "does not answer".
- A `reshard` that lacks memory does not say to `expand` first.
- The runbook's way to stop money leaves out `redeem` tokens.

**Cause.** Most of this advice goes by whether a replica answers, as in `crates/local/src/outage.rs`. One that is loading, has a full disk or was declared lost is as silent as one that has crashed.

**Test.** `test_the_status_advises_replacing_a_machine_that_was_declared_lost` in `tests/test_open_bugs.py`, an expected failure. The other cases have none yet.
