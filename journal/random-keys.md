# Random keys in a long history

## The problem

Every new transfer asks the archive whether its key is known, and the answer is nearly always no. A UUIDv7 sorts above all that the disk holds,
so one comparison answers. Any other key, which we call *undated*, was covered only by a filter of the last four million. Beyond that, a leader searched
every run of the index twice, once to admit the transfer and once to apply it. The archive took 157,000 random keys a second over its first ten million, against 1.86 million ordered ones.

The aim was half the ordered rate with 100 million random keys, within 256 MiB.

A first design kept all keys in the LSM tree, behind one Bloom filter of up to 113 MiB, and compacted it in tiers. It missed the aim. A whole shard peaked at 311 MiB,
and its thread took 3.3 to 4.4 µs for each of the last ten million transfers, against about 2.1 with ordered keys. Each mistake of the filter cost 60 to 130 µs, so the filter had to be large.

It was worse on a shared server, where 64 archives have a filter of little over 1 MiB each. At the target's rate that is full within two hours, and from then on nearly every random key is looked for on disk, by every replica.
No filter fits a long history. So the search behind it must be cheap.

## The design

- **Undated keys have files of their own**, called runs. An entry is a 48-bit fingerprint and an event's number, sorted by fingerprint. A match is confirmed by reading its event. The hash is keyed by a secret, which every run carries.
- **A run is searched with one read of 160 bytes.** A key's bucket follows from its fingerprint, and the bucket's record holds a Bloom filter of about 80 keys, with a checksum. Only one absent key in 300 goes on to the entries.
  The smallest runs keep their records in memory.
- **Runs are merged when one is no larger than all the newer ones together.** A run is named for the writes that it holds, so there is no manifest. Each block of events counts those writes, which shows if a run has been lost.
- **One Bloom filter in memory holds every undated key**, and has 64 MiB at most. It grows by being built again, eight times larger, from a scan of the runs. The same job builds it after a start, once the first batch since then has been written
  and an undated key has been appended. `archive/undated.rs` says why the job misses no key.
- **Up to 65,536 misses on disk are remembered**, so applying does not search again. Each says through which event the disk was searched, and holds while all later events are in memory.

## Figures

**A whole shard** had one replica and 100,000 wallets, and was offered 800,000 safe transfers a second until it held 100 million random keys. It then took turns with a new shard that got ordered keys, three times for 6 s each.
The machine had 32 cores and a load of 7 to 30 from other work. All files were in the page cache.

```text
tollgate dev --shards 1 --replicas 1
tollgate bench --mix brief --onward 0 --tiers 0,0,1 --keys random --rate 800000 --threads 4 --duration 15s    # again and again
```

| after 100 million keys | thousand transfers/s, random | the same, ordered | share in each turn | peak memory, MiB |
|---|---|---|---|---|
| a filter of 64 MiB, as it ships: run 1 | 324 to 383 | 554 to 600 | 63, 58, 64% | 220 |
| run 2 | 407 to 413 | 595 to 615 | 69, 69, 66% | 228 |
| run 3 | 277 to 356 | 479 to 529 | 67, 72, 54% | 221 |
| run 4 | 402 to 412 | 622 to 635 | 66, 64, 65% | 222 |
| 64 MiB for the whole archive, so a filter of 5: run 1 | 155 to 165 | 615 to 641 | 25, 27, 24% | 149 |
| run 2 | 134 to 166 | 610 to 633 | 22, 27, 25% | 148 |
| run 3 | 125 to 141 | 620 to 635 | 22, 23, 20% | 155 |

So **the aim is met**, in the worst turn too. Memory is that of the whole process, which peaks at 130 to 180 MiB with ordered keys. The last three rows needed a build with a lower `SHARE_BYTES_MAX`.
Runs 1 to 3 of the first kind had a smaller table of misses.

**The archive alone, with a shared server's 8 MiB**, took ten million random keys. These are three runs of each, in turns.

```text
cargo run --release -p tollgate-storage --example bench -- archive --memory-mib 8 --keys random --transfers 10000100
```

