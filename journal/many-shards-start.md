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
