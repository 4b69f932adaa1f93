# A credit waits for its debit

**The problem.** A safe transfer across shards takes two commits, one after the other. With the
client's own trip and the two between the leaders, that is four round trips: 120 ms of a 140 ms budget
when zones are 30 ms apart. Replicating the credit while the debit is still committing makes it three.

**Not kept.** It saves that round trip, as hoped. But a healthy shard then cannot read a wallet while
a shard that is paying it is down, and `completed` no longer means that the credit has committed.
The build is commit `1a18f03`, behind the setting `early_credit`; `74409ca` removes it.

## What was built

The source sends word of a debit as it proposes it. The destination logs a *promise*, which moves no
money, and says when that has committed. With the debit and the promise both in, the client is told
`completed`. The receipt follows as ever, and its credit is the verdict. `early_credit` is `"safe"` for
that tier alone, or `"all"`.

It adds 82 lines to the books, which have about 1,800: two ops, and a table in every snapshot. It adds
209 to the leader.

| what must hold | what the build does | what it would still need |
|---|---|---|
| Safe means that debit and credit have both committed | Breaks it. Only the promise has | A weaker guarantee: "the credit can no longer fail" |
| A read of the payee shows a completed payment | Balance and history wait for the verdicts on that wallet's promises | Nothing helps while the source is down: the destination cannot know whether the debit committed. The payee's feed can also trail the answer |
| A payee is not refused money that it has been paid | With a promise standing, a shortfall is a retryable error | A busy payee always has one standing, so its real overdrafts might never be rejected |
| A completed transfer is never refunded | Only an open wallet gets a promise, and the books will not close it until the verdict | A payer who is told `completed` cannot close until the report, a round trip later |
| Checkpoints add up | Unchanged: the money is in escrow until the receipt is credited | The audit does not look at promises, so it would not find one that leaked |
| The source fails over | Its new leader's link brings the receipts, and the older promises that remain are voided in the log. It already says nothing of an inherited receipt until a report | |
| The destination fails over | Promises are in the books. If a word or its answer is lost, the report says the same later | |
| The books check every op | Breaks it. A promise's debit may never exist | A bad one cannot make money, but freezes its wallet until the source's next term |
| Snapshots keep their format | Breaks it, even when off | A format number |

## Measured

`tollgate dev` with 8 shards of 5 replicas and 10,000 wallets, real syncs, no TLS and no loss. The
settings alternate, on a fresh cluster each time, and every cell has its three runs in order. The
machine was crowded (a load of about 50 on 32 cores) and both round trips ran at once, so the tails at
2 ms are mostly noise. The binary was that commit before its rebase onto retention. No run had a
violation, a refusal or a downgrade. To repeat it at `1a18f03`: `journal/early-credit.py
target/release/tollgate 30ms 7400`.

Times are in ms. Rounds and log bytes are for each transfer of any tier, counted at the leaders.

**Safe transfers across shards.** "mix" is the default workload at 2,000/s for 8 s, which has only about
250 of them. "safe" is nothing else, at 1,000/s for 5 s.

| round trip | load | setting | p50 | p99 | rounds | log bytes |
|---|---|---|---|---|---|---|
| 30 ms | mix | off | 130.0, 129.0, 128.0 | 145.4, 139.3, 136.2 | 0.47, 0.46, 0.47 | 54, 54, 54 |
| 30 ms | mix | safe | 95.7, 95.2, 94.7 | 105.5, 99.3, 99.8 | 0.47, 0.48, 0.47 | 54, 54, 54 |
| 30 ms | safe | off | 130.0, 131.1, 131.1 | 138.2, 145.4, 141.3 | 1.42, 1.42, 1.41 | 97, 97, 97 |
| 30 ms | safe | safe | 95.7, 96.3, 96.3 | 100.4, 102.4, 103.4 | 1.61, 1.60, 1.59 | 130, 130, 130 |
| 2 ms | mix | off | 14.5, 12.6, 12.9 | 22.5, 20.0, 23.3 | 0.48, 0.49, 0.49 | 54, 54, 54 |
| 2 ms | mix | safe | 9.3, 10.4, 9.5 | 22.1, 22.3, 17.7 | 0.50, 0.50, 0.49 | 55, 55, 54 |
| 2 ms | safe | off | 13.5, 13.3, 13.1 | 20.6, 23.8, 19.2 | 1.89, 1.89, 1.92 | 101, 101, 101 |
| 2 ms | safe | safe | 9.7, 10.1, 9.4 | 17.7, 20.6, 13.2 | 2.50, 2.46, 2.54 | 136, 136, 136 |

