# The load generator over HTTP

## The problem

`bench --via http` cost as much as the gateways that it measured. On 32 quiet cores, the `wallet` mix at 100,000/s over HTTP/2 took 91 to 95 µs of `bench` for a transfer, which is 2.1 requests, and 74 to 91 µs of the gateways.
Over HTTP/1.1 at 50,000/s it took 173 to 181 µs. That was nine cores either way, and over HTTP/2 its busiest thread was saturated.

Each request was a task, with two timers, two semaphores, three locks, a channel and a map of headers, on top of `h2` or `hyper`. Each lookup of a later outcome went through the client's task. And HTTP/1.1 began with six connections for each thread and gateway, and made the rest during the run.

## The roofline

These are estimates, from profiles of a virtual machine in which a write to the loopback, with its wake-up, takes about 8 µs.

| µs for a request | HTTP/2 | HTTP/1.1 |
|---|---|---|
| drawing it, checking its answer and its share of a lookup | 1.3 | 1.3 |
| JSON, framing and encryption | 1 | 2 |
| the kernel | about 75 for each turn of a thread, with five gateways | 10 |

So over HTTP/2 the kernel's share depends only on how many requests a turn has. At 105,000 requests a second for each thread, 5 µs would need turns of about 270 µs.

## What changed

1. **A thread drives its connections itself**, as it does for the native protocol. A request takes a slot. One sweep every 20 ms finds the deadlines and the silent gateways.
2. **It frames HTTP/2 itself**, and reads answers in place. HTTP/1.1 is parsed by `httparse`. A test holds the bytes of a request to those that `h2` sends, so the gateway's work is the same.
3. **All that a turn sends to a gateway takes one connection of HTTP/2**, and so one record and one write. The connections take turns.
4. **Lookups go through a pipeline of the thread's own**, which takes a turn only when it has something to do.
5. **HTTP/1.1 starts with a pool for 20 ms of its peak.** Every 20 ms the connection that has been idle for longest is used once, so that the gateway closes none.
6. **A thread gets 120,000 requests a second over HTTP/2, and 30,000 over HTTP/1.1.** It had 24,000 and 8,000. What a seed draws has not changed.

The first five were one rewrite, and were not timed apart. The next table holds the number of threads at one, so it leaves out the sixth.

## One thread, in turns

`e77151ae` and `b6fef1c2` took turns to load the gateways of `e77151ae`, three times, for 5 s each. `bench` had one core. Five gateways and five servers shared four more, with TLS, one replica for each shard, a round trip of 2 ms and 300,000 wallets.
The machine had a load of about 45. The cost is `generator_cpu_ns`, in µs for a transfer and its 1.1 other requests.

| offered | before | after | after: late by, p50 and p99 in ms |
|---|---|---|---|
| HTTP/2, 10,000/s | 78, 63, 68 | 62, 47, 49 | 0.04-0.05; 2.2, 0.2, 1.6 |
| HTTP/2, 25,000/s | 52, 36, 37, and the first run collapsed | 30, 26, 28 | 0.04-0.06; 1.7, 0.2, 0.2 |
| HTTP/2, 55,000/s | completed under 9,000/s | 15.2, 14.8, 14.6 | 0.06; 2.1, 0.9, 0.4 |
| HTTP/2, 75,000/s, which overloaded the cluster | | 10.5, 11.5, 11.2 | 0.06-0.11; 2.1, 0.8, 2.4 |
| HTTP/1.1, 4,000/s | 112, 114, 116 | 80, 85, 99 | 0.03-0.04; 0.2, 2.2, 1.2 |
| HTTP/1.1, 13,000/s | 126, 131, 144, and completed under 4,000/s | 47, 46, 47 | 0.03-0.04; 0.2, 1.2, 1.0 |
| HTTP/1.1, 24,000/s | | 34, 34, 37 | 0.04-0.06; 0.4, 1.5, 0.7 |

A slow cluster answers in larger batches, so the higher rates understate the cost. In the second half of the six faster runs of HTTP/1.1, the new build made 0 to 16 connections, and in four of them none.
A gateway's threads were within 5% of each other over HTTP/2, with two threads and with three. Over HTTP/1.1 they were within 9% if three threads sent, but with one sender the worst gateway had 72, 54 and 61 parts on its three.

## At full size

These are the cores of `bench` on 32 quiet ones, with five shards and the default number of threads. The later figures come from trials of the gateway's settings.

| | before | after | µs for a request, before and after |
|---|---|---|---|
| HTTP/2, 100,000/s | 9.1 to 9.5 | 1.9 to 2.1 | 44, 9.5 |
| HTTP/2, 150,000/s | | 2.6 to 3.0 | 9.5 |
| HTTP/1.1, 50,000/s | 8.6 to 9.0 | 3.3 to 3.7 | 84, 33 |
| HTTP/1.1, 75,000/s | | 5.2 to 5.4 | 33 |

## What stands in the way

**The aim of 5 µs for a request of HTTP/2 is missed.** One thread reaches 5.3 µs at 157,000 requests a second, but by default a request costs 9.5.
A thread turns whenever anything is due or has arrived, so it takes nearly a whole core at any high rate, and time that is saved becomes smaller writes.

At 126,000 requests a second, 39% of a thread was the kernel, and two thirds of that were writes. The rest is flat: about 8% is JSON, 5% copies and 4% HPACK. Over HTTP/1.1 at 27,000 requests a second, 53% was the kernel.

Only longer turns would remove more. We did not enforce them. They add to every wait, and their fuller writes would make the gateways look cheaper than they are for real callers. For the same reason a thread does not rest under overload, as it does with the native protocol.

## Faults

At 4,000/s and over both versions, we killed, stopped and paused one of five gateways, and killed and paused a server. No transfer failed. When all five gateways or the only one were down, transfers failed until the restart, and those in doubt were then cleared up.
`tollgate check` found nothing in any history. If the only gateway never returns, `bench` reports the transfers whose end it could not learn.

A gateway with `--connections-max 8` refuses many streams. Those used to count as timeouts, and now as having had no effect. Over HTTP/1.1 such a gateway closes connections as fast as they are made, and neither build gets anything on time.
The new one completed 4,376 transfers there and the old one 8,003, in one run each, probably because it redials its whole pool.

## What failed, and wrong guesses

- **Libraries for HPACK.** `loona-hpack` builds its Huffman tables anew for each string, which we saw in its source and did not time. So the table of headers is our own, and only the code comes from a library. A gateway must not do that, but a generator reads only answers that it has asked for.
- **`--tick-us 300`** saved 15% in one run at 70,000/s, since answers wake a thread anyway.
- **We assumed that a new connection may open 100 streams**, as libraries do. Against a gateway that takes three, over half of a burst was refused twice. A connection now opens one until the gateway's settings have come.
- **We removed the client's `GatewayConnection`**, taking `bench` for its only user. `compare/drivers` is another, outside the workspace, so it is back.
