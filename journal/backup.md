# Backup: a checkpoint, fetched like any client would

## The problem

Copies of shards' folders taken at different moments do not make a ledger: a receipt can be credited
in one and not yet written in another. And copying a running store needs a checkpoint call that our
archive's library lacks (iterating it took 12 s for 20 million keys, measured beforehand).

## What a backup is

The audit already takes consistent cuts under load, the books can be frozen for nothing, and events
never change. So a backup is one checkpoint's pages and each shard's feed up to the cut, fetched over
the client protocol. It needs no access to the machines and is independent of the storage engine. The
price is that leaders serve it, and that a restore rebuilds the index of IDs.

Books go first for all shards, since a leader keeps a frozen copy only briefly; if one is gone, a new
checkpoint is taken. Before the manifest is written the files are read back, and each shard's digest
is computed anew and compared with the one that the shard gave.

Export reads a backup, and has no protocol of its own. Paging through live balances and histories
would give files of different moments, which cannot reconcile.

## Three ways that a restore could give a wrong answer

- **Old terms.** Books remember their peers' terms and ignore lower ones. A restored cluster starts
  in the next epoch, the upper 32 bits of a term. Its log starts at index 1, so that an empty replica
  is sent the books and not just the log.
- **Machines founded on different books.** Machines are restored one by one. Two backups, or one
  machine started with `--found`, would give replicas that agree on the log and not on the money.
  Digests would catch that only at the next checkpoint. The first version checked nothing but that
  the cluster's ID was new; now the cluster file names the backup by its hash, and both are refused.
- **Tickets from after the cut.** A new secret would answer every old ticket as forged, also those of
  transfers that the backup holds. An answer of "unknown" would leave their holders asking for ever.
  We keep the secret, and such a ticket is `reverted`: in these books the payer is whole and the payee
  unpaid, which is what the word promises. That uses the ID up, so replays should come first.

## Measured

Two shards of five with TLS, a million wallets, seven million events, 4,000 payments a second. All on
one busy machine and one disk, so these are rough.

| | time | size |
|---|---|---|
| backup, read back (three runs) | 10.5 to 10.7 s | 304 MB |
| `--verify` | 1.3 s | |
| export | 4.3 s | 794 MB |
| restore of ten replicas | 3.9 s | |

During each of those backups the worst acknowledgment took 121 to 128 ms, against 11 to 25 ms between
them, and during the export, which asks the cluster nothing, 406 ms. That pointed to the one large
sync at the end of each file, on the disk that the replicas share. Files are now synced as they grow.
Whether that cured it is not known: when the run was repeated the machine was so busy that the quiet
periods had stalls of 31 to 142 ms of their own.

## Adding to an earlier backup

A day of 100,000 transfers a second, nearly all across shards, is about a terabyte of events, and 500 million wallets are under 10 GB of books. So only the events are worth leaving out.

| option | verdict |
|---|---|
| Link or copy the base's files into the new folder | Every folder would stand alone. But links do not cross volumes or survive an upload, and copies cost the whole history again. Not built |
| Append to the base's own files | A failure or a lost commit would harm the only backup. Not built |
| **Name the base in the manifest, and inherit its last events** | Chosen. The ID hashes the base's ID, so it still names every byte |

Reading the whole chain back at each backup would have made the cost follow the whole history after all. The base's books stand in for its events: their balances and the new events must lead to the new balances.
That cannot tell two histories apart that differ only in their keys, so the base's last event must also have the same leader in the shard's feed. A test loses three payments and makes three equal ones.

## Two lengths of history

`compare/history.py` ran twice at each length, with eight shards on three servers and 100,000 wallets. All shared four cores of a crowded machine, without TLS, and with no load while they were timed.

| events | a whole backup | adding 600,000 events | restoring one machine | filling an empty machine |
|---|---|---|---|---|
| 1.8 and 2.4 million | 1.5, 2.0 s | 0.56, 0.64 s | 1.5, 2.0 s | 1.5, 1.7 s |
| 17.6 and 18.2 million | 15.0, 18.6 s | 0.77, 0.75 s | 12.2, 12.3 s | 10.2, 10.3 s |

That is 46 bytes an event. A backup takes 1.1 million events a second, a restore 1.5 million and an empty machine 1.8 million. The next table only extends those lines, over four orders of magnitude, to twelve weeks on forty machines.

| transfers a second | events | a whole backup | one day's increment | restoring, on all machines at once | replacing a machine |
|---|---|---|---|---|---|
| 50,000, with 30% across shards | 580 billion, 27 TB | 6 days | 1.7 hours | 13 hours | 11 hours |
| 100,000, with 98% across | 2,100 billion, 99 TB | 23 days | 6.5 hours | 50 hours | 41 hours |

So increments keep up with either target, but the rest is far from what disks could do. One client fetches every shard, and a restore rebuilds each index from the events.

## A restore's limits

A restore already filled its replicas in parallel. But first it checked that each shard's events lead to its books, and a shared server did that for one shard after another. That was over half of the time.
These runs restored eight shards to one server. The two builds took turns on five cores of a crowded machine, with all files in memory.

| events | one check at a time, s | checks in parallel, s |
|---|---|---|
| 2.0 million | 1.13, 1.05, 1.56 | 0.64, 0.83, 0.76 |
| 20.0 million | 9.4, 8.5, 10.6 | 4.7, 4.3, 5.3 |

Either takes about 0.95 µs of CPU for an event, and no function has over a tenth of that. Decoding each event three times is about two fifths.
After twelve weeks of the larger target, each of forty machines has eight replicas and 262 billion events. That is 12 TB of the backup, and 13 TB in its folder.

| limit | hours |
|---|---|
| The measured 4.2 million events a second, extended | 17, where it was 34 on these cores |
| The CPU time, on four cores or on eight | 17 or 9 |
| A disk of 1 GB a second that reads the backup once and writes the folder once | 7 |
| That disk, reading each file four times as a restore does: its hash and its events, for the check and again for the filling | 17 |

So the gain is a factor of two, and the disk's limit is another 2.4 away. To get there a restore would have to hash, check and fill in one pass, and so decode and write bytes whose hash it has not yet seen. That was not built.
No design restores twelve weeks in minutes while every ID must be known before the first payment. A retention is what shortens it.
A backup still reads itself back on one thread, which took 5.9 of its 18.8 s. In parallel it would hold many shards' books at once, on a machine that may be small.
