# Bug 117: a report that waited for a refund was settled without evidence

**How it showed.** By reading. A leader logs how far another shard had committed whenever a frame from there makes it propose something, and that evidence later refutes a disk that has gone back.
A report that arrives while an earlier refund is uncommitted proposes nothing, and is settled when the refund commits. So a payment could be `completed` while nothing recorded the commit of its credit.
Had the payee's volumes then all gone back across a reboot, before any other frame, the payer's shard would not have told them.

**Fix.** A frame is also logged as evidence while a report from its shard waits.

**Test.** `a_report_that_waits_for_a_refund_leaves_evidence_of_its_senders_commit`, which was seen to fail without the fix. It covers the rule. The loss itself was not staged.

**Cost.** One small op for each frame that arrives while a refund is being committed.

**A second reading** followed the evidence from the queue into the log. It found that the evidence could land in a later entry than what rests on it, which is [bug 126](bug-126-credit-ahead-of-its-evidence.md).
A report that waits is settled behind its evidence, so this fix stands.
