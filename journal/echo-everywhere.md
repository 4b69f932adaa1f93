# The echo for many hosts, and for every read

## The problem

[The echo](echo.md) made declines punctual on five servers. But beyond 20 hosts they still took the hub's five round trips, and on forty machines 45% were on time at 50,000/s.
Reads had two ways of waiting, the echo's gap and consensus's tick, and a lone reader waited for one of them on every read. A round that could not prove one shard gave its callers nothing.

Unless it says otherwise, a figure is **one run of 4 s** of the `wallet` mix on a machine of 32 cores: 64 shards of 5, TLS, `--rtt 2ms`, the merchant at 8,000 a second.
Runs "in memory" had their data there, and 500,000 wallets. Runs "on disk" had one disk for all, and 4 million. Machines differed, so compare only within a table. Packets are TCP segments for each transfer.
[The patch](patches/echo-experiments.patch) has the switches and the traces, and applies to `4987e14f`.

## What was chosen

- **A caller always calls a hub, and a hub on a shared server polls by its host's echo.** Among at most 20 hosts, each leader is its own hub. That removed the echo's own list of calls and deadlines from the leader.
- **A round ends when every host that it waits for has answered**, or after 50 to 100 ms, and gives the word of the shards that it has proven. The caller asks the others directly. A host that has let a round run out is not waited for again until it answers.
- **Roll calls have a gap of their own**, of 75 µs for each host. On five servers a decline's median fell from 9.4 ms to 8.6, on different machines.
- **Every read uses the echo,** also in a process with one replica. It pings only the `eager_followers` quickest hosts. Consensus's tick, `share_tick` and `set_tick_origin` are gone.
- **Reads keep the gap only while they overlap.** The old rule asked whether the last read was recent, which is always so for a client that reads in a loop.

The code is in `host/src/echo/`, `host/src/host/echoing.rs`, `replica/src/echo.rs`, `consensus/src/consensus/view.rs` and `shard/src/roll/`.

## Five servers

| on disk | reads on time, % | declines on time, % | declines' p50/p99, ms | packets |
|---|---|---|---|---|
| 50,000/s, before the echo, 5 s | 99.7 | 79 | | |
| 50,000/s | 99.1, 99.1 | 99.2, 99.2 | 10.3/19, 9.8/17 | 6.1, 5.9 |
| 100,000/s, before the echo, 5 s | 95 | 19 | | |
| 100,000/s | 98.7, 98.7, 100 | 99.3, 99.0, 100 | 11.3/19, 10.9/20, 10.0/13 | 4.3, 4.4, 4.0 |
| `national`, 50,000/s | 98.9, 99.8, 98.1 | 99.2, 99.7, 99.2 | 11.1/19, 10.8/15, 9.9/19 | 9.9, 10.1, 8.8 |
| 256 shards, 50,000/s | 98.3, 95.2, 99.1 | 98.2, 95.7, 99.2 | 12.0/23, 11.8/51, 9.9/20 | 6.5, 6.2, 6.0 |

Each place in a cell is another machine and another build: the first echo, then these changes, and then `4987e14f`, in which sibling loops also share connections.
**So declines and reads are about as punctual as the instant tier, and have no slack on the shared disk.** In memory both were at least 99.9% in all seven runs at 100,000/s.
There they were 97% to 98.6% at 200,000/s, and reads were 95.5% and declines 99.0% for `national` at 100,000/s. The other tiers were later still.

## Forty machines, in memory

These are three runs each, in turns. The machine was short of CPU in several, most of all in the first.

| | declines on time, % | their median, ms | instant on time, % | packets |
|---|---|---|---|---|
| 25,000/s, the hub polls on links | 3, 41, 64 | 44.5, 20.6, 19.3 | 28, 98.7, 99.7 | 10.4, 15.1, 15.6 |
| **the hub polls by echo** | 99.5, 99.6, 99.8 | 14.3, 14.5, 13.8 | 99.6, 99.5, 99.9 | 14.1, 14.0, 14.2 |
| each host polls for itself, one run | 99.6 | 10.9 | 98.7 | 17.5 |
| 50,000/s, the hub polls on links | 29, 2, 36 | 21.5, 26.6, 20.9 | 95, 76, 98 | 10.3, 8.8, 10.3 |
| **the hub polls by echo** | 94.8, 92.0, 99.2 | 16.0, 16.5, 14.8 | 96.6, 93.9, 99.1 | 9.8, 9.5, 10.0 |
| each host polls for itself, one run | 98.9 | 13.1 | 91.0 | 12.8 |
| two loops each, 25,000/s, on links, one run | 23 | 21.9 | 83 | 19.4 |
| the same by echo, one run | 77 | 17.9 | 90 | 16.1 |

