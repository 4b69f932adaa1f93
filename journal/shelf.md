# The shelf: history beyond the disks

**The problem.** At 25,000 payments a second the replicas' disks fill in 13 days. A retention bounds them, but then statements, lookups and refunds ended with it.

**The decision.** A leader writes its events to the store in *volumes* of a day at most, and logs an op that lists them by hash. The books call that the *shelf*, and forget nothing beyond its end. A volume answers the very `Query` that an archive does, so histories, statements, past balances and streams run the code that they always did, with a lower floor. [The guide](../docs/store.md#old-history) says what users see.

## What a volume has

| option | why not |
|---|---|
| Read the backup's `events/` | It is encrypted for a key that servers lack, and a month's 1,450 links would be as many reads in series |
| Files of what one sort in memory holds | At the target a shard has 100 million events a day, so each of a wallet's events would still be in another file |
| Merge those, as an LSM tree does | Tollgate deletes nothing in the store, so every level would be kept |
| One table, by wallet | A stream or an export needs the events by number, and a lookup would scan a merchant's whole day |
| **Three tables: by number, by wallet with balances, and by ID** | |

None of the others was built. The sort spills to a file that has no name. If that fails, the volume shrinks until it fits in memory, since the retention may be all that can free the disk.

The plan was to name files by their events, and have every replica check the name. Instead each attempt has a random folder, and the op carries hashes. So a deposed leader or a clone overwrites nothing, no reader lists anything, and a doubling or a restore needs no code: the books go with the shard, and name the old folders. The price is that a glob can find rows twice, so DuckDB reads `files.csv`.

Tollgate never reads a Parquet footer. The crate writes no checksums, so an index of ours has the hash of each row group's last column, which repeats the row in our own encoding. `store fetch` [checks the other bytes too](bugs/bug-516-a-check-passed-a-damaged-footer.md). The books list at most 15 nodes of each level, so a writer never has to read the store, and one lost object does not stop the retention.

Balances come from a pass over all unstored events, which takes [a copy of the present ones](an-hour-with-a-store.md#memory) back to the shelf's end.

## Old IDs

An old key stays barred, and applying never reads the store. A lookup fetches the ID's events, and hands them to the books as a tiny archive.

The archive's index drops an ID by its key's date. So yesterday's refund of last year's payment is in no index, and not yet in a volume. To miss it would allow another refund.

| option | why not |
|---|---|
| Keep such events in the books | Memory on every replica, for a day's refunds |
| Index them again under a made-up date | Another event for each, and the index is a released format |
| Write a volume on demand | A volume for each refund |
| **The leader reads all events beyond the shelf, and indexes those with old keys** | |

For that index to stay small, the horizon waits at the time where the shelf ends. A leader [saves that index](bugs/bug-549-earlier-store-is-not-read.md#from-a-new-leader), or the next would first have to read up to a day of events. The last few events are read on the leader's own thread, at the moment of the answer. Otherwise a payment that came back during the fetch would be called completed.

A refund waits for its payment in its wallet's line, where a hung store would have delayed a merchant's other payments. So a refund of a shelved payment is told to ask again instead, which the clients and gateways do. It can then be overtaken by later payments of its batch.

**Wrong guesses.** The last tally seemed to be all that a refund needs. But `recover` numbers a tally by the archive, and so calls each recovered refund of a shelved payment the first. Tallies are now added up back to one with a higher number. A restored cluster without a store was to forget as if detached, which would have ended its access to all old history within a retention. Only `store detach` does that now.

## What it costs

[Later figures](an-hour-with-a-store.md) are of release builds. All those here are of a debug build, which is optimised at level 1, on four cores of a crowded machine.

One shard took 4,000 payments a second for a minute, with a volume every 2 s. So 30 volumes stood for a month. They were in SeaweedFS, behind a proxy that delayed each read by 20 ms. The server was restarted before each read, so it had nothing in memory.

| ms, in three runs | | reads of the store |
|---|---|---|
| a statement of 1,450 rows, with the command's start | 308, 467, 457 | 97 to 104 |
| the same over HTTP, newest first | 317, 378, 400 | 82 to 104 |
| a statement of 40,343 rows | 568, 633, 850 | 105 to 113 |
| the same over HTTP, newest first | 878, 721, 995 | 90 |
| a past balance | 121, 122, 129 | 5 |
| a lookup | 123, 121, 126 | 5 |
| a refund, with one more volume of tallies in each run | 132, 250, 256 | 5 to 13 |

A volume takes three reads whatever its size, so a day's should cost the same, which was not measured. At the target a shard fills three volumes a day, so its month should take three times as long.

A volume of 3.2 million events with 6.0 million entries took 27 s of one thread in each of two runs, or 8.5 µs an event, and 100 and 111 MB of memory. It had 33 bytes an event by number, 190 in entries, and 9 in keys. zstd would leave less than Snappy does, but needs a C library. DuckDB added up its entries in 0.24 s, and `export` wrote 7.2 million rows in 19 s. What a volume does to the latency of payments was not measured.

A restore reads only the events that its base remembers. In one run it took 9.5 s and wrote 186 MB before that volume's events were forgotten, and 3.7 s and 44 MB afterwards, with more history.

`tests/test_refunds_under_faults.py` raced 325,000 refunds of 8,345 payments for 90 s, under a retention of 7 s, while leaders were killed, paused and cut off. No buyer got back more than it had paid, and 100 payments could then be refunded by exactly what was left.

## What is left

- Before a gap, [no refund or stream is served](bugs/bug-549-earlier-store-is-not-read.md#after-detach).
- A key that was dated over a day ahead, before the retention was set, is `expired` until its date has passed.
- The simulator's shelf has no files, and never meets a doubling, a restore or a detachment.
