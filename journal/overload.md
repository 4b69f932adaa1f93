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
