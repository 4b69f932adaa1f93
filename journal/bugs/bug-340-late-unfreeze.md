# Bug 340: a late unfreeze undid a later freeze

**Found by** independent testers of the core and of the clients (models).

**How it showed.** An unfreeze was sent to a machine that was cut off, and then succeeded elsewhere. A later freeze was answered. When the path healed, TCP delivered the first request, and the wallet paid out. With a raised `pending_timeout_ms`, a freeze also took effect 20 s after its 503.

**Cause.** A freeze had no key, version or deadline. Asking the leader twice protects only the path behind the gateway. A freeze that waited for dependent payments was kept by the leader however long they took.

**Fix.** From version 18 the books count each wallet's freezes and unfreezes, and a request that would change the wallet must name that count. A request for the present state always succeeds, so a resend is harmless. It is counted too, or an opposite request on its way could undo it. The clients and the command read the count first.

The leader no longer keeps a waiting freeze. It blocks the wallet's new debits for 2 s and tells the caller to ask again.

**Cost.** A freeze takes one more read, and two through a gateway. A wallet that was ever frozen keeps an entry of 24 bytes. A bare HTTP request without the count gets a 409 for every change but the first.

**Rejected.** A deadline in the request would trust the client's clock, and would still leave a window. Accepting requests that name no count would keep the bug for everybody who changes nothing.

**Across the upgrade.** A tester showed that a delay can span the moment of finalizing. Such a request names 0, so every wallet of a shard that had wallets then starts [above 0](bug-465-freeze-across-finalize.md). Our first fix did that only for frozen wallets, which let a late freeze through.
No smaller set of the old wallets will do, because an unfreeze that changed nothing has left no trace. Newer wallets are included because a wallet has no spare bit. So an upgraded cluster refuses even a first freeze that names no count, with an error that says what to send.

**Before that moment** there is [no fix](../no-fix.md#until-version-18-is-finalized).

**Tests.** `an_unfreeze_from_before_the_upgrade_undoes_no_freeze_after_it` and `a_freeze_from_before_the_upgrade_undoes_no_unfreeze` in `crates/shard/src/leader/tests.rs`, `a_delayed_freeze_or_unfreeze_does_not_undo_a_later_request` in `crates/cli/tests/cluster/http/holds.rs`, and `a_freeze_that_was_given_up_is_never_proposed` in `crates/speculation/tests/receipts.rs`.

**A copy stopped a later freeze.** An independent tester of the core (a model) sent a copy of an answered unfreeze while a later freeze waited for a dependent payment. The copy was counted, so the freeze got `conflict`.
A request for the present state that names an old count is now answered without being counted: whatever raised the count has already stopped all that was sent before its read. One that names 0 may be new and have left the count out, so it is still counted, but it waits while a freeze does.
The test is `test_a_copy_of_an_old_unfreeze_does_not_stop_a_later_freeze` in `tests/test_freezes.py`.
