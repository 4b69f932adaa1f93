# Packets and rounds are the bill

Measured on four-core virtual machines at the target's density of eight replicas each, 2 ms apart with
0.1% loss, TLS on. Runs are single and 8 to 20 s long unless it says otherwise, so trust the large
differences only. The first whole version is commit `6b3fa25`.

## The first whole version, on one machine

64 shards of 5 with 40 million funded wallets, on one 32-core machine and one disk, shared with compilers.
Opening and funding took 118 s. At 50,000/s for 30 s: no violation, 2.5 million balances right, the audit
balanced. Instant p50 1.3 ms, fast 28 ms, safe 33 ms, each p99 between 430 and 530 ms; 84%, 3% and 15% on
time. The median replica held 142 MiB and the largest 187, and the disk about 105 bytes a transfer a
replica. 320 processes syncing to one disk say nothing about latency, so the rest is on real machines.

## What was there from the start

A round starts at once only if a client is waiting for it; instant debits, credits and settlements ride
along, or go every 10 ms. Three followers are fed at once and the fourth in batches. With that, five
machines held the target's load for a shard at 21% CPU, where a round for each event had cost 48-68%.

## Ten times that load, on five machines

At 62,500/s the machines were 66% busy. The replicas were only a third of that. The rest was the virtual
network and the kernel's work for syncs.

**Stalls of half a second, which were not ours.** We suspected snapshots, and then TCP's timers. A plain
UDP probe beside the load showed that the test network itself goes dark between two machines for 0.2 to
2 s, about once a minute among six busy machines. Every figure here includes that.

**A dip every ten seconds.** These kernels default to BBR, which holds a stream to four packets for 200 ms
in every ten seconds. Our sockets now ask for cubic. We did not measure that change alone.

**A dip when the archive wrote.** All five replicas see the same events, so all filled their batch and
wrote it at the same moment, and no majority was quick: those seconds were 95-97% on time. Batches now end
at a random size, and background threads have a lower priority. The worst second was then 98.1%.

**Rounds in flight, and followers fed.**

| rounds | followers fed at once | CPU | syncs/s a machine | fast on time | fast p99 |
|---|---|---|---|---|---|
| 2, as soon as there is room | 3 | 67% | 4,060 | 98.97% | 10.1 ms |
| **2, at least 1.3 ms apart** | **3** | 65% | 3,660 | **99.31%** | **9.2 ms** |
| 2, at least 1.3 ms apart | 2 | 58% | 2,980 | 98.96% | 10.1 ms |
| 1 | 3 | 55% | 2,500 | (the network went dark) | p50 0.6 ms worse |
| 1 | 2 | 51% | 2,000 | 97.76% | 12.7 ms |

Two rounds that leave together come back together, and then the second was no use. Spacing them is both
cheaper and quicker. Fewer rounds or followers save CPU and lose the fast tier's budget, which is the
tightest. A limit of two would have cost up to a whole round trip across zones, so the limit is now eight,
spread over the time that a commit takes, and the gap is what binds nearby: 99.60% on time in the next run.
All of these are still settings (`rounds_in_flight`, `round_gap_us`, `eager_followers`), so no side needed
removing.

**The limit is now 24.** Across zones, eight rounds were 4 ms apart, which is half of what the fast tier has to spare there. On ten shared servers with the `wallet` mix, in turns,
fast payments were 90.0% and 84.5% on time with eight, and 94.6% and 94.9% with 24. CPU and packets were the same. The echo was 99.3% to 99.5% on time, but 97.9% in the second run with eight.

**Offers must not wait.** At first offers, receipts and reports shared a budget of 600 frames a second.
That saved packets, but a payee who spends at once waits for the offer: 84% of onward spends were on
time. With a budget of their own it was 99%, for about 3,000 more packets a second on each machine. On
forty machines, cutting that budget to 700 saved a fifth of all packets and left 71% on time. It stayed,
until [payers could hurry an offer](gathered-offers.md).

## Forty machines

The target's load was held at once. Ten times it was carried, and not held. What we tried at 500,000/s,
with eight load machines:

