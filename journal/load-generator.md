# The load generator: punctual, cheap, and checking every wallet

## The problem

The instant tier has 5 ms from when a transfer was due, so whatever the generator wastes is charged
to the ledger. It must offer 100,000 transfers a second from a four-core machine, and a run from
several machines must still compare 40 million balances with what the clients were told.

## Pacing

Tokio's timer rounds up to a millisecond, a fifth of the budget, and spinning takes a core from the
replicas on the same machine. So each thread waits on a `timerfd` along with its sockets, and wakes
at most every 100 µs. A transfer costs a slot and a callback, and no task. The other two were
weighed, not built.

Measured on a shared machine at a load average of about 40, so the tails are upper bounds:

| | late by, p50 and p99 | CPU for a transfer |
|---|---|---|
| one thread, 100,000/s to one shard of 1 | 0.04 and 0.34 ms | not taken |
| five threads, 500,000/s to one overloaded shard of 5, a third refused by the client itself | 0.08 and 141 ms | 3.5 µs |
| four threads, 100,000/s to 64 shards, `--split-by-shard` | 0.19 and 3.4 ms | 15 µs, two thirds in the kernel |

The first default was a thread for each 100,000 a second. On 64 shards that thread fell 80 ms behind,
because nearly every transfer is a write of its own; the default there is now 30,000. The tail in the
second row has not been profiled. The report always shows the lateness, so that a slow generator is
not mistaken for a slow ledger.

## Checking balances across machines

| option | why or why not |
|---|---|
| send each wallet's net change to the merge | Up to 40 million numbers from every machine |
| send a linear checksum of them | Small, but the last reads need a barrier across machines, and a mismatch names no wallet |
| **give each machine wallets of its own, on every shard** | chosen |

Only the merchant and the hot payer are shared. One only gains and the other only loses, so the
extremes of the parts' own reads are the balances before and after the whole run, and no clocks are
compared. A minute's result on 64 shards is a file of 85 kB. The price: with `--split-by-shard` and N
parts, only one wallet in N ever pays.

## The `wallet` mix

The first mix had no reads, declines or payrolls. Each of those made real traffic late, and the benchmark could not show it.
The new mix showed one at once: on a local cluster every tier was over 99.8% on time, and not one of 2,022 declines was, at a median of 25 ms.

The old mix is kept as `brief`. A test holds a digest of what it draws from a seed, taken before the generator was changed.
Reads have a random stream of their own, and a feature with no share draws nothing, so neither disturbs it.

Three things were left open by the mix's definition:

- **Salaries add to the traffic across shards.** Keeping the total at 30% would have left 6% of the other payments crossing, and
  hardly a spend would have waited for another shard. That is the easier workload, so the total is 38%.
- **A payroll takes the first quarter of each second.** At 50,000 transfers a second it then pays 20,000 a second, and even a short run has many bursts.
- **Declines come from empty wallets.** A funded customer could be given too large an amount, but that is over the cap on instant amounts, which no everyday decline is.
  The empty wallets are a quarter of the relays, so both mixes use the same set-up.

A second `Client` was not enough to be another client. The memory of who was just paid belongs to the whole process, so the second one would
have hurried the funding like the first, and the slow case would never have been measured. The generator now uses that memory up
on a client that can send nothing. An option in the client would be plainer. A test counts the hurries that reach a leader.

At first the longest stall of a healthy shard came out as 20 ms. A decline's wait for the roll call had been counted as a wait for a commit.

## Checking every read

| option | why or why not |
|---|---|
| record a history and run the checker | Its memory grows with the run, so no soak could be checked |
| keep sums only for wallets with something under way | Small, but the threads would share a locked table, and one that is preempted makes the others late |
| **five atomic sums for each wallet** | chosen. It takes 40 bytes a wallet and no lock, and `brief` does not allocate it |

