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
