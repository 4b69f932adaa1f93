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
a page of 2,048 events for each feed, and it is larger than one would like.

**The budget** first covered only request bodies, and all requests alike. But a 20 KB batch of junk has a
megabyte of problems for an answer, which nobody need read; and eight stalled bodies could shut out
every transfer. Now a batch is charged by its payments, a large answer until it is written, and a single
transfer not at all, since connections bound those. A caller with no token can still keep batches out.
