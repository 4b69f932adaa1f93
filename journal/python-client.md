# The Python client's transport, and one logic for two clients

**The problem.** The client made 1,200 calls a second from one thread and 340 from sixteen, and had no form for asyncio. Nearly all of the time was in httpx.
The aim was 10,000 a second from sixteen threads or a thousand tasks, with no call holding up another. **Tasks reach it without TLS and come near it with TLS. Threads miss it.**
[performance.md](../docs/performance.md#the-python-client) has the figures, and [a patch](patches/python-client-trials.patch) has the scripts and prototypes of the tables below.

All runs used CPython 3.11.7, built without profile-guided optimization, on AMD EPYC virtual machines. "Busy" is three cores, shared with the cluster, of a machine that was fully loaded by other work. "Quiet" is 32 cores that ran nothing else.

## The library

Instant payments without TLS and with no client logic, busy, one run of 1 or 2 s each. Only large differences count.

| library | CPU for a lone call, µs | calls a second | |
|---|---|---|---|
| httpx | 719 | 478 with 16 threads | |
| httpx's transport alone | 612 | 924 | |
| httpx with HTTP/2 | 2,755 | 691 with 200 tasks | |
| curl_cffi | 327 | 641 | |
| urllib3 | 383 | 1,868 | |
| `http.client` | 201 | 3,460 | |
| aiohttp | 308 | 5,282 with 16 tasks, 2,657 with 1,000 | |
| pycurl | 171 | 10,312 | Not pursued: it was no faster than the last row. Its asynchronous use was not measured |
| pyqwest | 237 | 10,545 | Hangs after a fork, even with a new client |
| pyreqwest | 134 | 11,472 | Hangs after a fork, and refuses to make a new client |
| **sockets and httptools (llhttp)** | 88 | 11,474 | Chosen |

The price is that pooling and connecting are our own code. In return one deadline covers every wait, and both clients share that code. httpx stays for proxies, for a caller's own `transport` and for Windows, which was not tested.

## One logic

Every call is a coroutine that waits through a `Waiter`. One waiter uses asyncio and the other `poll`, and needs no event loop. Generating one client from the other would have kept two copies in the repository.
An event loop in a background thread (below) would have made every lone call wake two threads.

## Threads

**The roofline.** Python runs one thread at a time, so 10,000 a second allows 100 µs for a call. A caller that blocks must be woken once for each call, and with no network at all that alone allowed 15,000 to 19,000 a second.
Sixteen callers also cannot exceed sixteen divided by the latency, so they need answers within 1.6 ms. A lone safe payment took about that long.

**A wrong guess.** Bare sockets took 50 µs for a call on the busy machine, so a connection for each thread looked sufficient. On the quiet one, with TLS, they took 200. Every system call passes the global lock to a thread on another core, which
is asleep and cold. Pinning the process to one core halved the cost, which supports that reading, but a library must not pin its caller.

Sixteen threads, TLS, 4 shards of 3, quiet, the range of three runs of 2 s:

| design | instant, a second | p99, ms | CPU, µs | safe, a second |
|---|---|---|---|---|
| each thread uses its own socket | 3,300 to 3,700 | 14 to 15 | 320 to 360 | 2,700 to 3,200 |
| the same, pinned to one core | 6,700 to 7,100 | 7 | 140 to 150 | 2,100 to 2,500 |
| the same with no client logic, not pinned | 6,100 to 6,800 | 8 to 9 | 190 to 215 | 4,400 to 4,900 |
| an asyncio loop in a background thread | 3,800 to 4,100 | 6 | 275 to 300 | 2,800 to 3,400 |
| calls merged into batches, with no client logic | 7,100 to 7,700 | 3.5 | 100 to 110 | 2,200 to 3,000 |
| the same, and callers wake each other in turn | 7,600 to 8,400 | 3 | 72 to 77 | 2,300 to 2,900 |
| **one thread steps every call, and callers wake each other in turn** | 5,300 to 5,800 | 4 to 5 | 165 to 180 | 3,500 to 4,000 |
| the same, pinned to one core | 8,300 to 9,900 | 3 to 4 | 100 to 120 | 2,700 to 3,100 |

No design reached 10,000. Batches were the best for instant payments, but the worst for safe ones, which are the default. A batch is also answered only when its slowest row is, and gets no hint of the quickest gateway.

The combiner gained 75% to 95% with 64 threads and nothing with 4, so it starts at 6 calls. Beside one thread that computes it lost a third (700 against 1,100 a second), since every step of every call then waits 5 ms for the lock.
So it rests when it notices such stalls. With that it made 1,100 in one run on the busy machine, where it had made 740 to 800, and plain threads 1,000 to 1,100.

Two smaller ideas showed no gain beyond the noise, in three runs: reading before polling (3,800 to 4,000 a second against 2,300 to 4,300), and a blocking read with `SO_RCVTIMEO` (4,300 to 5,200), which would also block gevent.

What is left to try is a gateway that streams a batch's results as they are decided, and a transport in native code that keeps the lock through its system calls.

## Tasks

Bare asyncio without TLS took 36 µs for a call, or 23,000 a second. A thousand tasks with TLS, quiet, three runs of 1.5 or 2 s that include the handshakes. In the first four rows each adds to the one before, and the host was disturbed during the first two runs.

| change | instant, a second |
|---|---|
| a timer for each wait | 5,000, 3,900, 6,900 |
| waits share timers, in steps of 10 ms | 4,100, 9,800, 11,400 |
| an outcome is built without its `__init__`, in 1.2 µs and not 2.9 | 6,900, 6,800, 10,700: too small to see |
| orjson | 12,400, 12,600, 11,800. Only its reading was kept, since it cannot write a number that the gateway should refuse |
| on another machine: 128 in flight, and two more for each slow one | 8,400, 9,700, 8,700 |
| a handshake counts as slow only after 250 ms | 8,800, 10,000, 9,500 |
| no limit | 350, 400, 360: the whole run went on a thousand handshakes |

A fixed limit would let 128 calls for a dead shard stop all others. Handshakes were still a fifth of the CPU in a run of 8 s, so the check for slow calls went from every 10 ms to every 25. That change was not measured by itself.
Of the rest, TLS reads and writes are about a third, and the profile is otherwise flat.

## A second look at threads

Every system call and wake is serial under Python's lock, so the guess was that overlapping them would help. It did not. [A patch](patches/python-wakes.patch) has these variants.
They are instant payments from sixteen threads with TLS, in three runs of 1.5 or 2 s, on 11 cores that they shared only with their cluster of 4 shards of 3.

| design | a second | CPU, µs |
|---|---|---|
| **the combiner as it is** | 6,200 to 7,100 | 137 to 159 |
| it goes on working while its callers wake | 4,800 to 5,400 | 205 to 230 |
| callers wake each other in two chains | 5,900 to 6,500 | 165 to 182 |
| each caller is moved to its waker's core for the moment of waking | 5,900 to 6,100 | 159 to 168 |
| as it is, on Debian's optimized build of Python 3.11 | 6,700 to 8,300 | 116 to 143 |
| as it is, with the whole process pinned to one core | 9,400 to 10,300 | 97 to 106 |

So a third of a call is the price of running on several cores, and only the user can choose not to pay it. A native transport was not built, because the package would then need a compiler or a wheel for each platform.

In the same runs, where `d3b4137` had its own cluster and 1 s for each figure:

| payments a second, in each run | `d3b4137`, instant | `9a77dfa6`, instant | `9a77dfa6`, safe |
|---|---|---|---|
| 1 thread | 784; 919; 901 | 2,132; 2,405; 2,181 | 950; 1,007; 934 |
| 16 threads | 559; 640; 535 | 6,403; 7,114; 6,186 | 5,843; 5,981; 5,355 |
| 16 threads, and one that computes | 40; 43; 35 | 993; 1,056; 1,118 | 749; 783; 881 |
| 1,000 tasks | | 10,068; 10,535; 9,473 | 8,251; 9,020; 8,485 |
| batches of 5,000 | 33,054; 34,446; 33,421 | 60,594; 58,978; 54,706 | 39,666; 49,937; 44,836 |

Sixteen threads miss the aim of 10,000. A thousand tasks reached it in two runs of three with instant payments, and in none with safe ones.
