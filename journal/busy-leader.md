# What a busy leader spends

## The problem

One shard should carry five times TigerBeetle's best, which is about 900,000 safe transfers a second. It did about 480,000, since its leader's thread spent over 2,000 ns on each, where the roofline is 210.
[The last attempt](blocks.md) had concluded that this thread waits for memory. **The aim is missed again**, at about 630,000.

## Where the time goes

[A driver](patches/archive-pump.patch) feeds one leader on one thread, with a real archive and no sockets. Callgrind counts its instructions, since these virtual machines have no counters.

- **A transfer took about 7,000 instructions**, in some forty functions of which none has a tenth. A core here runs at 2.9 GHz, so a million a second leaves 2,900 cycles for them, the kernel and every miss.
- With a thousand wallets and a few hundred transfers in flight, the driver was hardly quicker than with a million wallets. One binary took 650 ns on a quiet host and 1,400 on a busy one.
- A real leader took two to three times as long as the driver. Its writes to sockets were a fifth of that. We think that most of the rest is misses of the cache, at some thirty places of which none has more than 4%.
- **A busy leader kept a queue of committed transfers.** It admitted 512 calls or more in a turn, and applied one entry, of at most 512. Consensus applies more only once 1 MiB is waiting, which is about 25,000 transfers.
  We found that by reading, while we looked into an unrelated failure of the driver. With syncs of 50 turns in place of 2, the driver took 1.2 to 1.9 times as long.

## What each change gained alone

These are from the driver, with a million skewed wallets and syncs of eight turns. The builds before and after a row ran at once on one core, three times, and a cell has the ratios of their times.

| change | instructions for a safe transfer | time |
|---|---|---|
| The start, with assets, refunds and tokens in events, which had added 350 | 7,234 | |
| An entry in flight keeps a sender and a payee, and the rest behind a pointer. Answers are made in place | 6,923 | 0.99, 1.01, 0.98 |
| A wallet overlay holds only differences, and so never reads the books | 6,846 | 0.98, 0.96, 1.01 |
| A new dated key is ruled out without the archive's lock | 6,471 | 0.96, 1.01, 0.97 |
| Plain payments are encoded into room that is made once | 6,280 | 0.91, 1.05, 1.00 |
| Ops are made in the proposer's queue, and visits to wallets are inlined | 5,985 | 1.02, 0.97, 0.97 |
| All five | | 0.95, 0.91, 0.86 |
| All five, instant | 9,947 to 8,224 | 0.90, 0.90, 0.89 |
| All five, 16 shards and 80% instant | | 0.91, 0.92, 0.94 |
| All five, 64 shards and 100 calls a turn | | 0.97, 0.94, 0.97 |

No single row stands clear of the noise. A sixth of the instructions bought a tenth of the time.

Two changes need real sockets or real syncs, and **neither was measured properly alone**.

- **The write thread.** Its first form completed 523,000 and 577,000 a second, and the same build without it 528,000, in single runs. On a busy machine the kernel's share of the leader's samples fell from 17% to 10%.
- **A leader applies four slices of its own entries in a poll**, so no queue of committed transfers forms. Applying earlier terms' entries that quickly too made a replay's polls long, which a test caught.

## On real servers

[Performance](figures-before-the-disks-core.md#one-shard) has the rates of all changes together, and their method. In those runs the leader's thread took 1,625, 1,543 and 1,548 ns for a safe transfer, against 2,105, 2,214 and 2,440 before.
A follower's took 785 to 864, against 945 to 1,054. The later build also has all other work since `41a7352`, such as incremental snapshots.

In all three pairs, a lone transfer waited 0.04 to 0.16 ms longer than before. The write thread is not used at that rate, and we have not found the cause.

## What failed, and what was not built

- **That a smaller entry would be a large gain**, as the prototype of blocks had suggested. It was worth 1%.
- **Prefetching a third line of each wallet's table** took 1.08, 1.03 and 1.02 of the time, although long searches have 4% of a real leader's samples.
- **Shrinking the rings sooner** took 1.09, 1.01 and 0.99. **Not prefetching wallet overlays** took 1.07, 1.07 and 1.01.
- **A write thread that left the encrypting to the loop** came first, since it needs no lock on TLS. An entry was then still copied several times for each follower on the leader's thread, and `memmove` had 7.6% of it.
- **Huge pages, an allocator that never purges, and followers that sync on the log's thread** each had one run, before the queue was found. They completed 574,000, 602,000 and 551,000 a second, where the same build without them had 523,000 and 577,000.
  With its files in memory it had 677,000.
- **Remembering a wallet's slot** between admission and commit would save about 3% of the instructions, and neither wait for memory.
- **Indexing wallet overlays only when somebody asks** would save about an eighth, but only while nobody reads a balance. That is the benchmark, and no real traffic.
- **One watcher and one answer for a run of rows** was not built. What is left of the in-flight table and the answers is about an eighth of the instructions.

## What is left

Admitting is about two fifths of the instructions, the books and the archive a third, and answering a seventh. Reading, decrypting, queueing and decoding calls are a sixth of a real leader's time, and could leave its thread as the writes have.
An overloaded leader loses another 7%, since its clients' queues differ in length, and keys then arrive too late for the archive's quick check.

None of those gives the factor that is missing. Applying on a second core might, but admission reads the same wallets, so the two threads would have to take turns at them.
More shards are the way that works today.
