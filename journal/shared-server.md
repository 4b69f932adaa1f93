# One server for all of a machine's replicas

**The problem.** At the target, 320 processes on forty machines spent about 900 µs of CPU on a transfer that one shard does in 80. Each replica
had its own log, syncs, sockets and timers, so the cost followed the number of shards and not the work. Sixty-four shards on five machines could not hold
even 6,250 transfers a second.

This entry covers the host, the connections between servers, and the pacing. The [log](shared-log.md), the [archives](shared-archives.md), the
[memory budget](memory-budget.md), [placement](placement.md), the [client](client-streams.md) and [growth](joiners.md) have their own.
The runs here are on four-core virtual machines with TLS and 0.1% loss, at 50,000 transfers a second of the `brief` mix on 64 shards of 5.
Unless it says otherwise they are single runs of 8 s with two million wallets on ten machines. Their hosts were often crowded, so trust the medians and the CPU more than the shares on time.

## A host around unchanged replicas

The replicas keep their protocols. A `Host` gives them turns, gathers their writes and contains their failures, and has no I/O, so the simulator drives it too.

**A late sync.** Write numbers begin at 1 in every start, so a sync that ended after a restart could acknowledge the new start's entries. We had planned to tag every
write and snapshot with its start. But storage cannot read a replica back while its writes are under way in any case. So a replica simply does not start until the
disk has finished its earlier work, and nothing needs a tag.

**A failure.** Each turn runs under `catch_unwind`, and the output of a turn that unwinds is dropped with the replica. That also serves for a failed archive, and spares the books a `Result` on every lookup.

## Finding a server

| option | verdict |
|---|---|
| Seats that share a port share a process, so the cluster file shows the layout | The least code. But the layout would be fixed by `init` and not chosen by `up`, and changing it would readdress a machine. Not built |
| Dial every seat, and merge the connections that turn out to reach one process | Up to 1,280 TLS handshakes at each start. Not built |
| Assume that a machine does as we do, until it has answered a dial | Chosen. A wrong guess costs one dial |

**Knowing that a leader has stopped.** A refused connection ends a leader's lease early, which is why a killed leader is replaced in tens of milliseconds. We expected
to need a message for a replica that stops inside a living server, naming its start. We first meant to infer from one refusal that the whole server was dead, which is wrong
as soon as a server closes the port of a seat that has moved. Both problems go away if a port is bound exactly while its replica runs. A server that drops a seat from its list, or goes away, has its
ports probed, and only a refusal counts, as before.

**No second connection for bulk.** When a connection is busy, the replicas take turns on it, 16 KiB each, and the kernel is given only 128 KiB at a time. A heartbeat then waits behind
a few pieces of a snapshot at most. So we did not build a second connection. A lost packet of a copy still holds up all that follows it for a round trip.

## Pacing

The machines' network is a tunnel in user space. At the target it takes more CPU than Tollgate does: 21% of a machine against 15%. We expected packets to be the whole bill, and tried two ways to send fewer.

**A least gap between turns** (`turn_gap_us`). Everything within the gap shares packets and a sync.

| gap, µs | CPU | syncs a second | instant p50 | fast p50 | fast on time |
|---|---|---|---|---|---|
| 0, with a round trip of 2.6 ms | 53% | 1,083 | 3.2 ms | 8.2 ms | 82% |
| 200 | 50% | 896 | 3.4 | 8.8 | 72% |
| 800 | 44% | 702 | 3.6 | 10.0 | 51% |
| 0, with 2 ms and quiet hosts | 57% | 1,186 | 2.4 | 6.4 | 97.0% |
| 400 | 54% | 891 | 2.7 | 7.5 | 94.7% |

A fast payment waits for four turns: the leader's, the follower's, the one after its sync, and the leader's again. On one quiet machine, where wake-ups are the larger cost, a gap of 400 saved
27% of the CPU (87 µs against 119) and everything stayed on time. The number that counts is the share on time, so the default is no gap. The setting stays, for budgets with room.

**A least gap between two writes to one server** (`21e01b0`, removed in `1317ff3`). A payment waits for that only twice, so we expected it to be better. With 1.5 ms it sent a quarter
fewer packets, and **saved no CPU** (374 and 393 µs against 376), while the fast tier's median rose from 6.6 ms to 7.9 and 7.3. The tunnel batches too, so its cost grows much more slowly than the packets do.
For the same reason the machines are 44% busy at 12,500 transfers a second and 53% at 50,000.

**The older pacing.** Without `round_gap_us`, with `lazy_round_us` at 25 ms, or with four eager followers, nothing changed by more than the noise between two runs. With two eager followers the
fast tier was clearly worse. A process for each replica still needs the first two, so all three stay as they were.

## Fewer machines leading

If one machine of each group leads all its shards, only four of the group's ten connections are busy, and clients talk to two servers in all.

| leading machines in each group | CPU for a transfer | main thread of the busiest | instant p50 | fast p50 |
|---|---|---|---|---|
| five | 442, 434 µs | 63% | 2.5 ms | 6.6, 6.7 ms |
| two | 319 | 69% | 3.1 | 7.4 |
| one | 206, 195 | 82% | 4.8, 4.1 | 10.6, 9.0 |

That halves the CPU, and the leading machine's one thread then makes everybody late. It would also let one failure stall half the cluster. Leaders stay spread.

