# One rulebook, and one description of each request

The rules of a payment were written twice: in the books, as breaches, and in speculation, as rejections. A request was classified in many matches, some with a wildcard,
and its token was checked against `id.wallet` alone. So a new rule could be missing on one side, and a new request compiled with somebody else's budget.

## Requests

`Request::needs` replaces `scope`, `check_reach`, `is_asked_twice`, `needs_read_index`, the list for any replica, `needs_to_confirm`, the match in `check_read`, `work` and `refusable`.
It also has a version, which the replica checks. A kind of transfer must name the wallets that its token has to cover. The budget is part of the gate, so a request that never waits states none.

The handlers still match on requests, as do `fit_page`, the cost of a confirmed request, and `forget_askings_about`. The last has no arm for `CloseAfter`, which we left as it was.

## The rulebook

`rules::plan(view, transfer)` is pure. `Books` is one view, and speculation's `Ahead` is the other.

- **Waiting stays out of it.** Speculation mixed its waits with its rejections. We thought of a view whose answers could say "wait", but a group must be able to try a plan and drop it.
  So speculation plans first. A reason about the wallets stands at once, and any other, like a good plan, waits for drains, expiries and turns. A new reason therefore waits by default.
- **A capture used to expire its overdue hold while it was checked.** Now the view calls that hold empty, and speculation proposes the expiry just before the rejection.
- **Only the books refuse for lack of funds.** A leader gets the plan anyway, and looks for `from_free` in its overlays and lots.
- **The books keep their guards** in `withdraw` and `deposit`, so a wrong rule still cannot make money or mix assets. The two sides no longer check each other's rules for holds and freezes. That is left to the oracle.
- **Refunds' tallies are not in it.** They need the archive and another shard.

A group would be a view that adds earlier plans to another. A ceiling belongs in `unpayable`, `force` beside the test for a freeze, and `up_to` would take its amount from `unheld`, and on a leader from the overlay too.

## What it costs

These are instructions for a plain transfer under callgrind, one run each, with the driver of [price-of-features](price-of-features.md). It has no followers and no sockets, so `work` and `refusable` are not counted.
Each row adds to the one above. The second also has the commit that added version 19.

| build | one shard, safe | one shard, instant | eight shards, 70% instant |
|---|---|---|---|
| `f6c168bc` | 5,114 | 7,582 | 9,545 |
| `Request::needs` | 5,146 | 7,612 | 9,568 |
| the rulebook, with a question for each fact | 5,154 | 7,608 | 9,606 |
| one question, `payer`, for all facts about the payer | 5,150 | 7,596 | 9,576 |
| a budget that borrows its transfer | 5,137 | 7,590 | 9,565 |
| the plan carries `unheld`, and the books' short way takes payments to other shards | 5,086 | 7,553 | 9,422 |
| the books' long way out of line | 5,068 | 7,526 | 9,406 |
| **as landed** | **5,066** | **7,525** | **9,406** |

We expected inlining to make the description free. It did not, since weighing a transfer's details can overflow, and so cannot be dropped.
A look at a wallet costs about 50 instructions, and the gain is in making fewer. The two changes of the sixth row were not counted apart, but the first two columns have no other shard.

## That nothing changed

- The golden transcripts pass untouched.
- 300 seeds have the same digests before and after `Request::needs`, and before and after the rulebook. They are 120 plain ones, 80 with takeovers, assets, cancels, streams and statements, 40 with upgrades, and 60 fuzzed.
  The rulebook was compared on `e6bb6e83`, where seed 2003 with upgrades failed alike on both sides, and again on `27ab2cf8`, where none failed.
- Seeds cannot show that the books refuse what they did, since a right leader proposes no breach. So a throwaway program gave a million random ops to the old and the new books.
  Both took the same ones, of which 121,000 were transfers, and ended with the same pages and events. A transfer that breaks two rules may be logged under the other one.
- `every-capture-keeps` and `takeover-needs-it-all-free` are now planted in the rulebook, where both sides share them. The oracle catches them at seeds 1 and 2. It catches ten neighbouring bugs by seed 10.

One draft was wrong. `returned_leg` asked for the whole payer, in the middle of a captured split, when the balance is below what is held. It panicked in that program, and failed 12 more of the 300 seeds.

## What is left

A new field of a transfer touches as many files as before. Runs, the next new operation, touched 44 in the crates other than `cli`, which is far from the aim of ten. They were written beside the rulebook, and add an event, a route and a client.
