# The queue of the one disk

## The problem

Once the loops had [a little more time](what-a-pass-costs.md), the share of payments on time followed the length of a sync more than any switch. An idle disk took 0.16 ms for one. Under five servers at 320,000/s it took about 1 ms.
A safe payment waits for about three syncs, and a fast one for half as many. The set-up is that of the other entry.

We traced the block layer for 3 s at 350,000/s. A log's request took over 1.2 ms in 310 episodes, which lasted 707 ms together. The disk seems to serve requests in order, at about 1 ms for a megabyte of new blocks.

| the largest neighbour of the slow request | episodes |
|---|---|
| a busy archive, which synced only every 4 MiB | 174 |
| discards, mostly of the log's dead segments | 62 |
| the zeros of the log's next segment | 31 |
| others | 43 |

[An earlier trial](leader-per-loop.md#what-each-switch-gains-by-itself) of smaller writes had shown nothing. We think that is because its loops were saturated, and the discards remained.

## What changed

1. **Background work waits for each 256 KiB with `sync_file_range`.** That is one request, where a sync is three on this file system. Only a file's last sync flushes.
2. **A long log writes over its dead segments.** One is renamed `spare-log-N`, filled with zeros, synced, and given the next number. The format is the same. A start deletes spares, and none is reused that has a second name or a reader.

| `wallet` at 300,000/s, four runs of 4 s in shuffled order | fast, % on time | safe, % on time | time in syncs of over 2.5 ms |
|---|---|---|---|
| neither | 97.0, 96.9, 86.2, 98.6 | 90.6, 96.2, 73.3, 97.6 | 8% |
| the first | 97.1, 99.1, 95.6, 90.5 | 90.3, 99.6, 92.9, 76.2 | 7% |
| both | 97.2, 99.5, 97.6, 99.7 | 90.3, 95.3, 95.3, 99.9 | 2% |

**The first alone gains nothing that these runs show**, and the second was not timed alone on a quiet host. [The patch](patches/disk-switches.patch) has the switches. One trace of each end is clearer:

| 3 s at 300,000/s | neither | both |
|---|---|---|
| episodes of over 1.2 ms, and their time | 239, 568 ms | 12, 19 ms |
| p99 of a log's write, and of a flush, ms | 2.07, 1.72 | 0.66, 0.57 |
| discarded, MB a second | 148 | 79 |
| written, MB a second | 396 | 423 |

The first of those runs also had a stall of about 200 ms, whose cause we do not know.

## What failed

- **Spares for a quarter of the log's length were too few.** Segments die many at a time, so most were still discarded.
- **Spares brought bug 512.** Renaming one over the log's empty last file let a copy made of hard links pass for intact. A tester found it within minutes, and it is fixed. The crash tests could not, though five of them fail if a spare is named before it is zeroed.
- **Direct writes to the log** again gained nothing: a sync took 1.1, 1.5 and 1.0 ms, against 1.2, 1.0 and 1.0.
- One whole series was lost, with pieces of 128 KiB in it, because the host took up to half of the cores.

## What is left

A sync still takes 0.7 to 1 ms, and the bytes are as many: of 423 MB a second, 124 are the log, 81 its zeros, 186 the archives and 17 snapshots.
On ext4 without a journal, a sync also writes the inode whenever its time has changed, which is a third request in series. Only a flush through another file would avoid that, and it is not durable on every file system.
