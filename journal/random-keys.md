# Random keys in a long history

## The problem

Every new transfer asks the archive whether its key is known, and the answer is nearly always no. A UUIDv7 sorts above all that the disk holds,
so one comparison answers. Any other key, which we call *undated*, was covered only by a filter of the last four million. Beyond that, a leader searched
every run of the index twice, once to admit the transfer and once to apply it. The archive took 157,000 random keys a second over its first ten million, against 1.86 million ordered ones.

The aim was half the ordered rate with 100 million random keys, within 256 MiB.

## The design

- **One Bloom filter holds every undated key.** It is Parquet's split block filter, from `sbbf-rs-safe`, so a lookup touches one cache line. A key enters it when it is appended,
  which is nearly free, because the lookup has just fetched that line.
- **The filter grows by being built again**, eight times larger, from a scan of the index in the background. The same job builds it after a start, once the first batch since then has been written
  and an undated key has been appended. So a start reads nothing more, and an idle archive has no filter. Until then lookups go to the disk. `archive/undated.rs` says why the job misses no key.
- **The last 4,096 misses on disk are remembered**, as whole keys, so applying does not search again. Appending a key removes it.
- **Behind a filter of 64 MiB or more, the index is compacted in tiers**: 10 to 14 batches are merged, then 16 of the results, and then 16 of those. One more thread for the whole pool does the long merges and builds the filters.
  An index of UUIDv7 keys alone stays leveled.
- **The memory comes from the archive's share of its pool.** Up to 96 MiB a share is divided as before, except that three quarters of the part for filters now go to this one.
  Whatever a share has beyond that, up to 224 MiB, goes to the filters too, and is allocated only as keys need it. The largest filter has 113 MiB.

## Figures

These are of the archive alone, and not of a whole shard. The machine had 32 cores and a load of 30 to 65 from other work, so rates are noisy and CPU time is the steadier figure. All files were in the page cache.

```text
cargo run --release -p tollgate-storage --example bench -- archive --keys random --transfers 100000100 [--memory-mib 64]
cargo run --release -p tollgate-storage --example bench -- pool --keys random --archives 4 --memory-mib 64 --transfers 5000000
```

| 100 million keys | ordered, one run | random, three runs | share of the ordered rate |
|---|---|---|---|
| thousand transfers/s, whole run | 1,712 | 940, 987, 1,160 | 55, 58, 68% |
| the same, last ten million | 1,677 | 737, 619, 665 | 44, 37, 40% |
| CPU for each, all threads, µs | 1.22 | 2.09, 2.25, 2.15 | |
| peak memory of the process, MiB | 90 | 253, 253, 261 | |
| finding and reading an old transfer, µs | 26 | 78, 61, 64 | |
| opening, ms | 354 | 559, 388, 392 | |

So the aim is met over the whole run, and **missed at its end**, where the filter is down to 9.5 bits a key and each of its mistakes searches every run. One run also went 5 MiB beyond the memory.

| | before | after |
|---|---|---|
| 20 million ordered keys, in turns: thousand transfers/s | 723, 1,296, 1,295 | 861, 1,749, 1,344 |
| CPU for each, µs | 1.41, 1.19, 1.16 | 1.16, 1.14, 1.19 |
| 20 million random keys in 64 MiB, one run: thousand transfers/s | 109 | 190 |
| peak memory of the process, MiB | 85 | 95 |
| 4 archives of 5 million random keys in 64 MiB, one run: thousand transfers/s | 207 | 888 |
| 16 archives of one million in 256 MiB, which the old filter covered: thousand transfers/s | 2,339, 2,167, 2,298 | 1,808, 2,583, 2,875 |

**With 64 MiB the aim is far off.** Such a share has a filter of 5 MiB. One run took 519,000 transfers a second over its first ten million keys, 168,000 over the next,
and 76,000 between 50 and 60 million, which is 4.5% of the ordered rate. It was stopped before 100 million.

## Other options, and wrong guesses

- **Tiers for every archive** was the first version. But a search of tiers took 61 to 132 µs at 100 million keys, and one of levels 25 to 30 µs at 20 million. A small share's filter is soon full,
  and then every new key pays for a search, so small shares stay leveled. The threshold of 64 MiB is reasoned, and not measured.
- **A share of 240 MiB** gave 852 and 1,187 thousand transfers a second, and peaks of 261 and 264 MiB.
- **`fastbloom`** can be shared among threads, but its current version spreads a key's bits over the whole filter. It was not measured.
- **Our own sorted files** of hashes and event numbers kept 58% of the ordered rate in a prototype, where tiers kept 49%, and its filter was rebuilt in 2 s and not 25. They need a secret seed, checksums,
  a manifest, retention, and each hit confirmed by its event. That is a second storage engine for nine points, so it was not built.
- **Saving the filter** would spare the scan. But a stale or damaged copy would call a known key absent, and the hash's seed would have to be stored.

## How it is tested

`archive/tests/undated.rs` holds an archive against a model through growth, rebuilding, both kinds of compaction, closing in mid-work, skips, retention and changes of budget. Each of these changes makes a test fail:
dropping the backlog, keeping a miss after its key is appended, leaving out one table, one sealed batch or one unsealed key from a new filter, and taking an old index for an empty one.
The rule that an index with tiers never becomes leveled too early has only a unit test: removing it lost no key in the model.

## What is left

- The time to rebuild the filter was not measured here. The scan takes no rests, and the archives of a server take turns at it.
- Merging a tier needs as much free disk again as that tier, and retention drops no index file meanwhile.
- One undated key is enough to turn a large share's index to tiers. After a start, its filter is then sized by all the keys in the tables that hold any undated one.
