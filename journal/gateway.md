# The gateway: numbers, errors, streams and metrics

These were decided by argument, before anything ran, except where a figure is given.

## Numbers

Wallets and amounts are 64 bits, and JavaScript's `JSON.parse` rounds above 2^53 without a word.

- *Always strings* is the tidiest, but makes every ordinary `"amount": "25"` awkward for the sake of
  values that few ledgers reach.
- *Always numbers* fails silently, and with money.
- *A number while that is exact, and a string above* was chosen. Its cost is a field with two types.
  A caller who forgets that gets a type error at the first large value, and not a wrong balance.

Floats are refused even when whole, since `9007199254740993.0` has already been rounded. Unknown fields
are refused because `key` is optional: a misspelt one would turn every retry into a second payment.

## A transfer that runs out of time

A safe transfer may be `debited` when its 5 s are up. Answering 202 with that status says more, but a
caller who treats any 2xx as "reached the tier that I asked for" would be wrong about money. So it is a
503 with `effect: unknown`, and a lookup gives the status. A lookup whose wait runs out does give the
present status, since a lookup's caller reads `status` anyway.

## Streams

The choice was between one shared subscription for each shard, fanned out in the gateway, and one pull
for each reader. Sharing loads the leaders less. But it needs a token of the gateway's own, a buffer
for each slow reader, and a second path for readers that are catching up. Pulling has one path, the
replica checks each reader's token at each page, and a slow reader holds one page a shard. It was
chosen, with a bound of 2,048 feeds a gateway. It suits a backend that follows its whole ledger or some
wallets, and not a stream for each of a million phones.

The cursor holds one event number for each shard, and is on every message, so that resuming repeats
nothing. That is 100 to 350 characters a message at 64 shards, which is why a reader of everything can
split by `?shard=`. Notices have no place in it: a replayed `pending` could follow its own `credited`.

The dashboard does not hold a stream open. At full load that would be every event of the cluster through
one gateway, to show a handful. It watches the revert counters in the status instead, and reads from the
previous status's cursor only while they move.

## Metrics

If each of 40 gateways reported all 320 replicas, a scrape would ask 12,800 questions and every `sum`
would be 40 times too large. A port on each replica would put an HTTP server in the process that must
stay lean. So a gateway reports the replicas of its own machine, and the machine that leads shard 0
adds the last checkpoint's equation. The cost: a machine whose gateway is down has no metrics, and
Prometheus's own `up` is the alert for that.

Status is cached for 400 ms and shared among callers. The gateway cannot check a token, so for each
caller it asks one replica one question with that token, and only then shows the cache.

A gateway first learnt of a new cluster file only by losing a connection, so a replica that had moved
onto its machine could go unreported. Now each survey also asks one replica for the file.

## What measuring found

These are single runs on one 32-core machine that others had loaded to twice its cores or more: four
shards of three, TLS and tokens, one gateway with two threads, `tollgate bench --via http`. They show
orders of magnitude. They say nothing of p99 on a real network.

**Handshakes.** At only 1,250 requests a second the first run had a median of 1.7 s. A caller with no
idle connection opens another, each handshake took longer than the gap between requests, and so the
pool ran to its limit of 2,048. The profile was half P-384 arithmetic, for which `ring` has no fast
code. The first guess, that the certificates were on that curve, was right and not enough: the TLS
library also preferred it for the key exchange.

| instant transfers, median | 1,250/s | 12,500/s |
|---|---|---|
| P-384 for both | 1,688 ms | 3,523 ms |
| P-256 certificates | 0.54 ms | 582 ms |
| and X25519 | 0.66 ms | 2.6 ms |
| native, beside that last run | 0.29 ms | 0.47 ms |

The target gives each of 40 gateways 1,250 a second. After the change a request cost the gateway about
200 µs of CPU at that rate and about 60 µs from 12,500 up. At 8,000 the profile was flat, with half of
it in the kernel and most of that waking threads. At 25,000 one gateway still kept up, with a p99 of 390 ms.

