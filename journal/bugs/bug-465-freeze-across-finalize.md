# Bug 465: a freeze that spanned finalizing got a conflict

**Found by** an independent tester of the clients (a model).

**How it showed.** A freeze that was under way during `upgrade finalize` failed with `conflict`, although nobody else had touched the wallet.

**Cause.** The upgrade raised every `freeze_version` from 0 to 1, for [bug 340](bug-340-late-unfreeze.md). A client that had read 0 could not tell that from another caller's request.

**Fix.** The upgrade raises it to 1,000,000,000. A call that is still waiting asks once more with that number, if it read 0 and the opposite state, and none of its sendings can have taken effect. A gateway says the last with `"effect": "none"`. Any request that was counted meanwhile still makes it a conflict. The leader's rule is the same, so a late request is refused as before.

**Rejected.** Asking again with 1 would override another caller's first unfreeze in a new cluster. Asking again after a lost answer could freeze twice, around an unfreeze of version 17.

**Closings** have no such gap. The clients do not read `close_version`, but take it from the first refusal.

**Tests.** `a_freeze_outlives_the_upgrade_unless_it_could_undo_an_unfreeze` in `crates/client/tests/sockets.rs`, its twin in `clients/typescript/test/network.test.ts`, and `test_a_freeze_spans_the_upgrade` in `tests/test_freezes.py`.
