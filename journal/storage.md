# Storage: a log of our own, one snapshot, and an archive written in bulk

A replica keeps three things: the log, a snapshot of the books, and the archive of events. The hard
part is not keeping them. It is saying truthfully, at the next start, whether they can be believed.
A crash that is taken for damage costs availability when a whole shard loses power; damage that is
taken for a crash loses a commit.

Figures are from `cargo run --release -p tollgate-storage --example bench`, on a 32-core virtual
machine that was busy with other work (load 15 to 25), with ext4. Trust ratios, not second digits.

## The log

Measured beforehand, for a 256-byte append and sync:

| | time | trouble |
|---|---|---|
| own file, zeroed first | 131 µs (202 if the file grows) | |
| `raft-engine` | 155 µs | by default dropped 52 synced records in silence after damage in mid-log |
| `okaywal` | 130 µs | cannot truncate; its authors advise against real use |

So it is our own, which also lets the simulator run it on a disk in memory. As built, appends one
after another took 89 µs at the median and 217 µs at p99, with segments being prepared meanwhile.

**Torn or damaged?** Three formats were weighed, and only the last was built.

1. One checksum for each write, and "a bad write followed by a good one is damage". A bit flipped
   in the *last* synced write then passes for a torn tail, and an acknowledged entry is forgotten by
   a disk that calls itself intact.
2. A checksum for each sector, and each write starting a new one. That tells the two apart, and
   turns a 50-byte entry into 512.
3. Fragments packed into sectors, each with a checksum, over zeros. A sector is written whole or not
   at all, so a crash leaves only valid fragments and zeros, in whichever order the sectors landed.
   Anything else is damage. It costs 10 bytes a write and 10 a sector.

A disk that tears *within* a sector is reported as damaged and rebuilt from peers, which errs on the
safe side. What cannot be seen is a disk that acknowledged the last write and turned it back into
zeros: that is a perfect rollback of one write, and only peers can know.

**Missing files.** Numbers show a gap in the middle. Each segment says how far the one before it
went, and which snapshot can stand in for all before it; that shows a missing start. A segment is
written only once the next file exists, so a log whose last file holds records has lost its end.

## Copies

A segment's change time moves with every write, and a power cut can keep the time without the write
or the reverse, so it cannot be compared with anything. Instead the log records the inode, birth time
and change time of the `identity` file, which is never written again, and the inode and birth time
of its own segment. A segment whose change time is later than its modification time was put there by
something that preserves times. Tests restore a copy in six ways, taken stopped and running.

- Not seen: a rollback of the whole volume, and old bytes written into the existing segments alone
  without preserving times (`dd conv=notrunc`, or plain `cp` of just the segments that have frames).
  A plain `cp` of all the log's files [is seen](bugs/bug-514-plain-copy-of-the-log-alone.md).
- Seen though harmless: `chown`, `chmod` or a hard link. The folder then counts as a copy until the
  next write, which only matters while peers are missing.
- A copy whose files do not fit together (taken while a snapshot trimmed the log, or laid over newer
  segments) is damage rather than a copy.

### A change of owner

After a reboot, an SELinux relabel or a `chown -R` stopped every shard (bug 481), because `cp -a` over a folder leaves exactly the same inodes and times.

| design | why not, or why |
|---|---|
| Ignore change times | A copy in place of most of a shard's folders would become a silent rollback |
| Record the owner, mode and label, and excuse a time if one has changed | Kubernetes sets the same group again, and a relabel after a copy would hide it |
| Put the log's position in a file's name, which a copy would not remove | It needs a rename every second, and misses the last one |
| Reserve 41 blocks beyond the end of each segment | Released in `fc1cbfc0`, and removed. Truncating frees them, but `restic restore` truncates nothing, and XFS reserves blocks by itself ([bug 535](bugs/bug-535-restored-files-passed-as-current.md)) |
| **Wait for an operator** | Chosen. What a file shows may accuse it, and never acquits it |

While the newest segment had that *tripwire*, times were not held against the log. It had been tried on ext4 and tmpfs only, and we knew that it hid `dd conv=notrunc`. Our wrong guess was that no ordinary tool writes so.

## Snapshots

