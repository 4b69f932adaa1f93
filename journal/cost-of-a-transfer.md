# What a transfer costs among 64 shards

## The problem

Five servers with 64 shards held `wallet` at 100,000/s and `national` at 50,000, and the aims were twice that. `national` had also [become later](late-at-any-rate.md) since `f6c168bc`.

## The method

One build had seven switches, which changed between runs of 3 s on one cluster, in an orthogonal design and its mirror. [The patch](patches/cost-switches.patch) has them.
The machine had 32 quiet cores, and the five servers three loops each, with TLS, real syncs, a round trip of 2 ms, 4 million wallets and a merchant at 8,000/s.
One switch did such harm that its eight runs say nothing of the others. So each figure below compares four runs with four, and **its standard error is about 1 ms**. A cluster's first run may be its best, which would flatter the first, second and last rows by up to 0.8 ms.

## The profile

With `wallet` at 200,000/s, the fifteen loops were always at work, `bench` took 3.8 cores, and ten cores were idle. The kernel had 29% of the loops' time. No function had over 4%, and the hottest loop's profile was much like the others'.

| | % of the loops' time |
|---|---|
| copying memory, for dozens of callers | 4.0 |
| the allocator | 3.8 |
| copying out of sockets, mostly bytes that an earlier peek had copied | 3.0 |
| waking other threads | 2.5 |
| fetching wallets for entries | 2.4 |
| the roll call's search, and its proofs | 1.8 |
| the host's part of a turn | 1.6 |

A pass grows without bound as the work that it cannot batch fills the loop. So near the limit a few percent of work are a millisecond of a safe payment, which meets about sixteen passes.

## What each switch gained

These are changes in a safe payment's median, in ms. It was 17 to 23.

| switch | `wallet`, 200,000/s | `national`, 100,000/s | |
|---|---|---|---|
| Offers have the budget of `f6c168bc`, and not one for each link | +0.9 | **-2.5** | Kept for a busy loop with several leaders |
| Rounds are 1.1 and 1.6 ms apart, and not 0.5 and 1.1 | **-2.3** | -0.1 | Kept for a busy loop |
| Answers to a client are 0.5 ms apart | -1.0 | -1.7 | Kept for a busy loop, at a quarter of the round trip |
| A frame gets a copy of third shards' commits, which stay packed | +0.2 | -0.5 | Kept, as it packs less. These runs show no gain |
| A crowded client's writes are 1 ms apart, and not 0.5 | -1.1 | +2.1 | Dropped |
| Each loop has a thread for its writes | +6.2 | +5.2 | Dropped. It took 17 to 35 µs more for a transfer, and instant payments fell to about 80% on time |
| No commits of third shards at all, which is unsafe | -2.5 | 0.0 | The most that any design for them could gain |

The first row is the likely cause of the regression. A loop counts as *busy* for 20 ms after a poll that has left a replica waiting, which comes long before it is saturated.

Four changes had no switch, and were not timed alone:

- **A peek begins where the last one ended**, by `SO_PEEK_OFF`. Each had copied up to fifteen earlier segments again.
- **A parcel's sender encodes it.** Its carrier had read it from another core's cache, and freed another thread's memory.
- **Witnesses and settlements** are encoded and decoded a word at a time, as payments are.
- **The pools are charged in coarse steps.** Each leader's turn had written a sum that every turn of the other loops reads.

## All of them together

`c7a88e14` and `0df91560` differ by these changes alone, and took turns for three runs of 4 s, with three loops for a server. **Neither aim is met.**

| load | build | worst class, % on time | fast, % on time | a safe payment's median, ms | CPU, µs | segments |
|---|---|---|---|---|---|---|
| `wallet`, 100,000/s | before | 99.1, 100, 99.9 | 99.5, 100, 99.9 | 14.7, 13.9, 13.8 | 173-177 | 3.6-3.7 |
| | after | 99.9, 99.2, 99.7 | 100, 99.4, 99.9 | 13.6, 13.5, 13.7 | 174-175 | 3.7 |
| `wallet`, 200,000/s | before | 38, 68, 84 | 82, 93, 92 | 22.1, 18.3, 16.8 | 92-96 | 2.1-2.4 |
| | after | 80, 58, 87 | 95, 83, 95 | 17.4, 19.1, 16.0 | 91-92 | 2.3-2.4 |
| `national`, 100,000/s | before | 82, 75, 78 | 94, 90, 93 | 17.2, 18.2, 17.2 | 181-183 | 4.8-4.9 |
| | after | 91, 97, 89 | 98, 98, 95 | 15.5, 15.1, 16.8 | 181 | 4.8-5.3 |

`national` gained in every run, and its fast payments are back at 95% or more. For `wallet` the ranges overlap. CPU time and segments did not fall, because a loop turns what it saves into shorter passes.
At these rates the instant tier is still 2 to 4 points short, with a median of 3 ms and a p99 of 7 to 8. So it is now rare long passes that must go, and we have not traced them.

## Through five gateways

One run of `0df91560` sent `wallet` over HTTP/2 with TLS, through five gateways of two threads each. They shared the 32 cores with the servers and `bench`, and were used in turn, without hints.

| offered | worst class, % on time | completed a second | the gateways' cores | those of `bench` | segments |
|---|---|---|---|---|---|
| 25,000/s | 70 | 24,000 | about 7 | about 6 | 15.6 |
| 50,000/s | 4 | 47,000 | about 7 | about 9 | 10.0 |
| 100,000/s | 0 | 71,000 | about 7 | about 11 | 4.6 |

**No rate was held.** The loops take fifteen cores at any of these rates, so the machine was full from about 50,000/s, and the run says little of gateways that have their own cores. [A later entry](five-gateways.md) has the profile.

## Third shards' commits once for a server: not built

We had guessed that packing them for each frame was the cost, since a payroll's leader sends tens of thousands of frames a second. The fourth and last rows say that it is the rest: each receiver logs them, and five replicas store and apply them.

Sending one vector for a server leaves that rest as it is, and a fresher vector has more news to log. Only logging them once for a server would help. But a shard's evidence must be in [its own books](bugs/bug-281-money-that-was-passed-on.md) no later than the credit.
It would have to follow a seat into snapshots, moves, backups and empty disks, and a server's log can go back apart from another's. That is a new argument for recovery, for at most the last row's gain.

| cheaper idea | why not |
|---|---|
| Pass on only the commits that credits rest on, and not those of reports | Let A settle a receipt that B has reported, and then pay C. If A and B go back, C refutes only A. B goes on without the credit, and A's true disks have dropped the escrow |
| Log each index as a difference from the books' | A restarted replica searches its log for these commits before it has any books |

## Wrong guesses

- Ten idle cores looked like room for write threads, but one for each loop needs fifteen, and each costs its loop a wake-up in every pass.
- Huge pages made no difference in four runs on four busy cores, which were too noisy to show a tenth.
