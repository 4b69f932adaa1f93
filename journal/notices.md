# Notices halve a decline's wait, and make instant payments late over HTTP

## The problem

A decline waits for a [roll call](roll-call-hub.md) of every shard, so for the slowest machine. On [forty machines](where-the-time-goes.md) under a tenth were on time in most runs.
Notices turn that round: nobody is told of a payment until its payee's leader knows that money may be coming, so a wallet with no notice can be declined at once.
They were to be adopted only if no class lost. **One loses, so they were not.**

## What was built

[The patch](patches/notices.patch) applies to `c7ade73d`. The letters of `TOLLGATE_NOTICES` turn its parts on, so one binary does both.

| letter | part |
|---|---|
| `f` | A payer's leader tells the payee's as it proposes a fast debit, and says `debited` once that is acknowledged. A safe payment needs no notice, since its first answer comes after the credit |
| `i` | The client, which may be a gateway, tells the payee's leader as it sends an instant payment, and holds `tentative` back until that has answered. One request carries a turn's notices to a shard |
| `d` | A wallet that is short asks only the shards that it has notices of, and nobody if there are none. Their markers need no read index. A sweep of those shards drops old notices once a second |
| `r` | A sender does not repeat a notice for the same wallet and shard within 400 ms. This was the attempt to remove the loss, since one merchant gets about half of the `wallet` mix's ordinary payments across shards |

A notice names only a wallet and a shard. So it costs one insertion, and need not be matched with its offer or receipt.

**It is right only while leaders stay and answer.** A whole version would also need these:

- A waiver at third shards for a silent payee. Here a payment to a dead shard waits for a timeout, and is then told of without a notice.
- The payee's term and sweep in the payer's answer, for the client to compare with those of its notice.
- Feeds, lookups, resends and groups that wait for a notice too. The load tells of no payment in those ways.
- A limit on the notices that a token may leave, a gate on the version, and a way to serve released native clients, which send none.
- Tests. Neither the simulator nor any test ran with the patch.

`bench` checked every answer, and found no violation with `fid` or `fidr`. That check can fail: with `d` or `fd` alone, it caught one or two funded spends that were declined in both runs at 15,000 a second. At 8,000, one run failed and one passed.

## The figures

The patch's `compare/notices.py` puts five servers of 4 cores and a client on the network of `compare/loss.py`, with a round trip of 2 ms and TLS, on one machine of 32 AMD EPYC cores. `--shards auto` gives five shards there.
The roll call and `fidr` took turns three times, with 300,000 wallets and 4 s for each load. The slow server was stopped for 8 ms in every 80.

**The host was crowded, and by chance far more in the roll call's turns.** They waited 104, 158 and 122 s for its CPUs, and the notices' turns 34, 18 and 15. So **the table does not show that notices help payments**.
Reads wait for neither mechanism, and so show how noisy each run was. Cells are the percentage on time in each run.

