# Third shards' commits are one vector for each leader, and one op for each entry

## The problem

Since [bug 281](bugs/bug-281-money-that-was-passed-on.md), receipts name the commits of third shards that have changed since their link last carried any.
A pair of 64 shards exchanges a dozen receipts a second at most, so nearly every receipt names all 62. About 6 of them were news to the receiver, and 20 at 256 shards. Each was an op of its own.

The ops were the first suspect, and that guess was wrong. In a profile, 3% of the servers' time went to one line: looking up each shard's latest leader in a B-tree, at both ends of every such frame.
That leader had almost never changed, and its term and nonce were about half of the list's bytes.

## What changed

1. **One op for each entry.** The proposer merges an entry's witness ops into the first of them, as `Op::WitnessAll`. The books keep the latest commit either way, so each entry leaves them exactly as before.
   Nothing moves to another entry, or across a cut. The op took number 19, and the one that is kept for a request's token is now 20.
2. **A vector in the leader, and packed changes on the link.** `peer/sources.rs` has a row of 32 bytes for each shard, and a ring of the latest changes. A frame looks at all the rows only if there have been a quarter as many changes.
   A shard's leader is named only on a link's first receipts and after an election. Otherwise a commit takes one byte more than its index, which makes 3 or 4 where it was 10 or more.

The rules of bugs 281, 290 and 305 have not changed. Each shard's books keep their own commits, which a serving leader takes from a fenced frame and logs ahead of its credits.
The simulator's oracle now checks that order for every credit. It catches the planted bugs `only-recent-sources` and `source-without-its-leader`, each at seed 3.

## What each gained

These are three runs in turns of `compare/climb.py --accounts 200000 -- --mix national --merchant-rate 500`, with TLS. The builds are `dbcb708d`, and that with the changes added one after the other.
Bytes are those of the loopback interface, the clients' included. The last column is the share of the servers' samples in `perf` that lay in gathering, comparing, packing or applying commits, without `serde`.

| cluster | build | servers' µs for a transfer | bytes for a transfer | % in commits |
|---|---|---|---|---|
| 64 shards of 5, 2 ms, 6,000/s | before | 376, 362, 273 | 2,787, 2,722, 2,059 | 4.9, in a run of its own |
| | one op | 369, 365, 346 | 2,840, 2,536, 2,352 | |
| | and the vector | 364, 276, 340 | 2,322, 1,870, 2,159 | 2.0, likewise |
| 64 shards of 3, 50 ms, 10,000/s | before | 158, 191, 211 | 1,407, 1,571, 2,076 | 4.1, 5.0, 5.0 |
| | one op | 199, 185, 169 | 1,509, 2,065, 1,421 | 4.9, 4.4, 4.3 |
| | and the vector | 187, 160, 163 | 1,351, 1,516, 1,243 | 2.1, 2.8, 2.6 |
| 128 shards of 3, 50 ms, 6,000/s | before | 389, 381, 390 | 2,817, 2,711, 2,608 | 6.6, 6.2, 5.6 |
| | one op | 383, 388, 380 | 2,588, 2,575, 2,657 | 6.1, 5.9, 6.0 |
| | and the vector | 383, 384, 389 | 2,353, 2,390, 2,427 | 4.1, 4.1, 4.0 |

**One op alone gains nothing that these runs can show. The vector gains 2 to 3% of the servers' time, and about a tenth of their bytes.** The disks' bytes did not change beyond the noise.

The time for a transfer says nothing here. Everything ran on three cores of a busy machine, and no run held its rate. Servers use all the time that they get, and turn a saving into smaller rounds.
The long round trip, with `rounds_in_flight=1` and `offer_frames_per_s=600`, was meant to fix the number of rounds, and the cores were full all the same.
256 shards did not fit those cores: the first two builds completed 1,313 and 239 of 6,000 a second, and the series was stopped. So punctuality and 256 shards have not been measured.

At 128 shards the remaining 4.1% were these:

| | % |
|---|---|
| Taking leaders from a link's first receipts. A run of 8 s has only three receipts for each of 16,256 links, so this should fade in a longer one | 1.3 |
| The first touch of a peer's `Witness` in every frame, which looks like a cache miss, and is not about third shards | 1.1 |
| Comparing the commits | 0.4 |
| Applying them on every replica | 0.3 |
| Packing and unpacking | 0.2 |
| All else | 0.8 |

A frame still costs time and bytes for each shard that has moved since the link's last receipts. Under even traffic that is all of them, so the cost still grows with the shards, from a lower base.

## What was not built

**Differences from each link's last list.** They would take about one byte for a commit. But both ends of every link would keep a base of 8 bytes for each shard: 4 MB in a cluster of 64 shards, 270 MB at 256 and 17 GB at 1,024.

**One vector's changes between two event loops.** A loop would send each other loop the changes of one vector, with a version. A frame would name that version, and its receiver would take the vector as of that version, only when it takes the frame.
So the receiving loop must keep the versions that waiting frames name, and a frame that comes by another route needs today's list anyway.

By arithmetic, for 50,000 transfers a second on 64 shards and 15 loops:

- A pair of loops carries about 235 receipts a second, which are 4.3 ms apart.
- One shard's record of another changes about 75 times a second, and so up to 300 times among a loop's four leaders. A quarter to three quarters of the vector therefore changes between two receipts.
- That saves 70 to 180 of a list's 250 bytes, and part of the 0.2% for packing. Each receiving shard must still compare, log and apply its own commits.

It would pay where many leaders share a loop. At 256 shards a list has 1 KB, so measure that first.
