# Recovery applies a prefix, and skips nothing

**The problem.** `recover` merged a doubled shard's halves by their clocks, moved bounds to the front and endless debits to the back, and set aside whatever did not fit. Debits do not commute. A later payment could take the money of an earlier one that had been set aside, which then never fitted again ([bug 541](bugs/bug-541-recover-loses-recorded-payments.md)). Two rounds of patches had each closed one such case.

**The argument.** All debits of a wallet are in one *lane*, which is one lost shard's events, or in a lane and then its half. Credits only add. So any prefix of each lane leaves room for the rest, and a payer who is short only has to wait. A wallet that is empty at the place of its closing has had all its credits.

**An ordinary run** therefore applies each lane in order, and stops it at the first flaw. **The last run** passes flaws, in this order:

1. The backup's escrow, with guessed ends where none is recorded.
2. Refunds that only their payees have recorded. A recorded refund's tally may count them already.
3. The lanes, up to a store's last 2.5 s. A payer who is short once no money moves is lent what it lacks.
4. Other payments that only their payees have recorded, debits without an end, and then the ends of the holds that those capture.
5. The last 2.5 s, without the outcomes that would need a loan, and the closings.

| Option | Why not, or why |
|---|---|
| Cut the lanes beforehand, at each credit whose debit is beyond another cut, until no cut moves | A review's model did so. It needs every debit's ID in memory, and applies less. A lane may safely pass a missing credit for as long as its payers have other money |
| The last run skips what does not fit | In that model this starved the payees, and lost 4,233 of 128,743 old outcomes |
| Lend whenever a payer is short | Money is often just under way, and each wallet that is lent to keeps an entry for good |
| Lend by lowering the floor | It needs no new format, but writes events of bounds that nobody set |
| Leave guessed ends to the end of the recovery | Recorded payments would wait behind them, so debts and closings could not be reported |
| End all doubts with one op | A known end that no reply had listed yet would be guessed too. So each receipt is freed by name |
| Refuse a capture whose hold is lost | The model lost 298 confirmed payments so |
| Add a payroll's missing rows in any run | That revision would take the place of the true one, which later events may have |

**What the seeded histories found** in this design, before it ran on a real cluster or soon after.

- A source lists only the first receipts of a channel, and drops none while a return waits behind a doubt. Two channels could so hide each other's next doubt for good. A leader now also lists the receipts that wait at it.
- Lending a wallet up to the most that it had ever owed hid debts. A recovered debit may use only the overdraft. That stopped at a takeover by a wallet in debt, and exempting all holds was [bug 601](bugs/bug-601-recovery-lends-an-ended-overdraft.md).
- An upper half whose first events were missing, and whose others were all recent, kept its gap through the last run.

**Memory.** The input is sorted in a file without a name, and read twice. The first reading keeps only payments that are under way, came back or are told in part, and one entry for each wallet. Four shards of one replica, in a development build on four crowded cores:

| payments after the backup | before | now |
|--:|--:|--:|
| 100,000 | | 177 MiB |
| 1,000,000 | 1,935 MiB and 22 s, in a release build | 440 MiB and 10 s |
| 4,000,000 | | 542 MiB and 49 s |

Where that remaining growth comes from was not measured. The replays' archives are the likely place.

**Disasters.** Four shards of three ran the `market` mix at 1,000/s, and every process was killed. With all shards healthy, an ordinary run exited with 0, and left out 26 recent outcomes. With one shard down for the last 8 s, it applied 29 outcomes and exited with 3. The last run then applied 3,835, guessed 494 ends, refused one split that lacked a leg, and left out 2,019 recent outcomes. No wallet was in debt.

**What it costs.** Files that end raggedly, as a live export or a saved stream does, now need the last run, and that needs version 20. Files can no longer be given in parts. An ID that the input decides twice is refused when its turn comes, and no longer before anything is sent.

**What remains.**

- If the last run is interrupted, the next does not name the guesses that the first made about the backup's escrow. An ordinary run lists those as in doubt.
- A forced payment whose funding is lost leaves a debt that is not named, since it may have left one anyway. So does a payment that the overdraft has covered in place of lost funding, if the floor is raised later.
- Events do not say where an upper half begins. That is inferred from the terms that both halves begin with, so a gap there is missed if the half's first event in the input begins a later term, and its parent has one under the same number or ends just before it.
- The records and paid rows of payrolls are held in memory.

**Tests.** `crates/recovery/tests/histories` runs 60 seeds of each of three properties in CI, and passed 6,000. It catches eight [planted bugs](../crates/sim/bugs/README.md). `tests/test_last_recovery.py` and `crates/cli/tests/cluster/http/outcomes.rs` use real processes.
