# Bug 45, in part: memory seemed to leak, and levels off (no bug)

**How it showed.** Some replicas were gaining 6 MB a minute at the end of short soaks.

**What was tried.** Three soaks ran on a release build of `c0f8459`, with TLS, three replicas a shard, 20,000 wallets and the `wallet` mix, so half the keys were random.
About every 22 s a server was paused or killed for 0.5 to 10 s. Only one machine's servers were killed, and the table has the others, which each had one life.
Each figure is the median anonymous resident memory over five minutes, in MiB, of the process that ended highest. The host was crowded, so the runs say nothing about punctuality.

| up to minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | peak of any |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A process for each replica, 2 shards, 5,000/s | 54 | 65 | 67 | 70 | 76 | 77 | 86 | 77 | 76 | 104 |
| Shared servers, 4 shards, 5,000/s | 148 | 186 | 212 | 243 | 247 | 250 | 282 | 261 | 256 | 320 |
| The same with `--memory 1GiB`, 15,000/s, data on a RAM disk | 175 | 212 | 217 | 215 | 214 | | | | | 261 |

**The result.** A shared server does gain about 6 MiB a minute at first, and stops after 20 minutes. With a smaller budget and three times the load it stops sooner and lower,
although that run made nearly twice as many transfers. So we take the growth for the archives' caches and filters filling their budget, and not for a leak. No heap profile was taken.
Gateways carried no load, and stayed at 3 MiB. No process had more than 56 open files, none stopped by itself, `bench` found no violation, and every audit balanced.

**What it does not show.** The filter of random keys goes on growing in steps, to its limit of 64 MiB for each archive. A leak of much less than 1 MiB a minute would not have been seen.

**Three declined spends.** In the first two soaks `bench` counted three spends as declined after their funding was acknowledged, and kept no history. Two later runs of five minutes, with 2.4 million transfers and a kill or a pause
every few seconds, kept theirs, and each of their 121,225 declines was traced. All but 15 came from wallets that had been acknowledged no money, and those 15 from wallets to which a credit was reverted.
`bench` counted two, whose fundings were lost with their leader, and whose ticket's answer came 2 and 14 ms after the decline. It cannot know at that moment that the funding is lost. No decline was wrong.
