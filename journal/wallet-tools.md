# Changing and listing holds, finding a reference, and narrow scopes

## The problem

A hotel could raise a hold only by voiding it and making another, and the guest could spend the money in between. A wallet's `held` did not say what for. Support knew an order's number, but not its key. And a service that only redeems, freezes or audits needed a token that could issue money or destroy the cluster.

## What was chosen

| question | options | choice, and why |
|---|---|---|
| Changing a hold | An op that amends it under its ID; a new hold that takes over | The takeover, which payrolls have had since version 18. An amendment would need a version of its own to be safe to resend, and a new hold has a key already. The simulator's `--takeovers` and two planted bugs covered it before it had an interface. |
| Lowering a frozen wallet's hold | Allow any that turns out lower; a flag | `may_grow: false`. Replicas of version 18 check the freeze by that flag, and would skip an op that a newer leader had allowed. |
| A wallet's holds | Search the shard's holds; walk the wallet's history; an index | An ordered set of wallet and expiry. A search would cost a million looks for one hold, and a hold can outlast its events. The set is built again from a snapshot, so no format changed. |
| A reference | An index in the archive; a filter on the leader; a filter in the Rust client | The leader's, over the ordinary pages of a statement. Those keep their fair share of a leader, and reach wherever the history is kept. The Rust client joins them for up to a second. An index would make every payment with a reference dearer. The client's filter came first, and [was slower](#through-each-interface). |
| The scope that a refusal names | The narrow one; the wide one | The wide one. A client of version 18 cannot decode the others. |
| Whether `freeze` and `audit` may read | No; yes | Yes, as `admin` may. A freeze must read its version, and an audit the status. |

`history.csv` shows a replacement as a `released` row and then a `held` one, since a new column would break users' loaders. `events.jsonl` has `replaces`. So after a recovery from `history.csv` alone, the money is right, but a resend of the replacement is a conflict.

## Through each interface

`compare/interfaces.py --runs 1 --calls 20 --accounts 20000`, with the debug build on three cores of a busy machine, so only the proportions mean anything. Cells are medians in ms, unless they say otherwise.

| | Rust | HTTP | CLI | Python | asyncio | TypeScript |
|---|---|---|---|---|---|---|
| a safe payment | 2.2 | 1.7 | 19 | 1.4 | 1.5 | 3.7 |
| one on credit | 1.8 | 1.5 | 16 | 1.9 | 2.5 | 3.7 |
| one by force | 2.0 | 1.7 | 14 | 1.8 | 2.1 | 2.6 |
| one under a cap | 1.7 | 1.2 | 15 | 1.7 | 1.9 | 4.4 |
| a sweep | 2.0 | 2.3 | 15 | 1.8 | 2.8 | 4.2 |
| setting bounds | 2.1 | 2.2 | 15 | 1.9 | 1.6 | 4.0 |
| a hold | 0.8 | 1.4 | 15 | 1.1 | 1.2 | 2.4 |
| raising it | 0.9 | 1.4 | 12 | 1.1 | 1.2 | 3.4 |
| listing 10 holds | 0.3 | 0.5 | 10 | 0.7 | 0.8 | 1.7 |
| listing 2,000, thousands a second | 372 | 148 | 50 | 68 | 72 | 73 |
| finding a reference among 20 events | 0.5 | 0.6 | 17 | 0.5 | 0.8 | 1.2 |
| the oldest of 20,000, filtered by the client | 57 | 65 | 71 | 49 | 54 | 72 |
| **the same, filtered by the leader**, in a later run | 49 | 35 | 50 | 33 | 38 | 39 |

The long search was the worst gap. We had guessed that reading the archive would dominate it, but for 200,000 events that took 110 ms of CPU, the leader's loop 220 and the gateway 140. So the filter moved to the leader, in `Request::Search`, and now needs version 19.

The same probe then showed 195, 185 and 45 ms, and no gain in time, on a machine that had become busier: the archive's share is unchanged work. So we compared within one build, in five runs with `--only Rust --accounts 50000`. Fetching every page, as the client's filter did, took 177 ms (111 to 231), and the search 75 (63 to 173).

It is still linear, at about 1.5 s for a million events in this build. Only an index would change that. Neither the index of holds nor the plain payment was counted in instructions. The latter's path gained only a wider test of its token's scope.

## How many files `replaces` touched

14, without tests and documents, so it missed the aim of ten.

| part | files |
|---|---|
| `ledger`, for the check of a user's input | 1 |
| `speculation`, `wire`, `shard` and `replica` | 0 |
| the gateway and the dashboard | 5 |
| the Rust client and the command line | 4 |
| Python and TypeScript | 4 |

Two of them only moved the field from an event to every answer. This says little about the rulebook, because the rule existed. It does show the floor for any new field: each interface spells it once for the request and once for the answer. Go and Java took none.

## With the release build

This is one run of `compare/interfaces.py --calls 50` with `d9b25de2`, on a machine with twice as many threads to run as cores, so columns differ by noise too. Cells are medians in ms, unless they say otherwise. A try of three runs on a quiet machine ran out of its time.

| | Rust | HTTP | CLI | Python | asyncio | TypeScript |
|---|---|---|---|---|---|---|
| a safe payment | 4.0 | 2.3 | 20 | 4.5 | 2.4 | 4.0 |
| a safe group of 2 | 4.1 | 2.9 | 21 | 1.9 | 2.7 | 3.5 |
| a safe group of 16 | 7.4 | 5.0 | 22 | 3.3 | 4.0 | 6.6 |
| groups of 2, 16 at once, thousands a second | 3.8 | 5.4 | 0.7 | 7.5 | 5.4 | 2.9 |
| setting bounds | 3.7 | 2.4 | 18 | 2.2 | 2.1 | 3.8 |
| a payment on credit | 4.6 | 2.3 | 19 | 1.9 | 2.7 | 3.7 |
| one by force | 4.9 | 2.5 | 18 | 2.1 | 2.5 | 2.3 |
| one under a cap | 3.7 | 2.4 | 17 | 1.8 | 2.3 | 3.2 |
| a sweep | 6.6 | 3.3 | 17 | 2.1 | 2.6 | 4.2 |
| raising a hold | 1.3 | 1.4 | 18 | 1.6 | 1.2 | 1.6 |
| listing a few holds | 0.2 | 0.7 | 16 | 0.7 | 0.7 | 0.8 |
| listing many, thousands a second | 393 | 213 | 83 | 79 | 79 | 86 |
| finding a reference among 20 events | 0.3 | 0.5 | 17 | 0.5 | 0.6 | 0.7 |
| the oldest of 50,000 | 65 | 85 | 84 | 45 | 96 | 177 |

No new feature costs much more than a payment. What is left is the command line's fixed cost, which every command has: 8 ms to start the program there, and 12 for eight connections with TLS, in four rounds. We left it.
