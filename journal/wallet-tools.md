# Changing and listing holds, finding a reference, and narrow scopes

## The problem

A hotel could raise a hold only by voiding it and making another, and the guest could spend the money in between. A wallet's `held` did not say what for. Support knew an order's number, but not its key. And a service that only redeems, freezes or audits needed a token that could issue money or destroy the cluster.

## What was chosen

| question | options | choice, and why |
|---|---|---|
| Changing a hold | An op that amends it under its ID; a new hold that takes over | The takeover, which payrolls have had since version 18. An amendment would need a version of its own to be safe to resend, and a new hold has a key already. The simulator's `--takeovers` and two planted bugs covered it before it had an interface. |
| Lowering a frozen wallet's hold | Allow any that turns out lower; a flag | `may_grow: false`. Replicas of version 18 check the freeze by that flag, and would skip an op that a newer leader had allowed. |
| A wallet's holds | Search the shard's holds; walk the wallet's history; an index | An ordered set of wallet and expiry. A search would cost a million looks for one hold, and a hold can outlast its events. The set is built again from a snapshot, so no format changed. |
| A reference | An index in the archive; a filter on the leader; a filter in the Rust client | The client's, over ordinary pages. An index would make every payment with a reference dearer. The pages keep their fair share of a leader, work on version 18, and reach wherever the history is kept. A page of the search ends after a second. |
| The scope that a refusal names | The narrow one; the wide one | The wide one. A client of version 18 cannot decode the others. |
| Whether `freeze` and `audit` may read | No; yes | Yes, as `admin` may. A freeze must read its version, and an audit the status. |

`history.csv` shows a replacement as a `released` row and then a `held` one, since a new column would break users' loaders. `events.jsonl` has `replaces`. So after a recovery from `history.csv` alone, the money is right, but a resend of the replacement is a conflict.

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