**Slow readers.** 512 streams of four shards each, from the start of history and never read, held the
gateway at 525 MB, where it stayed until the kernel dropped them after 30 s. That is the bound at work,
a page of 2,048 events for each feed, and it was larger than one would like: see below.

**The budget** first covered only request bodies, and all requests alike. But a 20 KB batch of junk has a
megabyte of problems for an answer, which nobody need read; and eight stalled bodies could shut out
every transfer. Now a batch is charged by its payments, a large answer until it is written, and a single
transfer not at all, since connections bound those.

## The second round trip

On forty machines, each with its own gateway, HTTP was 7 to 9 ms worse at p99 than the native client, and 1 to 2 ms worse with
a gateway beside each caller. So the cost was the hop from gateway to leader, and not HTTP.

- *A 307 to the right gateway* needs no client of ours. But a caller that does not remember it pays the same two trips,
  and one that follows it sends its token wherever an answer says. Not built.
- *Callers that poll `/v1/status`* need the `read` scope, and a survey of every replica. Kept for load balancers only.
- *A header on each answer* was chosen. It costs no request, and the first answer after a failover corrects it.

The danger is that a hint gathers a whole shard's traffic on one gateway, which may hang. A plain timeout cannot tell that from a
safe transfer whose payee's shard is down, and with the merchant's shard down it would condemn all forty. So `bench` leaves a gateway
only when it has answered *nothing* for 200 ms. The Python client blocks on one request and cannot know, so it has the plain timeout.

Four machines as four addresses on loopback, 4 shards of 3, 4,000/s for 6 s, one run each. Every history passed `tollgate check`, and
no transfer failed. Loopback has no round trip to save: [performance.md](../docs/performance.md) is the place for that.

| | instant on time | p99, ms | longest, ms |
|---|---|---|---|
| hints followed; ignored | 100%; 100% | 1.6; 1.8 | 2.8; 4.4 |
| one gateway killed | 99.96% | 2.3 | 6.3 |
| one gateway paused for 3 s | 98.2% | 202 | 205 |
| a machine's processes killed; paused for 3 s | 99.7%; 96.4% | 2.3; 87 | 29; 328 |

## What a request costs

One gateway with TLS before 2 shards of 3, on a machine that others kept at a load of 17 to 47. Ranges are over two or three runs.

| for each request | 1,250/s: CPU | wake-ups | 12,500/s: CPU | wake-ups |
|---|---|---|---|---|
| two threads | 171-195 µs | 2.2-2.5 | 89-90 µs | 0.5-0.8 |
| one thread | 141-157 µs | 1.3 | 61 µs | 0.2 |

A request passes from its connection's task to the shard's and back, and with two threads either pass may wake the other.
So a machine of under eight cores now gets one. What is left is a flat profile, half of it in the kernel, with no function
of ours above 1.3%, so joining those tasks was not tried.

**Packets.** The guess was that head and body left apart. They did not: `ss` counts one data segment each way for a request, and 0.2 to 0.4 bare
acknowledgments (1.1 at 80 requests a second). Python's `httpx` does write them apart, and we left it so.

**Loss.** The gateway's sockets had none of [the remedy](../crates/wire/src/tcp.rs), and those of `bench` got it only after the handshake had fixed their
first timeout. Both have it now, and the gateway's timeout fell from 204 ms to 12. There is a price. A caller's kernel may hold its
acknowledgment for 40 ms, so an untuned caller that asked every 30 ms was sent 39 of 40 answers twice. At 2, 15 and 100 ms it was 0, 0 and 1.

**`bench`** made its connections once the clock ran, and only when a request was already waiting for one. Now it opens six to each gateway first, and keeps
two spare. Its own lookups of outcomes, paced at 20 ms, were hardly gathered at 50 transfers a second for each leader, and now leave every 100 ms.
When p99 then looked worse (6-7 ms against 4) we blamed those bursts, and tried gathering at most eight. In turns that gave 3.6-3.7 ms
both ways: it had been the machine's load, and the limit was dropped. Its pool stays, since nothing else needs one, but dials and asks through the client's code.

## Strangers, and stalled readers

