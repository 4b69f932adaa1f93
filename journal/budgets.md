# One reader must not harm the others

**The problem.** An attack from outside, with only a `read` token, deposed leaders and so reverted other people's payments. One burst of feed requests made a turn of
1.9 s and a leader of 1 GiB. Forty bulk reads of a busy wallet made turns of 360 to 680 ms, and three elections in three tries. Lookups that waited for a dead shard had half of
the payments inside a healthy one refused.

There were many limits already, and each counted something other than the cost. Feeds were charged for events, and copied notices for nothing. Bulk reads were
counted in wallets, and a wallet's answer could have 3 KB. The network bounded what was *taken* in a turn, but reads then piled up behind a barrier and were all *answered* in
one. Lookups, bulk openings and the revocation of a token shared their limits with payments.

## The options

| option | why not, or why |
|---|---|
| Mend each limit | The next kind of request would need another, and could miss its cost as these did |
| A rate limit for each token | It must be set below what an idle leader could give, and still does not bound one turn |
| Reads on other threads, or on followers | Balances and notices are in the leader's memory. It would move the flood and not share it |
| End a turn by the clock | The truest measure, but the core reads no clock, and a test could not assert it |
| **One queue of bounded steps, and one table of budgets** | Chosen. It replaced all of the leader's separate limits on reads |

**Work.** Every read is done in steps from one queue, until a turn has spent 64 KiB. A step is charged for the encoded size of its answers by the loop that runs it, so a new kind
of request cannot forget that, and it adds what it has looked at. Tokens take turns, and within a token so do connections and classes. We chose a token as the unit because a caller
can make any number of connections and no tokens.

**Memory.** A request takes a permit for its bytes from the budget of its class, and the permit is freed when it is dropped, wherever the request has got to. A fixed share for each token would either waste
the budget or run out with the number of tokens. So the rule is the dynamic threshold of network switches: a caller may take more only while it holds less than is free. One token then stops at
half, and the next always finds room.

**Connections** were the same defect one layer down. They took turns one by one, so 500 of them took 500 turns, and a token could take every place. They are now grouped by
token too. A gateway's connection carries many tokens, so a connection is named by the first two that it shows.

## Results

Two shards of three with TLS, 4,000 payments a second, half of them instant and half fast, while another token floods shard 0's leader. One run of 4 s each. The machine had up to twice as much work as cores,
which by itself moves p99 between 3 and 14 ms, so only large differences mean anything. *Before* is `a3ffacb`.

| flood | before: p99 of instant, fast, ms | after | also |
|---|---|---|---|
| none | 8, 13 | 6, 13 | |
| feeds | the leader was deposed at once | 7, 14 | 649 MiB before, 28 after |
| bulk reads of a quiet wallet | 6, 13 | 7, 12 | |
| history | 4, 8 | 6, 9 | |
| lookups of a decided transfer | 6, 13 | 6, 10 | |
| status | 8, 16 | 7, 12 | |
| single reads | 25, 35 | 3, 6 | |
| single reads on 500 connections | 328, 334 | 3, 6 | another token's reads: median 77 ms before, 2 after |
| bulk openings, with a `transfer` token | 7, 15, and a fifth refused | 4, 17, and none refused | |

None of the three attacks of the first paragraph now causes an election, a revert or a refused payment. During the burst of feeds, instant payments had a p99 of 34 ms and at worst 319 before, and 4 and 13 after.

**What it costs a plain transfer.** The machine was too busy to compare throughput: the best of five runs at saturation was 463,000 a second just before this change and 449,000 just after, but
the worst were near 100,000. So we timed one replica without sockets or disk, with a million wallets, taking the quickest of five passes, which repeats to within about 3%. A transfer took
690 ns at `a3ffacb`. The [keyed hash of wallets](chosen-numbers.md) added 35 ns, this change 40, and other changes of the same time about 45. While the books are frozen, the gentler copying of buckets
adds another 90. Together that is 5 to 9% of the 2.3 µs that a leader spends on a transfer. Eight pairs of runs of whole clusters on the busy machine suggested more, 10 to 20%, so it should be measured again
on a quiet one. We guessed that the larger watcher was the cause, and shrinking it gained nothing.

**What is left.** A status, a checkpoint's answer and the list of lots are each one step, whose size follows escrow. A turn takes only a few of them. Payments themselves are
shared among tokens only as they are taken from the network.

## What it taught

The test of floods asked whether the replica *survived* and stayed small, with clients that never read their answers and so were soon cut off. It did not ask what a flood did to anybody else, and
the simulator gives work no duration, so no turn is ever too long there. The new tests count the bytes and the archive reads of each turn, and the turns that a bystander waits, which needs no clock. A limit
should count the thing that runs out, at the place where it is spent, and be charged to something that the caller cannot make more of.
