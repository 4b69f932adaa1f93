# A client has one connection to each server, and one task

## The problem

A client had a task for each shard, and that task had a connection to each replica that it used. When
64 shards run on five shared servers, a busy client then holds 128 connections with their spares, and
each call leaves in a packet of its own although a dozen others are going to the same process.

The protocol now has streams, and what a shard's [router](client.md) calls a connection to a seat is
one of them. The routers did not change. That left three questions: which task writes, how to dial when
the layout is unknown, and how shards share a socket.

## One task or many

| option | |
|---|---|
| A task for each shard, and a connection for each replica | What we had. It is *before* in the table below |
| A task for each shard, and other tasks that own the connections | Every call and response passes between tasks, and the news of a lost stream can cross with calls that were meant for it |
| **One task for all shards and connections** | Chosen. A response goes straight from the socket to its router, and the calls of one turn leave in one write for each server |

We measured the second option with a throwaway prototype, which flatters it: one task owned all the
connections, and it handled no moved seats and no shutdown. Each client ran three times, in turns, against
the same servers. They shared one machine of 32 cores with a load average of 30 to 45, so differences in
CPU of ten points are noise, and the packet counts are not. Packets are TCP segments with data. All but
the last two runs had TLS, and all but the last had an imitated round trip of 2 ms.

| | | before | many tasks | one task |
|---|---|---|---|---|
| 64 shards on 5 shared servers, 20,000/s from one thread | connections, with spares and the monitor's | 192 to 201 | 15 | 15 |
| | packets a second, out and in | 20,400 and 24,800 | 8,700 and 7,500 | 8,700 and 7,700 |
| | CPU, % of a core | 49, 49, 55 | 51, 45, 46 | 44, 46, 44 |
| | instant p50, ms | 2.88, 3.04, 2.90 | 3.20, 3.18, 3.23 | 3.23, 3.14, 3.09 |
| 16 shards as 80 processes, the same load | CPU | 51, 42, 45 | 69, 63, 44 | 51, 47, 39 |
| | instant p50 | 2.99, 3.26, 2.93 | 2.74, 2.82, 3.04 | 2.88, 3.22, 3.25 |
| A gateway on two threads, 64 shards on 5 servers, 15,000/s | CPU | 103, 108, 114 | 93, 95, 94 | 76, 103, 99 |
| | packets a second out, with its 15,000 answers | 30,700 | 22,800 | 23,200 |
| | instant p50 | 3.02, 3.15, 3.06 | 3.46, 3.31, 3.76 | 3.87, 3.38, 3.28 |
| One shard, offered 500,000/s at the safe tier | goodput, thousands a second | 467, 498, 481 | 488, 471, 430 | 456, 477, 500 |

We expected the hop between tasks to show in the CPU. It does not show above the noise, so speed did not
decide, and there was no trade-off to keep. One task won because it needs no messages between tasks. Its
limit is that one client uses one core. The load generator already has a client for each thread, and a
gateway has at most two threads by default. A turn polls only the shards and sockets that have something
to do, so the 320 connections of the other layout cost nothing while they are quiet.

**The price is 0.2 to 0.3 ms at the median on shared servers.** Writes are
[spaced](spare-connection.md#spacing-writes) by 0.5 ms while three are unanswered. One shard's own
connection was seldom that crowded, and a connection that carries a dozen shards always is. The same
spacing is what saves the packets. We have not tuned it again for this layout.

## Dialling

Only a server's welcome says whether it is shared, and a restart can change that.

| option | why or why not |
|---|---|
| Dial every seat, and drop the extra connections | It costs 64 TLS handshakes for each client, just when a restarted server is busiest |
| Dial one seat of a machine, and wait for its welcome | One paused process would hold up all its neighbours for three seconds |
| Remember each machine's layout | It does not help at the start, and it is wrong after the layout changes |
| **Dial one seat, and send probes if that is slow** | Chosen |

The others were weighed and not built. The client goes by the connections that it has now. While it has
none to a machine, the first stream dials and its calls ride behind the hello, as they always did. Other
streams wait for that welcome. After 20 ms one of them, drawn at random, dials its own port, then another
after 40 ms, and so on. These probes carry no calls, so they can be dropped without repeating anything. A
paused shared server gets nine dials in three seconds, and one paused process usually delays its neighbours by 20 ms.

Two costs remain. With a process for each replica, a stream that finds the very first dial to its machine
under way waits for that dial before it makes its own. And if a probe overtakes the first dial to a shared
server, both connections stay, since the first already carries calls.

To compare failovers, the old and the new client ran side by side through the same faults. These are the
longest stalls in ms, as old and new:

| the leader's process is | 4 shards as 20 processes | 64 shards on 5 shared servers |
|---|---|---|
| killed | 35 and 42, 31 and 30, 48 and 42 | 290 and 290, 494 and 511, 802 and 627 |
| paused | 330 and 339, 325 and 327, 341 and 332 | 855 and 836, 369 and 366, 453 and 437 |

The machine was overloaded meanwhile, so only the pairs can be compared.

The long stalls after a kill are the kernel's. It closes a process's ports only when its last thread has ended and
freed the memory, and until then the followers have no refusal to go by. A shared server has about twenty threads, and those for
background work have a low priority, so on an overloaded machine the last of them waits long for the CPU. We killed
servers of 16 shards at 5,000 transfers a second, with a load average of 80 to 95 on 32 cores:

| the background threads were | until the port closed, in ms | until the worst shard committed, in ms |
|---|---|---|
| as they are | 16, 72, 100, 275, 390, 817 | 50, 118, 171, 342, 350, 360 |
| given the normal priority just before the kill | 29, 31, 33, 34, 52, 154 | 45, 59, 69, 69, 87, 236 |

In the three longest waits of the first row, the one thread left was an archive's. The election timeout ends such a stall, so we have kept the priorities.

## Sharing a socket

After a failover one shard may send 131,072 requests at once, which is several megabytes. So once 64 KiB
wait for a socket, further calls wait with their own streams, and the streams take turns of 16 KiB. The
kernel is told to hold no more than 128 KiB unsent, or it would undo that. We did not measure that setting
by itself. A stream whose backlog reaches 64 MiB is closed alone.

There is no flow control for each stream, so what has reached the server's socket is still read in order.

A replica that is silent for three seconds loses its stream. The socket is closed only if nothing at all
has arrived on it for that long, or if that was its last stream.
