# What a plain payment pays for the other kinds

References, legs, holds, assets, refunds and `by` may cost a plain payment 5% of its rate. Each had been measured against the commit before it, with other optimisations in between, so nobody knew their sum.

## A build without them

[A patch](patches/without-the-features.patch) gives a transfer's details and a wallet's asset no size, and turns the tests for legs, holds, freezes, refunds, markers and `by` into constants. The compiler then removes the rest.
It leaves the added fields of an answer, an event and an op, so it somewhat understates the price.

Its driver is that of [blocks](blocks.md), with a token, and with an archive that encodes each event. It runs leaders without sockets, TLS, a log or an index. A real server does those too, so the features' share of its work is smaller.
These are instructions for a transfer under callgrind, one run each. The machine has no hardware counters, and was too busy to show 5% in a rate.

| build | one shard, safe | one shard, instant | eight shards, 70% instant |
|---|---|---|---|
| `0d7f5a51` | 5,321 | 7,609 | 9,316 |
| the same, bare | 4,776 | 6,811 | 8,544 |
| **the price** | **11.4%** | **11.7%** | **9.0%** |
| with `specialize`, first try | 5,330 | 7,656 | 9,350 |
| with the changes of `355bf4c7`, and the books' `move_plainly` | 4,625 | 6,857 | 8,728 |
| the same, bare | 4,441 | 6,556 | 8,349 |
| **the price** | **4.1%** | **4.6%** | **4.5%** |

## What won it back

The price was in small tests in a dozen functions, and in calls that those tests had kept from being inlined.

`Transfer::specialize` has the compiler make a second copy of a function for plain payments, so each rule is still written once. We expected that to be enough, and it gained nothing.
With two callers, helpers such as the overlay's `debit` and the iterators' `try_fold` were no longer inlined. It paid only once those were inlined by force or written as loops, and `flaw` tested for a sound plain payment first.

These changes and `move_plainly` were not counted apart. The margin is thin, and no test guards it.

## Memory for a wallet

A wallet's slot has 32 bytes, which an assertion holds it to. Its asset and its flag for holds are in what was padding.
This is a server's anonymous memory in MiB, 3 s after opening so many wallets on its one shard, in three runs in turns. It includes what the opening left behind.

| wallets, millions | 0.625 | 1 | 2 | 3 | 3.6 | 4 | 4.9 |
|---|---|---|---|---|---|---|---|
| `d3b4137` | 55-60 | 75-77 | 158-223 | 226-228 | 257-272 | 283-293 | 319-330 |
| `0d7f5a51` | 51-52 | 77-78 | 152-154 | 194-204 | 206-219 | 284-289 | 365-378 |

Over those sizes it takes 6% less. At the largest it takes 15% more. We take that for the two tables' growing at different sizes, and did not confirm it.

## The `market` mix

Eight shards of three on three servers shared two busy cores with their load of 15,000 transfers a second, for 22 s. The servers took 29.9, 28.3 and 32.9 s of CPU for the `wallet` mix, and 32.8, 33.6 and 32.9 s for `market`.
The cores were nearly full, which narrows such a difference, so this does not show what rate either mix holds.

## All of version 19

Each feature of version 19 had been counted only against the commit before it. Together they had made a plain safe transfer 2.3% dearer, where the limit was 2%.
These are instructions under callgrind with [this driver](patches/archive-pump.patch), 20,000 wallets and 40,960 transfers. The middle rows are one run each, and the others the median of three, which differ by up to 0.4%.

| build | one shard, safe | one shard, instant | eight shards, 70% instant |
|---|---|---|---|
| `f6c168bc` | 5,765 | 8,205 | 10,113 |
| `c7ade73d` | 5,916 | 8,213 | 10,075 |
| `Speculation::submit` out of line, `check_load` in line, and no look for a payee's line if there are none | 5,782 | 8,017 | 9,903 |
| **and the test for a trial in line** | **5,757** | **8,019** | **9,890** |
| `4d6f75db`, with all later work | 5,761 | 8,020 | 9,896 |

The three changes of the third row were not counted apart. By the profile, most came from the first: we think that the compiler, inside its caller's loop, no longer knew that a plain payment stays plain.
