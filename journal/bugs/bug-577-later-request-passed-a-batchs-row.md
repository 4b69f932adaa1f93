# Bug 577: a later request passed a batch's waiting row

**Found by** an independent tester of the core (a model).

**How it showed.** A shop had 50. A batch paid it 50, and then paid 100 from it. While that row waited, another request paid 50 from the shop, and the row was rejected for good. A later void passed a waiting capture in the same way.

**Cause.** A row whose [trial](bug-470-funded-chain-rejected.md) had failed waited in the gateway, with no place in its wallet's line. The fix of [bug 532](bug-532-later-row-took-a-waiting-rows-money.md) had already let the tester's capture through, but not a second capture of one hold, or one behind a sweep.

**Fix.** A failed trial leaves a kept place, which the row's next sending takes up. A row that cannot be tried yet asks for the place alone. The gateway withdraws the places when it gives the rows up, and otherwise they end after 5 s.

A row with a place would overtake an earlier one without, which would bring bug 532 back. So each trial names the one before it, and gets a place only if that chain is unbroken. A chain's places end together.

| what we considered | why not |
|---|---|
| Let the rows wait in the shard | The sum that a trial leaves for earlier rows would be counted twice for as long as it waited |
| One claim for all of a payer's rows | Each row's last sending would have to name the claim, and a leader of `fc1cbfc0` would refuse that |
| Keep a place for `funds_wait_ms` only | A row could lose its money and be rejected without ever getting a 429 |
| No withdrawal | A batch that is resent during an outage would block its payers' other payments throughout |

**Tests.** Two in `http/chains.rs` among the cluster tests, and three stories in `undecided_funding.rs`.

**Cost.** A leader's budgets grow by 24 MiB, so on a shared server each shrinks by 6%. Batches that compete for the same nearly empty wallets now wait for each other, and may do so in a circle until one gets `funds_pending`. A batch that is put off repays later what its rows took early, so more of the others' rows are short.

One run each, in debug builds on four cores of a busy machine, with four shards and a round trip of 10 ms. Each caller's rows are funded if it has its share of the wallets to itself.

| load | before | after |
|---|---|---|
| 10,000 rows among 20 rich wallets, three runs | 0.20 to 0.22 s | 0.18 to 0.23 s |
| The same, with 350 in each | 0.95 s | 1.04 s |
| 2,000 rows, with 50 in each | 1.06 s | 1.05 s |
| 8 callers, 5 batches of 200 each, 10 wallets of 800 | 0.56 s | 0.48 s |
| 8 callers, 3 batches of 200 each, wallets of 24 | 1.3 s, none rejected | 2.8 s, 42 sendings, 5 rejected |
| 4 callers, 2 batches of 1,000 each, wallets of 20 | 2.8 s, 8 rejected | 10.5 s, 35 sendings, 493 rejected, and 350 undecided after 8 sendings of a batch |

**What remains.** Places are in the leader's memory, as all places are. A gateway of `fc1cbfc0` does not withdraw them, so its rows [get none](bug-613-old-gateways-batch-blocked-its-payer.md).

**Not a bug.** Two testers saw an earlier sweep or overdraft take a later row's funding, so that its payer's later row was rejected. That money was counted, and an *earlier* payment of the wallet spent it, as it would with separate requests. P8 forbids that only to later ones. The manual now says so.
