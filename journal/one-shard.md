# What one shard can do, and what happens beyond that

**The problem.** One shard at the safe tier should do twice what TigerBeetle does. It topped out at 250,000 to
300,000/s, with the leader's one thread fully busy. Offered three times that, it delivered half as much, and
offered more still, nothing within a client's deadline. Our own aim for this work was 550,000/s, which was missed.

## Results

One shard of five, a million wallets, the safe tier, on 32 AMD EPYC cores that ran nothing else. Goodput a second,
in runs of 2 to 4 s. All runs are shown. *Before* is `27afb72`.

| offered | before | after | after is |
|---|---|---|---|
| 400,000 | 232,000, 245,000, 255,000 | 373,000, 359,000, 385,000 | `0f2b8aa` |
| 500,000 | | 440,000, 413,000, 426,000 | `cb06ee3`, compiled as today |
| 1,500,000 | at 1,800,000: 0, 0, 0 | 382,000, 372,000, 378,000 | the same |
| 380,000, with TLS | 153,000, 200,000, 239,000 | 331,000, 369,000, 370,000 | `7ae0fd5` |
| 300,000, random keys | 84,000, 89,000, 85,000 | 297,000, 292,000, 298,000 | `7ae0fd5` |

At three and a half times its limit a shard now delivers 87 to 90% of its best, and p99 is 260 to 340 ms. The leader's thread is
still the limit, at 2.3 µs a transfer. A follower's is 45% busy, and so is each of the load generator's.

## Why: waiting for memory

The profile looked flat, but most of its peaks were one thing. On our virtual machines a read at a random place in 64 MiB
takes 245 ns if the next depends on it, and 15 ns if it does not. Even the seventh that `memcpy` seemed to take was mostly a wait:
it reads bytes that were just stored, and those queue behind a store that missed the cache.

The first attempt, `140c19a`, looked each batch's wallets up beforehand and gained nothing (248,000 to 349,000/s before,
284,000 to 310,000 after). A lookup in the standard table is two waits in a row with a branch between them, so few
of them overlapped, and a batch of thousands is larger than the cache that it was meant to fill.

## Kept

The times are of one replica without sockets, on a busy Intel machine, and good to a quarter at best. Shares of a
profile were steadier.

| change | what it gave |
|---|---|
| Wallets and the archive's newest keys in flat tables, whose places for 64 transfers are computed first and then read in one short loop. Purses and the desk packed together, with no allocation. Integers encoded without `memcpy` | together, 2.7-2.9 µs a transfer to 1.7-2.1 |
| 512 transfers a turn instead of 4,096, so that what is under way fits in the cache | 2.3 µs to 1.7 |
| Clearing the archive's buffers just ahead of the writer. Letting go of a lock waits for every store before it | appending fell from 12% of the profile to 6% |
| Bloom filters over the last three to four million keys, 8 MiB, filled by the archive's own thread | with the first row, random keys 7.9-11.5 µs to 2.3-4.8; keys like `t123` 3.8-6.6 to 1.9-2.3; UUIDv7 up to a second late 5.8-9.2 to 2.0-2.9 |
| One unit of code generation for each crate on the path | 387,000-409,000/s to 413,000-440,000, with builds no slower |
| Shrinking the tables after a burst | not measured apart |

## Not kept

| tried | why not |
|---|---|
| Fat LTO | 10 to 15% quicker than plain thin LTO, of which the row above has about half. A build took over 5 minutes instead of 1 |
| Purses in a slab, so that removing one moves nothing | the tables of what is under way fell from 34-37% of the profile to 33-36% |
| Fetching purses ahead of a commit too | from 35-37% to 33%, for another layer of hints |
| A reference count in front of each bucket's slots | no quicker, and one more page to visit for each write |

## Overload

With those changes alone, a shard offered 1,800,000/s delivered 95,000 to 133,000/s of what was due in the scored seconds, 6 to 8 s late. The excess
sat in sockets, up to the clients' limit of 131,072 each.

Refusing at the leader does not get far. It must decrypt a transfer and look its ID up before it may say that nothing happened.
If that is a fifth of the full cost, which we did not measure, then at three times the limit half of its time goes on refusals.

So the client sheds (`client/src/router/congestion.rs`). An answer to one request shows that the leader has read all before it, which
gives the length of the queue and the pace at which it moves. Once the queue has been over 200 ms long for three tenths of a second, new
transfers that would lengthen it fail with `Backlog`. A leader that answers nothing is failing over, and nothing is shed for that. The first version
waited two tenths, and so could take a single stall for overload; the figures above are of that version.

From 100,000/s to 900,000/s for 3 s and back, twice on a busy machine: p99 was 0.7 s at first, and
then 0.2 to 0.3 s. Transfers were on time again after about 0.3 s in one run, and after a second in the other, which we did not trace.

## Many shards, little for each

Eight shards at 62,500/s in the usual mix, five million wallets, on the quiet machine. Milliseconds of CPU a second on one replica's
main thread, from `27afb72` to `7ae0fd5`, which also has fewer rounds and frames:

| | user, before | user, after | kernel, before | kernel, after |
|---|---|---|---|---|
| leader | 220, 208, 193 | 188, 190, 189 | 291, 291, 297 | 302, 295, 299 |
| follower | 51, 45, 43 | 44, 42, 42 | 69, 65, 65 | 61, 62, 63 |

That is under a tenth of the user time. Three fifths is the kernel's, and of the rest only the first visit to a
wallet stands out. No part of a turn's fixed cost reached 2% of a profile, so the way to save here is to take fewer turns.

## What we would try next

- The tables of what is under way are a third of a leader. Commits come in order, so a ring with chains of hashes, in which
  an entry dies when the tail passes it, would need no lookup and no removal at a commit.
- TLS, framing and the sockets on a second thread.
- At these rates a snapshot is due every 2 s. We suspect it of the turns of 30 ms that every replica has about as often.
