# Bug 390: a resend after a restore was rejected for good

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A wallet was opened or unfrozen after the backup. Its resent payment was rejected, which used up the ID.

**Cause.** The guide had only transfers sent again, and a restored cluster forgave no wrong order.

**Fix.** That of [bug 344](bug-344-recovery-uses-up-ids.md). The guide now lists every kind of request.

That left a payment to another shard, and any leg, which were refunded for good. So during a recovery the payer's leader now asks each payee's shard whether the wallet has been opened, before it debits anything.

**Cost.** Until the recovery is ended, a payment to another shard can take one more round trip, and gets `funds_pending` while that shard is down.

**A tester of that fix** (a model) found that a partly refunded split could no longer be recovered. The guide had its returned leg left out, which gave the later legs other IDs, and so their refunds failed for good.
The cluster cannot tell such a split from one that is sent before its payee's opening, and either guess can use up an ID wrongly. So it still refuses, until the operator says which it is with the override `return_legs`. That costs two commands for each such split.

**Tests.** `nothing_uses_up_an_id_until_the_recovery_is_ended`, and the three after it.
