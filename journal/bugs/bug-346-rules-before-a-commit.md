# Bug 346: holds and refunds had other rules before a commit

**Found by** an independent tester of the core (a model).

**How it showed.** On slow disks, a capture was paid 700 ms after its hold's expiry. An instant capture named an unrelated payment in `depends_on` and `caused_by`. An instant refund spent a tentative payment from its own shard.

**Cause.** The leader looked for the expiry only in the committed books, but for the money in proposed holds too. It compared a capture with the unheld balance, and concluded that it needed every uncommitted credit. It kept refunds off lots, but not off such credits.

**Fix.** A capture or a takeover waits until its hold has committed, since only that fixes the expiry. An estimate could have expired a hold early. One function now says whether a debit needs uncommitted credits. A capture never does, and an instant refund that does waits for them.

**Cost.** Either waits for one commit, and gets `funds_pending` if that takes too long.

**Tests.** The stories `a_capture_of_an_uncommitted_hold_is_judged_by_its_expiry`, `a_capture_depends_on_no_payment_to_its_wallet` and `a_refund_spends_no_pending_value_from_its_own_shard`. All fail without the fix.
