# Formats that last

## The problem

At `d3b4137` the types in memory were also the formats on disk, and postcard stores fields by position. Reading the code showed four hazards, and no test opened anything that another build had written.

- `Op::Move` held the whole cluster file, so one more setting made every logged move unreadable. That was only logged.
- The first page of the books had grown by three optional tails, and dropped whatever followed them.
- The digest hashed that page as the present code would write it, so a new field would have failed every old backup.
- A snapshot that could not be decoded counted as damage. All replicas hold the same bytes, so all would have discarded it.

## Samples came first

Builds of three commits wrote six samples, of about 270 KB together, before any format changed. Each has a record of what clients were told. Three things were not obvious.

- **A replica that cannot read its folder is filled by its peers, and then answers rightly.** So the test also fails on any `aside/` folder and on any logged error.
  With one field added to the old move's settings, both layouts' samples failed, on all three replicas of the moved shard.
- **A retention must not let a sample expire.** A horizon that has a date moves no faster than the monotonic clock, so 24 hours is safe. The sample that has really forgotten events ran with 7 s, and then with a century.
  All six passed with the processes' clocks ten years ahead, under `libfaketime`. That was run once, before the pages changed.
- The writer first waited for the forgetting with a stream from `start`, which ended once while the horizon was passing its first events. It now reads a wallet's history.

## A move

| form | 64 shards of 5 | 1,024 shards of 5 |
|---|---|---|
| all by position, as released | 2,750 bytes | 40,191 bytes |
| the cluster file's own text | 22,397 bytes, read in 630 µs | 341,117 bytes, 25 ms |
| **seats by position, and settings by name** | 3,327 bytes, 73 µs | 40,768 bytes, 846 µs |

The times are the best of 20, in a test build. The text would have left one format fewer to keep, but every replica reads a move on its event loop.
Removing a setting was the harder half: `init` writes every setting into the cluster file, which refuses unknown names. Hence `Settings::RETIRED`, for both.

## Types of their own

A second set of types with `From` in both directions would clone each key on the way out, and say every field three times. It was not built for the ledger.
Serde's `remote` derive gives each form a definition of its own, copies nothing, and fails to compile when the type in memory gains a field or a variant.
A form whose shape differs from memory, as an event's does, has explicit conversions.

A request's token has a reserved variant of ops and one of events, and no code yet. Each will wrap another variant, since a field on `Post` would change the bytes of plain transfers.

## Converting

The first plan was to rewrite snapshots at the first start. Converting in memory needs no steps to survive a crash, and leaves the log's tail and the doubt about the disk alone.

One write remains, because `d3b4137` must refuse the folder before it holds anything new. It would take a new snapshot for damage.

| where the new number could go | result |
|---|---|
| a new file | `d3b4137` would not look at it |
| the replica's `identity` | The log records that file's change time, so every replica would count as a copy |
| a new `server` file, renamed into place | The mark knows the log by that file's inode, so a crash just then would lose the mark |
| **`server`, in place** | It is one sector, and keeps its inode |

The write comes after the log has recorded what the mark holds against it. A kill between that write and its sync leaves a number that a power cut can take back.
Syncing the file at every start closed that gap, and failed the test that allows a start two syncs. So the file `raising-format` now says that a sync is owed. The three crash tests fail without it.

Treating every undecodable byte with a right checksum as a reason to stop was tried. Two existing tests demand that such a log frame, and such an archive head, be repaired from peers.
Neither holds a form of the ledger, and the folder's format number guards both, so they stay as they were. A release that changes either must raise that number.

## Behaviour

| step | the simulator's digest of all frames |
|---|---|
| the move's form | 23 of seeds 0 to 39 are the same. The traces of the other 17 all name a move or a joiner, whose bytes differ |
| [postings](postings.md) | the same for seeds 0 to 199 |
| forms of their own | the same for seeds 0 to 199 |
| sections and the digest's version | It cannot be the same, since pages and digests travel in frames. 600 seeds pass, and 200 with garbled frames |

## Cost

`cargo run --release -p tollgate-ledger --example cost WALLETS` ran five times each, alternately, on a machine that was busy with other work. These are the medians and ranges, in ns.

| | wallets | `d3b4137` | now |
|---|---|---|---|
| a payment | 1,000 | 548 (346 to 571) | 571 (366 to 588) |
| | 2 million | 778 (648 to 838) | 786 (700 to 808) |
| a wallet in a checkpoint | 1,000 | 98 (47 to 107) | 131 (77 to 183) |
| | 2 million | 16 (11 to 17) | 15 (9 to 17) |
| writing a wallet to a page | 1,000 | 272 (149 to 335) | 339 (192 to 426) |
| | 2 million | 77 (64 to 86) | 68 (48 to 69) |
| reading it back | 1,000 | 514 (310 to 613) | 558 (469 to 752) |
| | 2 million | 77 (71 to 79) | 76 (63 to 77) |

So sections add a fixed 30 to 70 µs, and up to 5 KB, to a snapshot or a checkpoint. The times cannot resolve a few percent, so callgrind counted the whole run with 1,000 wallets:
5,563 million instructions at `d3b4137`, 5,661 with postings and forms, and 5,486 once the encoder checked for room once for each number, and no longer for each byte.
Encoding is still about a third of those instructions, and a UUID is still written as sixteen separate bytes.

Real servers, with and without only these changes, used 73.3, 71.5, 75.2 and 71.0 µs of CPU for a transfer, against 76.4, 55.6, 74.6 and 73.5 before.
That was `dev --shards 4 --replicas 3 --machines 3` under `bench --mix brief --rate 20000`, alternately and on three cores, with no violation. The one low figure is unexplained.
