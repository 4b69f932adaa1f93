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

## What it gains

All runs on one machine had the set-up above, and the host took at most 0.3 cores. [The patch](patches/trunk-runs.patch) has their script, and a switch. These are `378d0b47` with `wallet` at 350,000/s, on three clusters.

| | fast, % on time | safe, % on time | thousands of segments a second | busy cores |
|---|---|---|---|---|
| no trunks | 89.4, 95.6, 89.5 | 62, 81, 70 | 598, 664, 600 | 25, 24, 25 |
| trunks, and so fewer threads in `bench` | 98.5, 97.8, 92.3 | 91, 91, 72 | 337, 330, 304 | 21, 21, 22 |

**Trunks halve the packets, but on one machine their gain in punctuality cannot be told from that of the fewer threads.** In an earlier series, five threads without trunks had 96, 98 and 85% of safe payments on time, against 50% to 97% with the default. They still sent 630,000 segments.

Ten real servers with three loops each took `national` at 100,000/s, in three pairs of runs on very crowded hosts. `bench` had fewer threads with trunks there too.

| medians in ms | instant | fast | safe | the echo, % on time |
|---|---|---|---|---|
| no trunks | 14.8, 11.8, 13.2 | 36, 28, 33 | 89, 58, 69 | 7, 16, 12 |
| trunks | 10.6, 11.3, 10.9 | 26, 27, 25 | 53, 51, 49 | 19, 23, 24 |

A server's own packets fell only from 31,000-33,000 a second to 27,000-30,000. One loop on each server was still much quicker, and it needs no trunk.

## What failed

- **The first build cut most of its trunks at once.** The client took a join that it had yet to write for a full socket, and went back to spares for 10 s. Every test passed, since a trunk may be dropped at any time. We noticed because a server's writes had fallen by a third, where we expected two thirds.
- **Four switches showed nothing** beside that build, in six runs each at 350,000/s. The mean of safe payments on time was 91% without any. It was 86% with gaps of 0.3 ms on the trunk, 89% with rounds 0.5 ms apart, 83% with half the time for followers after a wait, and 90% with four times their backlog. Single runs ranged from 66% to 100%.
- **Servers have no trunks between them.** Their loops write in every pass, so writes would meet only if they waited, on each of a safe payment's six hops. Copies would also double the bytes of the log. We did not try it.

## The final comparison

`f6c168bc` and `378d0b47` took turns three times, on 15 shards with three loops on each server. A fresh cluster climbed through these loads for 3 s each. The host took under 1 s of CPU time from each cluster, and no run reported a wrong answer. Cells are the worst class, in percent on time.

| load | `f6c168bc` | `378d0b47` | servers' CPU for a transfer, µs: old, new |
|---|---|---|---|
| `wallet`, 200,000/s | 98.3, 99.0, 99.1 | 99.9, 100, 99.9 | 85, 84 |
| 250,000/s | 95.6, 73, 92 | 99.6, 99.9, 99.4 | 70, 67 |
| 300,000/s | 87, 55, 47 | 99.5, 99.8, 87 | 58, 57 |
| 400,000/s | 28, 33, 45 | 62, 70, 42 | 45, 43 |
| `national`, 100,000/s | 97.2, 97.2, 97.3 | 99.5, 99.4, 99.8 | 169, 168 |
| 200,000/s | 77, 57, 64 | 81, 81, 76 | 89, 84 |
| `compare/bursts.py`, 100,000/s | 97.8, 97.0, 97.6 | **60, 95.3, 95.6** | |

Each build had its own `bench`. In the new build's runs, the two at 350,000/s came before `national` and the replay.

## The other layouts

The same builds took turns three more times. **This host was crowded**, and took 129, 41 and 386 s from the old build's rounds, and 23, 207 and 34 s from the new one's. Loads lasted 3 s. Cells are the worst class in percent on time, and in brackets the cores that the host took during that load, if over 0.5.

| | `f6c168bc` | `378d0b47` |
|---|---|---|
| 64 shards, `wallet` at 100,000/s | 47 (3), 74 (1), 12 (6) | 100, 99.9, 100 |
| at 200,000/s | 16 (3), 26 (1), 0 (10) | 70, 71, 30 (2) |
| `national` at 100,000/s | 0 (9), 49, 0 (9) | 75, 91, 17 (2) |
| those five servers when idle, in cores | 0.34, 0.46, 0.49 | 0.35, 0.41, 0.44 |
| 320 processes when idle, in cores | 1.14, 1.14, 1.44 | 1.23, 1.69, 1.16 |
| their CPU for a transfer at 20,000/s, µs | 1,328 (1), 1,281 (2), 1,136 (12) | 1,327 (1), 1,088 (15), 1,341 |
| their safe median then, ms | 143, 173, 375 | 157, 1,720, 136 |
| plain `dev` on four cores when idle, in cores | 0.08, 0.07, 0.08 | 0.08, 0.12, 0.08 |
| the same at 20,000/s, with no round trip | 99.7, 99.4, 99.6 | **91.5, 74**, 99.1 |
| one shard, thousands of safe payments a second | 657, 723, 636 | 739, 497 (2), 636 |

**On four cores that build was worse.** It has no trunks there, but it still spaced writes between servers on loopback, which `be3f8016` ended. Its two bad runs sent a third fewer segments, which fits. We repeated the row with `11f7ad5e` on four cores that other work shared. It had 84, 77 and 88%, and `f6c168bc` had 69, 47 and 33%. It was not repeated on quiet cores.

TigerBeetle was not run again, since we had no build of its server.

### The replay

We replayed bursts at 100,000/s three more times in each of three ways, with `378d0b47` and a seed for each way.

| | threads | worst class, % on time | p99 of the generator's own lateness, ms |
|---|---|---|---|
| no trunks | 4 | 91.7, 95.9, 96.3 | 2.1, 1.8, 1.6 |
| trunks | 3 | 97.4, 95.8, 68 | 1.6, 2.6, 3.2 |
| trunks, and `--threads 7`, which ran last | 7 | 95.4, 99.5, 98.9 | 0.9, 0.5, 0.8 |

So the likely cause of the replay's loss is the generator. `bench` chooses its threads by the busiest 50 ms, and these bursts are shorter. It was short of threads before, and counting a trunk as one connection took away another. **That is not fixed**, and we did not explain the run at 60%.

## What stands in the way

- **The payroll's one loop.** Without salaries, 400,000/s had 97.5% to 99.3% of safe payments on time, where it had 29% to 60% with them. They come from one wallet at 160,000 a second, which no layout divides.
- **The one disk.** A sync took 0.55 to 1.1 ms in the series of switches. In the four runs where it took over 0.8 ms, only 82% to 88% of fast payments were on time, whatever the switches. Their median is over 7 ms, of a budget of 10.
- **Writes between servers**, which were 140,000 to 210,000 a second, at about 10 µs each. A loop spends whatever it saves on shorter passes, and each pass writes to four peers.
