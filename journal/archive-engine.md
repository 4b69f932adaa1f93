# The archive's engine: fjall's `lsm-tree`, not RocksDB

**Kept: `lsm-tree`.** The two are about as fast here. It takes 20 to 30 MiB less memory, and builds
with Rust alone. The RocksDB version is commit `b7ea6ad`, behind the feature `rocksdb`.

## The problem

Every transfer asks the archive whether its ID is new, and is then added to it. Measured beforehand,
through each library's ordinary interface, RocksDB was clearly ahead: 7.0 µs against 12 to 16 with
random keys, and 2.4 against 3.2 to 3.5 with time-ordered ones. That was before the archive had a
write buffer of its own ([storage.md](storage.md)), so both were built behind its `Tree` trait, with
the same 16 MiB index cache, 10-bit partitioned filters, 16 MiB tables and no compression. Both take
sorted batches as finished tables.

## The measurement

```
cargo run --release -p tollgate-storage --example bench [--features rocksdb] -- \
    archive --transfers 30000000 --keys ordered|random|text [--rate 400000]
```

Thirty million transfers are 2.2 GB, and their filters alone are more than twice the cache. All of it
did fit in the operating system's page cache: **reads that reach the disk were not measured.** The two
ran side by side on a 32-core machine overloaded by other work (load 40 to 75), so rates are low, and
only the two columns of one row compare. Ranges are over three runs. The binaries were built just
before batches got random sizes and the background threads a lower priority.

| | `lsm-tree` 3.1.10 | RocksDB 11.8 |
|---|---|---|
| **UUIDv7, 30 million, flat out** | | |
| transfers/s | 720,000-1,220,000 | 800,000-1,310,000 (4-11% more in each run) |
| CPU for each, all threads | 1.6-1.9 µs | 1.4-1.9 µs |
| peak memory | 68-106 MiB | 107-126 MiB |
| disk for each | 72 B | 77 B |
| **UUIDv7, 12 million at 400,000/s** (one run) | | |
| CPU for each | 2.4 µs | 2.3 µs |
| peak memory | 27 MiB | 59 MiB |
| **UUIDv4, 30 million, flat out** | | |
| transfers/s | 133,000-153,000 (17-26% more in each run) | 106,000-130,000 |
| on the replica's thread | 6.5-7.4 µs | 7.7-9.4 µs |
| CPU for each, all threads | 11.5-12.9 µs | 10.9-13.1 µs |
| peak memory | 47-52 MiB | 69-74 MiB |
| disk, and bytes written, for each | 76 B, 392 B | 81 B, 391 B |
| finding and reading an old one | 27-38 µs | 33-40 µs |
| **Random text, 10 million** (one run) | | |
| transfers/s | 131,000 | 102,000 |
| **Building** | Rust alone | libclang and C++; 42 CPU-minutes |
| the benchmark's binary, stripped | 2.7 MB | 10.4 MB |

## Why

The gap measured beforehand is gone; most likely it lay in memtables and journals, which neither uses
now. With ordered keys the engine hardly shows, and both are far above what a shard needs. With random
keys the replica's thread is the limit, and `lsm-tree` is a little lighter on it, probably because
our readers search its tables directly.

What RocksDB has for it is years of production, where we had to guard `lsm-tree` against its own
damaged files and pin its version. That did not outweigh a C++ toolchain and a long build for
everyone who tries the project. The RocksDB version passed the same tests but two, which damage the
engine's files and are written for `lsm-tree`'s layout; its handling of damage is untested.

## A wrong guess

At first RocksDB read an old transfer in 240 to 620 µs and managed 49,000 text keys a second. We
blamed its limit on open files, and lifting that explained little. A profile showed real disk reads:
its table writer drops each new file from the page cache. Reading the file once after writing it made
the comparison fair, and the table is from after that.

## Limits of what was kept

- **Keys that do not grow with time cost about fifteen times more** on the replica's thread, at this
  size, since each miss asks every run's filter. That is nothing at 1,000 transfers a second, and it
  caps one shard near 150,000, or lower on the leader, which asks twice. Use UUIDv7. Since then
  [a filter in memory](one-shard.md#kept) spares a shard that cost for its first three to four million keys.
- Over 100 million transfers at 500,000/s, resident memory stayed between 46 and 55 MiB, with one peak
  of 65, and reopening took 0.37 s, of which 0.3 s is its budget for checksums. A writer that is
  saturated for long took up to 123 MiB.
- Events make a table for each batch, about 20 for each million, and these are seldom merged. Each is
  opened at the start and keeps a little memory. Nothing longer was measured; by extrapolation a start
  takes 5 s at a few thousand million events on one shard, and sooner from a cold disk. Merging old
  tables, or a retention, would cure that.