**Until a chain is final:** from sending the first of five transfers, each across shards and sent
when the one before is acknowledged, until all are known as `completed`. About 1,000 chains a run.
"No gathering" is today's design with `lazy_frames_per_s=100000`.

| round trip | tier | setting | p50 | p99 | rounds | log bytes |
|---|---|---|---|---|---|---|
| 30 ms | safe | off | 656, 647, 644 | 678, 670, 662 | 1.38, 1.51, 1.55 | 99, 100, 100 |
| 30 ms | safe | safe | 479, 478, 480 | 500, 489, 491 | 1.66, 1.67, 1.65 | 133, 133, 133 |
| 30 ms | instant | off | 357, 358, 360 | 392, 391, 396 | 0.78, 0.78, 0.75 | 98, 98, 98 |
| 30 ms | instant | all | 341, 348, 345 | 385, 393, 388 | 0.83, 0.79, 0.78 | 126, 126, 126 |
| 30 ms | instant | off, no gathering | 347, 348, 346 | 370, 368, 367 | 0.80, 0.78, 0.76 | 96, 96, 96 |
| 2 ms | safe | off | 74, 64, 66 | 94, 85, 87 | 1.89, 1.94, 1.95 | 103, 103, 103 |
| 2 ms | safe | safe | 47, 50, 47 | 56, 67, 53 | 2.57, 2.60, 2.57 | 140, 140, 140 |
| 2 ms | instant | off | 87, 75, 77 | 128, 114, 119 | 0.69, 0.81, 0.74 | 97, 98, 98 |
| 2 ms | instant | all | 95, 97, 98 | 136, 136, 134 | 0.77, 0.77, 0.73 | 126, 126, 126 |
| 2 ms | instant | off, no gathering | 60, 62, 64 | 78, 81, 84 | 0.73, 0.75, 0.74 | 96, 96, 96 |

**Reading the merchant** during the "safe" load, the median of 30 reads: 64, 64, 63 ms became 92, 93,
95 at 30 ms. At 2 ms the runs gave 5.7 to 6.3 without it, and 6.7 to 12.4 with it.

**With the source down.** We cut a leader from its followers, sent it one safe payment, and took its
shard's majority away. Today the payee, on a healthy shard, is read in 1 ms. With early credit the read
failed after 5 s, and an overdraft from that wallet could not be rejected. Both waited on the other shard.

**In the simulator,** with the setting on through a scratch patch. The oracle refuses 294 of 500 seeds,
and those that we read all say that `completed` was told of a transfer that is only debited. With a
standing promise accepted in place of the credit, 3,000 seeds pass under `"safe"` and 3,000 under
`"all"`, the black-box checker included. Both guards at the payee are needed: without the wait on reads
the checker finds a stale balance in 2 of 500 seeds, and without the one on shortfalls 10 of 3,000 fail.

## Why not

The gain is a quarter of a safe transfer's time, for about one transfer in seventy of the usual mix.
The price is that one shard's outage reaches the wallets of the others, and the busiest first, since
they are the likeliest to hold a promise when it begins. That is the blocking of two-phase commit,
which receipts are here to avoid. And every reader of a busy wallet pays the round trip that the
payer saved.

This leaves the far budget tight. Today's p99 was 136 to 145 ms, and above 140 in four of nine runs;
with early credit it was 99 to 105. Whoever needs that margin more than isolation should start from
that commit.

## Wrong guesses

- *"Today's design fits the far budget."* By arithmetic it has 20 ms. Here the median
  alone took 8 to 11 of them.
- *"Promises for every tier will finish an instant chain a round trip sooner."* The first hop did gain
  that (139 to 105 ms), but the chain gained only 13 ms, and at 2 ms it lost about 20. Merely not gathering
  receipts gained as much at 30 ms, and 15 ms at 2 ms. So the likely cause is that words use up the
  budget of frames that receipts wait for. We did not confirm it.

## Not built

A held debit still waits for the receipt that funds it. To replicate a whole chain in parallel, the
debits would have to be conditional too, with their dependencies and their undoing in the books. The
most that could save can be read from these runs: at 30 ms a chain's last hop took 234 to 238 ms to
become final and its first 139, so about 100 ms of 358, before any verdict has travelled down the
chain. Every hop had been acknowledged long before.