## One thread

We planned a few workers, each with a host. **They are not built.** At the target the main thread is 60% busy on ten machines and 75% on five, and the machines have under two idle cores, so
every hand-over between threads would compete with the tunnel. Yet that thread is where our own part of the tail comes from. On the merchant's machine, about 40% of the time was in turns
of over a millisecond. Its profile is flat: a fifth is applying entries, a fifth is writing to sockets, and no function has a tenth.

We tried giving leaders their turns first and ending a poll after 250 µs, and running at real-time priority. In both cases late instant payments stayed at about 1.75 times the
late echoes, on hosts too crowded to show less. Neither is kept. [Workers](workers.md) came next, and showed that we had blamed this thread wrongly.

## Idle shards

At first a host rounded every timer that was 40 ms away to a tick of 5 ms. With 256 idle shards on five machines, each machine was then **36% busy**. A leader has a second timer
that runs every 250 ms, so its next wake was seldom distant, and each gateway pinged every shard at a moment of its own. Now a leader that has been idle for two seconds
wakes only on a tick of just over half a heartbeat, and a client's pings leave together. The machines are 9% busy, with the echo that measured them included.

## A replay on a shared thread

We killed one of ten servers under load. Its shards failed over in about 300 ms, and **seven seconds later five of them stalled for 5 to 11 s**. The restarted replicas had the whole log,
so they counted as caught up and were handed their leaderships back. But they had not applied it, and 32 replays were sharing one thread. No test had a log long enough, and a turn takes no time in the simulator.

A replica now says that it is willing to lead only when it has under 1 MiB left to apply. A host lets one replica replay at a time, an elected one first, while the others only keep up with what arrives.
The same kill then stalled no shard for more than 315 ms. After a power cut of all ten machines every shard had a leader within 6.4 s, and on five machines within 11.0 s, of which 7 s was reading the folders.

Sizing each table of wallets once took a local start from 1.7-2.0 s to 1.2, and five real machines then read their folders in 2.8 s. **Their last shard still took 17.9 s to have a leader.** That cut came just
after the wallets were opened, so the logs were probably long, and 64 replays share one thread. Replays have since [moved to several threads](many-books.md#the-start), and the queue is gone.

## What a set of one pays

A process with one replica is now a host with a set of one. That was to cost nothing, and **it costs 9% more CPU, which we have not won back**. We compared it with 3821a66, the build
before the host, on a quiet machine of 32 cores, with TLS, a million wallets and the `brief` mix. These are the medians and ranges of five alternating runs of 8 s, after the savings below.

| | 3821a66 | now |
|---|---|---|
| Eight shards, `--rtt 1ms`, 50,000 a second: µs of CPU for a transfer | 154 (149 to 154) | 167 (162 to 169) |
| of which the main threads, the log's threads, and snapshots | 135, 11.7, 0 | 146, 13.2, 1.1 |
| context switches of the main threads, and write calls, for a transfer | 1.73, 1.92 | 1.68, 1.94 |
| the fast tier's p99, in ms | 8.3 (8.0 to 9.6) | 9.9 (8.4 to 12.4) |
| One shard offered 550,000 safe transfers a second: thousands done | 313 (306 to 331) | 303 (293 to 327) |
| µs of CPU for a transfer there | 16.1 (15.4 to 16.5) | 17.2 (16.9 to 17.9) |

We expected more wake-ups or more writes, and there are none. In a profile of both builds side by side, the kernel's time was equal and our own code took a fifth longer. No function
had a tenth of that difference. It is spread over all that a turn now passes through: the host's inbox, map and budget, a tracing span, the directory of servers, the fair queue of a
connection, the log's index, and the lineage. Small functions cost far more than their length suggests, so we think that a process which wakes for a few transfers finds them all out of
its caches. The machine had no hardware counters to confirm that.

On forty real machines the gap was wider. Our processes took 426 to 457 µs for a transfer, against 357 to 379 at `a3ffacb`, and 326 to 348 as shared servers.

We also switched suspects off. Only one of the three rounds had a quiet host, so these are single runs.

| switched off | result |
|---|---|
| Snapshots that fall due by work | 162 µs in place of 165, and a p99 of 7.6 ms in place of 9.0. They stay, since they cut a restart from 11 s to 3 |
| Those, and beginning the sync before the packets are written | 162 µs again |
| Small entries and slices, on one shard | 346 thousand a second in place of 352 |
| `TCP_NOTSENT_LOWAT` and those snapshots, on one shard | 372 thousand, while the old build gave 343 and 375 |

We took what was cheap. A process with one replica enters no span, a delayed frame skips the fair queue while there is room, the host looks for a joiner only when one is named, and an append
allocates its payload once. Side by side on a busy machine, that took 4% off our own code, and the whole went from 112 to 110 µs. **On the quiet machine it did not show:** the gap was 9% before, too.
We have not tried giving calls to a lone replica without the inbox, or a build that is optimised by profile.

## Not explained

Twice, on five machines and an early build, opening the wallets did not finish. In the one case that we sampled, three servers were fully busy for at least 8 s and wrote nothing. A script of ours
had fallen out of step, and a client with an earlier cluster's certificate may have been running. Fourteen more tries on real machines and seven on one did not show it again.
