# Write gaps that follow the queues

## The problem

[On real machines](where-the-time-goes.md), requests mostly wait for packets, and our own packets are what they wait behind. Ten servers under the `national` mix each sent 40,000 a second, and a commit took 12 ms, of which its sync took 0.4.
Nothing is lost there, so TCP never backs off. On forty machines, the same happens at the payroll's leader for a quarter of each second.

## The method

Hosts change by the minute, so each comparison is one long run whose variants take turns every second, by the machines' clocks. [The patch](patches/request-marks.patch) has the switches and the script.
Cells are medians in ms, of one transfer in 16 to 96. **A difference under about 1 ms means nothing for a salary or a decline**, since variants that cannot affect them differ by that much. Compare cells only within a run.

## What was chosen

A client asks the kernel every 20 ms how far a busy connection's round trip is above its least. While three writes are unanswered, the next waits for that delay less 1 ms, and for at most 2 ms. It used to wait for 0.5 ms, which is still the least.

| run, and seconds for each variant | variant | instant | fast | salary | other safe | decline |
|---|---|---|---|---|---|---|
| `national` at 100,000/s, 30 shards on ten servers, 7 s | as it was | 10.6 | 29.8 | 92 | 66 | 131 |
| | **clients follow the queues** | 9.7 | 25.3 | 74 | 54 | 85 |
| | clients always wait for 2 ms | 9.7 | 24.9 | 72 | 57 | 93 |
| | answers follow them, by half the delay | 10.5 | 30.1 | 94 | 66 | 112 |
| | writes between servers do, by a third | 9.3 | 25.5 | 72 | 59 | 83 |
| | all three follow them | 8.8 | 22.8 | 62 | 50 | 82 |
| the same with 10 shards, 7 s | as it was | 5.5 | 14.0 | 38 | 31 | 29 |
| | **clients follow the queues** | 5.2 | 12.6 | 30 | 26 | 25 |
| | clients always wait for 2 ms | 5.3 | 13.3 | 33 | 26 | 25 |
| | answers | 5.6 | 14.2 | 42 | 29 | 30 |
| | between servers | 4.9 | 13.7 | 35 | 29 | 27 |
| | all three | 4.9 | 12.3 | 30 | 25 | 24 |
| `wallet` at 150,000/s on forty, 6 s | as it was | 5.8 | 12.2 | 34 | 25 | 43 |
| | **clients** | 5.6 | 11.8 | 31 | 24 | 42 |
| | all three | 5.7 | 12.4 | 32 | 25 | 41 |
| `wallet` at 50,000/s on forty, 20 s | as it was | 4.6 | 9.4 | 23.7 | 18.3 | 34 |
| | **clients** | 4.6 | 9.2 | 22.3 | 18.8 | 32 |
| | clients, and between servers | 4.6 | 9.8 | 23.2 | 19.2 | 32 |
| the same, 13 s | as it was | 2.6 | 6.3 | 29.9 | 13.9 | 26 |
| | all three | 2.7 | 6.5 | 30.0 | 15.2 | 27 |

