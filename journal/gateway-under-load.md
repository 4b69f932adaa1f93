# A gateway under load

## The problem

At 100,000 payments a second over HTTP/2, and at 50,000 over HTTP/1.1, [the busiest gateway's threads were saturated](as-users-run-it.md#where-the-time-went-before). A gateway took 25 to 44 µs for a request. A prototype that answers straight from frames, with no defences, was measured beforehand at 3 when saturated.
A payments gateway must not have an HTTP parser of our own, so the question was how near a library comes.

## The roofline on these libraries

These are instructions for a request of the `wallet` mix over HTTP/2, in user space, counted by callgrind with the gateway near saturation. Each is one run. The later two were linked by themselves, without the program's cache of freed blocks.

| | `e77151ae` | without `hyper` | with JSON by hand as well |
|---|---|---|---|
| `h2`, `http`, `bytes`, `hyper` and their helpers | 28,300 | 23,700 | 24,300 |
| copies, the allocator and the standard library | 15,500 | 14,000 | 13,300 |
| the gateway's own code, and JSON | 7,900 | 8,100 | 8,300 |
| the client, for the hop to the leaders | 3,300 | 3,200 | 3,200 |
| tokio and TLS | 3,900 | 4,400 | 3,500 |
| all | 59,000 | 53,400 | 52,600 |

Most copies are `h2`'s too, which moves each frame, head and stream by value several times. So **`h2` and its types are about 30,000 of the 53,000**, and no function has over 4% but `memcpy`. At saturation that is 13 µs. With the whole machine busy it is 25 to 35, since a turn then has only a few requests and finds its code cold.

## What each change gained

The first row is from two builds at once on one core of a crowded machine. The others are from [the full-size machine](as-users-run-it.md#the-method), with five shards, in runs of 6 or 7 s.

| change | without | with | kept |
|---|---|---|---|
| `h2` without `hyper`, and a small body taken without a timer or a copy. In µs for a request, in a closed loop of 256 and of 1,024 over HTTP/2, and over HTTP/1.1 | 17.4, 14.4, 20.8 | 15.9, 13.5, 20.0 | yes |
| The same in an open loop at 16,000 requests a second | 26.5, 28.3, 24.1 | 26.4, 27.3, 25.4 | |
| [A profile-guided build](steady-cost.md). The gateways' cores at 100,000/s, on different hosts | 6.8 | 4.7 | yes |
| A third thread. Safe payments on time at 120,000/s over HTTP/2, in % | 49, 60, 73, 86 | 98.7, 82, 99.9, 96 | from 16 cores |
| Keeping off [the disk's core](the-disks-core.md). An instant payment's p99 over HTTP/2, in ms | 10.2, 25.9, 7.0, 10.7 | 5.4, 5.0, 5.0, 4.6 | yes |
| The same over HTTP/1.1 at 60,000/s | 5.7, 6.5, 6.1, 6.1 | 7.1, 6.4, 5.5, 5.8 | |
| 100 µs between crowded writes to a leader, and not 500. An instant payment's median over HTTP/2, then HTTP/1.1 | 3.7, 3.7; 3.3, 3.2 | 3.8, 3.3; 3.1, 3.0 | if the server is on its machine |

The shorter gap costs up to 12% more packets. The native client keeps its 500 µs: with 200, its worst class at 300,000/s was 99.7, 94.4, 99.9 and 99.3% on time, against 98.8, 99.1, 99.9 and 99.4.
Two changes were argued and not timed. Threads share fewer cache lines for a request. And a thread keeps 2,048 requests on its own client, and not 640, which a payroll's safe payments passed.

## What did not help

| trial | result |
|---|---|
| Dropping `hyper`, as a cure | We expected a third, and got 6% to 8% at saturation and nothing below it. `hyper` is thin |
| The batches' hand-written JSON reader for one payment, and a like writer for a wallet | 1.5% of the instructions, so they were removed |
| [Rests of up to 400 µs between a busy thread's turns](patches/gateway-rests.patch), to gather packets | 7% less CPU with two threads and 14% more with four, and no class was more punctual |
| Four, six or eight threads | Each added CPU and waits for a core. At 150,000/s, fast payments were 78%, 31% and 8% on time |
| More shards | Their loops take the cores that gateways need. With ten, HTTP/1.1 at 75,000/s fell from 91% to 51% |
| Huge pages for the gateway | They seemed to gain a point in three pairs of four. But the program turns them off in a gateway whatever that variable says, so **one point is the noise of these runs** |

## What was not tried

`nghttp2` needs no map of headers or task for a request, and by our estimate would halve the instructions. But it is a parser in C that any caller without a token can reach, behind an unsafe interface. We count memory safety among the gateway's defences.
`h2`'s unstable interface gives frames, but then the streams' states and flow control would be ours, and it would still build the maps.
