# Bug 415: setting a retention ended the refunds of undated payments at once

**Found by** a model that read the documents for broken promises.

**How it showed.** A payment with the key `order` was a second old when a retention of 24 hours was set. Its refund was rejected as `payment_expired`.

**Cause.** Refunds asked whether the payment's ID could still be *decided*. Undated keys, and those from the far future, cannot from the moment that a retention is set, although the books remember them for one more retention.

**Fix.** From version 18, `Books::bars_refunds` allows them until the shard first forgets anything. The tallies of those refunds are indexed under the payment's key, and so last exactly as long.

**Cost.** `288e0d4b` would record no tally for such a refund, so the old rule holds if the retention began before the upgrade was finalized ([bug 457](bug-457-refunded-twice-across-the-upgrade.md)).

**Test.** `a_payment_with_an_undated_key_can_be_refunded_after_a_retention_is_set`, on real processes.
