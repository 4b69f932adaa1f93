# A dead shard must not fill a gateway

## The problem

One shard of four had lost its majority. Each request for it held a connection for the whole 5 s deadline, even after 8 s of
outage. At 2,500 such requests a second the gateway reached its 10,000 connections and stopped accepting, and a payment between
two healthy shards waited 15 s. One row for the dead shard also held a whole batch for 5 s.

## Failing at once

| option | why or why not |
|---|---|
| A shorter deadline | A request would still wait, and a slow failover would fail it |
| A limit on the requests that wait for each shard | It bounds the harm, but a batch with one such row still waits |
| A circuit breaker that counts failed requests | A quiet gateway learns of an outage only by making a caller wait, and must risk a real payment to learn of its end |
| **A circuit breaker that sends its own pings** | Chosen |

The breaker opens when no leader has answered anything for 2 s. A leader that has been quiet for half a second is pinged, so a busy shard
costs nothing. An idle gateway before 64 shards, with TLS, went from 0.0% of a core to 0.5%. Only the gateway turns the breaker on,
because a native caller holds no connection while it waits, and has chosen its own deadline.

A request that is refused at once never left the gateway, so `effect: none` would be true. It says `unknown` all the same, as
the API always has for a shard that cannot be reached. The caller may have sent that key before, and should do the same thing either way.

## What else waited

Our first guess was that failing at once would cure the outage. Reading the reproduction showed that it could not: its callers keep their
connections open after the 503, as any pool does, and an idle connection keeps its place for 60 s. So we listed all that a dead shard can hold.

| what waited | what it used up | now |
|---|---|---|
| A safe payment *to* the shard | A connection, or its batch's memory, for 5 s | It is sent as fast, and gets its 503 once it is in escrow |
| The gateway's following of payments in escrow | The *payer's* queue in the client, for the whole outage | It follows a payment only until the debit is committed, since nothing can revert after that |
| A lookup with `wait` | A connection for up to 60 s, and a place in the client's queue even after its caller had gone | Beyond a second it needs one of a limited number of places, and it asks in slices of 5 s |
| Any connection, for any reason | The listener | A full gateway evicts the connections that have gone longest without a success |

That list stopped at the gateway, and was still short. With it all in place, two callers who kept resending a payroll for the dead shard had 138 of
143 ticket lookups for healthy payments refused. Each resend had stayed 10 s at the *payer's* leader, in the budget that tickets share. A resend of a
debited transfer now ends with its answer, and none of 86 was refused. Lookups that waited there for a dead payee crowded out other lookups
in the same way, and now wait in the gateway.

One wait was left. A new leader of the payer's shard cannot say `debited` of escrow that it inherited, because its predecessor may have said `completed`.
So after a failover there, each resend of such a payment again waited 5 s. The leader now refuses it at once while the payee's shard is absent.
The gateway passes that on as a 503, and a native client goes on asking until its deadline.

Lookups could have been refused at once too. But a caller who asks to wait for a minute wants to hear the moment that the shard is back,
and one who is told `debited` at once asks again at once.

## The Python client's batches

The Python client cuts a batch into chunks of 1,000, and used to retry each chunk until its deadline before it sent the next. One row for a dead
shard therefore held up every later chunk, however quickly the gateway refused it.

| option | why or why not |
|---|---|
| Send the chunks from several threads | A large payroll would flood the gateway, and a payer's rows would lose their order even with every shard up |
| **Try every row once, and then repeat those that are undecided** | Chosen |

The old order had protected a row whose funding was in an earlier chunk, though only until the deadline, after which that row was sent and
rejected. The client now keeps back a row that names an undecided row, as [the gateway does](funds-pending.md#a-funding-in-the-same-batch) within one request.
When a whole request fails, the pass ends there, so that a gateway's failure does not reorder the chunks. The deadline counts from the last
progress, because no single deadline suits both ten rows and ten million.

## A stream that is opened meanwhile

A new stream starts on a leaderless shard from the furthest event that any replica has, or from 0. No test checked that this skips nothing.
The first one that we wrote passed against a gateway that skipped an event on purpose, because the surviving follower was one event behind. It
now lets the followers catch up first, and fails against that gateway. The real gateway skipped nothing. But with a retention, event 0 is long
forgotten, so the shard's return ended the whole stream with `cursor_expired`. A start that was a guess now moves up to the oldest event kept,
provided that too little time has passed for anything newer than the stream to have been forgotten. The cursor carries the time of the guess, so this holds
for a reader that reconnects during the outage too.

## Results

These are single runs on loopback, on a machine that others kept busy. With one shard of four down, 14,000 connections were opened at 3,000 a second
and kept open, each with one request. Meanwhile another caller made safe payments between healthy shards, each on a new connection.

| the 14,000 requests | that caller's longest wait before | after |
|---|---|---|
| safe payments to the dead shard | timed out at 8 s | 28 ms, and all 14,000 were in escrow |
| lookups that wait for it as payee | timed out at 8 s | 31 ms |
| lookups that wait for it as payer | timed out at 8 s | 22 ms |
| event streams of it | timed out at 8 s | 22 ms |

In the original case the healthy payment took 1 ms where it had taken 15,043, and a payment from the dead shard was refused in 4 ms
where it had taken 5,002. At 5,000 transfers a second the gateway's CPU time for each was 110, 107 and 85 µs before and 121, 100 and 84 µs after,
in three pairs of runs. The difference is within the machine's noise.

## What it taught

Every queue had a bound, and we took that for isolation. A bound says that memory is safe, and not who gets the last place. The client
had a limit for each shard for just this reason, while the connections in front of it were shared by all. The tests of an outage sent a handful of requests,
and the drills sent many through the native client, which has no connection to hold. For each shared limit we now ask what holds a place, for how long
at worst, and whether a failure elsewhere can make that longer.
