# A payroll from a CSV file

A payroll must be safe to run again after a crash, a re-save or a correction. Yet next month's file may be the same to the byte, and must be paid.

## The keys

| a row's key comes from | what goes wrong |
|---|---|
| a hash of the file | A correction pays everybody twice, and next month pays nobody |
| the file's name | Next month pays nobody, and "Save as" pays twice |
| the date | A run that is finished after midnight pays twice |
| the row's number | Sorting the rows pays the wrong ones |
| the row's contents | A corrected amount is paid on top of the wrong one |
| a file of state beside it | It is lost with the machine, or left over next month |
| **a name that the user gives, and the payee** | The user must give a name, as for any transfer |

Only the last was built. Several rows for one payee are numbered in the order of their contents. Changing one could shift a paid row to an unused number, so the holds record a digest of those rows, and they are fixed once anything is paid.

A capture that finds its hold expired is rejected, and uses up its key. So each row has a series of keys, and moves on only past one that has failed for good.

## What went wrong

- Of 61 ways to save a sample, 39 read as the sample did, and 21 were refused with their cause. In the last, a row of totals had also summed the wallets' numbers, and **the whole payroll was paid again to that wallet**. Such a row is now refused.
- Of two runs that overlapped, one saw the other's rows as `debited`, and ended in doubt although all were paid. It now waits for them.

## Whose hold it is

With a `key` column nothing names a payroll, and a hold's 128 bytes can only sample its rows. Runs guessed from that sample whether a hold was their own. One guess decided three things: whether to stop the hold's run, to pay from its money, and to release the rest. Each better guess mended one of those and broke another ([353](bugs/bug-353-payroll-paid-again.md), [450](bugs/bug-450-extract-took-a-payrolls-money.md)). Now only the paying is a guess.

1. **No row is paid while another hold could pay it under another ID.** A run gets all its holds, and then looks at every other hold of its present and former payers. It needs proof to pass one over. A stalled one is *parked*: one op moves its money to a hold that no run pays from. That is harmless if it was unrelated.
2. **A hold never shrinks as it changes hands, and is released only on proof.** The proof is an equal digest of keys and payees, for the payer or for the whole file. The second survives any move between payers.

| considered, and not built | why not |
|---|---|
| Cancel each due row's key at every other payer | It uses up keys that are that payer's own, if payers number their rows alike |
| Refuse beside any stalled hold | A killed payroll would stop an unrelated one. Version 17 has no other safe way, and does so |
| Let each wallet's order of holds decide | Two wallets can order two runs differently, and each then pays a moved row from the wallet where it came last |
| Let a run pay from its parked hold | Two runs could park each other, and both go on |
| List all rows in the ledger | A million rows would take tens of thousands of references |

A script ran two to four files of one payroll against a real cluster, with random moves, extracts, pauses and kills. All files kept one row. Rows were paid twice in 7 of 250 cases at `4d6c4269`, and in 0 of 900 afterwards.

## Time

`tollgate dev --shards 4 --replicas 1` and the command shared two cores of a machine with a load of about 60 on 32 cores. Each row had its own payee, in random order, and a reference. There were three runs of each, in turns.

| | 10 rows, ms | 1,000,000 rows, s | the command's CPU for those, s |
|---|---|---|---|
| a first run | 56, 72, 52 | 23.8, 15.7, 17.9 | 9.9, 7.6, 8.6 |
| the same, named by a UUIDv7 | | 15.6, 18.5, 18.0 | 8.3, 8.5, 8.4 |
| a second run, which pays nothing | 36, 10, 30 | 41.5, 33.7, 40.7 | 9.2, 7.6, 7.2 |

A later first run took 27 s, and its second 73 s while the servers were profiled. The command needed up to 390 MB.

A second run is the worst gap. It looks up every row, and an ID that has left memory costs its shard about 35 µs: the archive's threads read it, and the leader then reads it again from the caches.
Reading the payer's history instead should be several times cheaper, but its cost would follow the payer's other traffic. A first run skips these lookups, since no hold was ever granted.
The command's own 8 µs for a row are far from the roofline too. Its profile has no single peak, and nothing was tuned.

## A quicker second run

We first made lookups cheaper: the filter now rules out a return, and the leader no longer repeats the archive's search. That took the server from about 22 to 16 µs for a row, and a second run still took twice as long as a first.

So a run now reads the payer's history from its first hold on, and looks up only the rows that it has not found completed there. It gives up after eight events for each row, which bounds the cost of a payer's other traffic.
These are 400,000 rows on one shard of one replica, in three runs in turns on two very busy cores, in seconds.

| | time | the server's CPU | the command's CPU |
|---|---|---|---|
| a first run | 6.1, 5.1, 4.3 | 2.2, 2.3, 2.0 | 2.5, 2.4, 2.4 |
| a second run at `b86fd7a2` | 24.2, 26.1, 23.2 | 8.4, 9.1, 9.0 | 3.2, 3.4, 3.5 |
| a second run now | 6.3, 4.5, 5.9 | 1.2, 1.1, 1.2 | 1.9, 1.9, 1.8 |

A row to another shard has two events, and that case was not timed.