Without a hub a decline is 3 ms quicker, for 25% to 35% more packets. Packets were the limit on real machines, so the hub stays. Its round takes 4 ms and not 2.3, we think because one thread writes 39 packets and reads 39.
Eighty loops overload this machine, so it cannot show whether they would be on time.

## A process for each replica

**The hub's poll on links stays, and so does `Hub::set_machines`.** By echo, one process pings 319 others, and its passes took 8 to 12 ms. A decline's median rose from 22 ms to 42, for 9% fewer packets.

Reads by the echo cost such a cluster nothing. These are 320 processes at 10,000/s, in three runs in turns, which kept the machine nearly full.

| | CPU for a transfer, µs | packets | reads' median, ms | declines' median, ms |
|---|---|---|---|---|
| heartbeats on a tick | 2,641, 2,628, 2,648 | 30.8, 31.3, 30.9 | 8.8, 8.3, 8.3 | 28.9, 27.9, 28.5 |
| echo | 2,543, 2,580, 2,648 | 29.7, 30.0, 31.5 | 8.3, 8.4, 7.6 | 28.8, 29.1, 25.3 |

## What each choice gains, on five servers in memory

| | packets at 50,000/s | at 100,000/s | declines' median there, ms |
|---|---|---|---|
| as chosen | 6.03 | 4.44 | 9.9 |
| a read pings all four followers | 6.31 | 4.58 | 9.7 |
| it pings two, so that one lost packet delays it | 5.95 | 4.48 | 9.7 |
| no round for a read that an append has carried | 6.11 | 4.51 | 9.7 |
| one hub for all | 5.44 | 3.89 | 12.7 |

We expected more of pinging fewer followers. Most pings seem to share a packet with appends already. Skipping carried reads saves nothing here, so only hosts with one or two leaders do it, as heartbeats did.
Its one run on forty machines was too noisy to count. With the first echo, `read_wait_us = 500` made reads 0.4 to 0.7 ms quicker for 15% to 30% more packets, and every class later at 200,000/s. So it stays 2,000.

## One read

A client that reads in a loop over HTTP, on a busy machine, had medians of 2.9, 2.3 and 2.5 ms at `b2c68e34`, and 1.0, 0.5 and 1.5 now. It read a wallet that does not exist, which takes the same read index.

In the leader, a read waited about 1 µs for its own cache misses, and was then copied through the fair queue. Reads of one wallet are now prefetched together, and queue only when others already do.
With 100 reads for each transfer and 100,000 a second, the leader's thread took 4.0, 4.3 and 4.4 µs of user time for each read before, and 3.7, 3.1 and 3.3 after. That includes TLS and the transfers, and the second build had half an hour of other changes too.
A read still allocates two vectors and makes ten atomic changes for its permit.

## Where the latest 1% are

At 100,000/s on disk, a decline's medians are 2.8 ms for the round, 0.2 more until it is decided, 4.0 for the commit, and 3.0 between the client and the leader. A read waits 3.2 ms in the leader.

The late ones come in one or two episodes of a run. In most, the longest read and the longest decision both took 27 to 64 ms, and exactly as long as each other, while no round took over 15 ms and no pass of a loop over 6.
So a leader seems to wait that long for its turn. Three guesses were wrong: no leader changed in those episodes, no checkpoint was cut, and one came also when reads did not wait for the leader's own sync.
At 256 shards one run instead had turns of 8 to 9 ms, in a build that used huge pages.

**This is not fixed.** We think that a loop which has fallen behind recovers slowly, because it still gives turns only 300 µs of each pass, and answering pings counts against that.
The next thing to try is to let `POLL_MAX` grow while replicas are left ready.

## Tests

Half the simulator's seeds share a hub, since no simulated cluster is large enough to choose that. Of 4,900 seeds in all layouts and most modes, one failed. That was bug 324, in a split's legs.

| planted bug | caught by |
|---|---|
| `echo-searches-for-the-hub`, `echo-vouches-for-silence`, which are new | 2 and 29 of 200 seeds |
| `echo-trusts-frame-order`, `echo-of-any-round`, `any-flush-counts`, `echo-reads-alone` | 10, 6, 3 and 3 of them |
| `echo-believes-any-leader`, `any-view-supports` | their story |
| `view-is-only-a-term` | 6 of consensus's 8 random suites |

`outside/run` found no breach with 10 loops, with 25, which share a hub, or with a process for each replica, in 60 to 70 s each. `compare/overload.py` found no wrong answer on 5 or 25 servers that were offered three to four times what they carried.
Those ran on five busy cores, where the load was not on time after the burst either, and nor was that of `b2c68e34`. We did not measure packet loss, a round trip of 30 ms, or real machines.
