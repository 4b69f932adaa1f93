# A replica says why it is not serving

**Problem.** A replica that could not rejoin showed one word, `rejoining`, for eight different reasons. Some pass by themselves within two seconds, some need a peer
to come back, and one needs a decision that can lose money. The replica knew which, and told nobody.

Now it works out a `Trouble` from the state that it has anyway: a code, a reason and a remedy. Status, the dashboard and the log show the same words. We considered logging
each change of state where it happens. That scatters the wording over three crates, fills the log on every ordinary start, and gives status nothing. So the log looks once a
second instead, and writes a reason only if it has lasted from one look to the next.

## A new cluster that was started without `--found`

Its replicas waited for peers to fill them, which is right. But `--found` then answered "has run this cluster before; start it without --found", because a folder with a cluster file
counted as used. Each error sent the operator to the other.

| option | |
|---|---|
| Found a shard by itself when every replica is empty | That is also what a shard looks like when all its disks are lost, or a volume is not mounted. It would begin a second history without anyone having decided to |
| Tell the operator to delete the folders | It teaches people to delete data folders when a cluster will not start |
| **Judge each replica's folder by what is in it** | Chosen |

A folder may be founded if its replica has never joined, has never seen a term, and has never heard of a commit. That is no more than `--found` was always allowed to do to an empty folder.
An empty folder that lies beside used ones is left for its peers to fill.

Reading that code turned up something worse. `--found` took a leftover draft of the cluster file as proof that an earlier founding had been interrupted, and removed all the replicas' folders
to start again. But a *refused* founding left the same draft. So on a machine whose `cluster.toml` had been deleted, running `up --found` twice destroyed its data. We reproduced that on `a3ffacb`.
Founding now removes only a folder that it has read and found blank.

## An entry that cannot be decoded

A follower logged an error, skipped the entry and went on. Its peers might have applied it, so its books could be wrong, and it could later lead with them. It now stops just before the entry.

We kept the process running, silent, with its disk untouched. Exiting would have it restarted in a loop, each time voting until it reached the entry again, with nothing in status. Marking the disk as damaged, as for
books that have diverged, would be worse: the likeliest cause is an entry from a later release, and then every older replica would discard its data at once.

An op that decodes and breaks the books' rules is still skipped. Every replica reaches the same verdict on it from the same books, so they stay equal.

## What it taught

All three were decisions taken on a guess: that an empty folder beside a file has been used, that a draft means an interruption, that an unreadable entry does not matter. Where the cost of a wrong guess is
data, read the evidence itself, and stop if there is none. Our tests followed the documented steps, so no test ever made the second mistake that a person makes after the first.
