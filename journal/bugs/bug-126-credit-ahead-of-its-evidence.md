# Bug 126: a credit could commit ahead of the evidence of its debit

**How it showed.** It was found in a second reading of [bug 117](bug-117-settled-without-evidence.md). A leader queued the evidence of a peer's commit behind the ops that the peer's frame had caused.
An entry holds at most 512 ops, so the credits could be in one entry and the evidence in the next. If the leader failed between the two, its shard kept credits whose debits it could not speak for.
Had the payer's volumes then gone back across a reboot, the payer's shard would have been told an older position, and gone on without the debits.

**Fix.** The evidence goes ahead of the frame's other ops.

**Test.** `no_credit_commits_ahead_of_the_evidence_of_its_debit`, which was seen to fail without the fix. It checks the books after each op of a frame of 1,000 receipts. The loss itself was not staged.

**Cost.** None.

**Second reading.** It was read for a frame whose ops are split among entries, and for a leader that fails between them. The evidence is always in the first, and nothing was found.
