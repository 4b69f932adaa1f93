# The consensus library, and how much of it we use

**Problem.** Each shard needs a replicated log that a simulator can drive from a seed, and that is
cheap at 320 replicas on 160 cores, where packets, syncs and wake-ups cost more than any arithmetic.

The crate [has since been removed](without-the-raft-crate.md).

## The choice

Measured beforehand, as CPU for one entry on five replicas:

| library | CPU | verdict |
|---|---|---|
| TiKV's `raft` 0.7.0 | 3-4 µs | **chosen**: no I/O of its own, an entry's position is known when proposed, long in production |
| `openraft` 0.10 | about 90 µs | runs its own async tasks, so hard to simulate |
| `omnipaxos` 0.2 | 1.5 µs | synchronous storage, no ReadIndex |

Against it: no release since 2023, and it brings protobuf 2 and fxhash, each with an advisory.
Messages and records are our own types, so its parser never sees outside bytes. Its `batch_append`
stays off: measured beforehand, with it on 10 of 1,000 seeds committed different entries at one index.

## Where the line is

`raft` counts votes, matches logs and decides what is committed. We use its `Raft` directly, in
`node.rs`, and not `RawNode`. Reading its source gave these reasons to do the rest ourselves:

| `raft` would | we do |
|---|---|
| count ticks, with timeouts from a global generator | deadlines, seeded from the incarnation. It is never ticked, so a paused process has no ticks to make up |
| send each entry to every follower at once | feed the quickest few, and the rest in batches. Our `Storage` tells it that entries are "temporarily unavailable", so it sends none |
| send heartbeats regardless of appends, and a further round for each read | a heartbeat is an empty append, sent only after silence; every append carries a number that confirms reads |
| hold a follower in a snapshot state until told how it went | keep offering the log's oldest position, until the follower has fetched a snapshot that reaches it |
| hold all of a follower's messages until its sync | hold only promises, so that a slow disk does not look like a dead replica |
| panic on many impossible messages | check them first. A test feeds it over 50,000 mangled ones |

That is more of our own code than "a wrapper" suggests, and the ReadIndex is part of it. The seeded
test in `crates/consensus/tests/shard` is what it rests on; see [rejoining](rejoining.md).

## Eager and lazy followers

Five replicas, one round a millisecond, 256-byte entries, batches every 20 ms. CPU is for all five
replicas, with no encoding or I/O, from one run on a shared machine. Commit times are simulated,
with a 2.2 ms round trip and 1% of packets lost.

| followers fed at once | packets a round | syncs a round | CPU a round | commit p50 / p99 / p99.9 |
|---|---|---|---|---|
| 4 | 8.0 | 5.0 | 5.8 µs | 2.5 / 2.75 / 2.75 ms |
| 2, others only by batch | | | | 2.75 / 13.5 / 20.25 ms |
| **2, and a late one is replaced at once** | 4.2 | 3.1 | 3.9 µs | 2.75 / 5.75 / 6.0 ms |

"Late" is the follower's smoothed latency plus four deviations, and at least 2 ms. Half the packets
cost 3 ms of tail under heavy loss. The number of eager followers is a setting, whose default has
since become three.

## Elections

From a leader's failure to its successor's first commit, in 1,000 simulated failovers each, with
50 ms heartbeats and a 250 ms timeout (the default has since become 300):

| | round trip | median / p99 / worst | split votes |
|---|---|---|---|
| random timeouts, 250-375 ms | 2 ms | 276 / 365 / 379 ms | 0 |
| **turns by seat, and yielding to a better claim** | 2 ms | 258 / 269 / 274 ms | 0 |
| the same, told that the connection was reset | 2 ms | 16 / 27 / 29 ms | 0 |
| random timeouts | 30 ms | 394 / 759 / 1,347 ms | 47 |
| **turns by seat** | 30 ms | 366 / 418 / 424 ms | 0 |

Across zones, the trial ballot, the vote and the first commit take 90 ms by themselves, so a silent
leader can cost a little over 400 ms there.

## What broke

The seeded test's first run failed 11 of 300 seeds with two leaders in one term. A shard of a *single*
seat wins without sending anything, so nothing made it wait for its vote to be synced, and after a
crash it led the same term again. Tickets are named by term, so that could have mattered. It now leads
only once its term is on disk.

The first long run broke no rule of safety, but in one seed a follower never caught up, and two of the
five batches bogged down in gigabytes of messages and were abandoned. A trace of that seed showed two
faults of ours, both invisible on a network that keeps order:

- One append out of order wastes all that follow it, and the leader then resent its whole window of 256.
  A follower received 175,985 messages to catch up on 1,000 entries. The window now starts at 8, grows with each
  answer and halves with each refusal, and the same test needs under 5,000.
- Any late message from a dead process won its seat back, which reset the feed, laid a new floor and drew a
  report for every append in flight. Now only a report changes who holds a seat, and misaddressed appends get
  one answer between them.

Afterwards, over 24,000 seeds, a run sent a median of 10,000 messages and at most 109,000. The failing seed had sent 4 million.
