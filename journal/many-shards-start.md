# The first start of 256 shards

**The problem.** 256 shards of five on five servers took 17 s to start on 32 cores. Every shard asks every other three times: once in its inquiry, and twice in its reconciliation.
A question and its answers are 14 messages, so the floor of this protocol is 256 × 255 × 3 × 14, or 2.7 million messages.

Counts of each kind of message showed far more than that. The queues then outlasted the election timeout, and each new leader began its reconciliation again.

These are single runs of `tollgate dev --secure --shards 256 --machines 5`, on four cores of a busy machine. Each row adds to the one before. From the third on they had no link-time optimisation.

| change | seconds | CPU seconds |
|---|--:|--:|
| before | 33.5 | 117 |
| Followers pass a question on to their leader only if it is a repeat, which saves 12 messages of 26. A shard is asked again only when most of it has answered. A first round names no third shards. Answers are not copied, and the cluster file's epoch is kept | 16.8, 25.8 | 53, 86 |
| the same, in the other build | 12.7 | 47 |
| A replica has four questions in flight, and not its whole share | 13.7 | 49 |
| A leader sends 200 hellos a second, after a burst of 150 | 7.6 | 20 |

The changes of the second row were not measured apart.

**A wrong guess.** The window alone seemed to gain nothing. It did cut the questions of the inquiry from 34,000 to 14,000 on each server, where 13,000 are needed. But the shards then began to serve together, and each leader said hello to 255 others every 40 ms.
A follower answers a hello with two messages. That was 240,000 messages a second on each server, and a third of the shards lost their leaders again. With the budget for hellos, every shard kept its first leader.

The budget has since become [a delay that grows with the number of leaders that are sought](bugs/bug-323-connections-at-a-start.md), which also saves connections.

**Not built.** The replica that is asked could send its peers' answers in one message, which would save four of the 14. It would need a timer for peers that stay silent.

## On 32 cores

`compare/failures.py --scenes start` took 3.2, 3.3 and **10.6 s**, with TLS, an imitated round trip of 2 ms and a real disk. The slow run left no logs, and is not explained.
A lost question was then repeated only after 2.66 s, and three such waits would account for it. That pause is now a second at most.

Six later starts took 4.2, 4.5, 4.8, 5.0, 6.6 and 7.0 s, on a crowded host. So the 5 s hold in six runs of nine, and not reliably.

## What the slow starts waited for

We took the rest for a lack of CPU, and were wrong. A model with no cost of CPU (`time_after_loading` in `replica/tests/inquiry.rs`) starts 100 shards in 0.45 s if all replicas appear at once, and in 3.5 s if they appear over 100 ms.
A question for a replica that is still loading is lost. Four such questions shut a replica's window for a second. And each peer's progress put its repeat off again, so a shard's seats repeated theirs one after another.

These are the model's seconds until every leader has all its links.

| replicas load over | 0.1 s | 0.4 s | 1.2 s | 2.5 s |
|---|--:|--:|--:|--:|
| before | 3.5 | 3.7 | 4.3 | 5.4 |
| only: a peer's news does not put off a repeat of the seat's own share | 1.7 | 1.9 | 2.6 | 3.9 |
| only: at a follow-up with no news, the questions in flight go to the back of the line | 0.8 | 1.3 | 1.9 | 5.0 |
| **both** | 0.8 | 1.3 | 1.9 | 4.0 |

Both change only when a question is asked. The simulator has too few shards for follow-ups, so its seeds cover only the first.

`tollgate dev` also spent 1.2 s after the last election on asking 256 shards, twice and one at a time, whether they were ready. It now asks 16 at once.

These are seconds on 32 cores, with TLS and an imitated round trip of 2 ms. The builds of each row took turns.

| | before | after |
|---|---|---|
| 64 shards on ten servers, with the two changes of the model. `d3b4137` took 3.1, 4.7 and 3.2 | 4.0, 1.2, 2.6 | 1.1, 1.1, 1.1 |
| 256 shards on five servers, with those two | 3.6, 3.9, 3.5 | 3.4, 4.2, 4.0 |
| the same, with all three, beside `41a7352c` | 3.5, 3.4, 3.8 | 2.4, 2.5, 2.5 |