A read notes two sums when it leaves and loads the rest when it is answered, which gives the checker's own bounds on the final balance. It is weaker in two
ways: it does not compare one read with the next, and a failed credit may show as pending for ever. `--history` closes both gaps.
By the checker's count, those bounds left a single value for over 99% of the reads among 100,000 wallets at 5,000 transfers a second.

A rejected spend is not always proof of a fault, because an outage between two shards excuses it and a client cannot see one. In a run with a killed leader, an isolated leader and a lost majority,
12 of 9,627 spends were rejected. So it is a violation only if final funds covered it, or if the whole run shows no sign of an outage.
That run had no false alarm in 112,000 reads, and the checker agreed. The tests run the mix against a toy ledger that tells one lie at a time.

## Replaying from several machines

A replay's wallets cannot be divided among the machines, so each part saves its history and the merge checks them as one. The times are
widened by the clocks' possible skew, which keeps a violation a proof. Sums alone would need no clocks, but could check no read. The files take about 400 bytes for each transfer with its read.

A row with `after` is sent by the thread that sends its funding. Asking the ledger whether another machine's transfer had been acknowledged would add load, and be late.
That lets two parts spend from one wallet, which I had overlooked: 64 of 1,508 rejections were scored as misses, though the checker found none wrong.
A part now claims nothing about the funds of such a wallet.

## What it costs

The generator offered 25,000 transfers a second for 9 s, from one seed, to 8 shards of 3 on loopback. The builds took turns, on a shared machine at a load average of 20 to 45.

| | runs | CPU for a transfer, median and range | late by, p50 | late by, p99 |
|---|---|---|---|---|
| `brief` on one thread, before | 5 | 17.6 µs (15.3 to 23.2) | 0.046 ms | 0.27 ms (0.17 to 5.3) |
| `brief` on one thread, after | 5 | 15.9 µs (15.1 to 21.3) | 0.045 ms | 0.37 ms (0.16 to 1.4) |
| `wallet`, with its read, on two threads | 3 | 27.8 µs (27.4 to 29.6) | 0.043 ms | 0.21 ms (0.18 to 0.24) |

The difference for `brief` is well within the noise. The default number of threads counts reads and the payroll's peak as well as transfers.

## Scenes for real machines

**The problem.** The first cascade on real machines reached a quarter of its size. One machine could not send all its chains on time, and each hop
left after a fixed 20 ms, so half of them overtook their funding. Now every spend names its funding in `after`, and the replay runs in parts.

| choice | why |
|---|---|
| The roots come without a pause, under the default settings | A real network cannot be cut to the millisecond. Widening the caps, as the drill does, would measure settings that nobody runs |
| The leader is cut from all its followers, where it was three of four | The fourth would get every root, and might win the election |
| Only the first hop avoids the shards that those followers lead | On ten machines that leaves 32 shards for the first hop. Later hops reach 57, and the aim needs 40 |
| Each load machine writes the folder for itself, and no wallet is in two trees | The history of 252,000 transfers took 215 MB. Each part can check its own trees before anything is copied |

On one busy machine, with 64 shards on ten servers, a dev cluster's fault reverted 3,506 roots and 28,048 dependents on 58 shards, and the last client knew
114 ms after the new leader's first commit. With a firewall cutting off a whole server while the machine was overloaded, it was 3,059 and 19,793, in 607 ms.
Neither run had a violation.

**A peer's pacing.** Our driver used to hand TigerBeetle its transfers every 0.1 ms. In one run on one machine at 50,000/s, gathering them for
0.1, 10, 40 and 80 ms gave it a p50 of 29, 11, 32 and 61 ms, and a p99 of 217, 120, 92 and 108 ms. No one pacing was best for both,
so the comparison tries all four and credits the best for each figure.

What it costs now, and how it chooses its threads, is in [load-generator-cost](load-generator-cost.md).

## The scoring and the mixes in full

