# Floors, ceilings, `up_to` and `force`

A wallet could only be between 0 and 2^64-1. Overdrafts, caps, sweeps and chargebacks needed a second wallet and a read before the payment, which races. A plain transfer was to get at most 2% dearer.

## Where a debt is kept

| option | why or why not |
|---|---|
| A signed balance, with a floor and a ceiling in each wallet | Every wallet grows and every format changes, for a feature that few wallets use. Not built. |
| A second wallet that lends | Two IDs, two histories, and a repayment op after each credit. Not built. |
| **Credit, added to the stored balance, and a table beside the wallets** | The stored balance stays unsigned and covers the holds, so the books' short way, captures and lots are as they were. |

A wallet in that table has the `restrained` bit, which holds and freezes already made every payment test. Its entry is permanent, since past balances and `bounds_version` need it. The whole table is in each snapshot and digest, which will matter if millions of wallets have bounds.

Credit counts against the supply limit. Otherwise two overdrafts could overflow one payee, whose credit cannot be refused for that.

## The races

- **A higher floor, or a forced debit,** could take the money under an acknowledged payment that has spent pending value. Both wait for those, as a freeze does.
- **A wallet below its floor spends no pending value.** The books repay a debt only from final money.
- **A ceiling** goes by the final balance at the credit's place in the log, which the leader predicts exactly. Pending value takes no room, or an offer that is later reverted could turn away real money. A lot that no longer fits is withdrawn instead.
- **Refunds and returning money pass a ceiling.** Returning money has nowhere else to go.
- **`up_to`** waits as an overdraft does, and is narrowed where that would be rejected. So it needs no protocol of its own to include all that was acknowledged. Narrowing at once would be faster, but would miss the day's last sale; that is `wait_for_funds: false`. The ID keeps the requested amount, so a resend matches.
- **A recovery** applies each wallet's lowest and last bounds first, lends a replayed payment up to the most that its payer may ever have owed, and ignores ceilings where the lost cluster is known to have credited.

## Mistakes

- A group asked for the scope `transfer` whatever its members were, so a forced member needed no `force`. The first test with real tokens found it.
- A sweep that waits for no funds was narrowed to an amount with pending value, which it then refused to await. It would have been narrowed again for each unit. Reading the merge of the two features found it.
- The oracle checked a forced payment's `supply_limit` against the default asset, and not its payer's. Nor did it know that an overdraft can be refused for that limit. Seed 149, which uses up an asset's supply, failed for both.
- A request that changed nothing and named no version got a 200 without raising the version, so a delayed one could undo it. It is now counted, as a freeze is. A test by somebody else found it.
- All escrow of a backup passed ceilings, even if nobody had said that it was credited. The payee's leader now labels the receipts that it is told of, and only those pass. The same tests found it.
- A sweep was narrowed during a recovery, whose escrow in doubt no roll call counts. It is now refused then, as a decline is.
- A sweep was rejected for its payee's ceiling with money that an earlier payment was waiting to take. It now waits as if there were no ceiling. Those tests found these two as well, and the oracle had a rule for neither.
- A recovery lent without limit to any wallet with bounds, so one with only a ceiling could end in debt if its funding was missing. Replaying bounds in their order would be exact in one run, but a second run with fuller files would meet a raised floor. So the books keep a high-water mark.
- The Rust client took every answer's transfer for a narrowed sweep, and so dropped the group of a member that was sent alone.

## Evidence

The simulator's `--bounds` has an oracle with signed balances, which knows nothing of credit. It caught nine planted bugs within 20 seeds each, and a story caught the tenth. The black-box checker does not know bounds, and is off in that mode. `tests/test_wallets.py` races them through failovers.

## What it costs

These are instructions for a plain transfer under callgrind, one run each unless it says otherwise, with [this driver](patches/archive-pump.patch), 20,000 wallets and 40,960 transfers.

| build | one shard, safe | one shard, instant | eight shards, 70% instant |
|---|---|---|---|
| before | 5,846 | 8,131 | 9,975 |
| first version | 5,904 | 8,327 | 10,147 |
| a later base, the median of three | 5,862 | 8,186 | 10,011 |
| **on that, with the plan's balance reused, the median of three** | **5,968** | **8,254** | **10,083** |

The instant tier was 2.4% dearer at first, mostly because it looked its payer up a second time, which now took a floor and 128 bits. Passing on the plan's balance left 0.8%. The safe tier went from 1.0% to 1.8% meanwhile, and we did not find out why.
