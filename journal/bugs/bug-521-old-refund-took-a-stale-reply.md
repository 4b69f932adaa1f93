# Bug 521: the refund of an old key took a stale reply

**Found by** the simulator, in 2 of 1,500 seeds of `--shelf`, once those had more refunds.

**How it showed.** A refund named a payment that had not been made, and was rejected. The payment was then made. For a few seconds further refunds were rejected for good as `unknown_payment`.

**Cause.** The key was behind the horizon of the refunding shard, which then took any reply that it had, since such an ID can no longer be decided. But the paying shard has a horizon of its own, which waits while its history cannot be stored.

**Fix.** A reply that the payment is unknown counts only if it was asked for after the refund first arrived. Such a refund is told to ask again, so the leader remembers that time. To let it wait in line, as a recent one does, would have delayed the wallet's other payments by a read of the store.

**Test.** `test_the_status_warns_if_only_the_history_cannot_be_written`.
