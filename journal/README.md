# The journal

One entry for each decision that shaped Tollgate: the problem, the options and their numbers, and the
wrong guesses. An entry tells how things stood when it was written, and [docs/](../docs) how they stand
now. A figure "measured beforehand" comes from an experiment made before this code existed, which is not
in the repository.

| entry | what it decides |
|---|---|
| **The design** | |
| [job-and-target](job-and-target.md) | The number that counts is the share of all offered transfers that is answered on time, at the tier asked for |
| [speculation-in-memory](speculation-in-memory.md) | Whatever may be undone lives in the leader's memory, and never in the log |
| [early-credit](early-credit.md) | A credit waits for its debit. Committing both at once saved a round trip, and was removed |
| [roll-call](roll-call.md) | A transfer is rejected for lack of funds only once the other shards have shown that none are on their way |
| [routing](routing.md) | Leaders that cannot reach each other are relayed by their own shards, and no leader moves |
| [told-of-reverts](told-of-reverts.md) | A ticket is never rejected, and every `pending` is ended by name |
| [backing](backing.md) | Each lot is held against its own debit, at the checkpoint itself |
| [funds-pending](funds-pending.md) | A wait for money ends in a refusal that can be retried, a payment may name its funding, and a wallet's payments wait in order for its final funds |
| [id-scope](id-scope.md) | A key belongs to its wallet, and every outcome is remembered |
| [retention](retention.md) | An ID is forgotten only once its date bars it from being paid again |
| **Replication** | |
| [consensus-library](consensus-library.md) | TiKV's `raft` elects, matches and commits. Timers, sending and reads are our own |
| [rejoining](rejoining.md) | Every replica starts mute, so that an old or lost disk loses no commit |
| [forgotten-terms](forgotten-terms.md) | After a rollback, a leader's nonce and the log's lineage tell two histories apart, and the term jumps to the clock; and more ways in which a rollback lost a commit |
| [far-behind](far-behind.md) | A replica that is far behind keeps the log first and copies the history afterwards |
| [seats](seats.md) | A replica moves by handing on its seat, with no configuration change in the log |
| [seat-authority](seat-authority.md) | Only a shard moves its seats, cluster files are merged, at most one disk counts for a seat, and every shard can check another's moves |
| [joiners](joiners.md) | A replacement copies its shard with no place in consensus, and the leader then moves the seat |
| [tenure](tenure.md) | A leader stops speculating before it can have a successor |
| [failover](failover.md) | Candidates ask again, voters wait for the count, and a client leaves a leader that commits nothing |
| [slow-elections](slow-elections.md) | No election timer counts time spent on a disk, and a term is ended only for one that could do better |
| [lost-terms](lost-terms.md) | On slow disks a sync starts a little late, and a candidate says when it is about to win |
| [longest-log](longest-log.md) | A log whose holder cannot lead is copied by those who can, and is never ignored |
| **Disk** | |
| [storage](storage.md) | A log of our own that tells a crash from damage, and an archive written in bulk |
| [shared-log](shared-log.md) | One log holds all of a server's replicas, and it is ours extended, since `raft-engine` cannot tell a power cut from damage |
| [archive-engine](archive-engine.md) | `lsm-tree`, measured against RocksDB |
| [shared-archives](shared-archives.md) | The archives of a server share threads and memory, never make it wait, and fail one at a time |
| [archive-cost](archive-cost.md) | What the archive costs the replicas' thread, and how reads of the disk left it |
| [random-keys](random-keys.md) | One Bloom filter over all keys that are not UUIDv7, and sorted files of their fingerprints behind it |
| [memory-budget](memory-budget.md) | A server has one memory budget, copies a few snapshots at a time, and sends the cluster file once to each other server |
| [backup](backup.md) | A backup is one checkpoint, fetched as a client would, and a restore is a new cluster |
| **Speed** | |
| [threads](threads.md) | One thread serves a replica, and only a leader syncs on a second |
| [shared-server](shared-server.md) | One server runs all of a machine's replicas, with no gap between its turns; what else was tried to save CPU |
| [workers](workers.md) | The main thread calls on other cores only for turns that it cannot finish soon; why it had been blamed wrongly |
| [packets-and-rounds](packets-and-rounds.md) | Rounds are spaced, because packets and syncs are what a machine runs out of |
| [reads-and-payrolls](reads-and-payrolls.md) | Reads wait for an append or a shared tick, a leader polls consensus only when it has changed, and pacing a payroll did not pay |
| [gathered-offers](gathered-offers.md) | A busy leader lets offers gather, and a client that spends onward hurries its own |
| [declines-on-a-tick](declines-on-a-tick.md) | On a few shared servers the roll was called on a tick of 5 ms, until a hub replaced that |
| [roll-call-hub](roll-call-hub.md) | One leader polls all the others for every wallet that is short, so a roll call's cost is linear in the shards |
| [spare-connection](spare-connection.md) | A busy client writes on two connections in turns, so that a lost packet holds nothing up |
| [slow-machines](slow-machines.md) | A leader that is slower than the others hands over, and priorities do not help |
| [one-shard](one-shard.md) | A leader mostly waited for memory, so it now waits for many places at once; beyond its limit, clients shed |
| [thin-streams](thin-streams.md) | Against packet loss, TCP with short timers, and neither nudges nor QUIC |
| [background](background.md) | Snapshots, compaction, catching up and cascades go in slices, and the log in memory is level |
| [cold-start](cold-start.md) | A snapshot is due by the work that a start would replay, and a replay goes in slices |
| [many-books](many-books.md) | A server replays logs and adds up checkpoints on other threads, and its followers apply in batches |
| **Around the ledger** | |
| [client](client.md) | The client doubts a leader early, moves only on evidence, and says when it does not know |
| [client-streams](client-streams.md) | A client has one task and one connection to each server, and finds out each machine's layout by dialling |
| [gateway](gateway.md) | Large numbers, timeouts, streams and metrics over HTTP; the second round trip |
| [idempotency-key](idempotency-key.md) | No money moves without exactly one key, and nothing makes a key up for the caller |
| [dead-shards](dead-shards.md) | A gateway stops waiting for a shard after 2 s, and evicts connections rather than refuse newcomers |
| [false-tokens](false-tokens.md) | A leader vouches for a token's scope before the gateway sets anything aside for it |
| [security](security.md) | An authority for each cluster, a certificate for each machine, and tokens in the books |
| [live-settings](live-settings.md) | Caps change through each shard's log, and status asks the leaders what they enforce |
| [saying-why](saying-why.md) | A replica says why it is not serving; founding judges a folder by its contents; an unreadable entry stops its replica |
| [budgets](budgets.md) | Reads get budgets of bytes and of work, shared among tokens |
| [chosen-numbers](chosen-numbers.md) | No choice of wallet numbers makes a page large, and a shard's wallets have a limit |
| [supervision](supervision.md) | No process outlives its supervisor, or loses its port while it is down |
| **Checking** | |
| [load-generator](load-generator.md) | An open loop that is punctual, and checks every wallet across machines; the `wallet` mix, and checking reads as they come |
| [checker](checker.md) | A history is judged by bounding each read, with no search for an order |
| [simulator](simulator.md) | A whole cluster runs on one thread from a seed, under an oracle that sees everything |
| [liveness](liveness.md) | The simulator demands progress from a majority while the other replicas' faults go on |
| [lossy-leaders](lossy-leaders.md) | Followers count the heartbeats that they miss, and a leader that loses many is replaced |
| [earlier-figures](earlier-figures.md) | The measurements of earlier builds, as they were reported |
| [review](review.md) | What a second reader found that the simulator could not, the tests that could not fail, and a record of every reading of a changed test |
