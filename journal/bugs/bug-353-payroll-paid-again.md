# Bug 353: an edited payroll paid again

**Found by** an independent tester of the clients (a model).

**How it showed.** A paid file that gained a `key` column paid everybody again. A paid row whose payee was corrected paid the new wallet too. Some rows of totals passed for payments.

**Cause.** A run looked only under the keys of its own rows, and both edits change those keys. The guide warned of it instead.

**Fix.** A run also reads its payers' histories. A due row is ambiguous if the payroll's holds have paid somebody who has left the file, or if its payee last got its amount from a payroll that was keyed the other way. The run then pays nobody without `--pay-ambiguous`. A hold's reference says how its payroll is keyed; for the holds of `288e0d4b` that is inferred from the keys. Deriving one key for both schemes was no option, since released keys must stay. Totals are found by their sum together with a word in any cell, or with empty cells, and above the rows too.

A second tester showed that this missed rows which another run paid between the survey and the takeover. A run now surveys again if the old hold has paid anything since it was read.

The first fix read only a payer's latest 250,000 events, and missed a switch after more. A run now reads on. A payer may have billions of events, so it reads the payees' histories at the same time, and goes by the side that ends first.

A third tester found three more faults.

| How it showed | Cause | Fix |
|---|---|---|
| A corrected payer paid the payee twice | A payer whose last row had left was never asked | Undone: each due row's payee was asked for a payment with its key and amount |
| `288e0d4b` could not finish a payroll of this release | It takes a longer reference for another file's | Undone: the longer reference began with version 18 |
| A sound payroll exited with 3 under a retention | The shard forgot between two pages of history | That ends the history |

Another tester showed that the first two fixes did more harm than their faults, so they were undone.

- Asking the payees refused a firm's whole payroll if an unrelated firm had paid one of them the same amount under the same `--key`. With a round trip of 20 ms, a rerun of 30,000 rows took 58 to 71 s instead of 2 to 3 s, and could outlast its hold.
- Until finalizing, the short reference had no sample and no nonce. An extract released a half-paid payroll's money, overlapping runs each claimed every row, and a wrong guess at the kind of key refused one payroll and paid another twice.

**Cost.** A run with due rows reads all of its payer's history, or 250,000 events of it and all of its payees'. A token that cannot read the payees has only the first way. `--pay-ambiguous` stops at the 250,000.

**Tests.** `payroll::corrections` in `crates/cli/tests/cluster`.

**Runs at once.** Two runs with different kinds of key both paid if each had surveyed before the other's first payment. A run that has its hold now reads its payer's history since the survey. It waits for any earlier hold that is keyed the other way, and surveys again. If that hold is idle, the run exits with 3, since its owner may only be paused. That costs one more page of history for each payer, and a killed payroll holds up one of the other kind.

**A corrected payer.** Before the question to the payees was undone, we tried matching any amount if the payroll had paid another row, and asking 256 payees at once. That caught such corrections and was quick, but would still refuse an unrelated firm. If no other row is paid, no rule can do both: `two_firms_may_pay_one_payee_under_one_name` and `a_row_whose_payer_and_amount_are_both_corrected_pays_once` run the same commands, and want opposite results.

**A ring of payers.** Each payer's hold now names the next payer of the file. A payer without due rows asks for a hold of 1, and voids it. So one payer that stays leads a run to all that have left, and never to an unrelated firm. With a `key` column, that payer must keep a row, since nothing else names the payroll. A due row is ambiguous if its key has paid its payee from another of those payers.

That costs a read of each former payer's history, and with a `key` column and several payers, a second read of each present one's. A token that cannot read a former payer needs `--pay-ambiguous`.

A tester of the ring (a model) found seven faults.

| How it showed | Fix |
|---|---|
| A departed payer's hold never stopped a run, since each payer had its own nonce. The test had forged equal ones | One nonce for a run, which every payer records |
| Two runs with different due payers never met | Every payer uses its next hold number. With a `key` column, a hold since the survey is a rival too |
| A correction that moved half a payer's rows passed for an extract, and left a paused run its hold | A file with several payers takes that hold over, and adds its own sum |
| A paid row that left with its payer made no other row ambiguous | Former payers' rows count as removed |
| A renamed series hid a later payer, and a gap hid an idle payer's hold | Every payer's latest history is read |
| A recovery lost the record, which was at first a cancelled hold | It is a granted one, [unless the payer is empty](bug-448-recovered-payroll-paid-twice.md) |
| A retention refused an idle payer's record | Such a payer records nothing |

**A row outside the sample.** The next tester (a model) paused a file with a `key` column, and moved all but one of a payer's rows. That row was unpaid and not in the hold's sample, so the hold stayed, and both runs paid. A hold is now taken over too if another payer's holds name its run. `a_hold_is_taken_over_and_released_however_few_of_its_rows_stay` shows it.

**What has [no fix](../no-fix.md#payrolls).** A file whose payers have all been corrected pays again. So can a payroll that the command of `288e0d4b` runs or has paid, because that command looks for no other hold, and records neither its payers nor its kind of key.

**An upgrade step.** The command of `288e0d4b` cannot finish a payroll that this release began. It refuses and pays nothing, and this release's command finishes the payroll, also on machines that have gone back. So no promise is broken, and the changelog has the step.

**Three more ways**, two of them found by an independent tester of the last fix (a model), and present in `288e0d4b` too. A paused run paid moved rows again if the old payer kept only an unpaid row outside the sample, only a paid one, or had a killed extract's hold. In each the corrected run took the paused one's hold for another payroll's.

A run now [parks every stalled hold that could pay its rows](../payroll.md#whose-hold-it-is), whosever it seems to be. A run that finds its hold ended follows every payer that has been named at its wallets since its survey. We also found that a hold behind 250,000 events could be missed, so a run reads on until it has accounted for the wallet's held sum.

The tests are in `payroll::moves`, with real paused runs, and `even_if_the_file_had_no_other_payer`.

That has three costs. Files with a `key` column and several payers take turns at a shared one: eight at once took 2 to 3 s instead of under 1. A stalled one delays the next by about 3 s, once, and under version 17 stops it. A busy payer's history is read back to its oldest active hold.

## Since version 19

The ledger records each payroll as a [run](../runs.md), and the mechanisms above are gone.
