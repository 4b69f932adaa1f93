# A payment says whose row it is

## The problem

Payrolls of several owners, and payrolls after a recovery, failed seven times in one release: bugs [590](bugs/bug-590-forgotten-owner-paid-again.md), [591](bugs/bug-591-another-firms-row-called-paid.md), [594](bugs/bug-594-given-up-run-blocked-another.md), [600](bugs/bug-600-rows-recovered-without-their-hold.md), [614](bugs/bug-614-lost-holds-key-goes-to-another-owner.md), [615](bugs/bug-615-recovered-retry-counted-for-two-rows.md) and [616](bugs/bug-616-mistyped-owner-and-other-keys.md). The code inferred two facts from things that only usually go with them.

- Whose row a payment is came from its hold. But a payment is recorded on two shards and its hold on one, so a disaster can keep the payment alone, and the hold's key can then go to anybody.
- Which rows another run has had came from the keys that the present file would get. But a row's key depends on the history of its run, and on its `key` column.

## The invariant

**A run is its owner and name. A payment is a row of the run that it names, and every such payment in the books is in that run's record.**

| Question | Answer |
|---|---|
| What identifies a row? | Within its run, the one ID that the record gives it. Between runs, its payee, amount and reference. |
| Where is that kept? | The run is a detail of the payment itself, so its debit, its receipt and its credit each have it. Whatever can bring the payment back brings that too. |
| Who may claim it? | Only a token that may change both the payer and the owner. HTTP cannot set the field. |
| What if the record is lost? | The record is written before the payment is sent. After a disaster, the last run of `recover` writes it again from the payments. |

Everything else is derived, and a recovery derives it again from the payments:

- **The index of like rows** follows from the record. It is now the one way to ask whether another run has had a row, for the owner's own runs and for a namesake's.
- **The list of namesakes** in a payer only says whom to ask. The last run signs it for each run that has paid and cannot be found through its holds.
- **Stems and holds** keep keys apart and money reserved. If a disaster gives a stem to another run, the two meet at a key, and the payment under it says whose it is.

A payment from before version 20 names no run, and its hold still decides. A hold that names a run has only captures that do, and a recovery finalizes version 20. So a reused key can be told from the hold that was lost. Such a payment counts for a run that has recorded it. For any other it is an *orphan*, which is neither paid again nor called paid.

`client/src/runs/origin.rs` has that whole rule, for the driver and for `recover`.

## Which attempt at which row

The last run of `recover` guesses the end of a payment that no event tells. It must not credit one whose row has been paid by a later attempt. It first linked attempts by their keys, and failed three times: bugs [620](bugs/bug-620-last-run-paid-a-retried-attempt.md), [637](bugs/bug-637-last-run-paid-a-later-attempt.md) and [643](bugs/bug-643-retry-from-another-payer.md).

**Now a payment names a row's number and its turn, which proves that every lower turn of that number has failed.** `client/src/runs/turns.rs` derives both from the run's revisions, so the record has no new form. A retry raises the turn. A row that an amendment adds takes the number of a withdrawn one: its like if there is one, else one with its payee, else one with its amount and reference, else any. Any choice is sound, since a row is withdrawn only once all its attempts have failed. A row that comes back after another has taken its number names that old turn too.

| Option | Why not |
|---|---|
| Name the previous attempt's ID | An attempt that bounced leaves no event on its payee's shard, so the chain breaks. It also shows the payee another payer's ID. |
| Name the row's first ID, or its hash | It is free for first attempts. But a payee who replaces another could guess that one's wallet from it. |
| Number the rows from 1 | Each payee learns a lower bound of the payroll's size. |
| Derive the number from a hash of the rows | In a payroll of two, each payee could search for the other's salary. So a draft's number is now random, and an interrupted command stores its pages again. |

Two cases remain. A draft that the command of version 19 recorded still has such a hash, if this release pays its rows. And after a disaster has taken amendments, a later turn can be lower than a lost one. If a second disaster takes that payment's end, it is guessed to have come back, and the run shows it as unpaid.

## What was considered

| Option | Why not |
|---|---|
| The last run makes each lost hold again | It needs to know the run, which is bug 600. An earlier hold that paid nothing would still leave its key free. |
| Drop the stems, since payments now tell runs apart | A bureau's thousandth firm would pass a thousand keys for a shared payee. Given-up runs would cancel each other's keys, and version 19 needs the stems until it is finalized. |
| Read the namesake's record | A firm's token may not read another owner, so each firm of a bureau would always need `--again`. A gateway would also hold another run's rows in memory. |
| Search the payer's history | Its cost follows the payer's other traffic, so it needs a bound, and past that it is a guess again. |
| Record each row on its payer's shard too | It doubles the events of every run for the sake of a typing error. |
| Delete the guess at a lost hold's run | For payments of version 19 it is the only thing that notices a retyped name without the operator's help. |

We first signed the list with an ordinary cancel. A recovering cluster rejects nothing, so that is now a recovered outcome.

## What it costs

- A row's payment and receipt grow by its run's name and up to 13 bytes, and the payee sees that name and the owner.
- A token may ask about another owner's like rows, but only about those from payers that it reads.
- The index cannot tell a namesake's run from its owner's other runs, or a paid row from a withdrawn one. So `--again` is asked for slightly more often.
- Under a retention the index can lose a row of version 19 early ([527](bugs/bug-527-repeat-forgotten-with-the-horizon.md)). So a run with a dated name still looks under the keys that version 19 used.

These are seconds for two tries each, in turns, with two shards and the command on two busy cores.

| | before | now | before, with a retention | now, with a retention |
|---|---|---|---|---|
| 50,000 rows | 2.4, 1.9 | 2.1, 2.1 | 4.1, 3.6 | 3.3, 3.9 |
| 200 rows beside 59 namesakes | 0.20, 0.21 | 0.12, 0.15 | 0.16, 0.23 | 0.39, 0.41 |

## How it was checked

`payroll/sequences.rs` gives 48 bureaus 36 random steps each: four owners, two names, two payers, own keys, amendments, `again`, and two commands at once. Two disasters each take all of one shard's later events, the end of another's and the middle of a third's. It checks every report against the payments that were made, and each run's record after each recovery.

The code before this design failed all of the 7 seeds that were tried. This design passed all of 37. The test interrupts no command, and has no payment of version 19.

It first had no tied token, no row that bounced and no retention, and so missed bugs [618](bugs/bug-618-row-filed-under-its-first-payer-only.md), [619](bugs/bug-619-refused-question-taken-for-no-repeat.md) and [620](bugs/bug-620-last-run-paid-a-retried-attempt.md). Now it has all three, and moves single rows between payers. A restored dev cluster has no tokens, so the tied token acts only before the first disaster, and in the test with a retention.

Its checker linked attempts by their keys, as the code did, and so missed bugs 637 and 643. Now it also links them by the files: while each file of a run has exactly one like of a row that has bounced, that like's payment is its retry. That alone found neither bug in four runs, because random commands seldom get there. With runs whose one row bounces up to three times, it found eight and five cases in two runs of the old code.
