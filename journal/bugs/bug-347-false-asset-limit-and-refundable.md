# Bug 347: redeemed assets counted as issued, and a returned refund stayed counted

**Found by** an independent tester of the core (a model).

**How it showed.** A shard that had redeemed 256 assets of other shards rejected its own first issue with `asset_limit`. A refund of 60 of 100 came back from a closed wallet, and the last `counted` event still said that 40 were refundable.

**Cause.** The limit counted every entry in the shard's net issues, negative ones too. Nothing followed a refund's tally when it came back.

**Fix.** Only positive entries count. From version 18, a refund that comes back has a second `counted` event, with 0. It has no number and is not indexed, because the books cannot look up how many refunds there were. Later refunds are rejected as `payee_closed` before any tally is read.

**Tests.** `an_asset_that_was_only_redeemed_here_takes_no_place`. The simulator's oracle checks the event after each refund that comes back, as in the story `a_refund_to_a_wallet_that_closes_comes_back_and_no_other_can_follow`.
