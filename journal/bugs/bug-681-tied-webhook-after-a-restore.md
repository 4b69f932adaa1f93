# Bug 681: a webhook with a tied token could not go on after a restore

**Found by** an independent tester of the clients (a model).

**How it showed.** `webhook --wallet 2`, with a token that reads only that wallet, exited at each start after a restore: "the token is tied to certain wallets".

**Cause.** To find what it had delivered ([bug 547](bug-547-webhook-after-a-restore.md)), it asked for each shard's whole feed.

**Fix.** It names its wallet, and so asks only the shard that has that wallet today. A place on a shard that the wallet has left in a doubling is measured against that one too, since both have the same events up to the fork, and a follower never goes on from beyond the fork. Before, a webhook that had delivered nothing would have asked the wallet's former shard for its beginning, which that shard refuses.

**Test.** `test_a_token_that_is_tied_to_its_wallet_goes_on_after_a_restore`, with and without a doubling, and with a backup of the last release.

**Cost.** The search in a backup from before version 20 may wait a second for each step that finds no event of the wallet.
