# Rolling upgrades

## The problem

A greeting named one protocol, and a start raised its folder's format at once. So any release that changed a message stopped the whole cluster, and the only way back was a restore.

## One number

Protocol, folder and backup each had a number. They now follow from one version, so a developer cannot raise one and forget another. The price is a new folder format whenever any message changes.
Books that name no version have 17, so those of `d3b4137` need no op, and get every feature of this release with nothing to finalize.

## When a version becomes active

| option | result |
|---|---|
| One op on each shard | The first shard sends new receipts while another may still have an old leader. The planted bug `activate-shard-by-shard` is caught at seed 1 |
| Two ops: all shards accept, and then all activate | A commit needs only a majority, so a follower's folder can still admit the old program. `activate-before-every-seat` is caught at seed 6 |
| **Two ops, and between them every seat reports that its folder has the new format** | A machine that went back after the first check stops at the first op, and nothing is activated |
| Leaders tell each other on their links, and activate by themselves | It needs a new item on links, and leaders that know their followers' programs. It was not built |

So a dead machine blocks finalizing until it is replaced. Passing over it is the planted bug `finalize-without-silent-seat`, which is caught at seed 17.
The command keeps no state. It asks every replica, and one pure function says what to do next, so the simulator runs the very same decisions.

## What surprised us

- **The likeliest change of any release was the one that the plan did not cover.** Settings and statuses travelled by position, so one more setting or counter would have broken gossip and `status` in a mixed cluster. Both now travel by name.
  JSON was tried first. Its `PartialEq` implementations broke type inference in about twenty assertions of other crates. TOML takes 73 µs to read a cluster file, and statuses are made on the event loop. They use MessagePack.
- **A new cluster cannot take its version from each first leader**, since two binaries would then found shards at different versions. `init` writes it into the cluster file.
  A restore uses the same field, and the first leader logs it. That also mends a backup whose shards were cut at different stages, and no replica's restored books depend on its binary.
- **A program that is too new raised the folder's format as it started**, and so shut out the release that the cluster still ran. That was found while writing the documents, and it now refuses the folder.
- **Too new cannot be judged at a greeting.** A server with an empty disk does not know the active version, and would turn away all its peers. A replica judges it once its own books are up to date.
- **A rule that forbids more cannot begin with the activation.** A dependent debit that was acknowledged before it may be proposed seconds later, and the books would refuse it. `docs/formats.md` says so.
- Finalizing would have cut off forgotten native clients without warning. Each status now names the older ones that are connected. That costs one test of an empty map in each turn.
- With a token made a moment earlier, `finalize` called two healthy machines silent, because their followers had not heard of it. It now asks again after a second.

## The second binary

| option | against it |
|---|---|
| An earlier commit | The protocol is unreleased, and changes without a new number |
| A patch on the tree | It stops applying when a neighbouring line changes |
| `--cfg`, as for planted bugs | It rebuilds every dependency |
| **A cargo feature** | About fifteen guarded lines in the product's source |

The feature shares the build directory and has an output directory of its own. It built in 78 s on a busy machine, and the ten tests took 139 to 182 s on two cores.
Three of them make one change each come too early, and expect the old binary to stop, to hang up, or to outvote the new one. Without them, a successor that had silently stopped differing would pass.
