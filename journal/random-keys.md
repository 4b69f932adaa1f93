# Random keys in a long history

## The problem

Every new transfer asks the archive whether its key is known, and the answer is nearly always no. A UUIDv7 sorts above all that the disk holds,
so one comparison answers. Any other key, which we call *undated*, was covered only by a filter of the last four million. Beyond that, a leader searched
every run of the index twice, once to admit the transfer and once to apply it. The archive took 157,000 random keys a second over its first ten million, against 1.86 million ordered ones.

The aim was half the ordered rate with 100 million random keys, within 256 MiB.

A first design kept all keys in the LSM tree, behind one Bloom filter of up to 113 MiB, and compacted it in tiers. It missed the aim. A whole shard peaked at 311 MiB,
and its thread took 3.3 to 4.4 µs for each of the last ten million transfers, against about 2.1 with ordered keys. Each mistake of the filter cost 60 to 130 µs, so the filter had to be large.

It was worse on a shared server, where 64 archives have a filter of 1.3 MiB each. At the target's rate that is full within two hours, and from then on nearly every random key is looked for on disk, by every replica.
No filter fits a long history. So the search behind it must be cheap.

## The design

- **Undated keys have files of their own**, called runs. An entry is a 48-bit fingerprint and an event's number, sorted by fingerprint. A match is confirmed by reading its event. The hash is keyed by a secret, which every run carries.
- **A run is searched with one read of 160 bytes.** A key's bucket follows from its fingerprint, and the bucket's record holds a Bloom filter of about 80 keys, with a checksum. Only one absent key in 300 goes on to the entries.
  The smallest runs keep their records in memory.
- **Runs are merged when one is no larger than all the newer ones together.** A run is named for the writes that it holds, so there is no manifest. Each block of events counts those writes, which shows if a run has been lost.
- **One Bloom filter in memory holds every undated key**, and has 64 MiB at most. It grows by being built again, eight times larger, from a scan of the runs. The same job builds it after a start, once the first batch since then has been written
  and an undated key has been appended. `archive/undated.rs` says why the job misses no key.
- **The last 4,096 misses on disk are remembered** until the next batch is written, so applying does not search again.

## Other options, and wrong guesses

- **That sorted files were not worth a second engine.** We first weighed them at nine points of rate, behind a filter that held every key, and built tiers. Their worth is that the filter may be small.
- **Runs without a filter in each bucket** would need one read too, but of the entries. The page cache would then have to hold 12 bytes a key and not 2.
- **A filter in memory for each run, and none for all**, needs no rebuilding. But every new key would wait for memory once for each run, also while the history is short.
- **Parquet's filter**, from `sbbf-rs-safe`, sets eight bits for a key. At 100 million keys in 64 MiB that is too many: the shard's thread took 3.0 to 3.5 µs a transfer, and 2.4 to 2.7 with four bits. The machine was busier during the first.
- **Followers could skip the search**, since the leader has made it. But that check is what stops a leader's bug from paying twice.
- **Searching on another thread** would keep a cold disk from the replicas. But a wake-up costs about as much as the search, and both admitting and applying would have to learn to wait. It was not built.
- **Saving the filter** would spare the scan. But a stale copy would call a known key absent.

## How it is tested

`archive/tests/undated.rs` holds an archive against a model through growth, rebuilding, merging, closing in mid-work, skips, retention and changes of budget. `archive/tests/runs.rs` damages and loses files.
Tests have fingerprints of 24 bits, so that keys often share one. Twelve mistakes were planted by hand, and each made a test fail. They included trusting a fingerprint, keeping a miss after a write, dropping the backlog,
ignoring either checksum, accepting a gap between runs, and merging one run twice. With random keys, 76 [power cuts of a real ext4](../outside/README.md#power-cuts) lost nothing.

## What is left

- The search is on the replicas' thread, and waits for the disk if the page cache has lost a run's records. That was not measured.
- The filter's scan takes no rests, and the archives of a server take turns at it and at long merges.
- A merged run is deleted in one piece, however large.
