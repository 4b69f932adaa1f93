# Bug 446: a wallet with thousands of stale lots stalled its shard

**Found by** an independent reader (a model), and shown when that suspicion was examined.

**How it showed.** With the default settings, a shard acknowledged 20,000 instant payments to one wallet just as its followers were paused. That wallet, on a healthy shard, then sent a batch of 10,000 instant payments. A bystander's payment there took 0.50 and 0.74 s in two runs, and in one the shard lost its leader. With two lots it took 0.03 s.

**Cause.** Each instant payment looked at every lot of its wallet, in search of one that was still fresh and whose shard was linked. Lots go stale after 250 ms but stay for 5 s, so the leader made up to 200 million look-ups, and sent its heartbeats late.

**Fix.** A wallet's lots are ordered by source and then by age. One search passes over all of a source's stale lots, and another over a source that is not linked. In three runs the bystander then waited at most 0.03 s, and there was no election.

**Cost.** A wallet with something under way takes 16 more bytes at its leader, and so does each lot. A lot that is shown again is now spent after those that stayed.

**Looked for elsewhere.** A payment also walks over the fresh lots that it needs, and over its wallet's uncommitted credits. The cap on age ends both after 250 ms. With batches of 10,000 aimed at each, the bystander waited at most 0.05 s.

**Tests.** `lots_that_cannot_be_spent_do_not_slow_their_wallets_payments` fails without the fix.
