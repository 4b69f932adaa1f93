# Each danger, and its guard

Read this after [the architecture](../docs/architecture.md), and before you remove a mechanism. Most rows began as a bug, or as a way in which a review broke an earlier design.

| danger | guard | where |
|---|---|---|
| A leader proposes nonsense | The books check each op, and skip one that breaks a rule | `ledger/src/books.rs` |
| A receipt is delivered twice, or altered | Sequence numbers and a running hash | `ledger/src/channel.rs` |
| Money that comes back is mistaken for a credit | A report counts only once the returns under it have committed | `ledger/src/books.rs` |
| A deposed leader keeps offering | Links are fenced by term, also in the books | `shard/src/peer/link.rs` |
| A deposed leader keeps answering | Whatever could still change is told only after a read index | `shard/src/read_index.rs` |
| A deposed leader keeps acknowledging | Nothing goes instant after its lease, and a reset or refused connection frees no follower to elect another | `speculation/src/admit.rs`, `consensus/src/election.rs` |
| A leader loses many of its messages | Followers count the heartbeats that they miss. A leader whose majority misses a quarter of them gives up its lease, and is replaced | `consensus/src/loss.rs` |
| Disks are slow, or a leader commits nothing | No election timer runs while a vote is being synced. A stalled leader gives up its lease, and quicker followers replace it | `consensus/src/election.rs`, `leadership.rs` |
| The longest log is on a replica that cannot lead | The others copy it | `consensus/src/log_fetch.rs` |
| A shard depends on a log-only replica for long, so that nobody may trim the log | Its oldest entries leave memory, and are read back from the disk | `consensus/src/evicted.rs` |
| A new leader knows too low a complete index, or its log begins too late for it to offer a skip | It asks its peers for the index, and copies the earlier entries | `consensus/src/backfill.rs` |
| A replica returns with an old disk | Every start is recovering until it has caught up | `consensus/src/consensus/recovery/rejoin.rs`, [disks.md](../docs/disks.md) |
| A machine does not return from a power cut | Its seats are vacated, and its shards still ask the others and reconcile | `consensus/src/consensus/recovery/vacancy.rs` |
| A volume goes back without a trace | No disk is trusted on silence alone, unless a mark outside the volume vouches for it | `storage/src/mark.rs` |
| A wrongly trusted disk gives a shard two histories | Entries bear their leader's random nonce, and replicas remember who led each stretch of the log | `consensus/src/lineage.rs` |
| A reader's cursor is from a history that its shard has lost | It names its event's term and leader, which the shard finds through the events that begin terms | `ledger/src/terms.rs` |
| A replica discards its log to catch up sooner | It skips only what a majority holds in full | `consensus/src/consensus/log_only.rs` |
| A sync ends after its replica has been restarted | A replica starts again only once the disk has finished all that its last start asked for | `host/src/host.rs` |
| Another loop syncs a replica's writes before the end of its old log is saved | A host hands in no writes in a poll that has such a tail to save | `host/src/host.rs` |
| A pause falls between two replicas' turns | The clock is read anew for each replica | `host/src/member.rs` |
| A machine is suspended | Leases and timeouts go by a clock that counts suspended time | `wire/src/clock.rs` |
| A host has too few cores for a process for each replica | A process that has been kept waiting for 50 ms passes on no search for a route for up to a second | `server/src/overload.rs` |
| One replica floods a connection between servers | The replicas take turns on it, and only the flooder's messages are dropped | `server/src/net/backlog.rs` |
| Two processes hold one seat | Holders are ordered, and every message names the latest. A caller is dialled back | `consensus/src/roster.rs`, `server/src/net/callback.rs` |
| A move leaves a shard short for long, or two short | The new replica copies first, and the leader moves the seat only when all the others have caught up | `replica/src/joiner.rs`, `moves.rs` |
| A moved replica stops as the only one to know of its move | No replica applies the move of its own seat. It stays in consensus until a peer tells it | `replica/src/replica/apply.rs` |
| The power fails when a move is in the logs, and in no cluster file | A replica goes by a move that it has applied only once its server has saved the file | `replica/src/replica/apply.rs`, `server/src/saved_cluster.rs` |
| Two shards each miss all of the other's moves | A shard keeps a majority of the seats that another shard is known to have heard of, or one if the others die | `replica/src/moves.rs` |
| An old or edited cluster file is handed out | Only a shard's log moves its seats, and copies are merged fact by fact | `replica/src/moves.rs`, `wire/src/cluster/merge.rs` |
| A frame from a lost history arrives after the witness has answered | Each inquiry raises a fence, which later frames must name | `shard/src/peer/link.rs` |
| Money is passed on, and both earlier shards go back | Receipts bring along the commits of third shards, which are logged no later than the credit | `shard/src/peer/sources.rs` |
| A disk is exchanged after it has answered | After a reboot, a leader serves only once its receipts fit those of every other shard | `replica/src/recovery/witnesses.rs`, `replica/src/recovery/accounts.rs` |
| All who know better are away | Witnesses are asked what they saw committed | `replica/src/recovery/witnesses.rs` |
| Two healthy leaders cannot reach each other | Their link is relayed by other replicas of their shards | `replica/src/routing` |
| A spend outruns its funding | No rejection for lack of funds without the word of every other shard | `shard/src/roll/` |
| Its funding's offer is still gathering | The client hurries the offer if it made both payments. Otherwise a roll call brings it along, or a query if the spend names its funding | `client/src/payees.rs`, `shard/src/peer/pacer.rs` |
| Its funding is slow, or that shard is away | A wait that runs out ends in `funds_pending`. A named funding is ruled out only after a read index | `shard/src/admission/waiter.rs`, `shard/src/peer/queries.rs` |
| Its funding's shard has only just come back | A new leader says `debited` only once the payee's shard has answered it, or has failed to for half a second | `shard/src/peer/channel.rs` |
| A later payment takes its money | A wallet's payments wait in a line, and each reserves its amount out of final funds | `shard/src/admission/line.rs` |
| Requests for a dead shard fill a gateway | A circuit breaker fails them at once, and a full gateway evicts its least useful connections | `client/src/router/breaker.rs`, `gateway/src/connections.rs` |
| HTTP/2 lets one connection open, abandon or leave unread many requests | Streams take places that all connections share, and a connection that resets rapidly or reads nothing is closed | `gateway/src/http2.rs` |
| Clients offer more than a server can carry | It reads on, queues each shard's calls apart, and refuses those that would wait too long | `server/src/net/call_queues.rs`, `congestion.rs` |
| One shard's backlog fills a client's connection to a shared server | Calls wait with their own streams, which take turns | `client/src/connection.rs` |
| A paused process holds up a client's dials to its machine | Streams that wait for the first dial soon probe their own ports | `client/src/pool.rs` |
| A reader stalls a leader, or crowds out payments | Budgets of bytes for each class of request, and of work for each turn, shared among tokens | `shard/src/budgets.rs`, `shard/src/scheduler.rs` |
| A read of old events waits for the disk | The archive's threads read it, one turn's worth at a time | `shard/src/reads/disk.rs` |
| The limits of a server's replicas add up to more than it has | Pools with a guaranteed share for each, and a few snapshots at a time | `host/src/budget.rs` |
| Chosen wallet numbers make a page too large to send | The shard's secret keys the hash that picks a page | `ledger/src/wallets.rs` |
| A forgotten ID is sent again | Nothing is forgotten before the horizon bars its ID | `ledger/src/horizon.rs` |
| One machine's clock is wrong | A leader goes by the median of its shard's clocks | `replica/src/clocks.rs` |
| An archive holds events that its shard has lost | The books compare each new event with it, and cut it back | `ledger/src/books.rs`, `storage/src/archive/cut.rs` |
| A patch is late, repeated or lost | It is only a copy, merged by its place in the stream | `wire/src/spare.rs`, `wire/src/trunk.rs` |
| Replicas drift apart | They compare a digest at every checkpoint | `replica/src/checkpoints.rs` |
| Pending value outlives its debit | A checkpoint holds each lot against its source's own list of debits | `shard/src/cuts.rs`, `client/src/backing.rs` |
| Money is lost all the same | The audit sums real balances and real receipts | `ledger/src/cut.rs` |

