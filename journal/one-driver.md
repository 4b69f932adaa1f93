# One driver of effects

A host's poll gave an `Output`, whose comment said to drain it in the order of its fields. That order was wrong for `tails`, and neither of its two users followed it. So the simulator could pass a change that broke a server, just before a redesign of the loops.

| | the server | the simulator |
|---|---|---|
| first | moves, the cluster file, the version, the mark | the version, the mark, the cluster file, moves |
| then | stores and sends, or without a leader sends and stores | always sent and then stored |
| an answer that confirms the cluster file | waited for the save | left at once |
| saves of that file | one at a time, which later changes share | one for each change, side by side |
| a saved move | went to its own loop | went to every loop |
| a tail | was written, which can fail | was only counted |
| a loop without a leader | could sync by itself, and then began no further sync | never did |
| a crash | at any point | only between turns |

## Options

| option | verdict |
|---|---|
| Correct the simulator's copy | Not built. The two would part again at the redesign |
| The poll gives a list of effects in order | Not built. It would move every answer once more, and the server could no longer lend its answers to the socket thread by swapping a vector |
| A chain of typed stages that each user calls | Not built. Each user would still have to choose whether to store or send first, and what to hold back |
| The host carries out its own work through a trait | Chosen. `Host::ready` gives an opaque `Ready`, whose only use is `carry_out`. The calls are static |

Within the driver, each step gives a proof that only its module can make, and takes the proofs of those before it. `Output` is taken apart without `..`, so a new field needs a step. What waits for the cluster file moved from the server into the host.

The server's order is as it was. Its look at the books' size and at its mark now follows the closing of stopped replicas, where it came just before.
A turn with nothing to do takes 736 instructions through the driver, with effects that do nothing, and its bare poll takes 399. The old loop drained the same empty vectors, half of them twice for a leader, but could not be counted apart from its sockets. No whole server was timed.

## Running the order is not checking it

A turn of the simulator was atomic, so any order of its effects would have passed. Half of the nemesis's kills and power cuts now fall between two effects.
That alone would seldom hit the one turn that accepts a version. So `world/debts.rs` also notes what each replica puts out, before the host sees it, and checks each effect against that.

These mistakes were made in the driver by hand, around its types, and given 12 seeds each:

| mistake | seeds that failed | first rule |
|---|---|---|
| The version is accepted last (`--upgrades`) | 12 | order |
| The cluster file is followed last | 5 | order |
| The mark vouches last | 11 | order |
| Tails are saved after the batch (`--lost`) | 8 | order |
| Stopped replicas are closed first | 4 | seats |

Two more are planted: `answer-before-file-is-saved` and `move-is-not-saved`.

It still cannot see one loop's effects interleaved with another's, a loop that waits for its first slow sync, the socket thread's reading ahead, or the order of tokens and revocations. The server and the simulator also still hand input to the host by code of their own.

## What failed

- **The simulator hung** on a seed of `--upgrades`. Its operator gives a server turns, with time standing still, until a call has been seen, and a loop that synced by itself had none. That sync now passes to the log's thread.
- **The story `a_chain_that_names_its_fundings_is_told_to_try_again_as_a_whole` failed.** A shard refused the middle payment of a chain, and 15 ms later said that it had never heard of it, so the next was rejected. That is bug 470, which the story had escaped by its timing. It passes unchanged with that fix.
- **Seed 131 of `--upgrades` failed.** The oracle took a new server's folder for version 17 while upgrades began at 18. That had nothing to do with the order, and went with version 17.

No seed found a fault in the server's order, in the 5,300 of CI's lines, and the hunt caught all 117 planted bugs. Both ran on `9a4df0f7` with the driver on top.

## `collect` must follow each call

That comment in the leader had the same flaw. `Commons` now lends speculation only for reading, and for a few named changes that propose nothing. All else goes through `Commons::speculate`, which passes on the ops and the peers' updates.
Seeds 0 to 299 kept their digest, `67a90b8020bb082e`. In [the pump](shard-map.md#it-changed-nothing) a transfer and a read went from 11,727 to 11,742 instructions within a shard, and from 16,270 to 16,230 with 30% across shards.