| change | instant on time | fast | packets/s a machine | CPU |
|---|---|---|---|---|
| none | 90.7% | 89.0% | 19,800 | 72% |
| clients write at most every 0.6 ms | 94.1% | 93.0% | 17,000 | 70% |
| rounds 2.2 ms apart, two followers | 96.4% | 93.1% | 16,600 | 61% |
| the same, and few frames between shards | 96.0% | 95.2% | 13,100 | 56% |
| data on the root disk, not a loop device (0.3 ms writes) | 91.3% | 91.4% | 18,100 | 67% |

None comes near 99%, and each costs something at the target's load, so the defaults stayed. At every rate
the instant tier's p99 was that of a bare ping to the same leaders. Each machine's network is one thread in
user space, which is 80-90% busy from about 150,000/s on, and the slowest hosts had a quarter of their
shards' transfers late while the quickest had 1%. Eight shards had held 7,800/s each, and
sixty-four held about 1,600/s each. We blamed the 63 thin links that had been 7 busy ones, until another five
machines held only 1,600/s a shard as well, whichever of two builds they ran. The hosts matter more.

**Wrong guesses.** That a coarser timer in the load generator would batch its writes: every answer woke it
anyway. That the loop device under the data was the cost of a sync: without it, CPU fell by 3 points. That
the bare round trip's p99 was 15 ms: the first ping to each shard included a handshake.

## What the machines allow

A ping to a leader passes through the leader, so it could not say who was slow. Later we measured the machines with no
ledger on them: UDP echoes at real-time priority among five, beside other work. A cell is the share of round trips over
4.5 ms, lowest and highest machine. Another 0.2% are lost.

| packets a second, each way | alone | with 4,000 syncs a second |
|---|---|---|
| 2,000 | 0.2-0.5% | 0.2-0.4% |
| 8,000 | 0.2-0.5% | 0.3-0.7% |
| 14,000 | 0.3-0.7% | 0.6-1.6% |
| 20,000 | 1.6-3.3% | |

So 99% needs under about 10,000 packets a second, where we had 17,000. Writing 15 MB a second also made 1.2-2.4% late if it
came in pieces of 4 MiB, and cost nothing in pieces of 1 MiB: a large write stops the machine's network. Direct and synchronous
writes saved nothing on a sync, which took 125-170 µs of CPU however it was asked for.

That gave four changes: [gathered offers](gathered-offers.md), [a spare connection](spare-connection.md), [background work in
gulps](background.md), and fewer rounds. A fifth, [leaving slow machines](slow-machines.md), came from forty machines.

**The gap between rounds**, on forty machines in turns, two runs each. Cells are the shares on time of instant and of fast.

| | 50,000/s | 200,000/s | 500,000/s |
|---|---|---|---|
| 1.4 ms | 98.2, 98.1; 99.1, 99.4 | 97.2, **96.1**; 97.0, **95.3** | 79, 61; 85, 70 |
| 2 ms | 99.0, 99.3; 99.1, 99.2 | 97.3, 94.7; 97.4, 94.1 | **84, 65; 89, 75** |

The fast tier pays for the gap directly, and both tiers pay for the packets. We took 1.6 ms, without comparing it. Feeding
only two followers saved an eighth of the packets on five machines, and left the fast tier 96.4% on time.

**What is left.** At 500,000/s a machine now has 11,000 packets and 2,300 syncs a second, by our reckoning half of those packets for
rounds, and every further saving that we found is paid for by the fast tier. The next step is one process for a machine,
with one log, one sync and one connection to each peer for all its shards. With shards placed in groups on the same five
machines, that would be about 600 syncs and 2,500 packets a second for rounds. It gives up one process a replica, and so
the isolation that lets one replica stop on a broken invariant. A relay beside the replicas would keep that, but we expect a local hop
to cost about what a packet does. Neither has been built or measured.

## Huge pages

Leaders reached 288 MiB, against a limit of 256. The allocator was asking for huge pages. Without them, on
one shard of 625,000 wallets, a leader peaked at 225 MiB instead of 291, and followers at 159-175 instead
of 203-226.
