# What every replica pays for a transfer

## The problem

A follower spent 1,000 ns on a transfer and its archive another 1,100, where a bare loop over packed records takes about 200 for all of a leader's work. On 64 shards, applying entries was 27% of a server.

```text
MIMALLOC_ALLOW_THP=0 cargo run --release -p tollgate-storage --example bench -- follower --transfers 5000000
```

That decodes and applies entries of 512 payments among a million wallets, with a real archive and snapshots, and checks the sums. It has no sockets and no log. Its keys are UUIDv7 from clocks up to 20 ms apart.
**All its figures here are from three cores of a virtual machine that others kept busy**, and one binary's varied by up to 80% from minute to minute. So compare only runs that were made in turns.

## The result

Three runs of each in turns, against `b2c68e34`.

| for each transfer | before | after |
|---|---|---|
| applying, on the replica's thread, ns | 577, 685, 801 | 372, 435, 478 |
| the archive's writer, ns | 479, 491, 554 | 306, 341, 358 |
| merges, ns | 306, 348, 337 | 141, 115, 139 |
| bytes written | 111, 112, 108 | 88, 88, 88 |
| p99 of applying one entry, µs | 807, 815, 1,300 | 475, 432, 627 |

That is two fifths less in all, and **still over four times the roofline**. One shard of five does about half of the million a second that was the aim, and its leader's thread is the limit.

## What each change gained by itself

| change | gain | runs of each |
|---|---|---|
| A wallet is found with one hash and one pointer, and written without locking a reference count. Prefetch instructions replace loads | **None that we could show**: 438 to 428 ns, and on 64 shards 906 to 959 | 1 |
| Plain payments are encoded and decoded a word at a time | 428 to 384 ns, and on 64 shards 959 to 684 | 1 |
| The batch's tail and the filter's words are prefetched before they are written | Applying went from 532-539 ns to 483-485, and the writer from 449-476 to 408-411 | 2 |
| Dated keys are sorted as bare numbers, and copied in pieces of one size | Merges went from 255-280 ns to 233-234. **The writer got slower**, at 483-526, since it then gathered the keys at random | 2 |
| That gathering is prefetched | The writer went from 450 ns to 356, in runs that were not in turns | 1 |
| A busy archive syncs every 4 MiB, and not every 256 KiB | The whole benchmark went from 1.26-1.33 million a second to 1.61-1.67, on a shared disk | 2 |
| A busy archive merges a dated key once, and not about three times | Merges went from 199-211 ns to 102-107, and the bytes from 107 to 85 | 2 |
| A snapshot's pages are encoded first, and its frozen books let go | Applying went from 406-480 ns to 371-408, and an entry's p99 from 762-893 µs to 557-602 | 3 |
| Tables of wallets have the allocator's sizes | 40 million wallets took 2,500 MiB after a restart, and not 2,740. Just after they were opened, there was no gain | 1 |

An archive counts as busy above about 300,000 events a second on its server. Below that nothing changes, because small writes keep the log's syncs quick, and few runs keep a start quick.

## What did not pay

**Huge pages** looked like the largest gain, and were the default for servers of eight replicas or more for a short while. One server of 64 shards, overloaded on three cores, completed 91,000-92,000/s with them and 61,000-75,000 without.
But at 100,000/s of the `wallet` mix on a quiet machine, each fault of a fresh huge page held an event loop for about 8 ms. The classes were 96% to 98% on time, and 99.6% or more without them.
They also took 350 MiB more at 40 million wallets, and gave one shard only 2%. We had judged by the top rate, and should have tried the held rate first. They are now off unless the operator asks.

**Prefetching in groups of 4, 8 or 16, one group ahead**, should have let the misses overlap the work. One shard took 276-413 ns against 282-394 with groups of 64, and 64 shards were slower. It was four lines in the benchmark.

**Hashing each ID once** was not built. An ID is still hashed three times and takes the archive's lock twice. By the profile, sparing the lookup its hash and lock would save about 35 ns,
and it would need a memory of absent IDs, in which a mistake pays twice.

## What is left

A quarter of applying is the loop that prefetches, and over half of that is the wait at the first line of each wallet. The rest is flat: the archive's lookup and append are a third, and encoding and decoding an eighth.
The writer still decodes each event to find its key. Only a format whose index could be rebuilt from the events would write a key once.

## Snapshots and checkpoints

**Both still read every wallet**, which [has changed since](increments.md). A snapshot is due once for every eight wallets' worth of ops, so over time its cost follows the work. That ends at about six million wallets a shard, or on a shard that runs flat out, where `snapshot_bytes` decides.

A file of changes beside the snapshot was designed, and not built. By arithmetic it would write a third of the snapshots' bytes, which is 30% less for the whole server. But a start would read up to 30% more, and [a slow disk's start](bugs/bug-41-start-on-a-slow-disk.md) has no such room.
Keeping a sum for each bucket would not help a checkpoint, since a minute's traffic touches every bucket. A running sum could no longer notice a damaged balance.

In one run of 100 s, with 40 million wallets at 50,000/s on five servers, neither snapshots nor checkpoints showed in the share on time for each second. That run missed 99% for fast and safe payments, at 96.8%, in 15 s during which the host took the machine's CPU.

**500 million wallets** ran once, on one server with one replica of each of 64 shards, three cores, huge pages and its files in memory. Only two million were funded, so its snapshots were smaller than real ones.

| | |
|---|---|
| opening them | 483 s |
| memory | 34.3 GiB, and 29.8 after a restart |
| 70 s of the `wallet` mix at 20,000/s, among the funded wallets | 98.3% to 99.7% on time, and the audit balanced |
| a checkpoint | about 5 s of one core |
| a restart | 26 s, and 64 s of CPU |
