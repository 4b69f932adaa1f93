# One thread, and who waits for the disk

## The problem

At the target eight replicas share four cores, and each sees about a thousand events a second. A
skeleton with a thread for each connection and no ledger used 48-68% of such a machine, and waking an
idle core cost five times what a request did (both measured beforehand). So the server is built to
save wake-ups and system calls.

## One loop on mio

A thread for each connection, or a task for each on a runtime, hands every frame over to the replica
and every answer back. The replica is one state machine, so nothing is gained for that. One loop reads
all that is ready, polls once, and writes once to each connection; neither alternative was built.

A short read is taken to mean that the socket is empty. Under `strace` a leader made 2,171 reads in
2,138 turns, and none came back empty. An idle connection costs no call and is in no scan.

The price is that a TLS handshake or a large answer delays everything else on the replica. Hence the
budget for each turn in `net/limits.rs`. It counts work and not bytes, since seven bytes can ask for a megabyte.

## Who syncs

All three were built. 2 shards of 5 with TLS, 2,000 transfers a second, three alternating runs of 6 s.
The machine and its disk were very busy with other work (load 40 to 240 on 32 cores), which spoils the
slower tiers' tails, but is a fair trial of a slow disk.

| the log is synced on | wake-ups a second, ten replicas | cores | instant p99 |
|---|---|---|---|
| a second thread, always | 11,600-12,800 | 0.54-0.67 | 2.9-3.7 ms |
| the main thread, always | 5,700-8,900 | 0.34-0.48 | 3.7, **25 and 44 ms** |
| **a leader's second thread, a follower's main one** | 9,500-10,500 | 0.43-0.53 | 2.9-3.9 ms |

The main thread is cheapest, but then an instant transfer waits for the disk, which is the one thing
that it must not do. A follower has nothing else to do meanwhile. With the data in memory, where a
sync does not sleep, the chosen way woke 4,900-5,200 times a second against the second thread's 7,900-8,300.

After its sync a follower goes round the loop, and does not just poll again. If the disk has stalled
for longer than an election timeout, the leader's heartbeats are waiting in the socket, and must be
read before the timer is looked at.

## Connections between replicas

They are made on demand and used both ways, so TCP's acknowledgments ride on answers. If two replicas
dial at once, both use the lower one's connection, and the other idles: closing it could lose frames,
and a close is how a crash is noticed. Messages for a peer that is away or far behind are dropped.

`wire::tcp` shortens TCP's timers. To see what that buys, two one-replica shards ran in two network
namespaces, joined by a relay that drops packets. First the link was cut with a receipt under way, and
a safe transfer across it was timed from the moment of healing, once for each length:

| cut for | 1 s | 4 s | 8 s | 14 s |
|---|---|---|---|---|
| plain TCP | 0.67 s | 2.9 s | over 10 s | not measured apart from the last |
| tuned | 0.46 s | 0.52 s | 0.03 s | 0.46 s |

Plain TCP doubles its wait for as long as the cut lasts, and so breaks the promise that escrow
resolves within 10 s. Tuned, a connection is given up after 5 s without an acknowledgment, and a dial after
at most a second, so how long the cut lasted hardly matters.

Then 1% of packets were dropped each way, under 40 safe transfers a second across the link, for two
runs of 25 s each:

| | p99 | worst |
|---|---|---|
| plain TCP | 23 and 43 ms | 101 and 238 ms |
| tuned | 21 and 16 ms | 30 and 25 ms |

That is less of a gain than the 208 against 17 ms measured beforehand on a bare thin stream, probably
because the next transfer's packet reveals the loss. The kernel here ticks every 4 ms and takes no timer
below two ticks, so the 5 ms that we ask for are 8.

## Floods

The replica's peak memory in the tests of `abuse.rs`, where it is 28 MiB under a light load: 130-155 MiB
with 32 clients that ask for large answers and read none, and about 175 MiB with 1,024 that each stop one
byte short of the largest frame. Buffers are bounded at 64 MiB by their length; growth by doubling and
the allocator presumably make up the rest.
