# The wallet mix through five gateways

## The problem

The aim was `wallet` at 100,000/s over HTTPS, through five gateways that share 32 cores with five servers and the load generator.
[One earlier run](cost-of-a-transfer.md#through-five-gateways) had 70% on time at 25,000/s, and carried 71,000. Nobody knew who was late.

## The roofline

That rate is about 210,000 requests a second, since each payment has a read and some have an onward spend. A quarter of each second has the payroll too, which takes one gateway from 42,000 requests a second to about 78,000.
The native protocol needs 6.8 cores for five shards and 11.3 for ten, and its instant payments have a median of 2.6 ms and a p99 of 3.4. So HTTP may add 1.6 ms at the p99, and has 25 cores.

| µs of a core for a request of HTTP/2 | gateway | generator |
|---|---|---|
| `hyper` with a fixed answer, [alone on the machine](gateway-speed.md#the-roofline) | 12-15 | |
| the gateway, likewise | 14-16 | |
| here, before, at saturation | about 40 | about 45 |
| here, after, at saturation | 29-35 | about 22 |

Even at the first row's cost, both ends together would need six cores. A full machine doubles that cost, which we take to be shared caches and hyperthreads, although it has no counters to prove that.

## Who was late

These are single runs of 3 s, with a million wallets, a round trip of 2 ms and real syncs. The build is `71587f67`.

| shards, load | instant, % on time | median and p99, ms | cores of servers, gateways, generator | the generator's threads |
|---|---|---|---|---|
| 5, native at 100,000/s | 99.7 | 2.6, 3.4 | 6.8, 0, 1.5 | 2 |
| 10, HTTP/2 at 25,000/s, on a crowded host | 92.9 | 3.3, 11.4 | 7.9, 6.1, 5.5 | 8 |
| 5, HTTP/2 at 25,000/s | 99.0 | 3.2, 5.0 | 5.2, 5.4, 5.3 | 8 |
| 5, HTTP/2 at 100,000/s | 7 | 22, 438 | 4.9, 8.3, 11.9 | 29 |
| the same | 4 | 13, 69 | 6.5, 8.3, 8.1 | 8 |
| the same | 0 | 348, 729 | 5.4, 4.1, 5.0 | 5 |
| 5, HTTP/1.1 at 100,000/s | 0.4 | 133, 741 | 3.6, 9.2, 13.4 | 29 |

- **The earlier run's layout.** Its servers took fifteen cores at any rate. And all machines of a dev cluster name one gateway, so it could not follow hints, and each gateway's thread wrote to every loop. `compare/five_gateways.py` gives each machine a port.
- **The generator.** It cost more than the gateways. Five threads carried 54,000/s while the gateways were half idle, and its own choice of 29 left it 28 ms behind its schedule at the p99.
- **Not the shards.** They were never above their cost under the native load.

## What changed

1. The generator's HTTP/2 uses `h2` directly. `hyper` had added a task and two channels to each request.
2. Sixteen requests in a row take one connection, and so share a write. They had been scattered over six.
3. Follow-up lookups leave 32 at a time. Each had slept in a task of its own, and all threads had sent a tenth of a second's worth to one leader at the same moment.
4. A thread of the generator gets 24,000 requests a second, and not 8,000.
5. A plain read of a wallet skips the gateway's router, as a payment does.

The first three were timed only together. With five threads they took the generator from 54,000/s to the whole load, and with four it carries 85,000. The fifth saves 5% to 9% of a read: 26.1, 25.0 and 26.2 µs became 23.7, 22.7 and 24.8, with both builds at once on one core.

## The result

**The aim is missed.** 100,000/s is carried, but not on time, and 50,000/s was held in one run of three.
`71587f67` and `83a34853` took turns, with five shards, 4 million wallets, a merchant at 8,000/s, and runs of 4 s. They also differ by changes to the servers. No run reported a wrong answer.
The host took 10, 12 and 7 s from the old build's rounds, and 5, 17 and 2 s from the new one's.

| HTTP/2 | build | worst class, % on time | instant median, ms | CPU for a transfer, µs: servers, gateways, generator | segments |
|---|---|---|---|---|---|
| 25,000/s | before | 98.1, 96.5, 98.5 | 3.2-3.3 | 204, 207, 207 | 8.9 |
| 50,000/s | before | 72, 79, 58 | 4.0-4.1 | 107, 150, 191 | 7.0 |
| | after | 98.9, 98.1, 99.6 | 3.4-3.5 | 120, 122, 95 | 5.2 |
| 75,000/s | after | 97.0, 88, 96.9 | 3.5-3.8 | 83, 101, 98 | 4.6 |
| 100,000/s | after | 59, 36, 70 | 3.9-4.2 | 63, 85, 93 | 3.9 |

On a quiet host, an earlier run of 3 s held both 25,000/s and 50,000/s, with 99.8% and 99.9%. HTTP/1.1 is unchanged, and had 98.8% and 98.0% at 25,000/s.

## What limits it now

At 100,000/s the busiest gateway's two threads are at work for 85% to 96% of the time, so the payroll saturates them. A third thread spreads that, but about 25 cores are then busy, and every class is later.
The gateway's profile is flat. It is no limit of the hardware, since most of it is the price of general libraries:

| | % of a gateway's time |
|---|---|
| the kernel, for sockets and wake-ups | 30 |
| `h2`, HPACK, `http`, `hyper` and `bytes` | 24 |
| the allocator and copies | 11 |
| the gateway's own code, and JSON | 10 |
| tokio | 7 |
| the client, for the hop to the shards | 5 |
| TLS | 4 |

So the next step is a server of HTTP/2 that answers payments and reads straight from its frames, with no task or map of headers for each. It might halve the cost. It was not built, because it must carry every defence of `http2.rs` and `hpack.rs`. The generator needs the same, since it still takes nine cores.

## What did not help

Each is one run at 100,000/s, and the first figure is the instant tier's percentage on time. Equal runs differed by ten points or more.

| trial | | against |
|---|---|---|
| Four threads for a gateway | 58 | 77 with two |
| Three threads, on a crowded host | 50 | 78 to 87 with two, in the runs above |
| Cores of their own for servers, each gateway and the generator | 72 | 70 |
| The generator's timer every 300 µs, and not 100 | 43, 76, 69 | 50, 72, 74 |
| No hints | 7 | 31 |

We had guessed that a thread could send 20,000 requests a second over HTTP/1.1. At 50,000/s that completed only 34,000, so it keeps its 8,000.
