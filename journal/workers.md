# Workers take the turns that one thread cannot finish

[Event loops](event-loops.md) have since replaced the workers.

## The problem

One thread ran all of a server's replicas. It was 60% busy on ten machines at the target, and payments were late there, so we
blamed it. It also meant that a larger machine could do no more than a small one.

## The blame was wrong

We put timers into the loop, and ran the same build on ten machines whose hosts were quiet. It held the `brief` mix at 50,000 a second in three
runs of 60 s, with 99.3% to 99.6% of instant payments on time. The earlier runs had been on hosts that took CPU away.

| `brief` mix on ten machines | 50,000/s | 100,000/s | 200,000/s | 300,000/s |
|---|---|---|---|---|
| a pass of the loop: p50 and p99, µs | 45, 474 | 76, 883 | 177, 2,273 | 368, 3,630 |
| share of the time in the replicas' turns | 22% | 34% | 51% | 58% |
| share in writing to sockets | 19% | 23% | 21% | 20% |
| share in passes of over 1 ms, and the part of it that was spent running | 1.1%, 0.2% | 5.6%, 1.9% | 31%, 19% | 58%, 41% |
| share for which the thread waited for a core | 20% | 26% | 25% | 24% |

At the target a long pass is nearly always one that lost its core. A trace of the scheduler showed to whom: the machines' network is a tunnel in user space,
and each of our writes wakes it. Our own background threads caused under a tenth of the long waits. The replicas' work limits the thread only from about 150,000 a second.

## The options

| option | verdict |
|---|---|
| A host for each worker, with the sockets on another thread, as we had planned | Every message would cross threads twice. A turn takes 5 µs at the median, and a wake-up takes longer. The budget and the cluster file would need locks. Not built |
| A host and its own connections for each worker, as Redpanda has | No hand-overs, but the packets multiply, and they cost more than we do. Not built |
| Lend a busy replica to a worker, while the main thread goes on | The most overlap. But every use of a replica would have to allow for its absence, in the simulator too. Not built |
| **Hand out the turns of one poll together, and call for help only if they take long** | Chosen. A server that keeps up never wakes a worker |

The host takes all ready replicas out as a *wave* of turns, which share nothing, and acts on their output afterwards in a fixed order. So the result does not depend on the threads,
and the simulator covers the same code by taking the turns one after another. The server works alone for 200 µs, and then lets `rayon` spread the rest.

## Results

These are single runs of 6 s on the same ten machines. A cell has the fast tier's share on time, and its p99 in ms.

| threads | 100,000/s | 200,000/s | 400,000/s |
|---|---|---|---|
| one | 91.8%, 14.8 | 68.6%, 21.2 | 0.6%, **991** |
| two | 97.6%, 11.0 | 65.2%, 16.6 | 3.2%, 59 |
| four | 95.3%, 12.0 | 74.0%, 16.4 | 4.8%, **54** |

The first column is noise, since the hosts took more from that run of one thread. **Workers do not raise the rate that four cores hold.** They keep an overloaded server answering.
At the target they take 4% of a core on ten machines and 9% on five, mostly in waiting for work, and we could not tell runs with and without them apart.

## What went wrong

**Too many workers.** We first used a thread for each core, up to eight. On one machine of 32 cores, five servers at 200,000 a second then took 85 s of CPU where they had taken 45, since idle workers spin.
Their fast tier's p99 fell (27, 30 and 38 ms, from 38, 47 and 365), but fewer instant payments were on time. Two threads had done as well as four on real machines, so a server now uses half its cores, and at most four.
That run then took 64 s, with p99s of 24 to 29 ms. **Its fast tier was still less often on time than before**, 2% against 25%, and we have not separated the workers' part in that from the other changes of the time.

**A limit that starved.** Only eight replicas may freeze their books at a time, and a wave's turns cannot see each other. We first let the first eight of each wave freeze. The order of a wave
tends to repeat, so the later replicas never took a snapshot, and a test of a stalled disk caught that. A replica that is about to freeze, or is asked for a snapshot, now ends its wave.

**Two replicas can each learn of a move in one wave.** The second's cluster file then lacks the first's news, so the host merges the two.

## Other things that we tried on quiet hosts

Each was run twice at 100,000 a second. Unchanged, 97.0% to 98.0% of instant payments were on time.

| change | instant on time | |
|---|---|---|
| Real-time priority for the main thread and the log's | 86.1%, 83.1% | The tunnel then waits for us, and so does the echo |
| A nice value of -15 | 97.0%, 97.0% | No change |
| The main thread pinned to one core | 99.2%, 97.9% | It gained nothing in three pairs at 50,000, or on five machines. It would also need care where servers share a machine. Not built |
| Clients write at most once in 1 ms, and not 0.5 | 97.2%, 96.8% | 4% fewer packets |
| Huge pages (`b686f93`, removed in `3f257f3`) | 95.3% in one run | The longest pass in two seconds rose from 2 ms to 8 at the target |
