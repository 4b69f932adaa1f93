# A server has one memory budget

**The problem.** Every limit was written for a replica with a process of its own, and a shared server multiplies it by 64 or 256. A leader could hold
285 MiB of requests and 200,000 transfers, a log-only replica 256 MiB of log, and any replica 16 to 48 MiB of it. With nothing wrong at all, a server with
the target's 40 million wallets used 4.9 GiB, where the target is 4. A wiped server also fetched all its 64 snapshots at once.

## The figures

Three servers on one machine each held all 64 shards, with 40 million wallets and 50,000 transfers a second of the `brief` mix. Their data was on a RAM disk,
which is not counted. Each figure is the peak resident memory of the largest server in one run. Other work kept the 32 cores at a load of 25 to 80,
so these runs say nothing about punctuality.

| MiB | before | after |
|---|--:|--:|
| opening and funding the wallets | 4,782 | 3,363 |
| then two or three minutes of load | 4,980 | 3,466 |
| a server is wiped: its donors | 5,213 | 3,218 |
| that server, once it has every shard | 2,865, after about 25 s | 2,706, after about 25 s |
| a server returns after 100 s, and copies all 64 shards | not measured | 3,520 |
| six clients flood every shard with four kinds of read | not measured | 3,602 |
| a million transfers a second are offered for 20 s | not measured | 3,823 |

The last two rows are readings ten seconds apart, on the server that had just caught up. The others peaked at 3,487 at most.
No real run had a shard that depended on a log-only replica. Only the tests in `host/tests/servers.rs` count that case.

**The allocator.** A server that starts with a short log takes about 2,460 MiB, which is 64 bytes a wallet. A wallet's slot is 32 bytes in a table that is
about three fifths full, and the rest is mostly rounding to `mimalloc`'s size classes. Making it return free pages at once (`MIMALLOC_PURGE_DELAY=0`) saved
107 MiB of 3,273 after a start with a long log, so we left it as it is. About 250 MiB that a flood of payments had taken was still resident half a minute later.

## Pools

| option | why not, or why |
|---|---|
| Divide each limit by the number of replicas | With 64 replicas no leader could admit the largest bulk read, and the merchant's shard would get no more than an idle one |
| Counters that all replicas share, as the archives do | Every permit and every entry would touch them, and a replica that panics could leave them wrong |
| One table of budgets for the server, with each token's account across shards | The fairest, but a guaranteed share for each shard needs a second table beside it |
| **The host gives each replica an allowance before its turn, and reads its usage after** | Chosen. Replicas share nothing, a run repeats, and dropping a replica returns all that it had |

An allowance is the replica's even share of half the pool, and whatever is free of the other half. That is the dynamic threshold that the
[budgets of requests](budgets.md) already use. It only lowers limits that exist, so there is no new way to refuse or to wait, and a replica that is alone gets no allowance at all.

- **Requests.** All classes shrink in one proportion, and so do the transfers under way and the feed's notices. So no class can crowd out another, as before. Uncommitted ops are bounded by those transfers, and by the windows.
- **The log.** What a replica keeps for slow followers must fit its share, since nothing could take it back. It borrows for entries that it cannot apply yet, and while its shard has a joiner, whose copy is useless once the log has passed it.
  A log-only replica that is neither copying nor needed borrows nothing, because skipping again costs it nothing. The log's ring buffer was 3 MiB a replica whatever it held, and now follows the share.
- **Frozen books** cost only the wallets that change meanwhile, so we bound how long they live and not their bytes. Eight replicas at most have books frozen for a snapshot. None keeps them while its shard depends on a
  log-only replica, since they could not be saved until that ends.
- **Books** are not limited. A follower cannot refuse a wallet, and a leader that refused by its own machine's memory would protect the wrong machine. The server warns, and `wallets_max` is the hard limit.

The price is a shorter log. At the target a share of 3 MiB is about a minute of an ordinary shard's log, by our estimate, and several seconds of the merchant's. A server that is away for longer copies snapshots.
The archives also have 512 MiB where they had 1 GiB, which halves their batches and their key filters.

## Copies

A server fetches four snapshots at a time, from one queue in which needed copies come first. A copy is needed if its shard has no leader, or if commits have run ahead of the complete index for an election timeout.
A needed copy takes the turn of one that is not, which loses only the pages that it had, since events are kept. A donor has no queue. It says no beyond four loans,
and counts the needed ones apart. Joiners use the same code, and are never needed.

A turn must not be spent on a donor that is dead, since the usual reason why a copy becomes needed is that a peer has just died. So a waiting replica asks all its peers every 100 ms whether they could lend,
and is in the queue only while one says so.

## The cluster file

Each replica gossips for itself, and each that found another server behind sent it the whole file. The server now drops a file that it has sent to the same server within 200 ms.
The digests still flow, so a file that is lost is asked for again. In a test with 64 shards on five servers, one change sent 256 files without that filter, and sends at most 40 with it.

We moved one seat five times among 256 shards on five idle servers, with heartbeats slowed to one a second, and took off what the same time cost without a move.
*After* also includes the changes that came with `expand`: only the later epoch sends its file, a leader tells one neighbour on each machine, and a change to other servers' shards is saved in the background.

| one move, all five servers, median | before | after |
|---|--:|--:|
| CPU | 0.8 s | 0.1 to 0.2 s, which is within the noise |
| bytes sent | 5 MiB | 0.25 MiB |

A server still waits for two syncs when a seat moves in one of its own shards. None of those five moves made a turn of 25 ms on the server whose log we read, so we left that.

## Wrong guesses

- **That one answer from a donor was enough.** The first version asked once and then queued. A test cut off the donor of a waiting replica, which then spent its turn on a timeout of a second. With 64 shards that would have been 16 s.
- **That the allocator kept the old books.** A server that returned far behind peaked at 4,896 MiB, and then fell by 1,300 at once. Without load it peaked below 2,900, whatever the allocator's settings.
  We then found that a checkpoint's sum holds the books that it was cut from, and is slow on a busy server, so an installed snapshot did not free the old books. An install now drops those sums.
  Two later runs peaked at 3,067 and 3,520, though the machine was less busy then, so the cause is likely and not proven.

## What is left

- The log that a start reads back is not bounded by the pool. With it a start took up to 800 MiB more here.
- A backup keeps the books of every leader frozen for as long as it reads them.
- A complete replica must keep what a log-only peer has taken. So its log is bounded by that peer's pool, and not by its own.
- A token's half of a budget is counted at each leader, and not across the server.
