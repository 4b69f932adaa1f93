# Snapshots and checkpoints that follow the changes

**The problem.** A national wallet gives a server 62 million wallets, in eight shards. Such a server read 1,092 to 1,251 MiB after a power cut, which a disk of 125 MiB a second cannot do in 10 s.
In 130 s of 12,500 transfers a second it wrote 654 MiB of snapshots, although under a twentieth of its wallets had changed. Each checkpoint read all of them.

## The roofline of a start

| | for 62 million wallets |
|---|---|
| Their tables, at 32 bytes a slot and about five eighths full | 3.0 GiB |
| Touching 2.7 GiB in small pages, on four cores, in a C program that does nothing else | 0.54 to 0.88 s |
| The same with `MADV_POPULATE_WRITE` | 0.47 to 0.79 s, so it was not used |
| The same with huge pages | 0.04 to 0.08 s if the hypervisor still backs them, and otherwise 2.3 to 3.8 s. So they stay off |
| Reading 12.8 bytes a wallet at 125 MiB a second | 6.1 s |
| The log since the last snapshot, with its events | 330 to 490 MiB, or 2.7 to 3.9 s |

So both the snapshots and the log had to shrink. The log was long because a snapshot of 7.8 million wallets was too dear to take often.

## Where the changes come from

| option | verdict |
|---|---|
| A dirty bit for each page | A second of traffic touches nearly all 1,024 |
| A bit in each slot | The asset fills the padding, and finding the bits reads every wallet |
| Scan for wallets whose last event is new | It reads every wallet too, and misses openings and closings, which have no event |
| Take the wallets from the ops | Each new op could forget one, and a checkpoint would trust the ops that it is meant to check |
| **An undo log in the table's one way to write** | Chosen. It has the old value, which a checkpoint needs. A wallet whose last event is new has been noted already, so a merchant is noted once |

The log is given up at one note for sixteen wallets. So small or saturated shards save whole snapshots as before, and stop noting.

## The file

| option | verdict |
|---|---|
| A file for each increment | Every tool that copies, sets aside or deletes a snapshot would need to know the set, and a missing last file looks like a crash |
| Append, and drop a torn end | Damage to the last increment would look like a crash too |
| Rewrite a few pages with each increment | The same bytes, more evenly, but the front of the file must then be freed |
| **Append, sync, and then rewrite a head of one sector** | Chosen. Anything wrong before the end that the head names is damage |

[An earlier estimate](apply-cost.md#snapshots-and-checkpoints) rejected increments because a start would read more. It overlooked that cheap snapshots can be taken more often, which shortens the log by more than that.

## The checkpoint

Sums that are carried forward cannot see a flipped bit in a wallet that no op writes. So each checkpoint also reads about a million wallets afresh, or a sixteenth if that is more.
Shards of the first target are therefore read whole, as before. With 7.8 million wallets such a fault shows within eight checkpoints. That is the price of this change.

## Loading the leaders first

This was not built. A replica without books would have to vote, but after a power cut shards first compare their books with each other, so no shard would serve any sooner.
