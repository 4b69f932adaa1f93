# Bug 390: a resend after a restore was rejected for good

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A wallet was opened or unfrozen after the backup. Its resent payment was rejected, which used up the ID.

**Cause.** The guide had only transfers sent again, and a restored cluster forgave no wrong order.

**Fix.** That of [bug 344](bug-344-recovery-uses-up-ids.md). The guide now lists every kind of request.

**Test.** `nothing_uses_up_an_id_until_the_recovery_is_ended`.