The load is open loop: each transfer leaves when it is due, whatever became of the others, and is
timed from then. A transfer is **on time** if it is acknowledged at the tier asked for within the
budget (`--network near`: 5, 10 and 20 ms; `far`: 35, 70 and 140), and is not reverted later. A
refusal, downgrade, timeout or revert is a miss. A key conflict is left out, and so is a real overdraft.
A rejection for lack of funds is a miss if the transfer is an onward spend, or if the payer's opening balance and acknowledged
credits covered it and every other debit that had been sent, both when it left and when it was rejected.

Three more classes are scored apart, each against its own budget:

| class | budget | near | far |
|---|---|---|---|
| A balance read | the fast tier's | 10 ms | 70 ms |
| A **decline**, which is the rejection of a real overdraft | the safe tier's, since it must hear from the other shards | 20 ms | 140 ms |
| A **dependent** spend: a fast or safe one whose funding was not known to be final when it left | its tier's plus the fast tier's, since it needs two commits in a row | 20 or 30 ms | 140 or 210 ms |

Declines and dependent spends still count in their tier's `count`, and are among its `left_out`. A read that fails is a miss.
So is a payment that was meant to be declined and got any other answer. The `brief` mix scores no spend apart.

**`--mix brief`** has funded payments alone. It never changes, and draws the same traffic from the same `--seed`, so that versions
can be compared. The drills use it too. Arrivals are Poisson. The busiest 1% of payers make 22% of the payments, and likewise for payees.
Of all transfers, 30% cross shards, 16% go to one merchant, and 80% are instant (under 100 units),
15% fast and 5% safe. 2% are onward spends: a wallet with no funds passes a payment on the moment
that it is acknowledged. `--onward-hops 4 --onward-tier fast` shows what such a chain costs without
the instant tier.

**`--mix wallet`** is the default, and is closer to real use. It is the `brief` mix with these changes:

| change | detail | flag |
|---|---|---|
| One balance read for every transfer | Reads arrive by themselves, and choose their wallets as payers are chosen. They are not part of `--rate` | `--reads` |
| 5% are declined | Wallets that never have money send ordinary payments, at all three tiers | `--declines` |
| 10% are onward spends | The funding and the spend each draw a tier by `--tiers`, and the amount is under 100. No spend names its funding. Half come from a second client, which has its own connections and cannot hurry the funding | `--onward` |
| 10% are one employer's safe salaries | They go evenly to every shard, in the first quarter of each second. At 50,000/s that is 20,000 a second while it lasts. The employer is the wallet of `--hot-payer-rate` | `--salaries` |
| Half the keys are random UUIDs | A cluster with a [retention](../docs/retention.md) refuses those, so give it `--keys uuid7` | `--keys` |

Salaries take the place of ordinary payments, and the merchant keeps its 16%. So on 64 shards 38% of all transfers cross shards,
and 72% are instant, 13.5% fast and 14.5% safe. If the flags ask for more than the whole, onward spends give way first, then declines, and then salaries.

**`--mix national`** is a whole country's wallet, whose users are placed at random. It is the `wallet` mix with `--cross-shard 0.98 --reads 5 --declines 0.07`, and is checked in the same way.

**`--mix market`** is the `wallet` mix in which 30% of transfers have three legs and a reference of 41 bytes, and 10% capture a hold. The payee of each leg is drawn as any other is.
A capture is due when its hold is granted, and releases a tenth of it. The holds are not part of `--rate`. They are scored apart, against the fast budget, and one that is not granted is a miss.

### What the `wallet` mix checks as it runs

It needs no history for this, and takes 48 more bytes of memory for each wallet. Each of these is a violation:

- **A wrong read.** The final balance must include every debit known to be committed and every credit known to be complete when the read
  left, and nothing that was sent after its answer. On a wallet with nothing under way that leaves one value. Pending value must have been sent by somebody.
- **A wrong decline.** A payment was declined although its payer's final funds covered it throughout, or an empty wallet's payment was accepted.
- **A wrongly rejected spend.** A spend was declined after its funding had been acknowledged. If the funding was not final yet, its revert can excuse that, and an outage cannot.
  So it is then a violation if nothing was reverted. Otherwise it is a miss, and shows in `onward.rejected`.
