# Statements

A wallet's history is a chain that leads back from its newest event. So any dated question cost the whole history since that date, and events' times can step back.

## Where a period ends

A time falls where the books' clock first reached it. The books note each step back from a new height, and a binary search over event numbers does the rest.
Its pivots are the roundest numbers in binary, so the answer stays fixed as the history grows, even across a step that `d3b4137` did not note.
The notes are left out of the digest. Otherwise a replica that replays an old log would diverge from one with a later snapshot.

The price is that clocks which were a year ahead leave a year of empty periods. We considered ignoring such a jump, and logging each period that had been called complete.
The first lets a complete statement change. The second makes reads write, and still cannot tell a jump ahead from a fall to 1970. Neither was built.

## Finding the place in a wallet's chain

Only the last of these was built.

| option | why not |
|---|---|
| Markers in the books | Memory would grow with history |
| A balance in each event | It adds bytes to every event, old events have none, and it does not find the place |
| Summaries of each table, made in the background | A hash table's work for every event on every replica |
| Markers only in the leader's memory | Each failover would make the first read walk again |
| **Markers at one event in 128, picked by its number, in sorted files beside the archive** | |

No wallet needs a counter. A marker bears a hash of its event, so its files need no checksums and no place in the archive's head.
A walk notes the markers that it misses, which at first was all that old, restored and fetched history got. [A sweep](#a-sweep-for-history-without-markers) came later.

A split takes its sum at once, so its payer's balance is wrong at all legs but the last. That became the planted bug `marker-within-a-split`, which the oracle caught at seed 0. It caught `periods-trust-the-clock` at seed 12.

## Two histories, 100 times apart

`cargo run --release -p tollgate-client --example statements URL PAYMENTS` ran against one shard of one replica at `9081f29c`. Server and client shared two cores of a busy virtual machine, and the files were in the page cache.
Each cell has the medians of 200 reads at random times, in ms, from three alternate runs after restarts. The slowest single reads took up to 100 ms at either size.

| payments | the wallet's events | a past balance | 100 events, newest first | 100 events, oldest first |
|---|---|---|---|---|
| 50,000 | 24,863 | 0.4, 0.5, 0.4 | 0.5, 0.6, 0.5 | 0.9, 0.9, 0.7 |
| 5,000,000 | 2,498,442 | 1.8, 2.3, 2.4 | 2.3, 2.2, 2.8 | 2.5, 3.5, 4.1 |
| 50,000 | 1,008 | 0.5, 0.4, 0.4 | 0.6, 0.5, 0.6 | 0.7, 0.6, 0.7 |
| 5,000,000 | 99,862 | 2.5, 1.4, 1.8 | 3.1, 1.7, 2.1 | 3.6, 2.5, 3.1 |
| 5,000,000 | 4,900 | 2.6, 3.8, 1.1 | 3.1, 4.7, 1.3 | 3.9, 5.4, 1.5 |

Straight after the large load, the medians were 3.7 to 8.7 ms. The time does not follow the wallet's history, but it is about five times as long on the large shard.
We take that for the small archive's fitting in memory, and did not confirm it. A test holds the events that are read to under 800 at both of two sizes.

| | 50,000 payments | 5,000,000 |
|---|---|---|
| an export of 50 ms, three runs | 8,704 rows in 37 to 42 ms | 15,872 rows in 38 to 53 ms |
| the whole export, one run | 0.4 s | 22 s |
| the merchant's whole statement as CSV, one run | 0.3 s | 47 s |

With the markers deleted, the slowest first read took 6.2 s for the merchant and 0.2 s for the second wallet. The medians were then as before. Markers took 0.9% of the archive.

A whole statement ran at only 53,000 rows a second. Pages that went upward read each event more than twice, and the walk read a block anew for each event in it.
[Both are mended](#long-statements).

## The plain payment

These are instructions, counted as [for assets](assets.md#the-plain-payment). The difference is within the noise.

| build | leaders, whose archive in memory takes no markers | a follower, with markers |
|---|---|---|
| before `9081f29c` | 15,725, 15,727, 15,744 | 5,149, 5,151, 5,155 |
| `9081f29c` | 15,703, 15,707, 15,721 | 4,992, 5,162, 5,191 |

## A sweep for history without markers

Leaving old, restored and copied history to its first reader was wrong: that read's cost followed the history. On a restored shard of 5 million events it did not end within a gateway's 5 s.

| option | why not |
|---|---|
| Replay forward from the first event | Under a retention the first balances are not known |
| Put markers into backups and snapshot transfers | Two more formats, and nothing for a folder of `d3b4137` |
| Freeze each replica's books at its start | All of a server's shards would hold a second copy until their turn came |
| **Load the snapshot when its turn comes, and undo events back from there** | |

The names of the markers' files say how far the history is marked, so lost files are made again too. A restore sweeps before it ends. A server sweeps one archive at a time, half the time, from 10 s after its start.
A restart begins an unfinished sweep anew. Until it ends, a read still walks, and leaves markers as before.

| 5 million events, three runs in turns on two busy cores | `b86fd7a2` | with the sweep |
|---|---|---|
| the first past balance after a restore | a 503 after 5 s, each time | 4, 18 and 14 ms |
| then a statement of the first 438,000 rows | 38 s, 39 s, and an error | 0.9, 2.1 and 1.3 s |
| the restore | 4.7, 3.9 and 3.6 s | 4.6, 5.1 and 4.8 s |

With its markers deleted, a server had them all again 13 s after its start, for 1.2 s of CPU.

## Long statements

The two histories above were timed before these changes. Most of a statement's time went into waking threads, since a walk took 32 events at a time and a search for a time took one.

| the merchant's 2.5 million rows as CSV, under a load average of 50 to 100 | seconds | the server's CPU, s | the command's, s |
|---|---|---|---|
| before, on another day | 47 | | |
| Each event is read once, a block is kept, the archive's thread follows a chain for up to 0.5 ms, and a page has 1,024 events | 16.2 | 6.0 | 4.2 |
| Also one walk for a page, from a marker that is far enough ahead, and printing on a second thread | 8.5, 8.9, 12.4 | 2.1, 2.3, 2.3 | 2.4, 2.4, 2.4 |

The changes within a row were not timed apart. With a core each, the CPU time would allow about a million rows a second, which was not measured. Decoding and encoding an event take about 0.2 µs, so the server is at four times its roofline.
A wallet with one event in fifty costs the server 2.5 to 3.8 µs for each, newest first, where `b86fd7a2` took 8.4 to 11.6. Such a walk must read and verify a block of 3 KB for nearly every event.
A long page is given only while the budget for histories is nearly free, so as many readers fit as before.

A wallet's event stream that is over 8,192 events behind now uses the same seek, where it used to look at every event of the shard. A test bounds its pages, and it was not timed.
