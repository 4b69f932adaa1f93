# Seeds that roll whole shards back

**The problem.** The bugs of reconciliation were all found by reading. Random seeds never spoilt more than a minority of a shard's disks, and the oracle stops at the first lost commit, since it keeps one log for each shard.

**The options.**

| check | verdict |
|---|---|
| The serving shards' balances add up to no more than was issued | Too weak. A shard that waits hides a surplus. Not built |
| Each two serving shards agree on their channel | It misses money that came through a third shard, as in bug 311. Not built |
| Follow the log positions that each receipt rests on | It would repeat the protocol's own reasoning, and a payment that is sent again has one hash in two histories. Not built |
| **The serving shards' books are part of one consistent cut** | Chosen. The oracle keeps every state of each shard's channels, and searches for states of the waiting shards in which every credited receipt was written |

**The faults.** In six rounds, some shards or all get the disks of an earlier moment, or their later ones back. Some disks are also wiped or founded again, shards are separated, and wall clocks jump.
No seed of this kind checks liveness, since a wait may be right.

**A wrong guess.** The first version sent payments in every round, and 150 seeds missed the planted bug `no-reconciliation`. The likely cause is that payments leave records of the later history, so that the first inquiry already stops the shard.
Half of the rounds are now quiet, the other shards often reboot too, and clocks can go back.
Two of 150 seeds then caught it. The product itself passed 700 such seeds, and 600 of the first version. That rate is low, so these seeds have yet to show much about the finer rules, such as the second round.

## Seeds that follow the money

Those seeds were weak for one reason. Every shard paid every other, so some shard always had a record of what was rolled back, and the first inquiry stopped there. Commits were hardly ever lost.

With `--forks`, money flows along one route of two to four shards. Those go back together, or one by one just behind the money, or while a receipt is held up. The first then pays along another route, and some of the later disks return.
Elections, stopped wall clocks, cuts, reboots of bystanders and disks that are left out are all drawn. The oracle is the same, and the earlier seeds stay as they were.

| planted bug | seeds of 150 that catch it |
|---|--:|
| `no-reconciliation` | 33, where `--rollbacks` had 2 |
| `no-sources`, which leaves out third shards' positions | 25 |
| `only-receipts-are-compared` | 21 |
| `one-round-reconciles` | 6 |
| `asker-in-a-lower-term` | 2 |
| `no-fence-for-leaderless-shards` | 2 |
| `no-doubts-about-third-shards` | 1 |
| `source-without-its-leader`, `any-majority-is-witness` | 0. Ordinary seeds and a story catch those |

With no bug planted, six of the first 800 failed. That was [bug 322](bugs/bug-322-term-ended-unseen.md), which no reading had found. With its fix, those and 6,400 more passed.
