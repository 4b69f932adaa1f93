# Holds and freezing

A marketplace could not secure an order's money. With a shared escrow wallet, one customer's order was paid from another's authorisation. Nor could a fraudster be stopped.

## What was chosen

| question | choice | instead of, which was not built |
|---|---|---|
| What is an authorisation? | A `Transfer` with no postings. Keys, references, waiting, declines, retention and lookups needed no new rule | An op and a request of its own, which would say each of those twice |
| How is an ended hold found? | Its end takes the archive's mark for a refund, which a hold cannot have | A new mark, or keeping ended holds in memory |
| Where is the held sum? | Beside the wallets. A wallet has one flag in its padding, and six bytes are left there for an asset | Eight more bytes for every wallet |
| When is released money free? | Once the release is proposed, as a credit is. It shows as `held` until the commit | A credit in the overlay, which would show the same money as final and as pending |
| What if a hold is due, and its expiry is still queued? | A capture proposes that expiry first, and is rejected | Letting it through, so that a backlog would lengthen holds |
| Who may freeze? | `admin`. The request is asked twice, as a setting is, so a stray one undoes no later one | `transfer`, which would let the payments service unfreeze a fraudster |

Op 20 and event 4 had been kept for a request's token. Keeping them would have needed a placeholder in every match, and any later number does as well.

## Wrong guesses

- A freeze was first an event outside its wallet's chain. A wallet's feed skips ahead while that chain stands still, so it missed freezes. The oracle found that in 23 of 40 seeds with `--streams`, and in none of 240 without.
- The walk over due holds could pass one for good, which is [bug 325](bugs/bug-325-hold-behind-the-expiry-cursor.md).
- Persistent trees were thought to make a frozen copy free. Making it is, but its last owner frees every node that has been written since.

## A million holds

`cargo run --release -p tollgate-client --example holds URL 1000000 SECONDS` ran against `tollgate dev --shards 1 --replicas 1`, with its data in memory. The server and the client shared two cores of a busy virtual machine.
It has 500,000 wallets, one of which has a fifth of the holds, and all holds expire at one moment. Snapshots fall as usual, also during the expiry. Beside each phase, one safe payment follows the other.

The first design had [three B-trees](patches/holds-in-b-trees.patch). Their walks led the profile, since each level misses the cache. The second finds holds and sums in hash tries, and frees a large copy on another thread.
Each cell has the phase's length in seconds, and then the slowest of those payments in ms.

| design | 500,000 plain payments | 1,000,000 authorisations | a checkpoint | 500,000 captures | 1,000,000 expiries |
|---|---|---|---|---|---|
| B-trees | 1.3; 6 | 8.3; 10 | 0.5; 5 | 5.3; 9 | 18.6; 79 |
| B-trees | 1.5; 8 | 14.3; 12 | 0.7; 5 | 8.5; 15 | 18.5; 72 |
| B-trees | 1.7; 8 | 14.0; 20 | 0.8; 1 | 10.7; 92 | 19.2; 78 |
| B-trees | 3.5; 13 | 27.9; 61 | 1.3; 4 | 17.0; 140 | 23.1; 90 |
| tries | 1.9; 13 | 10.6; 16 | 0.4; 4 | 7.1; 21 | 20.3; 84 |
| tries | 2.0; 14 | 9.9; 15 | 1.0; 6 | 10.2; 47 | 27.6; 55 |
| tries | 2.4; 30 | 15.3; 19 | 1.0; 8 | 10.0; 33 | 21.6; 37 |
| tries | 2.8; 13 | 13.7; 14 | 0.7; 5 | 7.6; 19 | 18.6; 49 |

The first column shows how much the machine's speed varied, so only ratios to it mean much. An authorisation took 3.3 to 4.7 times as long as a plain payment with B-trees, and 2.4 to 3.2 times with tries.
During the expiry, 99% of payments took under 7 ms in every run. A million holds took 240 to 310 MiB, and up to 560 while a copy was frozen.

These runs were not cleanly alternated, and the two changes were not timed apart. Ten more runs, of both designs, did not finish while the host took up to a fifth of the processors' time.
In nine the holds' moment of expiry came before the captures were done, and in one the funding was refused as overloaded.

**The slowest payments are not fully explained.** A process that only slept on the same cores was late by up to 70 ms at other times, but by under 30 ms during the last run's 49.
A profile of the second run with tries showed about 20 ms in which the allocator took back what the other thread had freed.

An authorisation needs about three places in memory, or 0.5 µs here, and adds several µs. Flat tables with prefetching, as the wallets have, would come nearer. They would need deletion and an order of expiry.
Several replicas, a real disk, and a restart with a million holds were not measured.

## The plain payment

Under cachegrind, `cost 2000` in the ledger's examples ran 4,798 million instructions before holds, and 4,905 million with the first design. That is 83 more for each payment, or 2.2% of the books' work.
The leader's share, and a payment from a wallet that has holds, were not measured.

## Planted bugs

| bug | first caught by |
|---|---|
| `captures-see-only-books` | seed 0 |
| `every-capture-keeps` | seed 0 |
| `holds-expire-early` | seed 3 |
| `freeze-without-draining` | seed 15, and a story |
| `hold-read-without-index` | a story. 400 seeds missed it |

The black-box checker records no hold's end, so it excuses a decline by every hold that its wallet had begun. The oracle's model is exact.
Only the simulator may be built with planted bugs, so the probe from outside doctors its own record instead.

## Flat tables, which lost

We took an authorisation's cost for the tries' misses of the cache, and built [flat tables](patches/holds-in-flat-tables.patch) that keep their changes beside a frozen copy, as the wallets do. They were the product's for half an hour.
The table has the books alone, with a million holds, in µs of CPU for an op. There were four runs in turns on a busy machine, where a payment took 0.08 to 0.2 µs.

| design | an authorisation | a capture | an expiry | MiB for the holds, straight after the last |
|---|---|---|---|---|
| **tries** | 2.8, 3.0, 2.7, 1.7 | 4.7, 4.2, 3.8, 2.6 | 4.2, 3.6, 3.3, 2.3 | 238 to 246 |
| flat tables | 3.4, 3.1, 3.0, 3.0 | 2.7, 2.8, 2.3, 2.5 | 2.9, 3.7, 2.3, 3.3 | 343 to 367, and later 300 |
| flat tables, with a block's lookups made ahead | 3.2, 2.5, 2.9, 1.6 | 2.2, 2.4, 2.2, 1.4 | 2.8, 3.6, 3.3, 1.9 | 335 to 368, and later 300 |

On a server, a million authorisations took 5.5, 5.6 and 6.2 s of CPU with tries, and 5.8, 6.2 and 6.5 s with flat tables. Half a million captures took 4.4, 5.2 and 4.5 s against 3.0, 5.2 and 5.2 s.
So the tries stay, being smaller and less code. **An authorisation still costs a server two to three payments while a shard fills up to a million holds.**

The standard table cannot be prefetched, and its lookups led the profile as the tries' had. A table of our own with linear probing could be, and was not built.

## A million holds on three replicas

One run of the same example had three replicas, each a process, on two busy cores with their client. Each grew by 240 to 280 MiB for the holds.
With all of them open, the leader was killed and started again, and a payment completed 0.05 s after the kill. All then expired in 32 s, and the audit balanced. The slowest payment beside any phase took 57 ms.