| load | | reads | instant | fast | safe | declines | their median, ms |
|---|---|---|---|---|---|---|---|
| 5 shards, `wallet`, 50,000/s | roll call | 64, 89, 98.1 | 65, 87, 97.8 | 41, 79, 96.4 | 54, 86, 99.6 | 67, 92, 98.0 | 17.9, 14.0, 11.5 |
| | notices | 99.7, 99.6, 99.7 | 99.6, 99.4, 99.2 | 99.6, 99.3, 99.1 | 100, 99.4, 99.9 | 99.9, 100, 100 | 6.2, 6.2, 6.6 |
| 5, `national`, 25,000/s | roll call | 80, 89, 84 | 79, 88, 83 | 65, 80, 73 | 58, 85, 76 | 83, 92, 88 | 14.8, 13.2, 13.7 |
| | notices | 99.8, 100, 100 | 99.2, 100, 99.9 | 99.5, 100, 99.9 | 100, 100, 100 | 100, 100, 100 | 6.4, 6.0, 6.0 |
| 5, `wallet`, 50,000/s, one slow | roll call | 91, 85, 91 | 90, 85, 91 | 81, 73, 83 | 81, 81, 90 | 89, 83, 90 | 13.9, 14.1, 13.1 |
| | notices | 94, 97.8, 97.6 | 92, 97.7, 97.6 | 88, 97.6, 97.1 | 95, 98.7, 99.0 | 100, 100, 100 | 7.6, 6.2, 6.2 |
| 64, `wallet`, 25,000/s | roll call | 76, 73, 73 | 76, 74, 73 | 59, 56, 58 | 69, 68, 61 | 83, 80, 78 | 15.1, 15.7, 15.0 |
| | notices | 99.1, 99.3, 99.2 | 98.8, 98.8, 98.8 | 99.1, 98.6, 99.1 | 99.0, 97.9, 99.9 | 100, 100, 100 | 6.0, 6.2, 6.4 |
| 64, `national`, 15,000/s | roll call | 87, 73, 88 | 87, 73, 88 | 74, 53, 78 | 75, 55, 78 | 93, 82, 92 | 13.5, 15.6, 12.9 |
| | notices | 94, 96.7, 99.4 | 94, 95.7, 99.1 | 94, 96.0, 99.1 | 84, 95.6, 95.8 | 95.5, 97.0, 99.8 | 6.2, 6.0, 6.0 |
| 64, `wallet`, 25,000/s, one slow | roll call | 96.7, 87, 87 | 97.2, 87, 86 | 96.9, 78, 77 | 96.2, 77, 69 | 96.2, 89, 88 | 9.9, 13.4, 13.6 |
| | notices | 91, 97.5, 97.1 | 91, 97.8, 97.4 | 87, 97.4, 96.7 | 98.0, 99.3, 98.9 | 99.4, 100, 99.8 | 6.2, 6.0, 6.0 |
| **5, `wallet`, HTTP/2, 10,000/s** | roll call | 90, 31, 53 | 85, 28, 49 | 84, 17, 40 | 93, 41, 62 | 98.5, 50, 72 | 12.0, 20.1, 16.1 |
| | notices | 99.8, 94, 96.8 | **84, 75, 79** | 99.7, 91, 95.6 | 100, 95.9, 98.9 | 100, 100, 100 | 6.5, 7.7, 6.9 |
| `five_gateways.py`, HTTP/2, 25,000/s | roll call | 100, 67, 64 | 99.8, 53, 51 | 99.9, 42, 39 | 100, 66, 59 | 100, 85, 80 | 10.9, 16.1, 16.3 |
| | notices | 85, 95.6, 99.2 | 79, 94, 99.0 | 75, 93, 99.2 | 82, 99.3, 97.9 | 99.6, 99.9, 100 | 7.8, 6.8, 6.5 |

- **A decline takes as long as a fast payment**: 6 ms, against 10 to 11.5 in the roll call's three quiet runs. That is the best case, since nobody pays the load's empty wallets. One that was paid in the last three seconds needs one more round trip.
- **Over HTTP, instant payments lose 11 to 16 points.** With notices they were 16 to 19 points below the reads of the same run, and with the roll call 3 to 5. In the one quiet run, every other class was above 99.6%, and they had 84%.
  A gateway is a round trip from its caller, and the payee's leader is another from the gateway. That is 4 ms of a budget of 5. Only 30% of that mix crosses shards, so `national` should lose far more.
- **`five_gateways.py` hides that loss.** Under `dev --rtt`, callers reach a gateway at once, and it is a round trip from every server. So the notice travels beside the payment.
- **Natively we saw no loss, and these runs could not show one of under two points.** In the closest pair, `wallet` on five shards, both took 102 µs of the servers' CPU and 1.9 to 2.0 packets for a transfer. A slow server must delay payments to its wallets, but that was within the noise.
- **`national` on 64 shards had stalls with notices**, with a safe p99 of 37 to 84 ms, where the roll call had 30 to 36 on a noisier host. We did not find the cause.

## What could remove the loss

| option | verdict |
|---|---|
| Do not repeat a recent notice | Built, and in all the figures. It can spare only payees that are paid again within moments. We have no quiet run without it, so its own gain is unknown |
| Send the payment to the payee's gateway | The same two round trips, in the other order |
| The HTTP caller sends the notice | One round trip, but a second request for each payment, and released callers would lose the promise that a funded spend is never rejected |
| Notices for fast payments only | A decline must still ask every shard about instant ones. That is `fd`, which gave wrong answers |
| [The caller declines at once](declining-at-once.md) | Already there. It gives the same decline to those who want it, and costs the others nothing |

## What failed

A rough model had predicted 40% for instant payments over HTTP on forty machines, and a loss of two points for fast ones. The first has the right sign, and the second is not settled.

To cancel the host's noise, we ran the roll call, `fid` and `fidr` at the same moment on a shared machine, at 1,000 to 3,000 a second. Its load rose above 200, and no reads were over 82% on time, so those runs count only for their checks, which passed.
The roll call held its rate in one run of all. A quiet comparison is still owed, and it would matter if instant payments over HTTP ever had a larger budget.
