# One owner for the leader

`Leader` had 35 fields, and eight files had an `impl Leader` that could reach them all. `exchange.rs` matched on 24 kinds of item.
What a leader knew of one other shard was in seven tables, in two crates. Speculation's list of effects was also the queue of the whole log.
Blocks of transfers, legs, holds and a server-wide read index would each have had to change all of that.

## What was chosen

- **A crate, `shard`,** with no dependency on `consensus`. It sees that through the four methods of `Log`.
- **Parts return values**: `Decision`, `Need`, `Question`, `Receipts` and ops. One queue of a general `Effect` enum was considered and not built. It hides the order of steps, on which the log and the links depend.
- **`Speculation` and `Peers` are lent to parts**, as the books are. This is short of parts that see nothing but the books. Without it, admission would return to the leader between each two questions, which is the doubling back that was to go.
- **One `Peer`** has a member for each protocol, and the items are grouped in the same way. Speculation asks it four questions through `OtherShards`.
- **`leader.rs` stays one file** of 1,130 lines. Splitting it by kind of event would again let several files reach every part.
- **Postings.** Wallet overlays, windows, notices and waiting lines loop over them. Code that takes only one says `let [posting] =`, so the compiler will list it when a transfer can have several.

| later work | where it starts |
|---|---|
| One read index for a server | `Log::read_index` and `Leader::handle_read_index` |
| Declines without a hub | `roll/`. Admission sees only `roll::Progress`, and `Peers::missing` and `is_absent` |
| Third shards' positions, once for a server | `peer/witness.rs`, and `Peers::take_sources` |
| Blocks | `Leader::submit` and `collect`. Windows and allowances are charged in `collect`, so a block must count its own use of them |
| Legs | `Routed` in `speculation/src/admit.rs`, and each `let [posting]` |

## Behaviour

The simulator prints a digest of every frame and its time. Each row compares plain seeds, as many with `--cancels --streams`, and a quarter as many with `--fuzz`.

| step | seeds | digests |
|---|---|---|
| The move into a crate | 225 | equal |
| Offers go on the link at once, and no longer through a queue that six places had to empty | 675 pass | not compared: a deliberate change, in a commit of its own |
| The reshaping | 1,350 | equal |
| Postings | 675 | equal |
| Items encoded by protocol | 1,350 pass | bytes differ; the counts of events are equal without `--fuzz` |

The reshaping first had equal counts of events and other digests, in 2 seeds of the 41 that were examined. The old code repeated a roll call on a link that it had just given up,
which sent nothing but used up a number. That was removed from the old code first, in a commit of its own. Counting events would not have shown it.

## Cost

[A small driver](patches/leader-pump.patch) sends skewed transfers, each with a read, through eight shards of one replica on one thread. These are instructions for a transfer, by cachegrind.

| build | 8 a ms, 30% crossing | 400 a ms, 30% | 400 a ms, 98% |
|---|---|---|---|
| `f44966e8`, before | 28,294 | 18,349 | 26,107 |
| `94a25e0f`, the crate | 28,328 | 18,365 | 26,130 |
| `4a3fd9ca`, after other work, such as postings in the books | 28,969 | 18,799 | 26,683 |
| `4d5d1244`, reshaped, with postings | 29,643 | 19,337 | 27,690 |
| Without the conversion to the old bytes, ops moved by `append`, the pacer's check inlined. This build also has the ledger's stored forms | 29,221 | 19,048 | 27,019 |

The guess that the parts would cost nothing was wrong: they cost 2 to 4%, and about 1% is left.
Of the 670 instructions won back in the last column, the conversion had about 380, draining ops 180, and the pacer's check 110.

Wall times on the busy machine were useless: seven alternate runs of the last column gave 8.3 to 14.9 µs before and 11.7 to 15.0 after.
Running both builds at once on one core gives them the same noise. In eight such pairs the ratio of user time was 0.99 to 1.02 (median 1.004) for the first column, and 1.00 to 1.03 (median 1.010) for the last.

On real servers the difference is lost in the noise. Eight shards of three on four shared cores, at 20,000/s under `compare/climb.py`, took 119, 107 and 104 µs of CPU for a transfer at `4a3fd9ca`,
and 119, 109 and 102 at `4d5d1244`. Neither was punctual there.

The code grew. Without tests, the leader and speculation went from 7,804 lines to 9,514, or from 6,003 to 7,256 without comments and blank lines.
Private state needs methods and signatures where a field was read before.

## A second pass

With refunds and holds, `leader.rs` had grown to 1,246 lines, and a third of them decided things. A transfer's way from submission to answer became the part `transfers`, which owns admission, the in-flight table, refunds and the retention.
Admin requests, holds and cuts now propose their own ops. The six parts that all of them need are lent as one struct, `Commons`. A view of borrowed fields would have cost ten stores for each call, and was not built.

Two hundred seeds with `--cancels` had equal digests. A safe transfer took 5,990 instructions before and 5,992 after, in the driver of [busy-leader](busy-leader.md).

## What is still ugly

- `shard/src/leader.rs` routes every event between a leader's parts, and has about 870 lines. `Speculation` is one struct whose methods are spread over four files.
- Some words still have two meanings. A *report* is a channel's in the ledger, and a rejoining peer's in consensus;
  *standing* is two types as well. A *flight* is a leader's from a slow machine, and also a request under way.
- The ledger's statuses and steps are spelt out again in the gateway's JSON and in the checker's history. That
  keeps those formats from changing by accident, and a new status must be added to all three.
- `reverted_dependents_total` also counts a held payment whose payee closed, which depends on no revert.