**A caller with no token could fill the budget**, since the gateway cannot check one. Asking only that a token be present stops nobody, and a
second budget for the unknown would let them keep out every caller's first batch. So before anything is charged a replica is asked about the
token, and a yes is remembered for a minute. Single transfers are never charged, and never wait for this.

**Stalled readers.** Cutting a page down in the gateway would waste the leader's work, and a page that arrives for a reader who is not being polled
is held whole. So a request for the feed now has a limit, which covers notices too, and the open feeds share 131,072 items. The same 512 stalled
streams held 484-485 MB before and 130-147 after, in three runs each. A lone reader caught up at 78-154 MB/s before and 92-172 after, which is the machine's noise.

## HTTP/2

With HTTP/1.1 each request in flight takes a connection, so a short stall makes a caller open more, and their handshakes lengthen the stall. `hyper` can serve
both versions on one port. The work was in the limits, because four of the gateway's defences had rested on a request being a connection.

| what HTTP/1.1 gave | what HTTP/2 does | what we do |
|---|---|---|
| Connections bound the small requests, which no budget counts | `hyper` limits each connection alone: 10,000 of 256 streams each | Streams beyond a connection's first take shared places. Connections that have shown no token have their own |
| TCP drops a caller that reads nothing | A caller can acknowledge every packet and grant no window. `hyper` takes a whole answer as soon as one byte fits, and forgets the request | Each chunk of an answer keeps its stream's place until it is written, and shows whether the connection makes progress |
| Abandoning a request costs a connection | A reset costs 13 bytes. `h2` counts only the resets that arrive before a request is accepted | A connection is closed once it has abandoned 256 more requests than it has waited for |
| A web page cannot hide its name from `Host` | There is no `Host`, and a request without one passed for a local program's | The check reads the authority |

Beyond the limit a stream is reset, and gets no 429: an answer can be left unread, and would need a place itself. Evicting connections by their number of streams was
the other option. It would end the healthy requests on a connection together with the stuck ones, and streams would still be unbounded during the second of grace.
A lifetime count of resets would sooner or later close every honest connection, and its event streams with it.

These are runs of 6 s in turns, with `bench --mix brief`, TLS, 4 shards of 3 on three shared servers, and data in memory. **Others kept the 32-core machine at a load of 34 to 68**,
so the tails are mostly waits for a core. Times are of instant transfers, in ms, and CPU is the gateway's for each request. Ranges are over two runs with one thread, and four or five with two.

| threads, rate | native: median; p99 | HTTP/1.1: median; p99; CPU | HTTP/2: median; p99; CPU |
|---|---|---|---|
| one, 1,250/s | 0.2; 1.3-1.9 | 0.4; 2.2-3.5; 104-112 µs | 0.4-0.5; 1.8-4.0; 128-130 µs |
| one, 5,000/s | 0.2-0.3; 2.2-3.5 | 0.9-1.0; 6.0-7.1; 57-60 µs | 0.5-1.2; 5.4-6.9; 65-77 µs |
| one, 12,500/s | 0.2-0.5; 1.3-4.8 | 0.3-0.6; 2.0-6.0; 44-51 µs | 0.6-1.3; 3.6-4.9; 41-50 µs |
| two, 1,250/s | 0.1-0.2; 0.7-2.2 | 0.4-0.6; 2.6-4.4; 140-164 µs | 0.5-0.7; 3.5-4.7; 149-169 µs |
| two, 12,500/s | 0.2-0.5; 2.0-6.0 | 1.3-3.5; 13-160; 43-59 µs | 1.2-3.9; 7-29; 44-72 µs |

We had expected HTTP/2 to be cheaper. At low rates it costs up to a quarter more, and at 12,500/s about the same. What it gains is the tail on a starved machine, where it was
better in four runs of five. With one thread either version adds under 1 ms to the median, and up to 3.8 ms to p99, so **these runs do not show HTTP within 2 ms of native at p99**.
The profile of HTTP/2 is flat: a third is in the kernel, and no function of ours is above 1.2%. So nothing was tuned. One thread looks better than two at these rates,
but the machine was also quieter during those runs, and the default stays.
