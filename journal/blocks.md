# Blocks of calls, and rings for what is in flight

## The problem

A leader spent about 2,500 ns on a transfer, and the aim was 1,000,000 a second on one shard. A program with fixed records of 48 bytes, real AES and real sockets, and none of the ledger's rules, takes 210.
A prototype that moved packed blocks on a second path had reached about 1,000,000. It knew only safe, local payments with UUIDs, and gave no transfer an answer of its own.

**The aim is missed.** One shard of five replicas now completes about 500,000 a second.

## What the machine is like

These are ns for a load that depends on the last, on the busy virtual machine that all local figures come from.

| memory in use | 256 KiB | 512 KiB | 1 MiB | 2 MiB | 32 MiB |
|---|---|---|---|---|---|
| small pages | 6 | 7 | 18 | 168 | 260 |
| huge pages | 5 | 7 | 163 | 177 | 188 |

So the third level of the cache is no help, and a line that is read in turn costs only 1 to 8 ns. A transfer writes over a kilobyte on its way, and thousands are in flight.
Nothing that was touched at its admission is still cached at its commit. Every visit must therefore be in turn, or prefetched.

## Method

A real leader at a fixed rate told nothing. At 200,000/s six builds all took between 3,700 and 4,850 ns, since time that is saved becomes smaller turns.

[A driver](patches/block-pump.patch) therefore feeds frames to a host on one thread, with no sockets and no archive. It has a million skewed wallets, and checks that every transfer completes.
One build's time varied from 480 to 1,130 ns with the neighbours. So the two builds of a row ran at once on one core, three times, and a cell has the ratios of their times.
Sharing a core also shares its cache, which favours a change that saves misses.

## What each change gained alone

| change | instructions for a safe transfer | time, one shard | time, 16 shards and 80% instant |
|---|---|---|---|
| The in-flight table and the wallet overlays in a ring of slots, indexed by `hashbrown` | 8,493 to 8,206 | 0.87, 0.91, 0.95 | |
| Calls travel as blocks, with one check of the token | 8,206 to 7,651 | 1.01, 1.00, 1.02 | |
| Frames of plain payments are read and written a word at a time | 6,915 to 6,254 | 0.98, 1.00, 0.97 | |
| An index that can be prefetched, and commits that need no search. Lots in a ring too | 6,254 to 6,095 | 0.78, 0.75, 0.93 | 0.88, 0.86, 0.84 |
| Ops and answers made in place, and no division for a wallet's shard | 6,092 to 5,819 | 0.98, 0.95, 0.99 | |
| Live offers in a queue, and link frames sized beforehand | | | 0.98, 0.99, 0.99 |
| All of these, with the work on the books and the holds that came between | 8,493 to 5,557 | 0.59, 0.61, 0.63 | 0.81, 0.73, 0.81 |

The driver has no tokens and no connections, which is where the second row should gain. That part was not measured alone.

## Wrong guesses, and what was not built

- **That a small index stays in the cache.** The first ring had four bytes of index for an entry, and its hottest instruction was the load of those. The ring itself flushes them.
- **That blocks are the gain.** They saved a fifteenth of the instructions, and none of the driver's time. We think that the prototype was quick because it kept less: no watcher, no list of credits, no op and no answer for each transfer.
- **That fewer instructions are quicker.** Whole-program optimisation with six times the inlining saved 9% of them, and took 1.04, 0.98 and 1.04 of the time.
- **That prefetching between ops would hide the wait.** Two ops at a time, six ahead, took 1.07, 1.04 and 1.04 of the time of groups of 64.
- **A new frame for a block** was not built. It would save 6 of about 45 bytes. A run of ordinary frames can be cut wherever a client's turn ends, so the limits on floods needed no change.
- **Turns of 2,048 calls, and not 512,** cost one shard 5 to 14% in three pairs of runs. With 64 shards they gave the only run at 1,000,000/s that refused nothing, but its host was also the quietest.
  A limit that grows with a loop's replicas is worth trying.

## On real servers

These had TLS, real syncs and a million wallets, on 32 cores that ran nothing else. Runs lasted 3 or 4 s, so a queue of 200 ms takes 5 to 7% off what counts as completed.
On one shard of five replicas, the builds before and after took turns. The later one also has the cheaper books and archive of [apply-cost](apply-cost.md).

| | `b2c68e3` | `3c0a51c` |
|---|---|---|
| thousands of safe transfers completed a second, of 650 offered | 327, 270, 337 | 488, 456, 500 |
| instant ones, of 600 offered | 275, 244, 243 | 428, 394, 395 |
| the median wait of a safe transfer at 1,000/s, ms | 1.1, 1.0, 0.9 | 1.0, 1.1, 0.9 |

The other runs had no earlier build beside them.

| | build | offered | completed a second | p99, ms |
|---|---|---|---|---|
| one shard of five, safe | `03b1a45` | 750,000 | 471,000, 508,000, 481,000 | 291 to 313 |
| instant, one run | `73a0b96` | 600,000 | 353,000 | 332 |
| instant from one payer, one run | `73a0b96` | 300,000 | 299,000, and nothing refused | 31 |
| 64 shards on five servers, `brief`, one run | `03b1a45` | 1,000,000 | 884,000, and 4% refused | 313 to 541 by tier |
| the same with four loops, one run | `03b1a45` | 1,000,000 | 957,000, and 0.5% refused | 279 to 412 |

## What is left

One shard's limit is its leader's thread, at about 1,850 ns, while each follower's is 40% busy. The profile is flat: the wallets take about 27%, the kernel 15%, the wallet overlays 10%,
and the archive, the in-flight table and plain copies about 7% each. Two of the wallets' visits wait for the page tables, and a process with one replica has no huge pages.

No trimming that we found halves that. It would take a second thread for a leader, such as one for its sockets and one that applies, or a transfer that keeps far less while it is in flight.
