# Servers shed overload

## The problem

Offered 1,000,000/s of the `brief` mix, 64 shards on five servers completed 18,000 to 89,000/s at `d3b4137`, where their best was 310,000.
The median wait was the deadline of 10 s.

[The client shed the excess](one-shard.md#overload), but each client could always queue 4,096 transfers for each shard. A server that leads
thirteen shards for sixteen clients therefore had up to 850,000 waiting, which is over 10 s of its work. Pings waited behind them, so clients
could also take it for dead, and send everything again. What the client did shed was reported with `effect: unknown`.

## Options

| option | verdict |
|---|---|
| Lower the client's floor | Not built. A client cannot know how many others there are, and cannot tell a long path from a queue. It protects against no other client |
| Refuse in the leader | Not built. The call would be dispatched and its ID looked up, perhaps 0.7 µs of a leader's 2.5. At three times the limit, one shard would keep 22% of its rate |
| Refuse a call that has waited too long when its turn comes, as CoDel does | Not built. The refusal is then as late as the wait, and the end of a large payroll is refused although it was only a burst |
| Read ahead in the server, and refuse on arrival by the wait that the queue predicts | **Chosen** |

The earlier entry ruled out refusing in the server, because "it must look the ID up before it may say that nothing happened". That was more than is promised:
`effect` speaks for one request. Without the lookup, a refusal costs decrypting and decoding a frame, and encoding a few bytes.

## The design

A client's turn takes 256 calls, as before. Only if it has sent more does the server read on, so nothing changes below the limit.
The further frames go, undecoded, into a queue for each stream. The rule is the client's old one, moved here: once a connection's queues have been
over 200 ms long for three periods of 100 ms, they are held to that length until they run dry. A stream below its share of that length is never refused.

Two first drafts were wrong, and both were found by arithmetic before a run:

- One queue for a connection would have put every shard's payments behind another shard's payroll. The client's streams take turns only while the socket pushes back, and reading ahead ends that.
- Judging each stream by itself fails with a hundred busy streams. One then gets no turn in some periods, which looks like a stall, and starts the count again.

Requests carry no deadline, and none was added. No call waits for long enough to miss one, and the calls of a closed stream are dropped unserved.

A connection may queue 12 MiB. That is 200 ms of about 850,000 transfers a second, so a faster connection would be pushed back and not refused. Raise it when blocks make that rate possible.

## What it gained alone

`f2057b5` ran against itself with this change undone, three times in turns on a quiet machine of 32 cores. Both had the event loops.
The command was `compare/overload.py --base 10000`, on 64 shards of five servers, with bursts of 4 s.

| burst | who sheds | completed, thousands a second | timed out, thousands | a refusal's median wait, ms | on time again after, s |
|---|---|---|---|---|---|
| `brief`, 600,000/s | the client | 91, 586, 586 | 3, 0, 0 | 3,162, none, none | never, 0.1, 0.1 |
| | the server | 580, 583, 577 | 0 | 19, 22, 22 | 0.4, 0.1, 0.1 |
| `brief`, 1,600,000/s | the client | 609, 912, 960 | 772, 303, 240 | 2,458, 3,572, 2,572 | never |
| | the server | 796, 927, 857 | 0 | 22, 19, 21 | 1.0, 0.9, 0.7 |
| `wallet`, 300,000/s | the client | 283, 283, 283 | 0 | none | never |
| | the server | 283, 283, 283 | 0 | none | never, 0.8, 1.3 |
| `wallet`, 850,000/s | the client | 572, 496, 598 | 327, 408, 251 | none, 234, none | never |
| | the server | 529, 564, 544 | 0 | 20, 23, 20 | 1.9, never, never |

"Never" means that the 3 s after the burst had no whole second with every class 99% on time. For the `wallet` mix that says little, since its declines miss 99% with no burst too.

The gain is in the answers, and not in the rate: nothing times out, and a refusal comes at once. The median rate is 5 to 6% lower, though the ranges overlap.
So most of the old collapse had been cured by the event loops and the cheaper load generator, at least for a burst this short.

It has one more cost. At 600,000/s about 1% is refused, where the client's longer queues absorbed everything in two runs of three. We did not trace which queue that was.

## What is left

- [At three times the best rate](../docs/performance.md#overload), the servers keep 80% of it in only one run of three. The two worse runs had a busy host, and the load generator takes
  about ten of the machine's cores at 2,760,000/s. We have no profile of those runs. In one of a single shard at five times its limit, decoding and refusing took about 15% of the leader's thread.
- All that arrives in the first half second is served, up to 32 MiB. One shard that was offered 1,500,000/s for a few seconds scored only 23,000 to 96,000/s. The likely cause is that
  it spent the scored seconds on that backlog, but this is not shown. On a busy machine, a shard of three replicas that carried 195,000/s completed 140,000/s when offered 1,000,000, and scored 95,000.
- Work in flight at a leader is still bounded at 200,000 transfers. A lower bound has not been tried.