## The words of the code

| word | meaning |
|---|---|
| echo, ping | One loop's answer about all its replicas, and another's question for it |
| event, archive | What the books have decided, in order, and the store that keeps it on disk |
| feed | A shard's events and uncommitted notices, as a client reads them |
| file check | A server's question to other machines for their cluster files, when it has heard none for 2 s. It holds their messages meanwhile |
| generation, disk epoch | Counts a seat's moves; counts the disks that have taken it between two moves. The higher fences out the lower |
| hint | A gateway's word on which gateway is beside a shard's leader |
| horizon | With a retention, the time before which IDs are refused, and so may be forgotten |
| hub, poll | The leader that makes the roll calls of the whole cluster, and one round of its questions to all the others |
| hurry | To let what is gathering leave at once. A client hurries an offer whose money it is spending |
| inquiry | The question to every witness that a shard must have answered at its first start, and after a reboot of most of its replicas |
| joiner | A seat's next holder, while it copies the shard and has no place in consensus |
| log-only, skip | A replica that is far behind *skips* to a recent entry, and is *log-only* until it has copied the history: it counts toward commits, and applies nothing |
| mark | A server's note of its log's last synced frame, in the machine's memory. It *vouches for* a disk that still has that frame |
| reconciliation | The comparison of a shard's books with those of every other, before its first leader after such a reboot serves |
| roll call | Every other leader's word that no money it has acknowledged is still on its way to a wallet. A rejection for lack of funds waits for one |
| round | The entries that a leader proposes together, and their commit |
| route, relay | The replicas that carry a link when its two leaders cannot reach each other, and one of those replicas |
| seal | A shard's proof that it has moved a seat, for a replica that was away. Every shard's books hold the key to check it |
| seat | A replica's place in its shard. A replica moves by giving its seat to another machine |
| server, host | A process that runs replicas, and the state machine inside it that holds them |
| snapshot transfer | Books that a replica keeps frozen for a peer that is catching up, and sends in pieces |
| spare, patch | A busy client's second connection to a server, and a copy of a few bytes of the first that travels on it |
| trunk, branch | A busy client's connection that all the loops of a server share, for patches, and a main connection that has joined it |
| strain | How much longer a leader's slow rounds take than its quick ones. Leader balancing moves a leader off a machine with too much |
| stream | A client's line to one replica. All its streams to one server share a connection |
| vacancy | A seat whose machine was [declared lost](../docs/lost-machines.md). It counts as an empty disk until a disk claims it |
| window | The most receipts in one channel that may be unreported |
| witness | Another shard, whose books record how far this one had committed. It is asked before a disk is trusted, and waited for if no majority has marks |
| write chunk | The most that background work hands the disk before it syncs and rests. Archives that take over about 300,000 events a second sync after every sixteenth |

