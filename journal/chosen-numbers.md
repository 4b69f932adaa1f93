# Callers choose the numbers

**The problem.** The books are 1,024 pages of wallets, and a page travels in one frame. A wallet's page followed from Fibonacci hashing, which
anybody can invert. An attack from outside opened 2.8 million wallets that all fell in one page, with nothing but a `transfer` token. The page outgrew a frame, and
since wallets are never removed, backups, exports and the repair of a replica failed for good. The same token could open wallets without end: 200 requests
opened 20 million, and took each replica to between 1.5 and 1.8 GiB.

## Which page

| option | for | against |
|---|---|---|
| Cut pages by size, and keep the hash | No page is large | One bucket still holds everything, and is grown and copied in one step |
| A random seed in each process | Simplest | A replica that catches up may take pages from several peers, so all must agree on them |
| SipHash, keyed by the shard's secret | A standard for this purpose | It would run several times for each transfer. We did not measure it |
| **XXH3, seeded from the shard's secret** | A few multiplications, already a dependency, and the same in every release | It is not a cryptographic hash |

XXH3 is enough here because its output is never shown to anyone but an administrator, who can read the secret anyway, and because the attack needs
millions of collisions and not one. The secret is in the books from their first entry, so replicas and restored clusters agree.

## How many wallets

`wallets_max` is 5 million a shard by default: eight times the target's share, and five times the benchmarks of one shard. The leader decides, counting the wallets
that it has proposed and not yet committed, and the log holds only what it admitted. A rule in the books would have needed the limit to be in the books as well,
or replicas with different settings would diverge. Opening a wallet that exists always succeeds, so a retry is never refused for the wallets that it opened itself.
The same 200 requests now stop at the limit, with 300 to 380 MiB.

## What else a caller could make large

| what | found | now |
|---|---|---|
| The first page held all of escrow | 1.7 MB for 20,000 receipts with long keys, and without a bound that a frame could be sure to hold | Receipts are spread over all pages |
| The first frame of a link | 56 MB under the widest settings, where a frame could have 32 MiB | A frame may have 64 MiB, and a test holds the two together |
| Opening a few thousand wallets while the books were frozen | It copied every bucket in one step. With 4.9 million wallets, turns took up to 211 and 343 ms in two runs, and the leader 1.2 to 1.4 GiB | New wallets wait beside their bucket, and buckets are copied and grown at different sizes: up to 32 to 38 ms in three runs, and 730 to 830 MiB |
| The client's table of recent payees | An unkeyed hash, so a caller could displace another's hint | Seeded at random |

Those runs had a checkpoint every second, on a machine with twice as much work as cores. The tables within a bucket, the archive's batches and its filters in memory were already seeded at random.
The storage engine's own filters are not, but a false match there costs one read, which any old key costs too.

**A wrong guess.** We took the order of wallets within a page to be harmless. With the old hash the simulator's few wallets never shared a page. With the new one they
sometimes did, in the order of a randomly seeded table, and a seed no longer repeated its run. Pages now list their wallets in order.

## What it taught

Every test and benchmark opened wallets 1, 2, 3 and so on, which is the best case for Fibonacci hashing, and opened them before the load began. The inner table was seeded
against hostile numbers, with a comment that said so, and the outer hash a file away was not. For anything that a caller chooses, ask what the worst choice does, and
test that choice. And an even spread has a cost of its own: whatever falls due in one bucket falls due in all of them at once.