No start of 256 shards was slow in these runs, so the lost questions are the likely cause of the earlier 10.6 s, and not a proven one.
Of the 2.5 s, about 0.5 are the 9,000 syncs that format the folders, and 1.5 are the protocol's messages, which keep all 15 loops busy.

**A false alarm.** The first change made the story `a_shard_survives_a_restart_just_after_two_of_its_seats_have_moved` fail, by shifting its dice. Its kill now kept the write that clears a new holder's doubt, and the next start syncs that.
The simulator still counted the disk as bad until the new process's own first writes were synced. Its check of moves now accepts a replica that started on such a disk, has rejoined, and has written no doubt since.
The story is unchanged, and still catches the planted bugs `sound-before-its-disk-says-so` and `move-without-spare`.

## On short CPU

On two cores of a busy machine, `dev --shards 256 --machines 5` was not ready after 99 s and 180 CPU seconds, and its shards had reached term 14. The messages of a reconciliation hold heartbeats up for longer than the election timeout, and each new leader begins another.
With heartbeats and elections eight times slower, the same release build was ready after 12.6 s and about 20 CPU seconds, and every shard kept its first leader. A debug build took 56 s and 44 s. Each figure is a single run.

`dev` already slowed both for many processes on few cores. It now does so for many shards too, by their square, since that is how the messages grow. 64 shards on one core, and 256 on 16, keep the defaults.

**Slowing the questions down.** With four questions in flight for each replica, a server has 14,000 messages under way. A reconciliation of more than 64 shards now asks one at a time, if a change of leader has cut the last one short. These are single runs of a debug build with the default timers, on cores that other work shared.

| questions in flight | cores | seconds | leaders deposed | highest term |
|---|--:|--:|--:|--:|
| four | 2 | 72, and over 82 | 766, 1,977 | 8, 15 |
| always one | 2 | 47 | 20 | 2 |
| **one after a change of leader** | 2 | 54 | 265 | 4 |
| four | 4 | 17 | 37 | 3 |
| always one | 4 | 27 | 0 | 3 |

Always one would slow the starts that have enough CPU, or a distant network. The storm is now shorter, but heartbeats still wait behind questions. A release build on two idle cores took 20 s before this, and deposed nobody. About 3,000 repeats in each run also asked what had not been lost.

## Under `up`

A server that `up` runs does not know how many others share its cores, and `init` knows no machine's. An election timeout that grew with each quick change of leader would slow a failover after several faults, which is promised within 10 s.
So each part now goes by what it sees. All but the last act only in large clusters.

| what fed the storm | what it does now |
|---|---|
| Heartbeats waited behind questions, and each new leader began its reconciliation again | A replica that is not reconciled bears silence for 3 s more, and goes on doing so for three times as long as its start took. Leases do not change, and a refused connection still ends the wait |
| A leader flooded for a route to each shard that did not serve yet, 16 times a second | An idle link waits until no other has come up for 5 s |
| A gateway fetched the whole cluster file twice a second for each shard without a leader | That gap grows to 16 ms for each shard, and 4 s at most |
| It fetched the file from every follower of a leader that was still reconciling, each second | That gap doubles, up to 8 s |

We had blamed the elections alone. With only the first change, a debug build still elected 730 leaders too many. A profile then showed the gateways with a third of the CPU, all of it in decoding cluster files. `dev` starts its gateway last, so it had never shown that.
A fixed 30 s of patience was too short, since the links came up after it.

`compare/crowded_start.py` founds 256 shards of five on five machines, with TLS and gateways, and asks for the status every 2 s. These twelve runs of one release build shared a disk, and each had its own cores. The changes were not measured apart.

| cores | before | after |
|---|---|---|
| 2 | not ready after 75 s, with 31, 107 and 454 leaders too many | ready after 44, 46 and 51 s, with 42, 54 and 64 |
| 1 | not ready after 75 s, with 27, 52 and 58 | not ready after 75 s, with 0, 0 and 10 |

So it now ends on two cores, but it is not quick. The protocol's 2.7 million messages remain, and so do some floods.
