# The servers' steady cost

## The problem

Five servers on 32 cores hold `wallet` at 200,000 to 250,000 a second, and the goal is 400,000. [The payroll's loop](trunks.md#what-stands-in-the-way) takes about 4.4 µs for a salary, and gets 160,000 of them a second in its bursts.
That is 70% of its time, before its share of the rest. By the [roofline](what-a-pass-costs.md#where-the-time-goes), a transfer needs 3 µs of all loops together, and it takes 36.

The profile is flat, so we first tried what lifts every part at once. **A profile-guided build took 17% to 29% off the loops' time. Nothing else that we kept gained more than 5%.** No run here was at full size.

## The method

All runs had five cores of a crowded Intel virtual machine, TLS, 1.3 million wallets and data in memory, and lasted 4 s. Every answer was checked.

A loop turns what it saves into more passes, which hides any gain. So these runs had `turn_gap_us=1000`, which fixes the number of passes. The builds under comparison ran **at once on the same cores**, each with its own cluster and load, and a figure is the median ratio of their CPU times. Two copies of one build differed by under 2%.

| load | cluster | traffic |
|---|---|---|
| mix | five servers with 5 shards, and `--rtt 2ms` | `wallet` at 18,000 to 30,000/s |
| one shard | one replica | `brief` at 100,000 or 150,000/s |
| gateway | one server with 2 shards | `wallet` over HTTP/2 at 8,000 or 12,000/s |
| payer | 15 servers with 15 shards, so that each loop has one leader and four followers | 79,000 safe payments a second from one wallet. Its loop had a core to itself, and the builds took turns |

Loops that share cores and sleep between passes find colder caches than busy ones do, **so the first three loads flatter whatever makes code smaller**. The last gave 4.4 µs for a salary, as the full-size runs had.

## The last fixes cost nothing

The loops of the build before this work took 0.96, 0.98, 0.98 and 0.97 of `fc1cbfc0`'s time in the mix. On one shard they took 0.99, 0.96, 0.97 and 0.96.

## The profile-guided build

[`deploy/build`](../deploy/build) trains for about 80 s. No profile is committed, since it would go stale with every change. Cells are µs for a transfer.

| | release build | `deploy/build` | ratio |
|---|---|---|---|
| mix, the loops, means of two series | 58.2, 67.2 | 43.0, 47.8 | 0.74, 0.71 |
| mix, the whole servers | 69.8, 80.1 | 53.6, 62.1 | 0.77, 0.77 |
| one shard, its loop, the mean of four runs | 3.9 | 3.1 | 0.80 |
| one shard, the whole server | 5.7 | 4.8 | 0.85 |
| gateway | 53.8, 54.6, 52.7 | 42.9, 43.3, 42.1 | 0.80 |
| payer, its loop | 4.24, 4.49, 4.86, 5.23, 5.44, 4.82 | 3.59, 3.36, 4.17, 4.25, 4.49, 4.15 | 0.83 |

We had expected the 3% to 14% of an earlier trial. A release build has 56 MB of code, and a pass runs a little of many large functions. Putting that code on huge pages gained 5% without the profile and nothing with it, so a part of the gain is from packing what is hot.

The compiler makes code that the training never runs small, and not quick. That costs little. These are CPU seconds of the command and the server together, with three million wallets:

| | opening | a start | `backup` | `restore` | `export` | `check` | `statement` |
|---|---|---|---|---|---|---|---|
| release build | 18.1, 15.6 | 0.46, 0.42 | 5.4, 5.1 | 5.9, 6.0 | 8.8, 8.6 | 3.3, 3.5 | 0.16, 0.17 |
| `deploy/build` | 13.5, 13.4 | 0.36, 0.36 | 4.7, 4.6 | 5.6, 5.8 | **8.9, 9.1** | **3.8, 3.8** | **0.29, 0.20** |

The script took 49 minutes of CPU time, and its largest process 3.6 GiB. CI cannot afford that, so it runs the training with the ordinary binary and stand-ins for the compiler. **CI therefore never tests the program that the script builds.** One such build passed `outside/run --shared`.

**The first profile had no counts from any server.** `dev` kills its servers a second after it has asked them to stop, and a killed process writes none. The build would have succeeded, with all of the servers' code taken for cold. We saw it only by reading the profile, and the script now fails if a process leaves no counts.

## What else lifts every part

| change | the loops' time | verdict |
|---|---|---|
| Fat LTO and one codegen unit everywhere, without a profile | 0.97 | Not kept. It compiled for 13 minutes, most of them on one core |
| Fat LTO with the profile, against thin | 0.975, and 0.98 for the gateway | Not kept. The script would take twice as long |
| LLVM's splitting of functions and its ExtTSP layout, with the profile | 0.98, and 0.98 for the gateway | Not kept. They are internal options |
| `target-cpu=x86-64-v3`, with the profile | 0.99, and 0.98 for the gateway | Not kept. The script passes `RUSTFLAGS` on |
| Code on huge pages | 0.95, and 1.00 with the profile | Not kept. Each process would have its own 45 MB copy |
| An allocator that never purges, on 10 shards | 1.00, with a quarter fewer page faults | Not kept |
| `MIMALLOC_ALLOW_THP=1`, on 10 shards | 0.96, and **0.92** with the profile | It stays optional. A server took about 220 MiB more than its 400 |
| AES-128 before AES-256 | Not run | The cipher has about 1% of the samples, and would lose under a third of that |

Huge pages for the heap are the largest gain that is left. But [a new one stops a loop for 8 ms](late-payments.md) where memory is backed on first use, and runs on shared cores cannot show such stalls. A background thread could touch each page first and then collapse it with `MADV_COLLAPSE`. We did not build that, since each purge would split those pages again.

## The payer's loop

By function its profile is flat. By instruction it was not: **one load had 4.2% of all samples.** It copies an event that has just been written in pieces, so it must wait for every earlier store. One of those is the receipt, which goes into a ring that has left the cache.

| change | its share of the loop's samples, before and after | kept |
|---|---|---|
| An outbox's place is prefetched three receipts ahead | 4.2%, and 1.6% with the prefetch | yes |
| Short numbers are pushed a byte at a time. The compiler had turned the bounded copy into a call of `memmove` | 1.1%, and no line of it among the first thirty | yes |
| The allocator prefetches its next free block | 1.4%, and 0.7% without the prefetch | no |

With the first two a salary took 3.80, 4.31, 5.20, 4.45, 4.87 and 4.89 µs, against the release build's figures above. The means differ by 5%, **which is within the noise**. With three leaders on each loop and the builds at once, the busiest loop gained 1%.

## What stands in the way

This is the payer's loop before those changes, with its passes at least 1 ms apart:

| | % of its time |
|---|---|
| applying entries, its own and its followers' | 23 |
| writing sockets, with TLS | 21 |
| reading and decoding | 10 |
| admitting payments | 9 |
| sleeping, polling and waking the log's thread | 10 |
| proposing, and consensus | 7 |
| reports from other shards, and the answers that they complete | 4 |
| encoding for peers | 4 |
| all else | 12 |

- **No line of ours is left with 2%.** Prefetches that wait for the page tables have 4% together, which only huge pages would remove.
- A salary still takes 3.4 to 4.5 µs with the profile, so the payroll of 400,000 a second would fill over half of its loop.
- **System calls and packets for a pass are as many as before.** We found no way to cut them that [the earlier trials](what-a-pass-costs.md#what-each-change-gained) had not tried.
- The disk was not measured, since other work shared it.

Two series ended in `bench` reporting unfinished transfers or unreadable balances, both at their fifteenth run. The logs of the second showed that three clusters had filled their 8 GiB of memory for files.
