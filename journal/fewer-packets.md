# Fewer packets

## The problem

On [real machines](real-machines.md), our own packets made the network late. A server of 8 cores sent 42,000 a second at 50,000 transfers a second, and still 27,000 at a fifth of that rate.
A bare echo beside it fell from 97% on time to 37%. Between regions, a loss of 0.1% also shrank TCP's window to about 33 segments, so small writes waited for it.

Unless it says otherwise, a figure here is from five servers of 8 cores and three load machines, with the `wallet` mix at 50,000/s for 4 to 7 s. Packets are thousands a second from one server, and other cells are percent on time.
**The hosts were crowded, and changed from one minute to the next.** So the packets are reliable, and a few points of punctuality mean nothing.
[The patch](patches/packet-experiments.patch) has the switches, and the script that counts segments by kind. It applies to `b86fd7a2`, and has the faults of peeking that are told below.

## What was chosen

| change | what it saves by itself | where |
|---|---|---|
| A machine gets a loop for every four cores, and not every two | 38% of a server's packets | `server/src/loops.rs` |
| From a round trip of 6 ms, a socket's small writes are a fifteenth of it apart, and 2 ms at most | 40% between regions, and 28% with loss. Those runs also had rarer roll calls | `server/src/net/spacing.rs`, `client/src/spacing.rs` |
| A server's small reads only peek | 15% to 20%, when clients did so too. As built, 5% to 12% of all segments on one machine | `server/src/net/peeking.rs` |

None adds a setting. None changes what is sent or its order, so the simulator has nothing new to run.
Together they take a transfer from 5.6-6.2 packets to 3.4-3.5 at 2 ms, with the clients' own. In three regions it went from 6.6-7.0 to 2.4, in a build that also has [rarer roll calls](shorter-waits.md).

## Loops

Each loop has its own connections to peers and clients, and each connection is about as busy however many there are. These are single runs of `b86fd7a2` in three regions.

| | packets | echo | instant | fast | safe | declines |
|---|---|---|---|---|---|---|
| four loops | 42.7 | 52 | 49 | 44 | 56 | 97 |
| **two** | 26.3 | 68 | 61 | 69 | 73 | 99 |
| one | 12.8 | 77 | 65 | 60 | 63 | 85 |
| one, with its turns and the clients' writes 1 ms apart | 12.0 | 83 | 61 | 57 | 72 | 98 |

One loop is nearly saturated by 64 replicas, so a machine still gets one for every 32 if it has the cores. Five servers on one machine of 32 cores keep their three each.
Two loops carried 300,000/s without a refusal, as four did. Their instant p99 was then 154 ms against 77, so **the top rate of such a machine is probably lower**. We did not find it.

Ten servers get two loops each. In one pair of runs, one loop sent 11,000 packets against 19,000, and was as punctual. It had the longer tail under the `national` mix, so we left that.

## Spacing

A server asks the kernel each second for a connection's least round trip, which neither queues nor delayed acknowledgments raise. A client times one request at a time, and keeps about the least.
A client's writes, and the answers to them, take turns on [two sockets](spare-connection.md), so their gap is half as long. These are two runs each, in turns, with two loops and the same gap for peers and clients.

| gap | loss | packets | echo | instant | fast | safe |
|---|---|---|---|---|---|---|
| none | 0.1% | 19.8, 18.4 | 97, 91 | 91, 82 | 81, 69 | 75, 69 |
| 1.25 ms | | 15.0, 14.7 | 95, 96 | 86, 86 | 78, 75 | 78, 71 |
| 1.25 ms, on one tick for all connections | | 15.5, 15.7 | 92, 95 | 82, 84 | 72, 71 | 76, 76 |
| **2 ms**, on one tick | | 13.7, 13.9 | 97, 96 | 89, 89 | 85, 84 | 85, 80 |
| none | none | 24.8, 22.9 | 99, 98 | 95, 92 | 95, 86 | 90, 80 |
| 1.25 ms, on one tick | | 17.7, 17.2 | 100, 99 | 98, 95 | 98, 93 | 91, 86 |
| 2 ms, on one tick | | 14.7, 14.1 | 100, 98 | 97, 93 | 96, 91 | 92, 83 |

