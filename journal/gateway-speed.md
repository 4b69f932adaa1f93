# What a gateway's core can serve

**The problem.** One core served about 17,000 transfers a second over HTTP/1.1, 23,000 over HTTP/2 and 160,000 in batches, and a second thread made each request dearer.
The aims were 35,000, 60,000 and 500,000, nearly four times the single requests on four cores, and at most 1 ms added to the p99.
[performance.md](../docs/performance.md#the-gateway) has the present figures, and the last section here has the latest changes.

## The roofline

`compare/gateway.py` runs these under the gateway's own load. They are µs of one core for a request, in six runs on two quiet machines.

| | HTTP/1.1 | HTTP/2 |
|---|---|---|
| one read and one write, with TLS and no parsing | 9.1-14.5 | |
| `hyper` with a fixed answer | 13.9-15.8 | 11.7-14.8 |
| the gateway, in the three runs of the final build | 23.9, 29.0, 47.9 | 13.7-16.0 |
| the gateway on the other machine, before the last four changes below | 21.5-25.5 | 12.7-13.2 |

Three quarters of the first row is the kernel, which on loopback also does the receiver's work. Plain `hyper` makes a system call for each answer of HTTP/2, so the true floor there is about a third lower.
The run of 47.9 is not explained. The old build took 47.2 just before it, and 26.3 in the first run.

The profiles are flat. Their top entries are copies, the allocator, and functions that do little but touch a structure first. So we take the cost to be cache misses, although these machines have no counters to prove it.

## What each change gained by itself

The working machine had a load of 30 to 90, and one build varied from 34 to 54 µs between runs in turn, which hid every gain under 20%. So the builds before and after a change ran **at the same time on the same core**, each with its own cluster and load.
That raises both costs, but gives both the same noise. Each figure is the fall in CPU time for a transfer, in three such runs.

| change | HTTP/1.1 | HTTP/2 | batches of 1,000 |
|---|---|---|---|
| HTTP/2 is told that its socket has no vectored writes, so it gathers small answers. This was timed in turns | | 20% of the median | |
| A connection's timers behind two `FuturesUnordered` | -1 to 4% | | |
| JSON into one `Vec` of the right size, and strings parsed in place | 0-2% | | |
| Rows are awaited in order, with no future or handle for each, and written as they are answered | | | 28-32% |
| A single payment skips the router | 6-9% | 5-8% | |
| Futures keep no copy of the head; a flag in place of those sets; a cached hint; fewer copies of the token and of header blocks. These were timed together | 3-6% | 12-15% | |
| A batch is parsed in one pass, and row by row only if that fails | | | 11-12% |
| A batch's outcomes are written without serde's search for escapes | | | 8% |
| The client's waiters in a ring, answers boxed, and a key tried as a UUID first. These were timed together | | | 2-8% |
| A batch's answers lie side by side, in place of a channel and a box for each. This was timed with one block for the batch | | 0-2% | 11-13% |

The direct writer says a second time what an outcome's JSON is. It names every field, so a new one does not compile until it is added, and a test compares it with serde.

## Threads

On tokio's shared runtime a request went from its connection's task to the client's one task and back, and either step could wake another thread. Four threads served 2.4 times what one did over HTTP/2.
Now each thread has a runtime, a router and a client, and a new connection goes to the thread that has fewest. Four serve 3.3 times what one does, and plain `hyper` 3.2 times. Over HTTP/1.1 the figures are 2.7, 3.2 and 2.7.
What the threads still share was about 1% of a profile with two threads, so the rest of the loss seems to be the machine's.

- *`SO_REUSEPORT`* was not built. It spreads a few connections of HTTP/2 unevenly, and the table that evicts connections would need a lock.
- *Each thread's client for everything* would loosen a guard. A leader gives one connection a third of each budget, and four connections would get two thirds.
- *Each thread's client for up to 640 single payments and reads, and the first thread's for all else* was chosen. A gateway's share at a leader grows by at most that many requests for each further thread.

That has two costs. Batches on four threads use only about 2.1 cores, since they share one client. And one connection is served by one thread. That may be why the p99 over HTTP/2 at 10,000 a second rose by 0.1 to 0.3 ms, which was not traced.

## Wrong guesses, and what is left

- The timers looked like 6% of the profile. Putting them behind `FuturesUnordered` gained nothing, because the sets then took 4% in misses of their own.
- An earlier entry found no function of ours above 1.2%, and so tuned nothing. The largest gain for HTTP/2 was in the kernel's third of that profile, and took one line.
- One block of answers for a whole batch would let one waiting row of an abandoned batch keep 2 MB that no budget counts. So a block has 64.
- Huge pages were not tried. `MIMALLOC_ALLOW_THP` changed nothing, because the allocator is built without them.
- A row of a batch is still copied through the inbox, the router's job, an action and an outcome, and an instant one gets two answers. Reaching 2 µs probably needs blocks in the client's protocol.
- Over HTTP/1.1 the gateway adds 7 µs or more to `hyper`. A connection's task is 9 KB, and each request reads through four layers of socket, which are the next things to shrink. Reads of one wallet [now skip the router too](five-gateways.md).

## Answers that are written as they arrive

A later profile of batches had 8% in copies and 7% in filling an answer's slot. A row passed through about 1.4 KB of memory, so 8,000 rows in flight fitted no cache.
These are again the falls in CPU time, with both builds at once on one core.

| change | HTTP/1.1 | HTTP/2 | batches of 1,000 |
|---|---|---|---|
| The client lends each first answer to a `Collector`, which writes its JSON at once. Later statuses are not built, a ticket's text is not allocated, and 64 rows share a reading of the clock. These were timed together | 0-6% | 6-7% | 14-21% |
| The usual row is read without serde | | | 4-10% |
| Both of those | | | 27-28% |
| A connection's two watches are pinned elsewhere, so that their flags are reached from one cache line. This had six runs | 0-3% | | |

The first change removed the blocks of answers. An abandoned batch now frees all of its answers at once. The second says a second time what a row's JSON is, and a test holds it to serde.
The guess that 2 µs would need blocks in the client's protocol was nearly wrong, since a row now takes 1.9 to 2.3 µs. Compiling the gateway as one unit was not tried.

Three runs of 2 s took turns on 20 cores of a machine of 32, while the Python client was timed on 11 others. The hypervisor took less than 0.1%.

| thousands a second, in each run | `d3b4137` | `9a77dfa6` | `hyper` with a fixed answer |
|---|---|---|---|
| one core, HTTP/1.1 | 32; 35; 25 | 48; 48; 42 | 77; 62; 70 |
| one core, HTTP/2 | 39; 42; 38 | 59; 86; 60 | |
| one core, batches of 1,000 | 203; 208; 184 | 438; 523; 458 | |
| four cores, HTTP/1.1 | 72; 80; 66 | 121; 142; 103 | 217; 239; 214 |
| four cores, HTTP/2 | 86; 100; 84 | 242; 267; 228 | |
| four cores, batches of 1,000 | 455; 458; 427 | 887; 932; 801 | |

| p99 of an instant payment on `9a77dfa6`, ms | native | HTTP/1.1 | HTTP/2 |
|---|---|---|---|
| 10,000 a second, two threads | 0.53; 0.52; 0.52 | 1.09; 1.22; 1.14 | 1.33; 1.19; 1.36 |
| 50,000 a second through one gateway, four threads | 0.50; 0.52; 0.48 | 5.95; 2.90; 3.73 | 3.10; 3.77; 3.68 |

HTTP/1.1 met its aim of 35,000 in every run. HTTP/2 met 60,000 in two runs of three, and batches met 500,000 in one.
Four cores serve 3.1 to 4.1 times what one does over HTTP/2, but only 2.5 to 2.9 times over HTTP/1.1, where `hyper` alone gains 2.8 to 3.8 times.
HTTP adds 0.6 to 0.8 ms to the p99 at 10,000 a second, which is one gateway's share of 50,000 on five machines. With all 50,000 through one gateway it adds 2.4 to 5.5 ms, and misses the aim of 1 ms.
Whether that wait is in the gateway or in the load's own HTTP client was not traced.
