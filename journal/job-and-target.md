# The job, and the number that says whether it is done

**The problem.** "Fast" can be made true of almost any ledger by choosing what to measure. Before
writing code we fixed what a user does, and one number that cannot be improved by refusing work,
queueing it, or quietly giving less certainty.

**The job.** A payments backend sends one wallet-to-wallet transfer, says how much certainty it wants,
and waits. Later it may read a balance, look the transfer up, or hear that it was reverted.

**Options for the number.**

| number | why not, or why |
|---|---|
| Peak throughput | Rewards large batches. Measured beforehand, TigerBeetle's best, 150,000/s, came with a median wait of 195 ms. Nobody at a till waits for a batch |
| p99 of the answers | A closed loop stops sending during a stall, and a refusal is a very quick answer |
| **On-time share** | Of everything *offered*, timed from when it was *due*, the part acknowledged at the tier asked for within that tier's budget. Refusals, downgrades, timeouts and reverts all miss |

It must be 99% in each tier, with budgets of 5, 10 and 20 ms when machines are 2 ms apart, and 35, 70
and 140 ms across zones 30 ms apart. The *held rate* is the highest at which that is so and escrow is
not growing. One shard of 64 can be dead without moving a 99th percentile far, so failures are scored
apart, by that shard's longest stall.

**The target.** 40 million wallets on 64 shards of 5 replicas, on forty 4-core machines. 50,000
transfers a second, 30% of them across shards, and 8,000 a second to one merchant. For scale, India's
UPI averages about 7,500 a second, and Visa has tested 57,000.

**What that means for the design.** A shard sees about 1,000 events a second, and a pair of shards
about 4. Measured beforehand, a skeleton with no ledger in it that ran one consensus round for each
event used 48-68% of every machine. So the arithmetic is free, and rounds, packets, syncs and wake-ups
are the whole bill. Most of what is unusual in the code follows from that.