**Servers did not follow the queues at first**, and [now do](#between-servers). That gained up to 16% more where packets were the limit, but cost a fast payment 2 or 3 points at the brief's own load. There the delay mostly comes from the hosts, and fewer packets do not shorten it.
A fixed gap of 2 ms gains as much in a queue, but would use up an instant payment's budget on a clear network.

**Where nothing queues, the gap is the old one.** On loopback with `--rtt 2ms`, a busy connection's round trip was 0.5 to 1.2 ms by the kernel, so the rule did not apply.
Five servers on one crowded machine of 32 cores, with their data in memory, had these means of 12 s each, in percent on time:

| | as it was | following the queues |
|---|---|---|
| `wallet`, 50,000/s | 88.3 | 86.1 |
| `wallet`, 200,000/s | 96.6 | 98.2 |
| `national`, 100,000/s | 99.7 | 99.6 |

Only Linux reports the delay. The gateway and the command line use this client, and Python's and TypeScript's speak HTTP.

## Late packets were taken for lost ones

A path that [loses packets](lost-packets.md) gets a spare connection for a minute, and a thin stream's writes then go both ways. The sign was the kernel's count of retransmissions, less those that the other end had reported as duplicates.
On one crowded server, 10,884 of 11,008 retransmissions were such duplicates. Each counts until its report arrives, so any check in between called the path lossy. That sent more packets just when there were too many.

A count must now last for two checks, so a real loss is noticed at least 100 ms later. We did not run `compare/loss.py` again.
**By itself this gained little that we could show.** Under `national` on 30 shards, a safe payment took 49 ms in one run without it, and 46 and 47 with it, for the same packets. Those connections are too busy to send anything twice. We did not time it alone on forty machines, whose streams are thin.

We found it by a warning that each server logged once a second: `there is no room for a spare`. The caller was probably a gateway's idle client, which has shown no token and so gets no spare. A path that really loses packets would still cause that warning.

## What did not help the payroll

These are two runs of `wallet` at 50,000/s on forty machines, with 7 and 12 s for each variant. A leader is *hot* while its rounds have ten or more fast or safe debits.

| variant | a salary, first run | second run | why we tried it |
|---|---|---|---|
| as it was | 23.7 | 21.5 | |
| A: a hot leader's rounds are 3 or 5 ms apart | 24.0, 23.7 | | Fewer and fuller frames to the 63 other shards |
| B: a crowded client holds safe payments for 2 ms | 23.1 | | Twelve machines each write to it 1,300 times a second, by arithmetic |
| C: a hot loop holds its answers for 2 ms | 23.9 | | |
| A at 4 ms, with B and C | 21.6 | 20.3 | |
| the same at 3, 1.5 and 1 ms | | 19.9 | |
| a hot loop's turns are 2 ms apart | 25.1 | | |
| all loops' turns are 0.7 ms apart | 25.2 | | A fast payment took 8.4 ms for 6.8 |
| two eager followers, and not three | 24.3 | | |
| rounds and read pings 3 ms apart | 25.3 | | |

**Each wait costs about what it saves.** A, B and C together shorten the legs into the hot machine by 1 ms each, and add their own waits. They gained 1 to 2 ms in these runs, and lost 0.2 in a third, so three more mechanisms were not worth it.

The hub's polls every 6 ms, and not 3, made a decline 25.4 ms for 27.6 in the first run, and 36.0 for 33.3 in the second. Every 10 ms was worse. Dropping the hub's own separate answer changed nothing.

**Leader balancing pays on crowded hosts.** In three pairs of runs of 20 s, it moved 30 to 42 leaders. A safe payment's median was 21 to 23 ms with it and 24 to 28 without, and a decline's 28 to 39 against 43 to 110.

## Between servers

Under `national` on ten servers of 8 cores, a commit still took twice the echo's round trip. The loop was 70% busy beside four idle cores, so we expected to gain by giving it help. **That guess was wrong.**
We marked each append and its acknowledgment. The medians were 1.6 ms out, 0.3 until the sync, 0.26 in it, 0.14 until the answer left, and 1.7 back. So the follower adds little, and the rest is the network.
And a loop that saves time makes more turns, each with its own writes: every switch that only made it quicker raised the echo.

### The method

Variants now change every 250 or 500 ms, and each has a random half of the switches. We regress the logarithm of each slot's median on them, less what its neighbours say of the hosts. That took the standard error of a run of 70 s from 3% to 1%.
Leader balancing was off on ten servers. Cells are changes in percent, or more exactly in hundredths of the logarithm, and a range is over several runs. [The patch](patches/queue-switches.patch) applies to `38c5ba72`. It has the marks, the scripts, and the switches that were left by then.

| `national` at 100,000/s, 10 shards on ten | a server's writes | echo | instant | fast | safe | kept |
|---|---|---|---|---|---|---|
| A thread makes the loop's writes | +1 | 0 | **+5** | **+5** | +5 | no |
| Peers are read in a turn of their own | +2 | +2 | +4 | +2 | -1 | no |
| The loop has the shortest time slice | 0 | +1 | +1 | +1 | -1 | no |
| Turns are 0.3 ms apart | -15 | -8 | +3 | +5 | +1 | no |
| Four eager followers, and not three | +1 | +1 | +1 | -2 to 0 | -2 to +2 | no |
| Read pings are 1 ms apart, and not 2 | +3 | +1 | +3 | +3 | +2 | no |
| Offers have two budgets, and not nine | -2 | -1 | -2 to 0 | -4 to 0 | -1 | no |
| Answers are 1 ms apart | -3 to -9 | -2 to -5 | +2 to +5 | -1 | -1 to -5 | no |
| Rounds keep no gap | 0 | 0 | -2 to +2 | -4 to 0 | -4 to 0 | no |
| All writes between servers are 1.2 ms apart | -26 to -31 | -10 to -14 | -9 to -14 | -4 to +3 | -4 to +4 | |
| they are 2.2 ms apart | -44 | -17 | -16 | +2 | +9 | |
| 2 ms, but an acknowledgment leaves at once | -32 | -13 | -12 | -5 | 0 | |
| **by the queues, and an acknowledgment at once** | -22 | -17 | **-15** | **-9** | -6 | yes |
| Followers apply in idle moments from a third of full load | +2 | +1 | -2 | -4 | -3 to -6 | yes |
| The loop spins for 0.3 ms | +5 to +7 | +2 to +5 | -1 to -4 | -2 to -4 | -2 to -4 | |
| **it spins for 1 ms** | +6 to +11 | +2 to +5 | -3 to -4 | -2 to -4 | -4 | yes |

**What made spacing pay is that acknowledgments do not wait.** With a plain gap, a commit waits once each way, which costs what the shorter queues save. Now appends, offers and receipts ride with the acknowledgments that go the same way. Letting appends or echoes leave at once too was no better.
A connection must also be twice as busy as a client's, counting the writes that it holds back. On a thinner one the kernel's round trip is mostly delayed acknowledgments, and lower thresholds cost a fast payment 1% to 6% on forty servers.
A path whose round trip is only imitated is not watched, so `dev --rtt` is unchanged.

**Haste** is the last two kept rows together. A loop gets it if its machine has four cores for each loop, and never in a dev cluster. It costs CPU: from a third of full load, such a loop takes nearly a whole core.

| `wallet` on forty servers of 4 cores, 55 s each | instant | fast | other safe | salary | decline |
|---|---|---|---|---|---|
| the gaps, at 50,000/s | -6 | -1 | -2 | -6 | -5 |
| at 150,000/s | -4 | -4 | +2 | +1 | +3 |
| haste, at 50,000/s | +1 | 0 | -6 | **-16** | -1 |
| at 150,000/s | -5 | -6 | -9 | **-11** | -4 |

The errors there are 1 to 2.6 for the first two columns, and 2 to 5 for the rest. Reads lost 6% by the gaps at 50,000/s, and nothing at 150,000. Spinning for only 0.2 ms gave a salary almost none of that gain.
On ten servers at 50,000/s, the gaps gained an instant payment 5% and may have cost a fast one 5%, with an error of 4.

**On one machine the gaps did harm**, when it was short of cores: 22% were on time against 38%, and 74% against 86% on one shard. The kernel's delay is then the other process's wait for a core. So a path is watched only if its least round trip is 0.3 ms or more. Ours had 0.8.

### One loop for eight cores

These are single runs of 6 s of `c7ade73d`, with one loop for each leader. Cells are the medians of instant, fast and safe payments in ms.

| servers of 8 cores, and loops on each | `wallet`, 50,000/s | `national`, 100,000/s | `wallet`, 300,000/s |
|---|---|---|---|
| ten, 1 | 4.7, 12.9, 24 | **5.7, 12.5, 24** | **6.4, 14.8, 31** |
| ten, 2 | 4.4, 10.9, 23 | 7.0, 17.4, 36 | 8.4, 20.9, 46 |
| ten, 3 | 3.6, 9.2, 25 | 8.6, 21.9, 49 | 9.1, 24.2, 57 |
| five, 1 | **4.0, 9.5, 21** | **5.1, 12.1, 27** | 8.2, 20.0, 81 |
| five, 2 | 5.5, 14.2, 31 | 6.6, 17.9, 46 | **7.2, 17.8, 42** |

The first cell had the most crowded hosts. One loop is best until it saturates, and shards can be doubled but never halved. So `init` now plans a loop for every eight cores, where it planned three.
The price is a lower top rate until somebody reshards: five such servers refused some of 300,000/s. We have no network with cheap packets to try, where more loops would probably win, as they do on one machine.

A prototype with one client connection for a whole server, and fewer threads in `bench`, made three loops 2% to 41% quicker in three pairs of runs. One loop was still much better.

## Not built

Leaders and followers on different loops, since a follower's turns proved short, and each further loop brings its own packets.

A hot leader could send its frames by way of its own followers, as [routes](routing.md) around a dead path do. It would then talk to 4 servers and not 31. That adds two hops of 1.3 ms, and by our estimate would save about twice that.