We had expected 1 ms to fit the window. But 33 is only its median, and each loss cuts it by 30%. So we took 2 ms, which seemed the best with loss and may cost a point or two without. The common tick gained nothing, and is left out.
Later runs without loss had 15,400 packets as built, 17,100 with gaps of 1 ms, and 21,000 with 0.5 ms. Neither shorter gap was more punctual.

**At a round trip of 2 ms, spacing does not pay.** A gap of 0.5 ms saved 5% to 10% of the packets, and instant payments were 3 and 7 points later.

## Acknowledgments

A fifth of a server's segments had no data. When a read empties a socket that has had two small segments, Linux acknowledges at once, although we are about to write to it. A read that peeks does not empty it.
A later read takes the old bytes along, so a busy connection needs no more system calls.

On one machine of 32 cores, with five servers, `--rtt 2ms` and a million wallets, three runs of 5 s each took turns:

| | segments at 50,000/s | the worst class | segments at 100,000/s | the worst class |
|---|---|---|---|---|
| reading | 4.85, 5.31, 5.32 | 92.8, 100, 100 | 3.73, 3.95, 3.80 | 100, 100, 99.9 |
| peeking | 4.54, 4.77, 4.88 | 99.9, 100, 100 | 3.39, 3.48, 3.61 | 87.9, 99.6, 100 |

The hypervisor took 13 s of CPU time in the first run of each, and 0.3 at most in the others. CPU time and medians were the same.

**The first version could stall a connection.** It left up to 64 KiB in the socket, and two of the server's tests failed. We think that this closed the receive window, so that no later read came. They passed once a large peek was taken at once.
A property test also found wrong bytes after a read with a smaller buffer. Neither fault was ever on the main branch. A socket now keeps under 8 KiB, and is emptied about every 50 ms, since a network card may charge far more memory than a segment's bytes.
Peeking saved clients only 6% of their packets, and they have no such timer, so they do not peek.

## A process for each replica

The aim was no more packets than `d3b4137`. **On forty machines that is met**: 12.3 for a transfer in each of three runs, against 13.2, 13.3 and 13.4, in turns and with 0.1% loss.

**On one machine it is not shown.** There 320 processes are saturated at 25,000/s, so time that is saved becomes smaller batches. These are segments for a transfer, with data and without, in three runs with the data in memory.

| | all | calls | answers | busy peers | other peers | a read's median, ms |
|---|---|---|---|---|---|---|
| `d3b4137` | 10.4, 13.2, **14.5** | 1.28 + 0.60 | 1.54 + 0.33 | 8.31 + 1.53 | 0.31 + 0.64 | 16.5 |
| reading | 15.4, 14.8, **15.0** | 1.19 + 0.59 | 1.48 + 0.26 | 9.04 + 1.40 | 0.33 + 0.65 | 9.8 |
| peeking | 14.5, 13.5, **14.8** | 1.40 + 0.66 | 1.69 + 0.26 | 9.30 + 0.68 | 0.36 + 0.57 | 9.0 |

The other columns are of the run in bold. The hypervisor took 28 s and 7 s from the first two runs of `d3b4137`, and almost nothing from the rest.

## The roofline, and what is left

Five servers and three load machines have 20 directions between servers, and 30 to and from clients. With one connection for each, our gaps between regions would allow 40,000 packets a second, or 0.8 for a transfer. We send 2.4.
At 2 ms, a gap of 0.5 ms would allow 2.0, and we send 3.5.

Most of the difference is clients, who send 1.0 of the 2.4 themselves, and get answers too. Each load machine has two clients, and each of those has a connection to every loop. One connection for a whole server would halve those.
We did not build it, because every call would cross threads twice, and a loop's limits on overload and tokens belong to its own connections.

Two more guesses were wrong, in one run each. With the data in memory the echo was no better, so syncs are not what makes this network late. And keeping every core spinning, so that none had to be woken, made it worse.
