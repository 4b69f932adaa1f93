# A second thread for a leader's sockets

## The problem

One shard completed about 630,000 safe transfers a second, and [its leader's thread was the limit](busy-leader.md), at about 1,550 ns where the roofline is 210. The aim is about 900,000.
The profile of a real leader was flat. Its hottest instruction, the prefetch of a wallet, had 3.9% of the samples at admission and 3.2% at the commit.

## The design

A loop whose turn has brought 192 calls lends its whole network to a thread, for one poll of the host. The thread encodes and hands on the last turn's answers, and reads, decrypts, queues, refuses and decodes the next turn's calls.
The core and the simulator did not change, because to them this is only a slightly longer path.

- **The loop takes the work back if the thread has not begun it.** So a machine with no free core loses little.
- **Input is read under the cluster file of the poll before.** If a poll changes that file or the version, the peers' messages that were read meanwhile are dropped, as a network might drop them.
- **Only a lone loop with at most four replicas lends**, on a machine with at least four cores. A server of many replicas has other loops for its cores.

The first form did not tell the host when that input had been read, so a pause during a loan would have begun no check of the cluster file. We found that by reading, before it was merged.

## On real servers

Five replicas and the load shared a quiet machine with 32 cores. They had TLS, real syncs and a million wallets, and were offered a million safe transfers a second for 3 s. The variants took turns.

| | thousands completed a second |
|---|---|
| No loans | 587, 595, 528 |
| Loans, to a thread that sleeps between them | 584, 642, 561 |
| **Loans, to a thread that stays awake for 1 ms after each** | **682, 652, 612** |
| The same without the write thread | 630, 594, 565 |
| The same with huge pages | 714, 743, 547 |

So the thread gains 10 to 16%. We had guessed 25 to 30%, and had hoped that it could replace the write thread. Huge pages stay off, for [the stalls that they cause](apply-cost.md).

## On one thread

These are from [the driver](patches/archive-pump.patch), on a very busy machine. The builds before and after a row ran at once on one core, and a cell has the ratios of their median times.

| change | instructions | time | kept |
|---|---|---|---|
| A plain payment visits each wallet once, where the general way makes five visits | 5,992 to 5,543 | 0.99, 0.93, 0.91, 0.87, 0.94, 0.98 | yes |
| Prefetching the ends of the queues of ops, credits and answers | | 1.04, 0.98, 0.99 | no |
| A wallet that is written moves to the slot at which its search starts | | 0.99, 0.97, 1.02 | no |
| A second round of prefetches for long searches, in one run | | 1.07 | no |
| Inlining all of admission, and a quick exit for an instant transfer that rests on nothing | 5,543 to 5,617 | 1.01, 1.02, 1.15, and 0.94 to 1.01 if instant | no |
| Compiling for `x86-64-v3` | | 0.95, 1.03, 1.00 | no |

The first row says the rules for a plain payment a second time, so a test holds it to the general way. [A patch](patches/more-prefetching.patch) has the next three.

## All together

Five replicas and the load shared an otherwise idle machine with 32 cores and one disk, with TLS and real syncs, and the two builds took turns. Rates had a million wallets and scored 3 s, and the lone waits and 50,000/s had 10,000 wallets and scored 2 s.
The three runs with random keys were on one cluster, which had completed 751, 717, 621, 588, 549 and 465 thousand a second in the six half-minutes that filled it.
The later build also has all other work since the release.

| | `d3b4137` | `2a4ef85` |
|---|---|---|
| thousands of safe transfers completed a second, of 400 and 1,000 offered | 275, 396, 317 | 608, 781, 644 |
| p99 in those runs, ms | 303, 101, 373 | 205, 375, 655 |
| thousands of instant ones, of 600 offered | 241, 259, 262 | 558, 547, 546 |
| thousands of instant ones from one payer, of 300 offered | 289, 294, 230 | 300, 300, 300, with none refused |
| p99 in those runs, ms | 242, 187, 235 | 4.5, 3.7, 4.4 |
| median wait of a lone safe transfer, at 300/s, ms | 0.99, 1.14, 1.17, 1.40, 1.33, 1.21 | 1.45, 1.26, 1.42, 1.19, 1.27, 1.20 |
| median wait of a lone balance read, at 200/s, ms | 0.57, 0.82, 0.75 | 0.60, 0.58, 0.52 |
| p99 of safe transfers at 50,000/s, ms | 3.6, 3.5, 3.2 | 3.0, 2.8, 2.8 |
| thousands with random keys after 110 million, of 850 offered | not run | 449, 455, 468 |

**The aims for the safe rate and for the instant tier are missed.** We did not trace the long tails under overload. Prefetching the ends of the queues had turns too, and completed 450, 600 and 476 thousand instant transfers a second.

## The lone transfer

It still waits about 0.1 ms longer than at `d3b4137` on average, although the runs overlap, and **we have not found why**. Both builds make the same kinds of system call for it. We had two guesses, and both were wrong.

| median wait, ms | on one machine | on another |
|---|---|---|
| `d3b4137` | 1.02, 1.01, 0.86 | 0.99, 1.14, 1.17, 1.40, 1.33, 1.21 |
| Now | 1.05, 1.10, 1.10 | 1.45, 1.26, 1.42, 1.19, 1.27, 1.20 |
| The log's thread has no short time slice, and so cannot take the loop's core at once | 0.91, 1.11, 0.98 | 1.35, 1.48, 1.35, 1.34, 1.18, 1.22 |
| The leader writes to its followers before it wakes that thread | 1.09, 1.16, 1.22 | |

## What is left

A leader's thread still does about three times a follower's work. A sixth of it is the wallet overlays, and a sixth is waiting for wallets and their page tables.
The next large step would be a table of balances for admission alone, so that another thread could apply. That doubles a leader's memory for wallets, and every rule that reads the books would have to choose between the two. It was not built.

A second reader had two suspicions, which proved true and are fixed, as bugs [425](bugs/bug-425-socket-thread-took-a-wake-up.md) and [426](bugs/bug-426-moved-before-saving.md). The thread can consume the loop's wake-up, so that an event at the end of a burst waits for the next packet or timer, for 100 ms at most.
And a cluster file that is read during a loan can end the loop as `Moved` before that file is saved. The server should then learn it again after its restart.