## Inside a server

A loop reads all that has arrived, and its host gives a turn to each replica that has input or a timer due. It looks at no other replica, and
sleeps when none is ready. What the replicas put out is gathered into one write for each connection. After 300 µs of turns the loop writes and reads again,
even if more replicas are ready. A loop of eight replicas or more that clients have kept behind for 10 ms goes on for 2 ms instead, and takes four times as many calls at a time.

A loop with at most four replicas, whose clients keep it flat out, has another thread encrypt and write for it (`server/src/net/write_thread.rs`). That needs four cores.

Servers with the same number of loops divide the shards alike, so a shard's replicas meet on one connection between two loops. If the numbers differ, a loop
shares shards with a few loops of the other server.

Links and echoes go between any two loops. The sender hands such a message to the loop of its own server that has the receiver's shard, and whose connection is busy with appends anyway.
The receiver takes it only if it would take it from the sender's own connection, which stays open (`server/src/net/parcels.rs`).

The loops have three things in common (`host/src/shared.rs`):

- **The log.** All their writes wait in one queue, and one sync commits them. The next begins as soon as that has ended.
- **The memory budget**, and the queue of replicas that wait to copy a snapshot.
- **The data folder's cluster file and mark.** Each loop goes by its own copy of the file, and the copies are merged.

All else between two loops travels as a *note*, in order and without a socket: a message between their replicas, a change to the cluster file, or the news that a replica has stopped.

Every seat has its own port in both layouts, which is bound exactly while its replica runs. Any port of a loop reaches all that loop's
replicas, and the loop says which it is when it connects. So the cluster file need not say which layout a machine has, or how many loops, and a refused
connection still proves that one particular replica has stopped.

Whatever reads all of a replica's wallets runs on other threads: loading it and replaying its log, saving a snapshot, and adding up a checkpoint.
Background threads give way to the loops and to the log's thread (`storage/src/priority.rs`). On a large machine they also [keep to other cores](../docs/settings.md#a-servers-event-loops).
The last two usually need only the wallets that have changed, which the books note in an undo log (`ledger/src/journal.rs`).
A snapshot adds those to the file of the one before, and that file is written anew once it has grown by a quarter. A checkpoint carries the last one's sums forward, and reads a part of the other wallets afresh.

## What saves packets and CPU

While a loop is busy, its followers apply entries in its idle moments, about half a second late at most.
If a server's only loop has at most four replicas and is at full load, [two more threads](socket-thread.md) take over its reading and writing.
On a path with a round trip of 6 ms or more, a busy connection's small writes are spaced up to 2 ms apart, so that they fit TCP's window. While a path [loses packets](lost-packets.md), writes take turns on two connections, and each repeats the last. A busy loop spaces its answers to nearer clients too.

The host's driver first follows the cluster file, the version and the mark, then stores and sends, and last closes stopped replicas. A loop without a leader sends before it stores, since it may wait for the sync.

A leader's parts borrow the books and some shared state, the `commons`. Of that, `Speculation` is the books as they will be once everything proposed has committed, and it can propose only within `Commons::speculate`, which passes the ops on. `Peers` has one `Peer` for each other shard.

Calls arrive in *blocks* of up to 64, which the server queues, authorises and prefetches together, and then decides one by one. Nobody waits for a block to fill, so a lone transfer is a block of one.

An offer leaves at once, but a busy leader among many servers, or on a saturated one, lets offers share a packet.

For reads alone a loop pings only the quickest followers, and an acknowledged append proves a read's leader too. If neither comes in time, the leader sends its followers a heartbeat.

With more than 20 loops a roll call would take too many pings, so one leader, the *hub*, asks for all the others every 2 to 5 ms.

While a connection offers far more than its server can take, its queue is held to 25 ms. A leader that cannot commit answers `overloaded` once 65,536 changes are waiting.
