# Trunks

## The problem

A client has a connection to each loop of a server, and each is about as busy however many there are. On one machine, [over half of the loops' writes](what-a-pass-costs.md) went to clients. On real ones, three loops were [twice as slow as one](where-the-time-goes.md#the-national-target).

We first looked for the gain without any code, by giving `bench` fewer connections. Runs had `c7ade73d`, 15 shards on five servers, TLS, real syncs and a round trip of 2 ms. They lasted 3 s, in shuffled order on three clusters. Cells are safe payments, in percent on time.

| | `wallet`, 300,000/s | 400,000/s | `national`, 200,000/s |
|---|---|---|---|
| as it was | 85, 90, 95 | 29, 49, 60 | 41, 72, 73 |
| `--split-by-shard` | 83, 68, 97 | 54, 48, 57 | 82, 36, 95 |
| `--threads 4` | | 46, 77, 92 | |
| no salaries | | 97.5, 97.9, 99.3 | |

The host took 0.9 to 2.3 cores from the second run of `--split-by-shard`, and at most 0.6 otherwise.

## The options

1. **One loop has the connection, and passes calls on.** It would have to pass on tokens, backpressure and restarts too. Two thirds of all calls would wait for two more passes, and the payroll's loop would delay its siblings' clients. Not built.
2. **The loops share the whole connection under a lock.** That has no further wait, but every limit on clients would become shared state. Not built.
3. **The loops share a connection that carries only copies.** This was chosen.

A [spare](spare-connection.md) had already shown that a second connection needs no rules if the first still carries every byte. A trunk is a spare for all the connections to one server. The main ones catch up every 100 ms or 16 KiB, and keep all the rules. Whichever loop comes first reads the trunk, through a poll that all of them watch, and whichever finds a write due makes it.

A client asks for one only from a server of version 19, once two of its connections there have been busy. Bulk, and a write after a pause of 10 ms, go by the main connection alone. `bench` now counts a server with a trunk as one connection, and so uses fewer threads.

## What it costs

- **A trunk repeats nothing.** Its first lost packet holds up that client's calls to that server for a round trip or more. The trunk is then cut, spares come back, and it is tried again only after 10 s, and once the path has had no loss for a minute.
- **A trunk that dies in silence** delays calls by up to 100 ms, until its losses show.
- **A packet wakes every sleeping loop**, whoever it is for. We measured no more than three loops.
- Answers on a trunk are always a quarter of the round trip apart, and 0.5 ms at most. Before, only a busy loop's were.
