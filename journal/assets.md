# Several assets

Yen entered a dollar wallet one for one, and a checkpoint could not have noticed.

## What was chosen

The alternatives were argued, and not built.

| question | choice | instead of |
|---|---|---|
| Where is a wallet's asset? | Its code, in base 37, takes the wallet's last six bytes of padding | A registry, which every shard would have to agree on |
| How does it travel? | The payer's shard labels the transfer in offers, receipts and events. The label is one more detail, and so is under the channel's hash | A field in each of those three, which would have needed two new stored forms. The price is an allocation for each labelled copy, and `as_sent` wherever one is compared with a request |
| Does a payment name it? | No. Its events and its answers do. Answers at first did not, and a caller had to read the wallet | Clients would have to know each payer's asset |
| How is it stored? | In a section beside the wallets, so that books without assets keep their digest | A field of the stored wallet |
| What bounds the number of assets? | Each leader issues at most `assets_max` | A bound on opening, which would let a token with only the `transfer` scope use up the places for good |
| How is a second asset refused? | As a refusal, before the shard opens any of that batch | A list in the answer, which callers of the released `open` would have ignored |
| What if a weight changes under way? | Each exposed payment, lot and offer remembers what it was counted for | Weighing it again at its end, which would let the sums drift |

A shard on which no wallet has an asset knows that from one flag, and looks at no payer for a label.

## The plain payment

These are instructions for a transfer under cachegrind, in three runs each, as the difference between a long run and a short one.
The first column is [the small driver](patches/leader-pump.patch) at 400 a ms with 30% crossing. The second is the storage crate's `bench follower --wallets 20000`.

| build | leaders, with a read | a follower, with its archive |
|---|---|---|
| before `a6721010` | 16,477, 16,489, 16,508 | 5,573, 5,657, 5,664 |
| `a6721010` | 16,710, 16,727, 16,739 | 5,543, 5,570, 5,673 |

The guess that it would be free was wrong: leaders pay 1.4% more. About 77 of those 234 are in `Books::post`, 47 in the check of the caps, and the rest are spread thinly. Nothing was tried against that.
A payment in another asset than the default was not measured.

## Planted bugs

With `--assets`, the oracle first caught `any-asset-is-pending` and `one-supply-for-all-assets` at seed 0, `snapshot-forgets-assets` at seed 1, and `caps-ignore-weights` at seed 2.
`receipt-without-asset` broke a replica's own assertion at seed 0. The simulator draws no weight below one, because the history checker counts units.
