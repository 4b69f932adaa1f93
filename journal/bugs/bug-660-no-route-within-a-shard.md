# Bug 660: two replicas with no route within their shard stopped every shard after a power cut

**Found by** a reading of the known issues (a model). It is what the fix of [bug 184](bug-184-one-broken-path-held-up-all-shards.md) had left.

**How it showed.** After a power cut, two replicas of one shard reached each other neither directly nor through a third. One reached only other shards' machines, or five stood in a chain. Every shard waited until the network was repaired.

**Cause.** The answers of a shard without a leader count only once every two of its replicas have met, and a report passed through at most one peer.

**Fix.** From version 20, a replica that needs a floor and has missed a peer for about 2 s floods a search among the replicas of its own shard and of one other (`replica/src/recovery/tunnels.rs`). Two more floods tell each end a route that works in its direction.
That *tunnel* carries reports, and copies of a log, because the longest may lie at its far end. It also carries the questions and answers of inquiries, whose argument rests on no route. It carries no vote, append or snapshot. The searches go round at most eight other shards.

**Why it is safe.** No rule for claims, floors or answers has changed. A report means the same by any route, and leaves after the same syncs.

- A process that is met through a tunnel is known by [hearsay](../recovery-argument.md#meeting-through-a-third-replica), as through a third replica. So the known process never goes back, however late a message is.
- A piece of a log names the processes at both ends, and is taken only between those that have met. So no entry comes from a predecessor after an answer. Copying acknowledges nothing, and commits nothing.
- A replica that has a leader takes nothing from a tunnel, and nothing from one counts as hearing its author directly. Leases, elections and vacancies go by direct paths as before.
- A clone at another address is not dialled back by another shard's replica. But tunnels are sought only under `strict`, where a clone has no mark and must claim its seat.
- A search is sent only once version 20 is active, and so once every server can read it.

**Cost.** One more message. While a machine is missing after a power cut, each of its peers floods a search twice a second in a small cluster, and every 4 s among 64 shards. The first search waits 5 s among 64 shards, and longer among more.

A replica of another shard now handles a shard's reports and entries, and could forge them. [Replicas believe each other](../../docs/security.md) in any case, but the relays between leaders had kept third shards out. Without them, a replica that reaches no peer has no route at all.

As in bug 184, the wait had also saved a commit by chance, if all of the payer's disks had gone back while the only disk with the credit was set aside. That commit is now lost as it is on a sound network.

**What failed.** At first a replica remembered only the latest search of each author. Two names then made each other look new, and a flood took every path. The fuzzer's limit on memory found that.
The first tunnels carried no inquiries. On real processes, two shards that shared the cut machine then waited for each other, since no replica of one reached all of the other's.

**What is left.** A replica that reaches nobody, or only shards that are not among the eight, is waited for like [a machine that has not come back](../no-fix.md#disks). So is one whose only route passes two other shards.
If the longest log lies behind a tunnel, and the others need a snapshot to follow it, that one shard waits.

**Tests.** The stories in `tunnels.rs`. Two older stories needed replicas that hear no report. One now runs at version 19, and the other also cuts the shard off from the others.
