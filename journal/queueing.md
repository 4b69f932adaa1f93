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

**Servers do not follow the queues.** That gained up to 16% more where packets were the limit, but cost a fast payment 2 or 3 points at the brief's own load. There the delay mostly comes from the hosts, and fewer packets do not shorten it.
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

## Not built

A hot leader could send its frames by way of its own followers, as [routes](routing.md) around a dead path do. It would then talk to 4 servers and not 31. That adds two hops of 1.3 ms, and by our estimate would save about twice that.
