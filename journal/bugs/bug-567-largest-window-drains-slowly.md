# Bug 567: escrow takes 17 s to resolve with the largest `window` (open)

**Found by** an independent tester (a model).

**How it shows.** With 144 shards and `window` at 100,000, a machine is away while all other shards fill their windows towards one of its shards. After its return, the escrow takes 17 s to resolve, where P10 promises 10 s.

**Cause.** One thread must credit all 9.6 million receipts. The limit on `window` does not depend on the number of shards.

**Test.** It has none yet. It needs about 6 GiB, and its result depends on the machine's speed.
