# Atomic groups

## The problem

Tried as a wallet company would, a purchase from a bonus wallet and a cash wallet spent the bonus and was rejected on the cash. The guide's exchange could give money away ([bug 475](bugs/bug-475-exchange-gave-money-away.md)). Several payments had to be one decision, and no shard may lock anything while it waits for another. So the payers must be of one family.

## What was chosen

| question | options | choice, and why |
|---|---|---|
| The log | Plain `Post`s that share an entry; one op | One op. Adjacent posts needed far less code, but a leader's bug could then split a group, since the books skip one bad op and go on. The books now try the whole on a `Draft` first. Rejections move no money, so they are plain ops that share an entry. |
| The scope that is dropped | A clone of the books; a view over a view | The view. Speculation cannot be cloned. No member may name another, or the same hold or payment, so the draft needs only a sum for each wallet. A recovery does use a clone, since it asks no rulebook. |
| What names a group | A key of its own; a digest; the first member's ID | The first ID, with an index and a count on each member. It needs no table, so a doubling has nothing to halve. |
| The culprit | A new status; a label on the member | The label. Dozens of places match `Rejected(_)`, and would have missed a new variant silently. |
| Instant groups | One ticket and one dependent debit for all; always downgrade | Downgrade. A revert of one member's lot would have to withdraw all the others' offers. That was not built. |
| Waiting | One waiter; a place for each member | A place in each payer's line, or a later payment could take the money of a member that is not the one waited for. Each line notes what is ahead of the group when it is visited, so no line is searched. |
| A member that is sent alone later | A conflict; its outcome | Its outcome, which a cancel needs. A member that was paid alone first is a conflict for the group, because "completed, rejected" would look like a split. |
| A payee on the shard, but of another family | Reject; return | It is returned, as a leg is, so that a doubling changes no outcome. Only the leader knows the families. |
| The safe tier | The leader waits for every member; the client asks | The leader replies at the commit, and the client asks about members that are still in escrow. Such a question names the group, and so can never pay. The router did not change. |

## What was wrong at first

The simulator's `--groups` found the first two within 300 seeds.

- A replaced leader called a question about a member invalid, because it had not seen the group. That now waits for a read index.
- With `[a, b, d]` paid and `c` cancelled alone, `[a, b, c]` was answered as paid, paid and cancelled. Index and count do not identify a group. A group that has any accepted member must now match in all.
- Its bound on a channel's backlog failed too, but that was the oracle: a group that is larger than the window must go alone, as a split does.
- Three more columns in `history.csv` broke the comparison with released exports, and so would have broken users' loaders. They became `groups.csv`.
- By reading: `settle` in Python and TypeScript resent a debited member alone, which after a restore would have paid a part. And a recovery would have closed every payee of a split that was rejected for one.

The oracle states the rule again, and catches each of four planted bugs at seed 0 or 1. The black-box checker does not know groups, and is off in those runs. `tests/test_groups.py` races groups, resends, cancels and lone members through failovers of real processes, with a check of its own.

## What a plain transfer pays

Instructions under callgrind, one run each, with the driver of [price-of-features](price-of-features.md).

| build | one shard, safe | one shard, instant | eight shards, 70% instant |
|---|---|---|---|
| before | 5,158 | 8,483 | 10,058 |
| with groups | 5,278 | 8,608 | 10,170 |
| with the inlining mended | 5,160 | 8,468 | 10,027 |

The first 2.3% was no new work: a second caller had stopped small functions from being inlined, and an arm in `Op::moves` had done the same to the prefetching. The last row also has two unrelated commits, for the store and for followers, which the driver does not use.

## Through each interface

`compare/interfaces.py --runs 1 --calls 30 --accounts 1500`, with the debug build on four cores of a busy machine, so only the proportions mean anything. Cells are medians in ms.

| | Rust | HTTP | CLI | Python | asyncio | TypeScript |
|---|---|---|---|---|---|---|
| one payment, fast | 1.4 | 1.7 | 20 | 1.2 | 1.7 | 3.0 |
| a group of 2, fast | 1.6 | 1.9 | 20 | 2.1 | 3.2 | 4.0 |
| a group of 16, fast | 2.0 | 2.4 | 22 | 3.2 | 4.1 | 4.9 |
| one payment, safe | 2.5 | 2.6 | 20 | 1.9 | 2.4 | 3.8 |
| a group of 2, safe | 2.4 | 2.6 | 22 | 3.2 | 4.8 | 4.7 |
| a group of 16, safe | 3.5 | 3.9 | 22 | 3.5 | 6.2 | 7.1 |
| one payment with 16 legs, safe | 3.3 | 3.3 | 19 | 2.6 | 4.2 | 6.4 |

A group of 16 costs about what a split of 16 does, so no gap was worth mending. On a long path the safe tier's second question adds a round trip to the client, which this did not measure.

## How many files it touched

113, of which 16 are new. The aim for a new kind of transfer was a third of 20 to 35, and this missed it widely.

| part | files |
|---|---|
| the core: `ledger`, `speculation`, `wire`, `shard` and `replica` | 45 |
| the Rust client, the gateway and the dashboard | 18 |
| the command line, exports and recovery | 10 |
| Python and TypeScript | 9 |
| the simulator, tests and documents | 31 |

The rulebook did its part: the rule itself is a draft and one function. The rest is a detail that each interface spells by hand, and a request that waits in several lines.