One file, one checksum, renamed into place. 625,000 wallets take about 100 ms, written 256 KiB at a
time with a sync and a 2 ms rest after each, against 35 ms in one burst. The pacing is **not shown
to help** here: in the two quiet runs of each, a log at 1,000 appends a second had a p99 of 0.4 and
0.7 ms beside paced snapshots, 0.6 and 0.7 ms beside bursts, and 0.4 and 0.5 ms alone. This disk is
too fast for 9 MB to matter, and the other runs were swamped by neighbours. It stays because at a
cloud volume's 125 MB/s the same burst would occupy the disk for 70 ms.

## The archive

Measured beforehand, a miss and an insert through fjall's ordinary interface cost 3.2 to 3.5 µs with
time-ordered keys and 12 to 16 µs with random ones, with stalls of up to 500 ms. A shard at 400,000
transfers a second has 2.5 µs for everything. So the engine is kept off the replica's thread:

- The newest events and their hash index are in memory, in batches of up to 65,536.
  A thread sorts each full batch and
  ingests it as finished tables. There is no journal and no memtable; the log is the journal.
- Events are stored 64 to a key. Index keys put the client's key before the wallet, and UUIDv7 keys
  apart from all others, so a new one is above everything on disk and its miss is one comparison.
- With that, all that fjall adds to its engine, `lsm-tree`, is unused, so the archive uses the engine
  directly. [archive-engine.md](archive-engine.md) compares it with RocksDB.

| UUIDv7 keys, clocks 20 ms apart | rate | replica's thread | all threads | memory | disk |
|---|---|---|---|---|---|
| one archive, flat out, 20 million | 1,970,000/s | 0.47 µs | 1.2 µs | 84 MiB | 71 B |
| five at once on one disk, 6 million each | 400,000/s each | 0.45 µs | 2.0 µs | 24 MiB | 70 B |

Flat out, the writer is always behind and six batches wait; a replica would have been refusing work
from four. Disk is for one event with its index entry; a transfer across shards makes three events,
one of them indexed. Finding and reading an old transfer takes 17 µs from the page cache.

The first version wrote batches one at a time, 1,340,000/s, and was behind for 0.5% of the run of
five. Each ingestion costs about six syncs in each tree, so now all waiting batches share them.

Reading the engine's source turned up four things to guard against, none of them in its documents:

- It writes a checksum of its manifest and never compares it, and deletes tables that the manifest
  does not name. It also allocates by a count in each table before verifying it. We check both first.
- If its `current` file is missing it starts an empty tree. An empty index would pay twice.
- It holds the lock that readers need across the syncs of each change. Readers use their own list.
- Two trees cannot change at once. The index goes first, and the events name an anchor that it must know.

That ties us to one version of the engine, which is pinned.

## What is left

- The engine keeps a little in memory for each table and opens every table at the start, and events
  make a table for each batch. See [archive-engine.md](archive-engine.md) for how that grows.
- The archive's tables are synced whole, 2 to 16 MB at a time, and are not paced.
- An old event is read on the replica's own thread, which waits if the page cache does not have it.
- Opening verifies the newest 32 MiB of the archive, and more for up to 300 ms. The rest is scrubbed at
  4 MiB/s, again an hour after each pass. Every read verifies its own block in any case.
  Archives in one server [share these allowances](shared-archives.md).

## How it was tested

On the disk in memory: power cuts and full disks after any step, in thousands of seeded lives, with no
write lost and no false damage; 600 random flipped bits, all found; each file removed. On a real one:
a process killed 40 times, and, once by hand, 342 starts on a tmpfs that was full and grew 68 KiB at
a time. Each ended in an error, none in damage, and no synced entry was lost. The archive's engine
does not run on the disk in memory, so its own behaviour under power cuts rests on reading its source.

## A log that was cut short could pass for intact

Found later, when the random test of changed files failed once and then passed. A segment's length was recorded in its first frame. So a
segment that was cut to nothing, or inside that frame, had no length to fall short of. It was taken for one not yet used, and the
folder opened as intact without its newest entries. A test that cuts every segment at every sector then found a second case: a segment that
had grown past its recorded length could lose what it had grown by.

Both are closed by rules that need nothing from the lost bytes. A segment is zeroed to its full length before the next one is created, so one that has
a successor and is short has been cut. And a segment always ends with a sector of zeros, which costs one more sync on the rare occasions when it grows.

The random test drew one length in 2,000 for each case, and only one length in 512 lands on a sector. Where the interesting cases can be listed, list them.