| for each transfer | first design | now |
|---|---|---|
| on the caller's thread, µs | 8.0, 7.9, 8.2 | 1.5, 1.5, 1.7 |
| CPU on all threads, µs | 14.1, 13.9, 14.6 | 2.0, 2.1, 2.3 |
| bytes written | 409, 424, 417 | 128, 130, 122 |

## A larger filter, once applying was cheaper

With [the rest of applying](apply-cost.md) at half a microsecond, the filter's mistakes came to dominate: one key in twelve after 100 million. So the filter may now have 256 MiB, where the archives'
eighth of the budget has room. A replica with its own process gets that eighth divided by its machine's replicas, or the old 136 MiB if that is more. Above 128 MiB filters grow fourfold, so the largest is built at 32 million keys.

```text
cargo run --release -p tollgate-storage --example bench -- follower --keys random --transfers 100000000
```

| ns to apply a transfer, in the ten million up to | 10 | 30 | 50 | 70 | 90 | 100 million | peak memory |
|---|---|---|---|---|---|---|---|
| 64 MiB | 518 | 603 | 780 | 1,077 | 1,033 | 1,311 | 266 MiB |
| 256 MiB | 519 | 505 | 488 | 600 | 606 | 617 | 498 MiB |

That is one run of each, on a busy machine, with the files in memory. By arithmetic it moves the fall to about 400 million keys, and does not remove it. **A server of 64 replicas gains nothing**, since its budget is what limits its filters.
Merging takes 250 ns a key on its own thread. By arithmetic, merging four runs at a time would save a quarter of that, and make each mistake half as dear again, so it was not built.

A whole shard of one replica was then filled with 93 million random keys, and took turns with a young one, three times for 5 s. Both were offered 600,000 random keys a second, and shared three cores with the generator.
The old one completed 294,000, 295,000 and 321,000 a second, and the young one 445,000, 323,000 and 330,000.

## Other options, and wrong guesses

- **That sorted files were not worth a second engine.** We first weighed them at nine points of rate, behind a filter that held every key, and built tiers. Their worth is that the filter may be small.
- **Runs without a filter in each bucket** would need one read too, but of the entries. The page cache would then have to hold 12 bytes a key and not 2.
- **A filter in memory for each run, and none for all**, needs no rebuilding. But every new key would wait for memory once for each run, also while the history is short.
- **Parquet's filter**, from `sbbf-rs-safe`, sets eight bits for a key. At 100 million keys in 64 MiB that is too many: the shard's thread took 3.0 to 3.5 µs a transfer, and 2.4 to 2.7 with four bits. The machine was busier during the first.
- **That 4,096 misses, each kept until the next write, were enough.** A leader that is overloaded admits more than that before it applies the first, so it searched twice. At 64 million keys in 64 MiB it took 8.2 to 9.6 µs a transfer, and now takes about 6.
- **Followers could skip the search**, since the leader has made it. But that check is what stops a leader's bug from paying twice.
- **Searching on another thread** would keep a cold disk from the replicas. But a wake-up costs about as much as the search, and both admitting and applying would have to learn to wait. It was not built.
- **Saving the filter** would spare the scan. But a stale copy would call a known key absent.

## How it is tested

`archive/tests/undated.rs` holds an archive against a model through growth, rebuilding, merging, closing in mid-work, skips, retention and changes of budget. `archive/tests/runs.rs` damages and loses files.
Tests have fingerprints of 24 bits, so that keys often share one. Fourteen mistakes were planted by hand, and each made a test fail. They included trusting a fingerprint, keeping a miss too long, dropping the backlog,
ignoring either checksum, accepting a gap between runs, and merging one run twice. With random keys, 76 [power cuts of a real ext4](../outside/README.md#power-cuts) lost nothing.

## What is left

- The search is on the replicas' thread, and waits for the disk if the page cache has lost a run's records. That was not measured.
- The filter's scan takes no rests, and the archives of a server take turns at it and at long merges.
- A merged run is deleted in one piece, however large.
