# Recovery takes outcomes, and not requests

The order in which outcomes are applied has since been [replaced](recovery-prefix.md).

**The problem.** A restored cluster got back what its backup lacked by having the requests sent again. It decided each anew, against other state. Testers (models) showed three wrong answers: [bug 433](bugs/bug-433-restore-refunds-completed-escrow.md) refunded a completed payment, and in bug 472 a leg that had come back was paid, and a rejected key was free to pay. Each earlier patch had added a guess: the backup amended its books by what the cluster said for 10 s, and the operator set `return_legs`.

**The design.** `tollgate recover` reads the lost cluster's events, puts them together into whole outcomes, and sends each to the shard that owns it.

- The leader *rehearses* a batch on a copy of its books, with its uncommitted ops applied. Each outcome is already there, fits, or is refused. The op holds only those that fit, so it is unconditional like every other. A conditional op would have had replicas ask their archives, which may have forgotten different things.
- Speculation knows nothing of that op. While it is uncommitted, the leader takes no other change and no receipt.
- What had come back is debited and refunded by the payer's shard in one step, as a leg within a shard always was. So it does not matter how its payee stands now. Only completed payments cross shards, and all openings come first and all closings last.
- A payer who is short waits for credits that are on their way. The lost cluster's order on each shard is one that worked, so complete events always get through.
- The backup's escrow, and a debit whose end no event tells, are labelled in their receipts' `attempt`, which is outside the channel's hash. The payee's leader holds such a receipt until it is told the end, or the recovery ends.
- No hold expires and the horizon stands still meanwhile. Otherwise a restored cluster would expire a hold before its recorded capture came.
- Nothing records the command's progress. IDs make payments safe to repeat. Freezes have no ID, so each wallet's last one is applied, and its time becomes the wallet's `freeze_version`.

| Option not taken | Why |
|---|---|
| Apply the events to the backup, offline | It needs no op, and would keep the events' times. But one machine must hold all the books, and events that turn up later mean a second restore |
| Hold only escrow whose payee is unopened | A payee may also have been emptied and closed after the cut, so all of it is in doubt |
| Hold receipts at the sender | A shard that has ended its recovery could reject a payment whose funding another still withholds |
| Refuse all ordinary requests during a recovery | It would delete `payees.rs` too. But a saved stream ends a moment before the disaster, and those last requests must be resent without using up their IDs |
| Found every restored cluster at version 19 | The release that took the backup could no longer run it. `recover` finalizes instead, and `+waits` in the cluster file keeps that release from founding other books |
| More columns in `history.csv` | It would break readers that go by position, and its references cannot spell everything. So exports have `events.jsonl` too, which nearly triples their size |
| An event for each opened wallet | 40 million events. One lists up to 32, so that is 1.25 million, and they are in no wallet's chain |

**What it costs.** A channel keeps its order, so payments wait behind one in doubt. The command therefore sends debits without an end last. A restore of a busy cluster now needs `set --reset recovering` before those channels move.

**What the first version got wrong,** as a tester (a model) showed.

- A split's leg that was on its way back had no event, so it blocked its channel, and with that recorded payments. A later credit in the channel proves that it had arrived, so gapless events without its credit prove its return. The reason is the one thing that is inferred, from how its payee stands.
- It only warned of a gap, and went on to void holds and close wallets. A second run with the missing events was then refused for good. Such outcomes now wait.
- It applied the last freeze in the files that it was given, so an older file undid a freeze, and `freeze_version` went back.

**What was still silent after that.**

- A filter was noticed only by a gap, and the events of a run can be the last of their shard. A filtered stream, webhook or `watch` now says so, as a wallet's history does by its balances, and needs `--past-gaps`. Recognising a run's payments by their keys would not do, because those of a dated name are hashes.
- An earlier release's export was read by the likeliest meaning. What it [cannot tell](no-fix.md#backups) is now refused by name, before anything is applied. A mark on the recovered transfer, so that any resend fits, would have cost a stored field and still shown a guess in lookups. Only a hold's lifetime has a free value for that, which is 0.
- Numbers were taken to tell old events from new ([bug 493](bugs/bug-493-backup-during-a-recovery.md)).
- `history.csv` without its `groups.csv` looked like an earlier release's, so a group was recovered member by member, and could be applied in part. The file has no room for a version, so an accepted member's row now has its group as its `cause`, and `recover` then demands the other file.

**One run.** Four shards of one replica, on four cores of a very busy machine, took 201,028 openings and 10 s of the `market` mix after an empty backup. That was 699,767 events, of which 6,288 were openings, in 262 MB beside a `history.csv` of 138 MB. `recover` applied 599,134 outcomes in 40 s and refused none, and the balances and holds were those of the export. It has not been tuned.

**What remains.** Recovered events have the time of the recovery, and lose the token and any downgrade of the first. In an earlier release's events, a hold that took over another shows as a void and a plain hold, so a resend of it gets a conflict. Events name no cluster, so another's are noticed only if they begin before the backup. If the payer's shard is recorded less far than the payee's, a split with a missing leg is refused whole.

**Tests.** `crates/cli/tests/cluster/http/outcomes.rs` and `backup_escrow.rs`, and `tests/test_recover.py` with the events of `f6c168bc`.

Webhooks at first got openings and closings only by name, since millions can come at once. That left gaps in the numbers, broke the promise of every committed event, and made `recover` distrust a webhook's files. The probes from outside caught it. A webhook now gets what a stream gets.

## A payment whose end is lost

`recover` goes on past a shard that lags in the store. So it could bring back a debit without the closing of its payee that had come *before* it. The payer had been told `refunded`, and the end of the recovery completed the payment. That is a decision, and one against a state in which the lost cluster had never been. A lost ceiling does the same.

| Option | Why not, or why |
|---|---|
| Refuse only if the payee is unknown, as after [bug 501](bugs/bug-501-502-a-shard-that-lags-in-the-store.md) | A known payee proves nothing about a lost closing |
| Refuse only if the debit is later than the payee's log | It goes by two shards' clocks |
| Tell nobody of a closing or a return until the store has it | A store that fails may delay no payment |
| **Refuse every later debit of the store that has no end** | Chosen. It reads no clock, and deletes the rule for unknown payees. The ID stays unused, and saved events or `--past-gaps` bring it back |

The price is that payments which waited for a dead shard need that flag, although they had no end to lose. Nothing in the store tells them from the others.

A second way was the store's last second, which `recover` leaves out. A closing there was dropped, and older escrow to that wallet was completed. Such a closing now shows that all which the wallet had not been credited went back.

The backup's own escrow cannot be refused, so there [it has no fix](no-fix.md#backups).
