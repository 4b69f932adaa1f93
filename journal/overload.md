# Servers shed overload

## The problem

Offered 1,000,000/s of the `brief` mix, 64 shards on five servers completed 18,000 to 89,000/s at `d3b4137`, where their best was 310,000.
The median wait was the deadline of 10 s.

[The client shed the excess](one-shard.md#overload), but each client could always queue 4,096 transfers for each shard. A server that leads
thirteen shards for sixteen clients therefore had up to 850,000 waiting, which is over 10 s of its work. Pings waited behind them, so clients
could also take it for dead, and send everything again. What the client did shed was reported with `effect: unknown`.

## Options

| option | verdict |
|---|---|
| Lower the client's floor | Not built. A client cannot know how many others there are, and cannot tell a long path from a queue. It protects against no other client |
| Refuse in the leader | Not built. The call would be dispatched and its ID looked up, perhaps 0.7 µs of a leader's 2.5. At three times the limit, one shard would keep 22% of its rate |
| Refuse a call that has waited too long when its turn comes, as CoDel does | Not built. The refusal is then as late as the wait, and the end of a large payroll is refused although it was only a burst |
| Read ahead in the server, and refuse on arrival by the wait that the queue predicts | **Chosen** |

The earlier entry ruled out refusing in the server, because "it must look the ID up before it may say that nothing happened". That was more than is promised:
`effect` speaks for one request. Without the lookup, a refusal costs decrypting and decoding a frame, and encoding a few bytes.

## The design

A client's turn takes 256 calls, as before. Only if it has sent more does the server read on, so nothing changes below the limit.
The further frames go, undecoded, into a queue for each stream. The rule is the client's old one, moved here: once a connection's queues have been
over 200 ms long for three periods of 100 ms, they are held to that length until they run dry. A stream below its share of that length is never refused.

Two first drafts were wrong, and both were found by arithmetic before a run:

- One queue for a connection would have put every shard's payments behind another shard's payroll. The client's streams take turns only while the socket pushes back, and reading ahead ends that.
- Judging each stream by itself fails with a hundred busy streams. One then gets no turn in some periods, which looks like a stall, and starts the count again.

Requests carry no deadline, and none was added. No call waits for long enough to miss one, and the calls of a closed stream are dropped unserved.

A connection may queue 12 MiB. That is 200 ms of at least 850,000 transfers a second, which is more than a loop carries.

## What it gained alone

`f2057b5` ran against itself with this change undone, three times in turns on a quiet machine of 32 cores. Both had the event loops.
The command was `compare/overload.py --base 10000`, on 64 shards of five servers, with bursts of 4 s.

| burst | who sheds | completed, thousands a second | timed out, thousands | a refusal's median wait, ms | on time again after, s |
|---|---|---|---|---|---|
| `brief`, 600,000/s | the client | 91, 586, 586 | 3, 0, 0 | 3,162, none, none | never, 0.1, 0.1 |
| | the server | 580, 583, 577 | 0 | 19, 22, 22 | 0.4, 0.1, 0.1 |
| `brief`, 1,600,000/s | the client | 609, 912, 960 | 772, 303, 240 | 2,458, 3,572, 2,572 | never |
| | the server | 796, 927, 857 | 0 | 22, 19, 21 | 1.0, 0.9, 0.7 |
| `wallet`, 300,000/s | the client | 283, 283, 283 | 0 | none | never |
| | the server | 283, 283, 283 | 0 | none | never, 0.8, 1.3 |
| `wallet`, 850,000/s | the client | 572, 496, 598 | 327, 408, 251 | none, 234, none | never |
| | the server | 529, 564, 544 | 0 | 20, 23, 20 | 1.9, never, never |

"Never" means that the 3 s after the burst had no whole second with every class 99% on time. For the `wallet` mix that says little, since its declines miss 99% with no burst too.

The gain is in the answers, and not in the rate: nothing times out, and a refusal comes at once. The median rate is 5 to 6% lower, though the ranges overlap.
So most of the old collapse had been cured by the event loops and the cheaper load generator, at least for a burst this short.

It has one more cost. At 600,000/s about 1% is refused, where the client's longer queues absorbed everything in two runs of three. We did not trace which queue that was.

## Why one shard collapsed

One shard that was offered 1,500,000/s once scored only 23,000 to 96,000/s, and we blamed the backlog of its first half second. The larger cause is that a refusal costs about 280 ns, or a seventh of a transfer.
A turn served 256 calls and then refused all that four reads brought, which is over twenty times as many. So the leader did little but refuse.

A turn now refuses at most eight calls for each that it serves, and does not decode a transfer to refuse it. The rest stays in the socket, until the client's `outstanding_max` sheds it.
These are single runs of 4 s on one shard of five replicas. The second build also has [cheaper transfers](blocks.md), so this is not the gain of that change alone.

| thousands of safe transfers a second | offered | completed |
|---|---|---|
| `73a0b96` | 600, 1,200, 3,000 | 430, 349, 48 |
| `03b1a45` | 750, 1,600, 3,000 | 471, 340, 178 |

We expected the decoding to be two fifths of a refusal, as a profile said. The rates show no such saving, and we have not found out why.

## The bounds on work in flight

The plan was to lower them. But a leader already refused at 65,536 uncommitted ops, which at its best rate is one sync of 130 ms. It now refuses only if its oldest round is also 250 ms old.
That follows from arithmetic, and no run has shown its gain. The bound of 200,000 transfers stays, and limits memory.

## What that left

- 64 shards that were offered 3,000,000/s of the `brief` mix completed 871,000/s at `73a0b96` and 914,000/s at `03b1a45`, in one run each. Their best single run was 976,000.
  They were on time again after 1.0 and 0.9 s.
- **The `wallet` mix misses both aims.** Offered 1,920,000/s at `3c0a51c`, it completed 299,000 and 319,000/s in two runs, where one run at 800,000/s completed 597,000. Its p99 was over 5 s,
  a refusal's median wait was 299 and 188 ms, and it was not on time again within the 2.5 s that followed. At `7cf1fac` it kept 310,000 to 446,000 of 1,680,000/s, and refused sooner.
  We have no profile, and have not ruled out that the bound on refusals made it worse.
- Where the loops must wait for a core, that mix fares far worse. With 14 cores for five servers, `bench` and other work, overloaded runs completed 19,000 to 145,000/s.
- One shard keeps about 70% of its best at three times that rate. Refusing a whole block with one frame would not spare reading and decrypting it.
- Requests still carry no deadline. One that counts from its arrival would miss the wait in the socket, and one by the clock would need clocks that agree.

## Why the `wallet` mix collapsed

Offered 1,800,000/s, `41a7352` completed 339,000 to 404,000/s, and a refusal took 131 to 285 ms. The mix's own work was not the cause. It makes `bench` use 22 threads of two clients each, so a loop has 44 connections.

- **`bench` took the cores.** It used 14 of the 32, and left the fifteen loops 11. [Its threads now rest](load-generator-cost.md#resting-under-overload).
- **A round of clients took a quarter of a second.** Each brought 256 calls in its turn, and was read, and so refused, only then. The 32 KiB that each could always queue took several rounds to pass.
  A client's turn, and that floor, now shrink with the number that wait, to an eighth.
- **Turns were too short for their fixed costs:** a frame to each other shard, and a write to each client. On four cores 44% of a loop's time was the kernel's.
  A saturated loop now takes *long strides*, of 2,048 calls and 2 ms. Answers to a client with a long queue wait for up to 6 ms.
- **Clients doubted every leader** whose stream was silent for 100 ms, and pinged all its seats. In a test, one sent 301 pings in a second, and now sends 11. The price is that a leader which refuses, and is then replaced, can be left up to 500 ms later.

We had suspected the bound on refusals, and the declines. The bound is unchanged. The search for a declined wallet's money is under 2% of a loop.

### The figures

These ran on 32 idle cores: 64 shards of 5 on five servers, TLS, syncs, a round trip of 2 ms, a million wallets and the merchant at 8,000/s. A run counts what completed in 2 s, after 1 s of warm-up.
The two builds took turns. `47f5c87` also has other work on the leader and the books, so this is not the gain of these changes alone. No run had a violation.

| offered | build | completed, thousands a second | refused, % | a refusal's median wait, ms | the worst tier's p99, ms |
|---|---|---|---|---|---|
| `wallet`, 600,000 | `41a7352` | 530, 536, 539 | 10.5, 11.0, 10.0 | 15, 14, 14 | 293, 167, 252 |
| | `47f5c87` | 576, 569, 574 | under 0.05 | | 459, 557, 344 |
| `wallet`, 1,800,000 | `41a7352` | 339, 404, 385 | 85, 85, 87 | 285, 156, 131 | 3,703, 1,958, 1,925 |
| | `47f5c87` | 890, 873, 958 | 47, 48, 43 | 23, 22, 22 | 532, 553, 516 |
| `brief`, 1,000,000 | `41a7352` | 949, 961, 982 | 1.8, 2.3, 0.7 | 22, 15, 23 | 455, 395, 322 |
| | `47f5c87` | 996, 1,007, 1,005 | none | | 145, 104, 116 |

At 600,000 the p99 got worse. We think that it is the payroll, which was refused before and is now queued.

Switches in that one build gave these, in one run each.

| | `wallet`, 1,800,000: completed, a refusal's wait, p99 | `brief`, 1,000,000: refused, p99 |
|---|---|---|
| only the cheaper client, the rests and the quicker reads | 589, 51, 1,106 | 0.1%, 182 |
| and shorter turns for many clients, gathered answers and fewer pings | 597, 20, 549 | 0.4%, 287 |
| and long strides, as above | 873 to 958, 22, 516 to 553 | none, 104 to 145 |
| that, with strides of 6,144 calls and 5 ms | 1,127, 34, 848 | none, 148 |
| with four loops, and not three | 1,042, 59, 1,147 | none, 105 |
| with five | 1,075, 212, 2,687 | none, 126 |
| searching 16 offers for a declined wallet, and not 512 | 1,058, 23, 573 | |
| the same, without the rests | 624, 34, 827 | |

Longer strides and more loops buy rate with a longer tail, and were not taken. The shorter search may be a gain, but it also changes declines at ordinary rates, where it was not measured.
The three changes of the second row were separated only in tests with made-up time. With forty clients there, the queue's wait fell from 2,660 to 520 ms, and one client's writes from 1,200 to under 250.

### Recovery is still missed

A load of 10,000/s had a burst of 3 s, in one run each.

| burst | build | completed | p99, ms | % on time 0.5 to 1.5 s after it, and in the next second | on time again after |
|---|---|---|---|---|---|
| `wallet`, 1,800,000 | `41a7352` | 379,000/s | 3,604 | 43, 99 | 1.3 s |
| | `47f5c87` | 669,000/s | 4,260 | 3, 75 | not within the run |
| `brief`, 2,500,000 | `47f5c87` | 1,564,000/s | 848 | 45, 98 | not within the run |

**So the `wallet` mix recovered later than before.** By arithmetic, a payroll of 180,000 arrives just before refusals begin, and then gets a fifth of its loop.
So a connection that has had a third of its calls refused for 300 ms now loses that backlog too, oldest first. A payroll beside light traffic is still served whole.
Two tests show both. **That change has not been measured on 32 cores,** and nor has the guess been checked.

With it, 220,000/s of the `wallet` mix on four cores had a server paused for a second in one run, and killed in another. Both histories were right.

Three times the new best rates were not offered. Requests still carry no deadline, and the bounds of 12 MiB and 200,000 transfers are unchanged.

## What recovery waited for

We sorted runs of `b86fd7a2` by tenths of a second. The last queued transfers completed about 0.5 s after the burst, but fast payments stayed late for a second more, and the loops stayed busy.
So the payroll, which we had blamed, was not the main cause. A log of each loop's queues, on a small cluster, showed two others.

- **Followers ran up a debt.** A follower applied 16 KiB in a turn, and more only once it was 1 MiB behind. A long stride brings more than that, so each of a loop's seventeen followers could owe 1 MiB.
  Their books went on growing for a second after the load had fallen. A follower that has left anything over now applies twice what has arrived.
- **A queue of 200 ms gains nothing in a lasting overload,** and must drain afterwards. A swamped connection's queue is now held to 25 ms, and its longest backlog is cut even if nothing more arrives for that shard.

The first short queue made recovery worse. Any pause of the client ended the overload, and the next calls were queued whole, as a new burst: 2.9 MiB where there had been 0.1. A connection now stays swamped for up to a second.
A second draft cut queues at 50 ms, and so refused late what it had just admitted. An existing test caught that.

These runs had a load of 25,000/s with a burst of 3 s, on 32 idle cores, with the merchant at 1% and fifteen threads of `bench`. The rows of the `wallet` mix are switches of one build, and the first and fourth took turns. None had a violation, a timeout or anything shed by the client.

| burst | changes | completed, thousands a second | a refusal's median wait, ms | the first tenth on time, s | on time for a whole second from, s |
|---|---|---|---|---|---|
| `wallet`, 2,900,000/s | neither | 521\*, 935, 958 | 126, 33, 30 | 1.5, 1.0, 1.2 | 1.5, 1.9, 1.1 |
| | only the short queue | 935 | 49 | 1.5 | 2.4 |
| | only followers that keep up | 900 | 25 | 0.7 | 0.5 |
| | **both** | 791\*, 898, 908 | 59, 29, 43 | 0.5, 0.8, 0.8 | **2.1**, 0.7, 0.7 |
| `wallet`, 1,250,000/s from eight threads | both | 993 | 18 | 0.5 | 0.5 |
| `brief`, 4,500,000/s | both | 1,128, 1,436, 1,328 | 46, 27, 29 | 2.1, 1.1, 1.0 | **2.5**, **1.1**, 0.8 |

\* The host took 5 to 6 s of CPU time in these two runs, and under 1 s in the others.

The followers' change is the gain. It costs about 4% of a short burst's rate, which had been borrowed. The short queue shows no gain in recovery by itself. With it, instant payments are about 80% on time after 0.2 s, against under 10% without.

**The `brief` mix still misses.** Its best was 1,435,000 to 1,564,000/s, on other hosts. In the second after its burst the archives' threads take five to six cores, to write the batches that waited in memory, and fast payments are late while instant ones are not.
We infer that the log's syncs wait for those writes. Leaders could refuse as soon as batches wait, but every stall of the disk would then refuse payments. That was not tried.

**The generator matters.** With its default of 32 threads, `bench` took 14 cores at 2,700,000/s, and itself sent 155 ms late. `b86fd7a2` then completed 362,000/s, and links between leaders timed out. With twelve threads and 2,250,000/s it completed 977,000.
Those are single runs, and the first was not repeated with these changes. A hundredth of the `wallet` mix's refusals still come after 2 to 3 s. We think that they are the first payroll, which is queued whole before anybody can know that the overload will last.
