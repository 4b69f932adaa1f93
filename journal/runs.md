# The ledger records a payroll as a run

## The problem

Nothing recorded a payroll, so the command reconstructed it from the payers' and payees' histories, and from labels in its holds' references. After several rounds of patches that took 3,234 lines, and still paid twice after a change of payer ([353](bugs/bug-353-payroll-paid-again.md)), of the kind of key ([467](bugs/bug-467-new-payer-and-kind-of-key.md)) or of the name, and after a recovery ([448](bugs/bug-448-recovered-payroll-paid-twice.md)). Two of its tests showed the ledger the very same requests and wanted opposite answers, so no further guess could have been right.

## The design

A run is an owner and a name. It is a series of write-once records in the history of the owner's shard, found by the archive's index. So it is replicated, copied, backed up and forgotten as transfers are, and the books have no new section.

- A revision lists the rows that have changed, each with its transfer ID. Its rows are first stored in pages under their hash, and one small record commits them. That record's number is the compare-and-swap.
- A row is sent only under a recorded ID. An amendment cancels the IDs that it drops before it commits. Holds therefore decide nothing about paying twice, and labels, rings, rivals and parking are gone.
- Each row is also indexed by its payee, amount and reference, which is how a retyped name is noticed. At first the index kept only the first run to have had a row. That run then never saw a later one, and paid a row again that it had withdrawn and taken back. It now keeps the first two.
- One driver, in the Rust client, serves the command and the gateway. Python and TypeScript only send the request again.

## What was considered

| Option | Why not |
|---|---|
| A table of runs in the books | Memory grows with finished runs, or a run is forgotten by a bound that no user can see. |
| A digest of the whole file, for retyped names | A retyped name with one corrected row would pay all the others again. |
| Asking for `--again` only if most rows repeat | A threshold is a guess, and the rows below it are paid twice. The price of "any row" is that monthly files without references always need the flag. |
| Names that ignore letter case | It covers one way to retype a name, which the rows' index covers anyway. |
| A name derived from a `key` column | A correction changes the keys, so it would change the name. |
| Letting the books skip a record whose slot is taken | Old books that replay against an archive which has since forgotten more would decide differently. The leader checks, and the op is unconditional. |
| One shared hold for all callers | Simpler, but two callers would both report every row as paid by them. Each takes over the hold instead, and waits while another's is moving. |
| Keeping the old code until version 19 is finalized | It would keep every bug. The command refuses, and the old release's command still works. |

## The retention

The index drops keys by their dates, and takes no undated ones once it has begun to forget. A run's records are indexed under its name's date, so they all expire together with its rows' keys. A row's likeness has no date that a reader could know. It is filed under the time rounded down to a power of two of at most half the retention, and a reader tries the first four multiples of every step above the horizon, about forty dates. At first it tried only the present step's, and missed rows once the retention had been raised. Rounding up would have kept it for the whole retention, but an index entry would then outlive its event, and one ID could be filed twice. Version 20 [replaced those dates](bugs/bug-527-repeat-forgotten-with-the-horizon.md).

## Recovery

`recover` writes a run's records again from their events. At first it passed over a page that the files had only a part of, and wrote the revision all the same. It then exited with 0, and the rows of that page were no repeats under another name. The shard now refuses a recovered revision that lacks a page.

## More finds

An earlier release named a payer's holds after its least key. If that row moved to another payer, no hold was found, and the row was paid again. Any row that was paid from a hold now shows that the payroll has begun.

A client that asks a second gateway beside a slow one starts a second driver. That took the hold of a first one that was still recording, and made both slower. A hold that has only just been granted is now waited for. The first driver is still about a second slower beside it.

The clients end a silent try after 15 s, and the gateway used to drop the run with it, so a run that needed longer before its first row was never paid. The gateway now goes on.

Webhooks at first got `run` events only by name, so a recovery from a default webhook's events lost every run without a warning. They now get them by default.

## Payrolls of earlier releases

Such a payroll has no run. Its rows are found by their keys, and its holds show whether a payer's rows still fit them. A file with only other payers used to pay again, and we called that unfixable, since it looks like another firm's. But a doubt needs no decision: the command now stops, and `--again` overrules it.

Before a run is first recorded, each payee's history is searched for the row's key. A token that cannot read the payees tries the wallets that it may pay from instead. A find counts only if it was a capture from a hold that no run made, at a payer that the token can read. So firms with tied tokens never stop each other, which is what was wrong when [we first asked the payees](bugs/bug-353-payroll-paid-again.md).

No index leads from a key to its payer, and every new payroll pays for this search, so it is bounded: 250,000 events in all, and from 8 to 10,000 for a payee. One find stops the whole file, so a correction is missed only if every paid payee has had more events than that since.

A hold of a file with keys that was larger than the rows was always left alone, as a longer file's. Version 18 wrote a digest of the keys and payees in the hold's reference, which tells a lowered amount from an extract. The hold is now left only if that digest shows other rows.

## Guessing a row

The index of rows answered any token that reached the owner, so a dry run confirmed a guess at another payer's salary. Hiding that only from dry runs would not do, since a real run that is bound to fail asks the same question. The shard now passes over rows whose payer the token cannot read. Two such rows could then fill the index and hide the token's own repeats, so it keeps two more for each payer.

## What is left

The price is speed, which is not on the critical path. On a busy machine, one try each, 300,000 rows took 12.5 s where the old command took 4.3 s, and a second run of the paid file 11.9 s against 3.1 s. Each row is now recorded, compared twice and looked up by itself, where the old command read the payer's history in pages.
