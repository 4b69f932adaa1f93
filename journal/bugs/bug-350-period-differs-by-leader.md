# Bug 350: a complete period differed from leader to leader

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The clocks stepped back under `d3b4137`. After the upgrade, one complete period had 0 events under one leader and 51 under another.

**Cause.** Periods go by the books' record of steps back. A replica that replayed the old log noted this one, and a replica with a later snapshot did not. The digest left the record out.

**Fix.** As it activates version 18, the leader puts its own record in the log, and every replica takes it. From then on the digest covers it.

Ignoring the old release's steps would need no new op, but nothing says which release wrote an entry. Clearing every record would change periods that all replicas agree on.

**Cost.** Replicas that disagree go on doing so until the upgrade is finalized, and some of them then change their answer once.

**Why nothing can be done before that.** Until then any machine may run `288e0d4b`, which answers by its own record and has no op that changes it. Two such replicas can already disagree, so whatever this release answers contradicts one of them. Once no machine runs it or needs to go back, finalizing is the fix. So the time before it counts among the [cases that no design can fix](../no-fix.md#clocks).

**Test.** `replicas_that_differ_on_a_step_back_agree_from_version_18` in `ledger`.
