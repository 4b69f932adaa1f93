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
| [guards](guards.md) | Each danger that the design meets, the mechanism that answers it, and the words of the code |
| [leader-parts](leader-parts.md) | The leader only routes events between parts with private state, which costs 1% in instructions and a fifth more lines |
| [replica-parts](replica-parts.md) | Five files implement the replica, and its parts own their state and borrow the rest for one call |
| [shard-map](shard-map.md) | One map places every wallet, and a bare count of shards no longer can |
| [doubling](doubling.md) | A doubling copies each replica's whole Raft state, and each half then logs its own halving |
| [following-a-doubling](following-a-doubling.md) | A client keeps its map of shards, and readers take old events from the lower half |
| [one-driver](one-driver.md) | The host carries out its own effects, in one typed order that the server and the simulator share |
| [recovery-folders](recovery-folders.md) | How recovery was separated from Raft, and what still joins them |
| [ci-time](ci-time.md) | CI runs its suites side by side, and gives all other work only their idle time |
| [fault-points](fault-points.md) | Planted bugs are named conditions that only one build of the simulator can switch on |
| [early-credit](early-credit.md) | A credit waits for its debit. Committing both at once saved a round trip, and was removed |
| [roll-call](roll-call.md) | A transfer is rejected for lack of funds only once the other shards have shown that none are on their way |
| [routing](routing.md) | Leaders that cannot reach each other are relayed by their own shards, and no leader moves |
| [told-of-reverts](told-of-reverts.md) | A ticket is never rejected, and every `pending` is ended by name |
| [backing](backing.md) | Each lot is held against its own debit, at the checkpoint itself |
| [funds-pending](funds-pending.md) | A wait for money ends in a refusal that can be retried, a payment may name its funding, and a wallet's payments wait in order for its final funds |
| [postings](postings.md) | A transfer yields an array of postings, so that the compiler finds all code that can take only one |
| [refunds](refunds.md) | The refund's shard asks the payment's, and counts refunds in its archive. One that comes back needs no rule |
| [payroll](payroll.md) | A row is keyed by the payroll's name and its payee, and all state is in the ledger |
| [runs](runs.md) | The ledger records a payroll's rows as write-once events, which replaced guessing from histories and holds |
| [whose-row](whose-row.md) | Each payment of a payroll names its run, which replaced inferring that from holds and keys |
| [generated-clients](generated-clients.md) | Go and Java are generated in CI as their guides say, and call every route |
| [wallet-tools](wallet-tools.md) | `replaces` is the payroll's takeover, holds have an index by wallet, a search filters pages of history, and narrow scopes |
| [groups](groups.md) | A group is one op that is tried on a draft, and waits in the line of each payer |
| [holds](holds.md) | An authorisation is a transfer, holds stand in persistent trees beside the wallets, and the log settles every race |
| [assets](assets.md) | A wallet's asset is in its padding, and the payer's shard labels offers, receipts and events with it |
| [statements](statements.md) | A period goes by the order of events, and sampled markers that check themselves lead into a wallet's chain |
| [price-of-features](price-of-features.md) | A build without legs, holds, assets and refunds shows what a plain payment pays for them, and the compiler makes a copy of its path |
| [rulebook](rulebook.md) | One function plans a transfer for both the leader and the books, and one match describes each request |
| [bounds](bounds.md) | An overdraft is credit in the stored balance, and a sweep is narrowed where it would be rejected |
| [id-scope](id-scope.md) | A key belongs to its wallet, and every outcome is remembered |
| [retention](retention.md) | An ID is forgotten only once its date bars it from being paid again |
| **Replication** | |
| [consensus-library](consensus-library.md) | TiKV's `raft` first elected, matched and committed. Timers, sending and reads were always our own |
| [without-the-raft-crate](without-the-raft-crate.md) | Our own 200 lines replace that crate, and do the same on the same seeds |
| [rejoining](rejoining.md) | Every replica starts mute, so that an old or lost disk loses no commit |
| [recovery-argument](recovery-argument.md) | The rules of recovery and reconciliation in full, and the argument that they are enough |
| [lost-machines](lost-machines.md) | The seats of a machine that does not return are vacated, and count as empty disks |
| [many-shards-start](many-shards-start.md) | A window for an inquiry's questions and a budget for hellos let 256 shards start without a storm of elections |
| [rolled-back-shards](rolled-back-shards.md) | Seeds roll whole shards back, and the oracle demands that those which serve are part of one consistent cut |
| [forgotten-terms](forgotten-terms.md) | After a rollback, a leader's nonce and the log's lineage tell two histories apart, and the term jumps to the clock; and more ways in which a rollback lost a commit |
| [far-behind](far-behind.md) | A replica that is far behind keeps the log first and copies the history afterwards |
| [seats](seats.md) | A replica moves by handing on its seat, with no configuration change in the log |
| [seat-authority](seat-authority.md) | Only a shard moves its seats, cluster files are merged, at most one disk counts for a seat, and every shard can check another's moves |
| [bequests](bequests.md) | The old holder of a seat leaves its promises to one process, so a move costs no fault tolerance |
| [joiners](joiners.md) | A replacement copies its shard with no place in consensus, and the leader then moves the seat |
| [tenure](tenure.md) | A leader stops speculating before it can have a successor |
| [failover](failover.md) | Candidates ask again, voters wait for the count, and a client leaves a leader that commits nothing |
| [slow-elections](slow-elections.md) | No election timer counts time spent on a disk, and a term is ended only for one that could do better |
| [lost-terms](lost-terms.md) | On slow disks a sync starts a little late, and a candidate says when it is about to win |
| [longest-log](longest-log.md) | A log whose holder cannot lead is copied by those who can, and is never ignored |
| **Disk** | |
| [storage](storage.md) | A log of our own that tells a crash from damage, and an archive written in bulk |
| [dashboard](dashboard.md) | The gateway writes the advice for the page and for `status`, and replicas remember where their latest reverts are |
| [end-of-version-17](end-of-version-17.md) | Old books are lifted to version 18 by their first leader, so only the books keep the old rules |
| [version-18](version-18.md) | What version 18 changed |
| [version-19](version-19.md) | What version 19 changed |
| [version-20](version-20.md) | Leaving version 18, how the fixes were checked, and the leads that are left |
| [rolling-upgrades](rolling-upgrades.md) | The books hold one version, which every seat accepts before any shard uses it. A made-up successor tests that |
| [stored-formats](stored-formats.md) | Stored forms have types of their own, old snapshots are converted as they are read, and what cannot be decoded is kept |
| [shared-log](shared-log.md) | One log holds all of a server's replicas, and it is ours extended, since `raft-engine` cannot tell a power cut from damage |
| [archive-engine](archive-engine.md) | `lsm-tree`, measured against RocksDB. It has since [been replaced](bugs/bug-33-archive-slows-with-history.md) |
| [shared-archives](shared-archives.md) | The archives of a server share threads and memory, never make it wait, and fail one at a time |
| [archive-cost](archive-cost.md) | What the archive costs the replicas' thread, and how reads of the disk left it |
| [random-keys](random-keys.md) | One Bloom filter over all keys that are not UUIDv7, and sorted files of their fingerprints behind it |
| [memory-budget](memory-budget.md) | A server has one memory budget, copies a few snapshots at a time, and sends the cluster file once to each other server |
| [backup](backup.md) | A backup is one checkpoint, fetched as a client would, and a restore is a new cluster |
| [recovery](recovery.md) | After a restore, one command applies recorded outcomes and decides nothing (bugs 433 and 472) |
| [an-hour-with-a-store](an-hour-with-a-store.md) | Nothing drifts in an hour with a store and a retention, and storing the history takes 8% more CPU |
| [shelf](shelf.md) | Old events are volumes of Parquet, which the books list by hash, and which answer the queries that an archive does |
| [object-store](object-store.md) | Leaders ship their logs every second, and a restore cuts all shards at one time, pulled back by what each has witnessed |
| **Speed** | |
| [threads](threads.md) | One thread serves a replica, and only a leader syncs on a second |
| [shared-server](shared-server.md) | One server runs all of a machine's replicas, with no gap between its turns; what else was tried to save CPU |
| [workers](workers.md) | The main thread called on other cores for turns that it could not finish soon. Event loops have replaced that |
| [event-loops](event-loops.md) | A server runs a few loops, each with its own replicas and connections; what that costs in packets |
| [packets-and-rounds](packets-and-rounds.md) | Rounds are spaced, because packets and syncs are what a machine runs out of |
| [reads-and-payrolls](reads-and-payrolls.md) | Reads wait for an append or a shared tick, a leader polls consensus only when it has changed, and pacing a payroll did not pay |
| [late-at-any-rate](late-at-any-rate.md) | What the fixes for late declines, resends and onward spends gained, and what they and the new driver cost |
| [late-payments](late-payments.md) | Where a late payment's time goes; syncs follow each other at once, siblings carry messages, and stalls matter most |
| [waiting-for-a-core](waiting-for-a-core.md) | The disk's stalls were waits for a core; dividing the cores, and comparing switches second by second |
| [the-disks-core](the-disks-core.md) | Late episodes of 200 ms were one thread on the core that takes the disk's interrupts; loops are no longer pinned |
| [leader-per-loop](leader-per-loop.md) | The shards fit the cores, and followers apply in idle moments; why loops are not pinned |
| [cost-of-a-transfer](cost-of-a-transfer.md) | A busy loop sends fewer rounds, offers and answers; a flat profile, and why third shards' commits stay in each shard's log |
| [what-a-pass-costs](what-a-pass-costs.md) | Where a busy loop's time goes, what shortened its passes, and what stands in the way of 400,000 a second |
| [the-disks-queue](the-disks-queue.md) | Background writes wait for each chunk without a flush, and the log writes over its dead segments |
| [shorter-waits](shorter-waits.md) | Shorter gaps between rounds, rarer roll calls and a brief spin; the profile of a burst and of 256 shards |
| [real-machines](real-machines.md) | What separate machines show of regions, lost packets, the two targets and a power cut |
| [ten-servers](ten-servers.md) | Doublings, repairs and a restore with 280 million wallets |
| [bugs-at-the-limits](bugs-at-the-limits.md) | What the checks around the fixes at the limits showed, and their leads |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size: each phase and each leg of a request beside its limit, and the rate at which it breaks |
| [queueing](queueing.md) | Why clients and servers space their writes by the delay in the queues, why eight cores get one loop, and what did not help a payroll |
| [fewer-packets](fewer-packets.md) | A small machine has fewer loops, distant writes are spaced, and acknowledgments wait for a write |
| [gathered-offers](gathered-offers.md) | A busy leader lets offers gather, and a client that spends onward hurries its own |
| [sources](sources.md) | Third shards' commits are one vector for each leader and one op for each entry; the cost was in their leaders, and not in the ops |
| [echo](echo.md) | One ping and echo between event loops halves a decline's wait |
| [echo-everywhere](echo-everywhere.md) | A hub polls by the echo on forty machines, every read uses it, and a lone reader does not wait |
| [declines-on-a-tick](declines-on-a-tick.md) | On a few shared servers the roll was called on a tick of 5 ms, until a hub replaced that |
| [roll-call-hub](roll-call-hub.md) | One leader polls all the others for every wallet that is short, so a roll call's cost is linear in the shards |
| [lost-packets](lost-packets.md) | On a lossy path, servers get a spare connection too, and from a round trip of 1 ms it gets BBR |
| [home-regions](home-regions.md) | A short list of zones gives each shard a home, and its leader goes to whichever seat is there |
| [declining-at-once](declining-at-once.md) | A caller may give up the roll call, and await only what it names |
| [notices](notices.md) | Telling the payee's shard first halves a decline's wait, but makes instant payments late over HTTP, so it is only a patch |
| [trunks](trunks.md) | A busy client's connections to the loops of a server share one more, which any loop reads and writes |
| [spare-connection](spare-connection.md) | A busy client writes on two connections in turns, so that a lost packet holds nothing up |
| [slow-machines](slow-machines.md) | A leader that is slower than the others hands over, and priorities do not help |
| [blocks](blocks.md) | Calls travel in blocks, and what is in flight lives in rings. Prefetching gained most, and a million a second is missed |
| [overload](overload.md) | Servers read ahead, and refuse what would wait too long; clients no longer shed |
| [busy-leader](busy-leader.md) | A leader's instructions counted, its writes on a thread, and a queue of committed transfers that nobody had seen |
| [socket-thread](socket-thread.md) | A leader that is flat out lends its sockets to a second thread, and a plain payment visits each wallet once |
| [apply-cost](apply-cost.md) | What every replica pays for a transfer: wallets, encoding, the archive's writes, huge pages and snapshots |
| [history-reads](history-reads.md) | A wallet's history is read past the cache, with one opening of each table |
| [one-shard](one-shard.md) | A leader mostly waited for memory, so it now waits for many places at once; beyond its limit, clients shed |
| [thin-streams](thin-streams.md) | Against packet loss, TCP with short timers, and neither nudges nor QUIC |
| [background](background.md) | Snapshots, compaction, catching up and cascades go in slices, and the log in memory is level |
| [cold-start](cold-start.md) | A snapshot is due by the work that a start would replay, and a replay goes in slices |
| [increments](increments.md) | Snapshots and checkpoints follow the wallets that have changed, and wallets are stored as packed columns |
| [many-books](many-books.md) | A server replays logs and adds up checkpoints on other threads, and its followers apply in batches |
| **Around the ledger** | |
| [client](client.md) | The client doubts a leader early, moves only on evidence, and says when it does not know |
| [client-streams](client-streams.md) | A client has one task and one connection to each server, and finds out each machine's layout by dialling |
| [five-gateways](five-gateways.md) | Who was late when the wallet mix went over HTTPS, and what limits it now |
| [as-users-run-it](as-users-run-it.md) | Where the time goes at full size over HTTP, with a store and in bursts, and what stands in the way |
| [load-generator-over-http](load-generator-over-http.md) | Why `bench` frames its requests itself, and why it does not batch more |
| [steady-cost](steady-cost.md) | A profile-guided build takes a sixth to a quarter off the loops, and what LTO, huge pages and purging gain |
| [bursts](bursts.md) | A checker that delays nothing, surges on hot wallets, and three throttles that honest bursts reached |
| [cost-of-a-store](cost-of-a-store.md) | How a store's jobs reached the loops and the disk, and why background threads yield |
| [gateway-under-load](gateway-under-load.md) | What `h2` leaves to gain, how many threads a gateway gets, and where they run |
| [gateway-speed](gateway-speed.md) | A runtime for each thread, gathered writes and batches without a future for each row, and what each gained |
| [gateway](gateway.md) | Large numbers, timeouts, streams and metrics over HTTP; the second round trip |
| [idempotency-key](idempotency-key.md) | No money moves without exactly one key, and nothing makes a key up for the caller |
| [one-start-command](one-start-command.md) | When an empty disk may be founded without an operator; a pod's readiness and its mark |
| [python-client](python-client.md) | One logic serves both Python clients, on their own sockets; what threads and tasks can reach |
| [typescript-client](typescript-client.md) | The TypeScript client's libraries, how it avoids the Python client's bugs, and what it costs |
| [interfaces](interfaces.md) | One script times and checks every feature through every interface; the gaps that it found, and those that are left |
| [webhooks](webhooks.md) | Why webhooks are a command without a queue, what a message's ID must cover, and what they cost |
| [legs](legs.md) | One op decides a split, and from then on each leg is an ordinary payment; and what that costs the plain transfer |
| [dead-shards](dead-shards.md) | A gateway stops waiting for a shard after 2 s, and evicts connections rather than refuse newcomers |
| [status-under-load](status-under-load.md) | A status waited behind payments, and showed a busy leader as missing. Surveys now have their own connections |
| [false-tokens](false-tokens.md) | A leader vouches for a token's scope before the gateway sets anything aside for it |
| [certificate-rotation](certificate-rotation.md) | Certificates bear a series, and `ca.pem` says which is the oldest that counts |
| [security](security.md) | An authority for each cluster, a certificate for each machine, and tokens in the books |
| [narrow-tokens](narrow-tokens.md) | Where the token of a request is logged, and why administrative acts are not events |
| [live-settings](live-settings.md) | Caps change through each shard's log, and status asks the leaders what they enforce |
| [saying-why](saying-why.md) | A replica says why it is not serving; founding judges a folder by its contents; an unreadable entry stops its replica |
| [budgets](budgets.md) | Reads get budgets of bytes and of work, shared among tokens |
| [chosen-numbers](chosen-numbers.md) | No choice of wallet numbers makes a page large, and a shard's wallets have a limit |
| [supervision](supervision.md) | No process outlives its supervisor, or loses its port while it is down |
| [manual](manual.md) | The manual keeps what a user would act on, and [fine-print](fine-print.md) has the details that it leaves out |
| [suspicions](suspicions.md) | What became of each admitted or suspected fault |
| **Checking** | |
| [load-generator-cost](load-generator-cost.md) | What `bench` costs and how few threads it needs; its report of overload; bursty traffic |
| [load-generator](load-generator.md) | An open loop that is punctual, and checks every wallet across machines; the `wallet` mix, and checking reads as they come |
| [checker](checker.md) | A history is judged by bounding each read, with no search for an order |
| [outside-market](outside-market.md) | Holds, refunds, assets, statements and tokens share one recorded load, so every older rule covers them |
| [recovery-prefix](recovery-prefix.md) | A recovery applies a prefix of each lost shard's events, and skips nothing |
| [believing-the-store](believing-the-store.md) | A store is believed only after it has been read |
| [shared-history](shared-history.md) | How the halves of a shard copy their shared history once |
| [room](room.md) | Why moves are checked twice, and when a copy is deleted |
| [oracle-and-withdrawn-cover](oracle-and-withdrawn-cover.md) | A seed on which the oracle was wrong about pending value that rests on a capped wallet |
| [outside-runs](outside-runs.md) | Every run of the check from outside, and the cause of each that failed |
| [simulator](simulator.md) | A whole cluster runs on one thread from a seed, under an oracle that sees everything |
| [liveness](liveness.md) | The simulator demands progress from a majority while the other replicas' faults go on |
| [lossy-leaders](lossy-leaders.md) | Followers count the heartbeats that they miss, and a leader that loses many is replaced |
| [earlier-figures](earlier-figures.md) | The measurements of earlier builds, as they were reported |
| [figures-before-the-disks-core](figures-before-the-disks-core.md) | The figures of the next builds, among them those on ten and forty machines, and the run of an hour |
| [drill-runs](drill-runs.md) | The runs of the drills on earlier builds, and how the messages of a cascade grow |
| [contradictions](contradictions.md) | Nineteen places in which the documents disagreed, and how each was settled |
| [review](review.md) | What a second reader found that the simulator could not, the tests that could not fail, and a record of every reading of a changed test |

## Bugs

One entry for each numbered bug: how it showed, its cause, its fix, its test and its cost. Bugs 1 to 51 were known at commit `22038bf`, and the rest were found while fixing those. The number 144 is not used.
The manual lists [those that are still open](../docs/known-issues.md). A bug without a note in brackets is fixed, though its entry may name a remainder. See also [the tests that are expected to fail](bugs/expected-failures.md), [what no design can fix](no-fix.md), [what the fixes cost together](cost-of-the-fixes.md),
and [whether the new limits refuse honest traffic](limits-and-honest-traffic.md).

| bug | |
|---|---|
| [1](bugs/bug-01-silent-rollback.md) | With the default settings, one rolled-back volume lost a safe payment |
| [2](bugs/bug-02-lost-events-kept.md) | After `trust-disk`, a new key paid on every resend |
| [3](bugs/bug-03-old-copies.md) | Old copies of most of a shard's folders rolled it back, even under `strict` |
| [4](bugs/bug-04-rejected-without-every-word.md) | A funded spend was rejected for good |
| [5](bugs/bug-05-founded-again.md) | `up --found` on lost disks began a shard afresh |
| [6](bugs/bug-06-witness-forgets.md) | A witness that had just restarted missed the credit at the end of its log |
| [7](bugs/bug-07-two-histories.md) | After a wrongly trusted disk, the stale history could win, or the new leader be ignored |
| [8](bugs/bug-08-op-depended-on-archive.md) | With a retention, one damaged snapshot made a recent key pay twice |
| [9](bugs/bug-09-rejected-for-a-doomed-spend.md) | A safe payment was rejected because of an instant one that was about to be reverted |
| [10](bugs/bug-10-healthy-with-hung-disks.md) | `status --check` passed while the cluster could not spare a machine |
| [11](bugs/bug-11-batch-outruns-its-funding.md) | A Python batch sent a salary whose funding had not been decided |
| [12](bugs/bug-12-exit-code-follows-output.md) | The exit code told what became of the output, and not of the money |
| [13](bugs/bug-13-clock-ahead-sticks.md) | A clock that was ahead for a second misdated a shard for a year |
| [14](bugs/bug-14-events-before-opening.md) | A wallet's stream and history missed events from before it was opened |
| [15](bugs/bug-15-conflict-waits-for-payee.md) | A reused key got no 409 while the first payee's shard was down |
| [16](bugs/bug-16-shrink-says-done.md) | `shrink` said "Done" while a seat was unfilled |
| [17](bugs/bug-17-tokenless-lockout.md) | Idle connections without a token locked every client out |
| [18](bugs/bug-18-certificate-chain.md) | One TLS handshake stopped a server for 13 s |
| [19](bugs/bug-19-log-fills-disk.md) | Greetings from a stranger filled the data disk |
| [20](bugs/bug-20-http2-memory.md) | 200 HTTP/2 connections took a gateway to 2.5 GB |
| [21](bugs/bug-21-uncounted-work.md) | Key updates and long greetings stalled a server into elections |
| [22](bugs/bug-22-newcomers-starve.md) | Large frames without a token kept new connections out |
| [23](bugs/bug-23-gateway-strangers.md) | Callers without a token held up a gateway in three ways |
| [24](bugs/bug-24-revoked-token-spreads-cluster-file.md) | A revoked token ended the cluster through one follower that was cut off |
| [25](bugs/bug-25-revoked-token-trusts-disk.md) | A revoked root token had an empty disk trusted, and a safe payment was lost |
| [26](bugs/bug-26-stale-leader-serves-revoked-token.md) | A paused leader gave a revoked token every balance and the shard's secret |
| [27](bugs/bug-27-revoked-token-keeps-places.md) | A revoked token kept a gateway's streams and its budget for batches |
| [28](bugs/bug-28-full-token-list.md) | After 10,000 tokens, root could not be revoked and no token could be made |
| [29](bugs/bug-29-restore-revives-token.md) | A restore revived a revoked token |
| [30](bugs/bug-30-gateway-forges-cluster-file.md) | A gateway's certificate was enough to fake a revocation and end the cluster |
| [31](bugs/bug-31-cluster-file-believed-and-unbounded.md) | A removed machine undid its removal, and the cluster file's fields had no bounds (open) |
| [32](bugs/bug-32-data-readable-by-all.md) | Data folders and exports were readable by every user |
| [32](bugs/bug-32-python-error-shows-token.md) | An error showed the token |
| [33](bugs/bug-33-archive-slows-with-history.md) | The archive slowed with the square of its history, and outgrew its memory |
| [34](bugs/bug-34-override-reused-terms.md) | After `trust-disk` with every replica up, the term went back |
| [35](bugs/bug-35-stuck-archive.md) | A replica whose archive was stuck was elected, and never replaced |
| [36](bugs/bug-36-one-wrong-clock.md) | With a retention, one wrong clock of five stopped a shard |
| [37](bugs/bug-37-move-before-save.md) | Under `strict`, a power cut as a seat moved left its shard without a leader |
| [38](bugs/bug-38-dead-claim.md) | The claim of a dead process stopped the real disk for good |
| [39](bugs/bug-39-dead-shard-fills-desk.md) | Payments to dead shards made a healthy one refuse everything |
| [40](bugs/bug-40-shrink-and-dead-machines.md) | `shrink` could not take out dead machines, and waited for one that died meanwhile |
| [41](bugs/bug-41-start-on-a-slow-disk.md) | After a reboot on a modest disk, escrow took more than 10 s (the rest is a requirement) |
| [42](bugs/bug-42-majority-waits-for-a-copy.md) | A good majority waited more than 10 s for a copy (open) |
| [43](bugs/bug-43-large-file-outgrows-its-frame.md) | A cluster of 1,024 shards could no longer add or remove a machine |
| [43](bugs/bug-43-same-port.md) | Two moves picked one port, and both hung |
| [43](bugs/bug-43-shards-lose-each-other.md) | Two shards that missed each other's moves never met (the rest has no fix) |
| [43](bugs/bug-43-slow-joiner.md) | A joiner that copied more slowly than its shard wrote never got its seat |
| [43](bugs/bug-43-up-never-learns.md) | `up` never learnt the cluster file from its own replicas |
| [44](bugs/bug-44-election-storm.md) | An overloaded host never calmed down |
| [45](bugs/bug-45-halted-channel.md) | No command repairs a halted channel (no fix) |
| [45](bugs/bug-45-hung-snapshot.md) | A hung snapshot let the log grow without limit |
| [45](bugs/bug-45-lineage-grows.md) | The lineage grows while a seat is away |
| [45](bugs/bug-45-memory-levels-off.md) | Memory seemed to leak, and levels off (no bug) |
| [45](bugs/bug-45-slow-backup-page.md) | One slow page failed a whole backup |
| [45](bugs/bug-45-unexplained-hang.md) | The set-up that did not finish (not reproduced) |
| [46](bugs/bug-46-doubt-without-end.md) | The doubt about a capped payment never ended |
| [47](bugs/bug-47-oracle-excused-absent-shards.md) | The oracle took a leader's word that a shard was absent |
| [48](bugs/bug-48-tests-and-leader-balancing.md) | Three tests failed when a leader left a slow machine |
| [49](bugs/bug-49-simulator-blind.md) | The simulator saved the cluster file at once, and its archives were never full |
| [50](bugs/bug-50-checks-blind-to-resends.md) | Two rules did not know of the client's own resends, and two seeds were untraced |
| [51](bugs/bug-51-documents-contradicted.md) | The documents contradicted each other in thirteen places |
| [52](bugs/bug-52-foreign-archive.md) | A replica believed any archive that was long enough |
| [53](bugs/bug-53-stale-leader-shows-balances.md) | A replaced leader showed a revoked token any balance |
| [54](bugs/bug-54-errors-quote-a-token.md) | Two errors quoted a token |
| [55](bugs/bug-55-token-hides-behind-decoy.md) | A stolen admin token hid behind a decoy |
| [56](bugs/bug-56-status-mixes-holders.md) | Just after a move, the status showed the old replica under the new machine's name |
| [57](bugs/bug-57-gateway-shows-cached-sums.md) | With no leader, a gateway showed a revoked token the sum of all balances |
| [58](bugs/bug-58-roll-call-trusted-the-lease.md) | A replaced leader could get a funded payment rejected |
| [59](bugs/bug-59-refusal-ended-the-lease.md) | A firewall could end a leader's lease behind its back |
| [60](bugs/bug-60-clone-made-no-claim.md) | A clone of a whole volume counted beside its original |
| [61](bugs/bug-61-gateway-log-flood.md) | A caller without a token wrote a gateway's log without limit |
| [62](bugs/bug-62-followers-crowd-out-tickets.md) | Those who followed payments to a dead shard kept other tickets out |
| [63](bugs/bug-63-founded-witnesses.md) | `up --found` could still begin a shard afresh beside a disk that knew better |
| [64](bugs/bug-64-handover-to-the-same-follower.md) | A leader whose archive was stuck chose the same hopeless successor for ever |
| [65](bugs/bug-65-joiner-with-lost-history.md) | A replacement that had copied a lost history was elected |
| [66](bugs/bug-66-task-for-each-refusal.md) | Refused streams of HTTP/2 still took a gateway's memory |
| [67](bugs/bug-67-undated-keys-deleted-early.md) | A kill and then a power cut left an honest archive damaged |
| [68](bugs/bug-68-snapshot-ahead-of-a-skip.md) | A snapshot could get ahead of an archive that had skipped |
| [69](bugs/bug-69-index-unchecked-after-cut.md) | After a cut, a lost index went unnoticed |
| [70](bugs/bug-70-follower-with-a-gap.md) | A follower that lacked part of its history looked healthy, and lent its books |
| [71](bugs/bug-71-hold-back-deadlock.md) | The fix of bug 7 could stop a shard that needed a log-only replica |
| [72](bugs/bug-72-no-handover-on-slow-disks.md) | On slow disks, a leader with a stuck archive never handed over |
| [73](bugs/bug-73-deleted-mark-stayed-gone.md) | A mark that was deleted while its server ran stayed gone |
| [74](bugs/bug-74-held-payment-overtaken.md) | A payment that was held for the lease was overtaken, and rejected |
| [75](bugs/bug-75-hub-timed-out-across-zones.md) | Across zones, a hub timed out on every poll |
| [76](bugs/bug-76-later-overdraft-ends-hub-call.md) | A later overdraft ended the wait of earlier ones for their hub |
| [77](bugs/bug-77-override-during-start.md) | `trust-disk` passed over replicas that were still loading |
| [78](bugs/bug-78-descriptors-for-greetings.md) | Greetings could take the descriptors that are left for files |
| [79](bugs/bug-79-claim-that-cannot-be-outbid.md) | A garbled claim set off a storm of reports |
| [80](bugs/bug-80-violation-exits-0.md) | A violation exited with 0 into a closed pipe |
| [81](bugs/bug-81-followers-cut-apart.md) | `status --check` passed while two followers could not reach each other |
| [82](bugs/bug-82-done-at-the-last-moment.md) | `shrink` said "Done" if the machine of an unfilled seat came up at the last moment |
| [83](bugs/bug-83-shrink-behind-a-hung-disk.md) | `shrink` waited behind one of its own machines whose disk hung |
| [84](bugs/bug-84-move-to-a-removed-machine.md) | A move waited for a machine that had been removed |
| [85](bugs/bug-85-name-erases-the-list.md) | A token's name could erase lines of `token list` |
| [86](bugs/bug-86-grace-runs-out-while-cut-off.md) | The grace that a claim began ran out while no witness could be asked |
| [87](bugs/bug-87-hopeless-successor-among-slow-disks.md) | A hopeless successor was still chosen for ever if it alone was caught up |
| [88](bugs/bug-88-lost-commit-refutes-every-restart.md) | A stale replacement's commit kept every later restart of its shard waiting |
| [89](bugs/bug-89-revoked-client-keeps-its-spare.md) | A client whose token was revoked kept its spare connection |
| [90](bugs/bug-90-mixed-archives.md) | An archive believed files that came from another |
| [91](bugs/bug-91-handover-behind-a-slow-commit.md) | A stuck leader's handover never got as far as asking its successor |
| [92](bugs/bug-92-halted-channel-crowds-out-tickets.md) | Those who followed payments over a halted channel kept other tickets out |
| [93](bugs/bug-93-clone-at-a-first-start.md) | At a first start, a clone still counted beside its original |
| [94](bugs/bug-94-never-took-part.md) | A replica that had never taken part did not count toward a majority |
| [95](bugs/bug-95-failed-leaders-on-slow-disks.md) | On slow disks, faulty replicas that win elections can use up the 10 s (open) |
| [96](bugs/bug-96-missing-wallet-into-a-closed-pipe.md) | `wallet show` of a missing wallet exited with 0 into a closed pipe |
| [97](bugs/bug-97-order-blames-the-user.md) | `trust-disk` and `vouch` blamed the user for a full disk |
| [98](bugs/bug-98-orders-overlook-starting-servers.md) | An order still overlooked two kinds of starting replica |
| [99](bugs/bug-99-grace-runs-out-in-a-sync-or-a-pause.md) | The grace still ran out unheard during a slow sync or a pause |
| [100](bugs/bug-100-shrink-behind-a-stuck-archive.md) | `shrink` waits behind one of its own machines whose archive is stuck |
| [101](bugs/bug-101-slow-candidates-take-turns.md) | Two slow candidates that cannot hear each other deposed each other in turn |
| [102](bugs/bug-102-long-election-timeout-eats-the-grace.md) | With a long election timeout, a cut can use up the grace |
| [103](bugs/bug-103-ticket-outlives-the-retention.md) | A ticket that is first shown after the retention never ends (no fix) |
| [104](bugs/bug-104-first-start-on-a-starved-host.md) | The first start of 320 processes on two cores takes more than a minute |
| [105](bugs/bug-105-resends-put-off-a-cancel.md) | Steady resends put off a cancel for ever |
| [106](bugs/bug-106-lost-credit-went-unnoticed.md) | A lost credit did not halt its channel |
| [107](bugs/bug-107-torn-checkpoint-misreported.md) | The audit, backups and exports misreported a shard that had lost a commit |
| [108](bugs/bug-108-two-lives-of-one-archive.md) | A copy that was put over its own archive left an index that forgot keys |
| [109](bugs/bug-109-foreign-snapshot.md) | A snapshot that came with its archive replaced a replica's books |
| [110](bugs/bug-110-backup-of-two-histories.md) | A backup joined the books of one history to the events of another |
| [111](bugs/bug-111-empty-mark.md) | A deleted mark stayed empty after `/dev/shm` had been full |
| [112](bugs/bug-112-two-hubs.md) | Declines stopped behind two halted channels that only different hubs could bridge |
| [113](bugs/bug-113-term-zero-among-namesakes.md) | A garbled append could make a follower panic |
| [114](bugs/bug-114-reader-shows-a-ticket.md) | A Python lookup with a token that can only read ended in a 403 |
| [115](bugs/bug-115-a-file-destroyed-the-log.md) | A forged cluster file destroyed a shard's payments |
| [116](bugs/bug-116-guessed-cursor-skips.md) | A stream skipped events in silence after the retention was raised |
| [117](bugs/bug-117-settled-without-evidence.md) | A report that waited for a refund was settled without evidence |
| [118](bugs/bug-118-refused-token-taken-for-a-no.md) | A refused token made a completed payment look as if it had failed |
| [119](bugs/bug-119-control-codes-in-json.md) | A token's name could still erase lines of `token list --json` |
| [120](bugs/bug-120-table-of-a-lost-history.md) | One table from a lost history of the same archive was believed |
| [121](bugs/bug-121-witness-omits-queued-credits.md) | A witness left out the credits that its leader had queued |
| [122](bugs/bug-122-gateway-memory-without-a-token.md) | Callers without a token still took a gateway to 1.9 GB |
| [123](bugs/bug-123-revoked-token-keeps-connections.md) | A revoked token kept its connections to a gateway for ever |
| [124](bugs/bug-124-penalty-shorter-than-a-sync.md) | With a short election timeout, a crashing candidate kept a slow majority from electing |
| [125](bugs/bug-125-floor-lowered-without-witnesses.md) | A floor was lowered after a second rollback, without asking the other shards |
| [126](bugs/bug-126-credit-ahead-of-its-evidence.md) | A credit could commit ahead of the evidence of its debit |
| [127](bugs/bug-127-witness-forgets-what-it-heard.md) | A witness left out the commits that it had only heard of |
| [128](bugs/bug-128-replaced-witnesses.md) | Replaced replicas answered for their seats as witnesses |
| [129](bugs/bug-129-sound-replica-in-a-gap.md) | A sound replica fell into a gap of the lineage |
| [130](bugs/bug-130-log-cannot-be-read-back.md) | A leader that could not read its log back kept its shard from answering |
| [131](bugs/bug-131-first-start-waits-for-all.md) | A faulty replica holds up its shard's first start (open) |
| [132](bugs/bug-132-gap-disowned-a-snapshot.md) | A gap in the lineage made a sound replica set its own data aside |
| [133](bugs/bug-133-restored-clusters-began-alike.md) | One restored cluster believed the first snapshot of another |
| [134](bugs/bug-134-restore-of-an-unbalanced-backup.md) | `restore` founded a cluster on books that did not add up, and said nothing |
| [135](bugs/bug-135-slow-inquiry-round-cuts.md) | An inquiry got round broken paths too slowly |
| [136](bugs/bug-136-one-way-paths-to-a-witness.md) | After a reboot, a shard waits for one to which all its paths are one-way (partly open) |
| [137](bugs/bug-137-escrow-of-a-halted-channel.md) | A halted channel went on taking payments |
| [138](bugs/bug-138-detour-ends-a-later-call.md) | Behind two hubs, overdrafts that overlapped were not declined |
| [139](bugs/bug-139-guess-dated-by-one-clock.md) | A stream skipped events in silence if its first gateway's clock was ahead |
| [140](bugs/bug-140-upgrade-after-a-full-disk.md) | An upgrade called a sound archive damaged, if its disk had been full |
| [141](bugs/bug-141-unheard-commit-in-a-gap.md) | A sound replica whose last commit no peer had heard of fell into a gap |
| [142](bugs/bug-142-claims-one-after-another.md) | After a power cut, sound replicas claimed their seats only after their doubted peers |
| [143](bugs/bug-143-leader-two-steps-away.md) | A rebooted shard waited for a shard whose leader was two steps away |
| [145](bugs/bug-145-test-of-old-copies-raced.md) | The test of old copies failed by chance |
| [146](bugs/bug-146-crowded-gateway-cuts-honest-requests.md) | A crowded gateway cut honest requests |
| [147](bugs/bug-147-halted-replica-reports.md) | A replica that had stopped for good still sent reports, and could panic at one |
| [148](bugs/bug-148-settle-says-nothing-moved.md) | Python's `settle` said that nothing had moved, of a payment that was debited |
| [149](bugs/bug-149-late-frame-from-a-lost-history.md) | A witness credited a frame from a lost history, after it had answered |
| [150](bugs/bug-150-floor-lowered-unasked-without-strict.md) | Without `strict`, a floor was lowered and no other shard was asked |
| [151](bugs/bug-151-notice-outlasts-the-halt.md) | The notice of a halt outlasted the halt |
| [152](bugs/bug-152-guess-without-a-date.md) | A new stream could expire although it had missed nothing |
| [153](bugs/bug-153-old-head-and-thinned-index.md) | An old head passed with an index that had dropped keys since |
| [154](bugs/bug-154-old-unbalanced-backup.md) | An unbalanced backup of the last release was still restored in silence |
| [155](bugs/bug-155-tables-of-the-last-release.md) | A table that the last release wrote could be replaced unnoticed |
| [156](bugs/bug-156-back-and-forth-on-a-full-disk.md) | Going back to the last release on a full disk, and upgrading again, looked like damage |
| [157](bugs/bug-157-cut-larger-than-a-frame.md) | A cut could be too large for a frame |
| [158](bugs/bug-158-idle-gateway-missed-a-removal.md) | A gateway that was idle during a removal went on believing the removed machine |
| [159](bugs/bug-159-sample-of-seats-that-had-left.md) | A start missed a removal if the seats that it asked had moved |
| [160](bugs/bug-160-dead-leaders-entry-outruns-the-answers.md) | All replicas of a witness answered while their dead leader's entry was still on its way |
| [161](bugs/bug-161-restored-shard-began-early.md) | A restored shard could begin before all its replicas had started |
| [162](bugs/bug-162-snapshot-of-another-cluster.md) | Another cluster's snapshot was believed if the log had nothing against it |
| [163](bugs/bug-163-header-table-keeps-buffers.md) | 1,000 connections without a token kept 1.9 GB of a gateway |
| [164](bugs/bug-164-joined-backup-was-restored.md) | A backup that joined two histories still passed, and was restored (the rest has no fix) |
| [165](bugs/bug-165-witness-had-not-met-its-leader.md) | A witness answered before it had met its leader, and then copied that leader's credit |
| [166](bugs/bug-166-superseded-twin-as-a-witness.md) | A superseded twin made a majority for a witness's deposed leader |
| [167](bugs/bug-167-log-read-back-slowly.md) | A leader that read its log back slowly was never replaced |
| [168](bugs/bug-168-slow-peer-holds-up-a-copy.md) | A better log that came slowly held up the copy from a quick peer |
| [169](bugs/bug-169-halted-voter-asks-for-time.md) | A halted replica still said that its vote was on its way |
| [170](bugs/bug-170-crowded-gateway-cuts-cluster-file.md) | A crowded gateway cut a slow download of a large cluster file |
| [171](bugs/bug-171-no-backup-after-a-joined-one.md) | A cluster whose events did not fit its books could never be backed up again |
| [172](bugs/bug-172-supervisor-asked-only-the-removed.md) | A machine without a replica could go on asking only the removed machine |
| [173](bugs/bug-173-snapshot-overtook-a-copy.md) | A copy of the log never went on once a snapshot had overtaken it |
| [174](bugs/bug-174-backfill-stuck-to-a-slow-peer.md) | A leader's backfill stuck to a slow peer |
| [175](bugs/bug-175-witness-dropped-a-credit-from-its-log.md) | The witness that answered last had dropped a credit, which its peers had copied since they answered |
| [176](bugs/bug-176-list-of-lots-larger-than-a-frame.md) | The list of a shard's lots could be too large for a frame |
| [177](bugs/bug-177-ticket-told-a-stale-debit.md) | A replaced leader told a ticket `debited` after its successor had said `completed` |
| [178](bugs/bug-178-batches-keep-health-checks-waiting.md) | In an outage, honest batches kept health checks waiting for 3 s |
| [179](bugs/bug-179-batch-outruns-a-revocation.md) | A batch sent a salary whose funding had been refused for its token |
| [180](bugs/bug-180-witness-gave-a-term-again.md) | A witness that gave a term again credited a frame from a lost history |
| [181](bugs/bug-181-witness-without-its-disks.md) | A shard that had lost most of its disks answered as a witness |
| [182](bugs/bug-182-returning-disk-brings-a-credit-back.md) | A disk that returns after its seat has answered can bring a credit back |
| [183](bugs/bug-183-witness-left-out-what-it-carried.md) | A witness left out a snapshot that it had fetched, and entries that it had relayed |
| [184](bugs/bug-184-one-broken-path-held-up-all-shards.md) | After a power cut, one broken path within one shard held up all the shards |
| [185](bugs/bug-185-lots-looked-at-for-nothing.md) | A reader could have a leader go through all its lots many times in one turn |
| [186](bugs/bug-186-snapshot-of-a-stale-donor.md) | A replica installed a snapshot of a lost history, and the shard's new commits were undone |
| [187](bugs/bug-187-parted-log-undid-a-backfill.md) | A peer whose log had parted restarted a leader's backfill for ever |
| [188](bugs/bug-188-batch-outruns-an-early-key.md) | A batch sent a salary whose funding's key was dated too far ahead |
| [189](bugs/bug-189-lost-commits-erased-at-a-checkpoint.md) | A replica that had stopped with lost commits erased them at the next checkpoint |
| [190](bugs/bug-190-kill-deleted-what-was-set-aside.md) | A kill while damaged files were being set aside deleted them |
| [191](bugs/bug-191-move-deleted-lost-events.md) | `up` deleted the record of lost events with a moved seat's folder |
| [192](bugs/bug-192-backup-wrote-over-another.md) | A backup wrote over one that had finished in the same folder |
| [193](bugs/bug-193-index-overflows-at-a-start.md) | A log record with the highest index made a start panic |
| [194](bugs/bug-194-token-keeps-header-buffers.md) | A caller with any token could keep megabytes of a gateway with each connection |
| [195](bugs/bug-195-parted-log-without-a-lineage.md) | A parted log still restarted a backfill for ever if the leader had no lineage |
| [196](bugs/bug-196-complete-index-overtook-a-backfill.md) | A backfill stalled once the complete index had overtaken it |
| [197](bugs/bug-197-named-before-it-was-read.md) | A witness with an old disk named a process before it had heard what that one knew |
| [198](bugs/bug-198-predecessor-outran-the-floor.md) | A witness that had named a process could still copy from its predecessor |
| [199](bugs/bug-199-dev-deleted-a-machines-data.md) | `dev` took a machine's data for the leftovers of a failed start |
| [200](bugs/bug-200-new-folders-were-not-synced.md) | The names of new folders, of secrets and of exports were never synced |
| [201](bugs/bug-201-early-key-after-a-lost-answer.md) | After a lost answer, a batch still sent a salary whose funding's key was dated too far ahead |
| [202](bugs/bug-202-export-wrote-over-another.md) | An export wrote over another in the same folder |
| [203](bugs/bug-203-backfill-needed-one-peer-with-all.md) | A backfill stalled if the peer's log began at a fetched snapshot too |
| [204](bugs/bug-204-complete-index-of-a-lost-history.md) | A backfill believed the complete index of a lost history |
| [205](bugs/bug-205-move-deleted-lost-commits.md) | `up` removed a moved seat's folder that held commits which its shard had lost |
| [206](bugs/bug-206-log-only-witness-named-nobody.md) | After a power cut, one broken path to a log-only replica held up all the shards |
| [207](bugs/bug-207-complete-index-believed-too-little.md) | A backfill believed too little of a peer's complete index |
| [208](bugs/bug-208-new-gateway-waits-for-a-dead-shard.md) | A gateway that starts during an outage waited 2 s for the dead shard (the rest has no fix) |
| [209](bugs/bug-209-lineage-could-not-tell.md) | A backfill believed a peer whose lineage could not tell that its history was lost |
| [210](bugs/bug-210-successor-asked-nobody.md) | A successor waited for a full replica, although a peer knew that it could skip |
| [211](bugs/bug-211-later-row-overtakes-one-not-sent.md) | A batch's later row overtakes one that was not sent |
| [212](bugs/bug-212-raised-retention-takes-future-keys.md) | After a retention is raised, keys from the future are taken |
| [213](bugs/bug-213-most-clocks-wrong.md) | Events are misdated while most of a shard's clocks are wrong (no fix) |
| [214](bugs/bug-214-twin-ended-the-lease.md) | A twin of the leader helped to replace it within its lease |
| [215](bugs/bug-215-closed-parent-stopped-commands.md) | Commands failed in a working directory whose parent cannot be traversed |
| [216](bugs/bug-216-dev-deleted-unmarked-data.md) | `dev` deleted data and secrets that no supervisor had run on |
| [217](bugs/bug-217-name-in-a-closed-folder.md) | A new folder's name was not synced in a parent that can be written but not read |
| [218](bugs/bug-218-founding-deleted-too-much.md) | `up --found` deleted more than an empty server's files |
| [219](bugs/bug-219-root-listed-as-revoked.md) | `token list` showed the root token as revoked while a shard still took it |
| [220](bugs/bug-220-token-with-two-names.md) | `token revoke` missed a token that had another name on another shard |
| [221](bugs/bug-221-watch-skips-after-an-outage.md) | A `watch` that began during an outage skipped events in silence |
| [222](bugs/bug-222-watch-from-a-forgotten-start.md) | With a retention, `watch --from-start` always failed |
| [223](bugs/bug-223-copy-joined-two-histories-without-a-seam.md) | A copy joined two histories in one archive if the donor had just forgotten the seam |
| [224](bugs/bug-224-slow-shard-got-a-503.md) | A lookup with a short wait, or a new stream, got a 503 from a shard that was merely slow |
| [225](bugs/bug-225-stalled-gateway-blames-the-shard.md) | A gateway that stalled with a ping in flight took a healthy shard for dead |
| [226](bugs/bug-226-hub-did-not-wait-for-a-returned-shard.md) | A hub did not wait for a shard that was back |
| [227](bugs/bug-227-revocation-stopped-at-a-namesake.md) | While a shard was down, `token revoke` could leave the token valid on all the others |
| [228](bugs/bug-228-revocation-without-every-list.md) | `token revoke` succeeded although a shard had not listed its tokens |
| [229](bugs/bug-229-cursor-from-a-lost-history.md) | A new stream began past the end of a shard that had lost commits |
| [230](bugs/bug-230-status-cursor-expired.md) | With a retention, the cursor of a status from an outage had expired from the start |
| [231](bugs/bug-231-close-said-nothing-was-done.md) | `wallet close` exited with 5 after it had closed wallets |
| [232](bugs/bug-232-closed-wallet-stopped-the-opening.md) | In the Python client, one closed wallet kept later ones from opening |
| [233](bugs/bug-233-overtaken-audit-got-a-503.md) | An audit that other audits kept overtaking got a 503 from healthy shards |
| [234](bugs/bug-234-moved-folder-stayed.md) | `up` stopped a moved replica before it had marked its folder |
| [235](bugs/bug-235-idle-leader-held-up-a-roll-call.md) | An idle leader held up a roll call, and a story passed only by chance |
| [236](bugs/bug-236-donor-dropped-the-seam-after-it-was-asked.md) | A donor lent its books without a seam if it had trimmed its archive since it was asked |
| [237](bugs/bug-237-equal-seam-in-two-histories.md) | Two histories had the same event at the seam, and a copy joined them |
| [238](bugs/bug-238-empty-disk-taken-for-superseded.md) | An empty disk was taken for a superseded one |
| [239](bugs/bug-239-cursor-from-a-lost-history.md) | A cursor from a lost history skipped new events in silence |
| [240](bugs/bug-240-rolled-back-shard-holds-up-its-witness.md) | A shard that has been rolled back holds up a witness that has only rebooted |
| [241](bugs/bug-241-short-stall-left-a-moved-folder.md) | A short stall of a shared server left its moved seat's folder for good |
| [242](bugs/bug-242-move-deleted-other-files.md) | `up` deleted an operator's files together with a moved seat's folder |
| [243](bugs/bug-243-gateway-sends-a-huge-cluster-file.md) | A gateway could make every `up` parse a 64 MiB cluster file |
| [244](bugs/bug-244-superseded-after-its-log-was-replaced.md) | A disk stayed superseded after a leader had replaced its log |
| [245](bugs/bug-245-recalled-handover-released-a-restarted-follower.md) | A recalled handover released a follower that had restarted |
| [246](bugs/bug-246-empty-disk-confirmed-a-twin.md) | A follower on an empty disk confirmed a twin's claim within the lease |
| [247](bugs/bug-247-founders-were-not-reconciled.md) | A disk that returned to founders brought credits back |
| [248](bugs/bug-248-stream-depends-on-itself.md) | After a stream that depended on itself, a request could get another's token |
| [249](bugs/bug-249-lookup-waited-twice.md) | A lookup without a wait took 10 s to give up on a slow shard |
| [250](bugs/bug-250-busy-shard-hid-a-dead-one.md) | An audit could get a 429 although a shard was down |
| [251](bugs/bug-251-superseded-disk-that-has-caught-up.md) | A disk stayed superseded after it had taken its leader's log |
| [252](bugs/bug-252-comparison-held-up-commits.md) | A replica that compared its events with a donor's held up its shard's commits |
| [253](bugs/bug-253-copied-disk-stayed-doubted.md) | A copied disk that had caught up stayed doubted |
| [254](bugs/bug-254-doubted-log-only-witness.md) | A doubted disk that was copying the history held up another shard |
| [255](bugs/bug-255-logs-that-cannot-be-compared.md) | A shard whose logs cannot be compared holds up a reconciliation |
| [256](bugs/bug-256-old-backups-did-not-verify.md) | A sound backup of format 6 failed its check |
| [257](bugs/bug-257-cursor-after-forgotten-events.md) | A cursor from just after forgotten events named no term |
| [258](bugs/bug-258-lost-cursors-that-pass.md) | Two kinds of cursor from a lost history passed for sound |
| [259](bugs/bug-259-move-deleted-files-in-the-archive.md) | `up` still deleted an operator's files that lay deeper in a moved seat's folder |
| [260](bugs/bug-260-holder-held-up-its-move.md) | A holder that got heartbeats but no entries could hold up its seat's move without bound |
| [261](bugs/bug-261-donor-changed-its-history-between-streams.md) | A copy trusted its comparison after its donor had gone over to another history |
| [262](bugs/bug-262-refused-folder-lost-its-cluster-file.md) | A refused start left a cluster file that the earlier release could not read |
| [263](bugs/bug-263-moved-seat-confirmed-a-twin.md) | A moved seat that lost its new disk confirmed a twin's claim within the lease |
| [264](bugs/bug-264-log-that-went-on-passes-for-an-old-one.md) | A log that has gone on from old disks can pass for one that has only gone back |
| [265](bugs/bug-265-founder-broke-its-peers-promise.md) | A founder served although its peers had promised a reconciliation |
| [266](bugs/bug-266-founded-again-passes-for-gone-back.md) | A shard that was founded again passes for one that has only gone back |
| [267](bugs/bug-267-comparison-credited-to-a-longer-history.md) | A copy credited its comparison to a longer history than the one it had copied |
| [268](bugs/bug-268-hung-read-kept-a-loan.md) | A replica whose read hung kept its donor's loan for good |
| [269](bugs/bug-269-old-piece-halted-a-sound-replica.md) | A follower's piece that waited for the disk halted a sound replica once that follower led |
| [270](bugs/bug-270-new-streams-starved-behind-old-ones.md) | On a slow path a copy that broke off never got going again |
| [271](bugs/bug-271-fetches-shared-stream-numbers.md) | A late piece of an earlier fetch could pass for one of the current stream |
| [272](bugs/bug-272-restarted-followers-deposed-a-leader.md) | A quick restart of its followers deposed a sound leader |
| [273](bugs/bug-273-checker-overlooked-held-up-sending.md) | Two more rules did not know of the client's own resends |
| [274](bugs/bug-274-held-up-sending-completes.md) | A payment that its caller sent once could complete after a new term had written it off |
| [275](bugs/bug-275-piece-had-events-of-later-books.md) | A piece that outlasted its stream had events of later books than it named |
| [277](bugs/bug-277-restored-copy-has-the-longest-log.md) | After a power cut, one restored copy with the longest log stops its shard |
| [278](bugs/bug-278-rollback-past-the-lineage.md) | A shard that has gone back past eight elections holds up its rebooted witness (open) |
| [279](bugs/bug-279-reconciled-but-not-told.md) | A shard that lost its leader just after a reconciliation had to reconcile again |
| [280](bugs/bug-280-file-check-merged-a-removed-machines-file.md) | A server that knew of a removal still merged the removed machine's file |
| [281](bugs/bug-281-money-that-was-passed-on.md) | Money that had been passed on was spent again when two shards went back together |
| [282](bugs/bug-282-follower-led-to-a-removed-machine.md) | A follower could lead a client to a machine that the client knew to be removed |
| [283](bugs/bug-283-crashing-replica-never-finishes-a-copy.md) | A replica that keeps crashing never finished its copy of the history |
| [284](bugs/bug-284-own-books-of-another-history.md) | A copy joined two histories if the asker's own books were of the lost one |
| [285](bugs/bug-285-backup-pages-of-two-histories.md) | A backup still joined two histories if its last event fitted |
| [286](bugs/bug-286-given-up-key-hid-a-later-one.md) | An event that a copy had given up hid a later decision of the same key |
| [287](bugs/bug-287-leader-outlived-its-followers-promise.md) | A leader that was still in place served although its followers had promised a reconciliation |
| [288](bugs/bug-288-replaced-leader-reconciled-its-followers.md) | A replaced leader told its rebooted followers that they were reconciled |
| [289](bugs/bug-289-held-up-set.md) | A `tollgate set` that was held up could undo a later one |
| [290](bugs/bug-290-money-that-was-passed-on-late.md) | Money that was passed on was spent again if the third shard took it late, or returned late |
| [291](bugs/bug-291-joined-behind-forgotten-events.md) | A copy appended a stale donor's events behind own events that the donor had forgotten |
| [292](bugs/bug-292-refusal-credited-to-the-new-holder.md) | A refusal was credited to the new holder of the seat that had been dialled |
| [293](bugs/bug-293-served-while-saving-lost-books.md) | A replica served while it saved fetched books that its shard had lost |
| [294](bugs/bug-294-held-up-order-about-a-joiner.md) | An order to move a seat that was held up could start a move again that had been called off |
| [295](bugs/bug-295-two-held-up-sendings-of-a-change.md) | Two sendings that were held up on one connection counted as asking twice |
| [296](bugs/bug-296-unrecorded-resend-to-a-second-gateway.md) | The checker could raise a false alarm about a load that had turned to a second gateway |
| [297](bugs/bug-297-start-expires-on-a-slow-disk.md) | A stream from `cursor=start` expired if its leader's disk was slow |
| [298](bugs/bug-298-done-with-a-seat-on-the-removed-machine.md) | `shrink` said "Done" although a seat had just reached the machine that it removed |
| [299](bugs/bug-299-shard-that-went-on-in-a-lower-term.md) | Money that was passed on was spent again if the first shard went on in a lower term |
| [300](bugs/bug-300-given-up-key-in-the-same-batch.md) | A key that a copy had given up hid its later decision in the same batch |
| [301](bugs/bug-301-forgotten-term-won-without-a-reconciliation.md) | A disk with a forgotten term won an election, and served without a reconciliation |
| [302](bugs/bug-302-lost-term-before-the-first.md) | A lost commit passed a reconciliation if its term was before the first that the books list |
| [303](bugs/bug-303-lineage-through-a-third-shard.md) | A shard that goes back past one election holds up a rebooted shard that knows its leader only through a third (fixed in part) |
| [304](bugs/bug-304-done-before-an-uncommitted-move.md) | `shrink` said "Done" although a shard without a leader had logged a move to the machine that it removed |
| [305](bugs/bug-305-two-histories-pay-two-shards.md) | Two histories of one shard can pay the same money to two others, and both serve it |
| [306](bugs/bug-306-moved-but-not-marked.md) | A move was done before the new replica had its mark |
| [307](bugs/bug-307-asker-in-a-lower-term.md) | A shard that asked in a term below its lost one served money that it had paid away |
| [308](bugs/bug-308-restart-after-two-moves.md) | A restart just after two of three seats have moved left a shard without a leader |
| [310](bugs/bug-310-parameters-ignored.md) | `?dry_run=true` was ignored, and the payment was made |
| [311](bugs/bug-311-first-leader-skipped-reconciliation.md) | A shard's first leader served without reconciling, and money was redeemed that no shard had issued |
| [309](bugs/bug-309-python-takes-anothers-answer.md) | After a fork, Python clients read each other's answers |
| [313](bugs/bug-313-comment-repeats-an-event.md) | Python's `events()` repeated an event after a comment |
| [314](bugs/bug-314-files-as-people-save-them.md) | Files were misread in silence, and a replay that was saved again was funded again |
| [312](bugs/bug-312-suspended-leader-keeps-its-lease.md) | A leader whose machine was suspended kept its lease |
| [320](bugs/bug-320-http-load-never-recovered.md) | After a burst, `bench --via http` held 20,000 connections and never recovered |
| [315](bugs/bug-315-healthy-without-gateways.md) | `status --check` passed with every gateway dead |
| [317](bugs/bug-317-chown-stopped-every-shard.md) | A `chown` of stopped machines stopped every shard |
| [316](bugs/bug-316-conflict-invites-paying-twice.md) | A conflict advised a new key without showing what the old one had paid |
| [316](bugs/bug-316-advice-named-vouch-first.md) | The advice after a power cut named a remedy that can create money |
| [318](bugs/bug-318-first-address-drops-packets.md) | A name's first address hid the others if it dropped packets |
| [321](bugs/bug-321-two-moves-call-each-other-off.md) | Two moves of one shard that were retried at once called each other off for a minute |
| [322](bugs/bug-322-term-ended-unseen.md) | Books did not show where a term had ended, and money was spent twice after two rollbacks |
| [323](bugs/bug-323-connections-at-a-start.md) | 320 processes on four cores took more than 10 s to return from a power cut |
| [319](bugs/bug-319-python-outlives-its-deadline.md) | A Python call outlived its deadline, and a redirect raised `JSONDecodeError` |
| [324](bugs/bug-324-leg-to-a-wallet-opened-meanwhile.md) | A wallet that was opened while a split waited was declined for want of its leg |
| [325](bugs/bug-325-hold-behind-the-expiry-cursor.md) | A hold that was briefer than its commit did not expire while others kept doing so |
| [326](bugs/bug-326-webhook-waited-on-the-first-address.md) | A webhook never tried the second address of its receiver's name |
| [327](bugs/bug-327-carried-echo-of-a-clone.md) | An echo that a sibling loop carried was heard from a process that had not been dialled back |
| [328](bugs/bug-328-overtaken-during-a-roll-call.md) | A funded spend was declined for what a later one took during its roll call |
| [329](bugs/bug-329-vouched-disk-asked-only-its-share.md) | A replica that started after `vouch` asked only some shards, and served a disk that had gone back |
| [330](bugs/bug-330-rejected-refund-named-another-token.md) | A refund that its payment forbade named the token of an earlier request |
| [331](bugs/bug-331-light-weight-overflows-pending.md) | A light weight under very wide caps let pending value overflow, and the leader panicked |
| [332](bugs/bug-332-tied-token-froze-the-checkpoint.md) | A tied token that polled the status kept new checkpoints from everybody on that gateway |
| [333](bugs/bug-333-statement-of-a-period-not-begun.md) | The statement of a period that had not begun opened and closed with different balances |
| [334](bugs/bug-334-superseded-answer-had-no-asset.md) | The answer to a superseded ticket named no asset |
| [335](bugs/bug-335-helper-cut-from-its-leader.md) | A follower that is cut from its leader did not help with a reconciliation |
| [336](bugs/bug-336-skipped-the-end-of-a-reconciliation.md) | A follower that skips the end of a reconciliation can make its shard reconcile again |
| [337](bugs/bug-337-stuck-leader-wins-the-lead-back.md) | A leader whose archive is stuck hands over to the slowest disk, and wins the lead back |
| [338](bugs/bug-338-stray-block.md) | A misplaced block of the key index paid resends twice |
| [339](bugs/bug-339-later-payment-takes-the-money.md) | A later payment took the money that an earlier one was waiting for (partly open) |
| [340](bugs/bug-340-late-unfreeze.md) | A late unfreeze undid a later freeze |
| [341](bugs/bug-341-replicas-on-different-settings.md) | Replicas ran on different settings |
| [342](bugs/bug-342-saved-cluster-file.md) | The saved cluster file had no checksum |
| [343](bugs/bug-343-founded-again-on-the-first-day.md) | The start command founded a cluster again on its first day |
| [344](bugs/bug-344-recovery-uses-up-ids.md) | The recovery after a restore used up IDs |
| [345](bugs/bug-345-two-fast-clocks.md) | Two fast clocks of five set the shard's time (the rest has no fix) |
| [346](bugs/bug-346-rules-before-a-commit.md) | Holds and refunds had other rules before a commit |
| [347](bugs/bug-347-false-asset-limit-and-refundable.md) | Redeemed assets counted as issued, and a returned refund stayed counted |
| [348](bugs/bug-348-old-ticket-never-answered.md) | A ticket was never answered |
| [349](bugs/bug-349-set-drops-a-weight.md) | `set` dropped an earlier weight |
| [350](bugs/bug-350-period-differs-by-leader.md) | A complete period differed from leader to leader |
| [351](bugs/bug-351-flipped-bit-in-a-leader.md) | A leader with a flipped bit completed an overdraft (the rest is a requirement) |
| [352](bugs/bug-352-new-stream-began-in-the-past.md) | A new stream began in the past |
| [353](bugs/bug-353-payroll-paid-again.md) | An edited payroll paid again (the rest has no fix) |
| [354](bugs/bug-354-payroll-misread-its-file.md) | A payroll exited with 0, though it had not paid what the file said |
| [355](bugs/bug-355-payroll-lost-its-hold.md) | A half-paid payroll lost its held money |
| [356](bugs/bug-356-payroll-reported-false-sums.md) | A payroll's sums and exit code were false |
| [357](bugs/bug-357-ended-calls-held-connections.md) | Calls that had ended held on to connections |
| [358](bugs/bug-358-clients-misreported-failures.md) | Two clients took one kind of failure for another |
| [359](bugs/bug-359-calls-stayed-on-a-cut-off-gateway.md) | Batches and streams stayed on a gateway that was cut off |
| [360](bugs/bug-360-forks-and-dropped-loops.md) | Forked children hung, and dropped loops were kept |
| [361](bugs/bug-361-clients-misread-input.md) | Two clients misread what they did not understand |
| [362](bugs/bug-362-quiet-reader-expired.md) | A quiet reader's cursor expired |
| [363](bugs/bug-363-revert-untold-and-changing-ids.md) | A revert reached no stream, and a webhook's IDs changed (the rest has no fix) |
| [364](bugs/bug-364-untrue-refusals.md) | Five refusals and exit codes were untrue |
| [365](bugs/bug-365-dashboard-showed-stale-data.md) | The dashboard paid twice, and showed old data as current |
| [366](bugs/bug-366-tokens-outlived-their-end.md) | Tokens outlived their revocation and their expiry |
| [367](bugs/bug-367-one-token-took-everything.md) | One token could take a server's memory, or all streams |
| [368](bugs/bug-368-frozen-close-and-forged-row.md) | A frozen wallet could be closed, and a reference could forge a row |
| [369](bugs/bug-369-removed-gateway-got-tokens.md) | A removed machine's key still got tokens |
| [370](bugs/bug-370-total-outage-pages-nobody.md) | A total outage paged nobody |
| [371](bugs/bug-371-status-in-an-outage.md) | The status failed or lied during an outage |
| [372](bugs/bug-372-healthy-with-an-expired-certificate.md) | The status was healthy while users could not pay (the rest has no fix) |
| [373](bugs/bug-373-reverts-left-out.md) | The list of reverts left some out in silence |
| [374](bugs/bug-374-exports-reconcile.md) | Under a retention, exports did not reconcile |
| [375](bugs/bug-375-slow-backup-and-chains.md) | No backup over a slow link, and chains that did not restore |
| [376](bugs/bug-376-upgrade-status-after-a-crash.md) | A false way back, and a webhook that waited for ever |
| [377](bugs/bug-377-rotations-that-never-ended.md) | Two rotations never ended |
| [378](bugs/bug-378-up-lost-the-cluster.md) | `up` lost the cluster, and kept moved folders |
| [379](bugs/bug-379-interrupted-commands.md) | Interrupted commands could not be run again |
| [380](bugs/bug-380-deploy-files.md) | The deploy files did not do what the guide said |
| [381](bugs/bug-381-drained-loop-left-its-siblings.md) | A loop that had drained left its siblings without a carrier |
| [382](bugs/bug-382-freezes-starved-each-other.md) | Many freezes at once starved each other |
| [383](bugs/bug-383-long-turns-at-the-limits.md) | Long turns at the documented limits deposed leaders |
| [384](bugs/bug-384-slow-copy.md) | On a slow link a new disk never caught up |
| [385](bugs/bug-385-bad-sector.md) | One unreadable sector kept a replica down for good |
| [386](bugs/bug-386-unread-log-stopped-payments.md) | Output that nobody read stopped payments |
| [387](bugs/bug-387-zone-got-a-majority.md) | `expand` gave one zone a majority on the way |
| [388](bugs/bug-388-future-keys-stopped-forgetting.md) | Keys from a wrong clock stopped a shard from forgetting |
| [389](bugs/bug-389-elections-on-two-cores.md) | Elections feed themselves on too few cores |
| [390](bugs/bug-390-resend-rejected-for-good.md) | A resend after a restore was rejected for good |
| [392](bugs/bug-392-history-cursor-after-restore.md) | A history's cursor outlived a restore |
| [393](bugs/bug-393-paid-and-yet-expired.md) | A payment was paid, and its request got a 410 |
| [394](bugs/bug-394-downgrade-restarted-the-depth.md) | A downgraded payment restarted the count for `caps.depth` |
| [395](bugs/bug-395-stale-credits-were-spent.md) | Pending value older than `caps.age_ms` was spent |
| [396](bugs/bug-396-empty-machine-at-a-new-address.md) | An empty machine that started first at a new address was turned away |
| [397](bugs/bug-397-refused-token-exits-3.md) | A refused token exited with 3 |
| [398](bugs/bug-398-restore-rerun.md) | An interrupted restore refused its own folder |
| [399](bugs/bug-399-backup-and-export-rerun.md) | An interrupted backup or export refused its own folder |
| [400](bugs/bug-400-slow-backup-under-a-retention.md) | A slow backup failed under a retention |
| [401](bugs/bug-401-only-void-got-410.md) | The only void of an old hold got a 410 |
| [402](bugs/bug-402-two-sets-split-the-shards.md) | Two `set` commands succeeded, and left the shards on different values |
| [403](bugs/bug-403-replaced-leader-refuses-new-token.md) | A replaced leader refused a new token |
| [404](bugs/bug-404-shrink-logs-a-set.md) | `shrink` was logged as a `set` |
| [405](bugs/bug-405-python-stayed-on-a-failing-proxy.md) | The Python client stayed on a proxy that failed |
| [406](bugs/bug-406-webhook-lost-a-moved-cluster.md) | A webhook lost a cluster that had moved |
| [407](bugs/bug-407-compact-time-read-as-1976.md) | A compact time was read as 1976 |
| [408](bugs/bug-408-past-balance-expires-early.md) | A past balance expired up to 5 s early |
| [409](bugs/bug-409-finalize-ignored-a-spare.md) | Finalizing ignored a machine without seats |
| [410](bugs/bug-410-overdue-hold-rejected-a-payment.md) | An expired hold could get a payment rejected |
| [411](bugs/bug-411-lowered-retention-is-slow.md) | A lowered retention took four times the difference to take effect |
| [412](bugs/bug-412-void-overtakes-its-hold.md) | A void that overtook its hold did not stop it |
| [413](bugs/bug-413-instant-refund-starves.md) | An instant refund starved on a busy wallet |
| [414](bugs/bug-414-receiving-shard-never-forgot.md) | A shard that only received never began to forget |
| [415](bugs/bug-415-retention-ended-refunds-at-once.md) | Setting a retention ended the refunds of undated payments at once |
| [416](bugs/bug-416-payroll-paid-a-cancelled-key.md) | A payroll paid a row whose key was cancelled or renamed |
| [417](bugs/bug-417-thread-kept-a-replaced-leader.md) | One thread of a gateway kept a replaced leader |
| [418](bugs/bug-418-waiting-funding-was-ignored.md) | A spend was rejected while its funding was waiting |
| [419](bugs/bug-419-four-small-faults.md) | Four small faults of the tools |
| [420](bugs/bug-420-settle-took-another-transfer.md) | `settle` called a lost payment completed |
| [421](bugs/bug-421-webhook-waited-for-a-body.md) | A webhook waited for the body of each acceptance |
| [422](bugs/bug-422-marker-drafts-stayed.md) | Drafts of marker files were never deleted |
| [423](bugs/bug-423-backup-added-to-a-damaged-base.md) | An incremental backup added to a damaged base |
| [424](bugs/bug-424-late-closing.md) | A wallet was closed after its closing had been refused (the rest has no fix) |
| [425](bugs/bug-425-socket-thread-took-a-wake-up.md) | The socket thread could take its loop's wake-up |
| [426](bugs/bug-426-moved-before-saving.md) | A server could end as moved without saving the file that said so |
| [427](bugs/bug-427-record-without-its-act.md) | The audit log could list an act that never happened |
| [428](bugs/bug-428-dead-shard-stalled-a-shared-client.md) | Calls for a dead shard stalled a client's other calls |
| [429](bugs/bug-429-log-filter-let-callers-in.md) | Any `TOLLGATE_LOG` let callers fill a gateway's log |
| [430](bugs/bug-430-faults-without-the-root-token.md) | Any local program could inject faults into `dev --secure` |
| [431](bugs/bug-431-record-older-than-the-listed-terms.md) | A shard that has missed about 4,000 elections of another stops with `books_disagree` (fixed in part) |
| [432](bugs/bug-432-slow-machine-hid-its-strain.md) | A slow machine hid its own strain |
| [433](bugs/bug-433-restore-refunds-completed-escrow.md) | A restore refunds a payment that had completed |
| [434](bugs/bug-434-released-money-names-a-stranger.md) | A payment of released money names a false cause |
| [435](bugs/bug-435-moves-refused-on-healthy-shards.md) | `shrink` and `replace` failed on healthy shards (the rest has no fix) |
| [436](bugs/bug-436-two-backlogs-never-drained.md) | Two backlogs that held a returned payment never drained |
| [437](bugs/bug-437-hint-named-the-successor.md) | A hint named the successor of the leader that answered |
| [438](bugs/bug-438-leaderless-payee-hid-a-second-history.md) | A payee's shard without a leader hid a second history |
| [439](bugs/bug-439-bench-resent-to-the-hung-gateway.md) | `bench` resent a transfer to the gateway that hung |
| [440](bugs/bug-440-killed-backups-held-the-horizon.md) | Backups that were killed and retried stopped all forgetting |
| [441](bugs/bug-441-new-indexes-filled-the-disk.md) | The first start after an upgrade could still fill the disk |
| [442](bugs/bug-442-unreadable-log-without-seats.md) | An unreadable log kept a machine without seats down for good |
| [443](bugs/bug-443-one-slow-sync-moved-a-leader.md) | One slow sync moved a leader for ten minutes |
| [444](bugs/bug-444-retention-check-reached-one-gateway.md) | The check of a retention reached one gateway of ten |
| [445](bugs/bug-445-power-cut-after-a-move.md) | After a power cut, a shard waited for a replica whose seat had moved |
| [446](bugs/bug-446-stale-lots-stalled-a-shard.md) | A wallet with thousands of stale lots stalled its shard |
| [447](bugs/bug-447-death-during-a-move.md) | One death just as a seat changes hands stopped a shard of three (fixed in part) |
| [448](bugs/bug-448-recovered-payroll-paid-twice.md) | A recovered payroll paid twice |
| [449](bugs/bug-449-overlapping-payrolls-paid-a-correction-twice.md) | Overlapping runs paid a corrected row twice |
| [450](bugs/bug-450-extract-took-a-payrolls-money.md) | Another file spent or released a payroll's money |
| [451](bugs/bug-451-rerun-took-a-debit-for-paid.md) | A rerun took a debit for a payment |
| [452](bugs/bug-452-retention-stopped-a-payroll.md) | A retention stopped a payroll, and its advice paid twice |
| [453](bugs/bug-453-recovered-hold-stays-active.md) | A recovery left an ended hold active |
| [454](bugs/bug-454-kept-places-jammed-each-other.md) | Wallets that pay each other stopped paying |
| [455](bugs/bug-455-recorder-never-ended.md) | The recorder could hang after its last step |
| [456](bugs/bug-456-hub-never-stands.md) | The only replica that reached a majority never stood |
| [457](bugs/bug-457-refunded-twice-across-the-upgrade.md) | A payment was refunded twice across the upgrade |
| [458](bugs/bug-458-last-rename-not-synced.md) | A power cut undid the end of `found` |
| [459](bugs/bug-459-sound-payrolls-refused.md) | Sound payrolls were refused |
| [460](bugs/bug-460-bench-blamed-the-retention.md) | `bench` reported wrong balances on a sound cluster |
| [461](bugs/bug-461-reverts-from-a-stale-replica.md) | A cut-off gateway called its list of reverts whole |
| [462](bugs/bug-462-expired-token-in-an-outage.md) | An expired token read the status during an outage |
| [463](bugs/bug-463-overdraft-renewed-its-place.md) | While clocks were in doubt, a resent overdraft stopped its wallet |
| [464](bugs/bug-464-full-disk-alert-ended.md) | The alert for a full disk ended while it was full |
| [465](bugs/bug-465-freeze-across-finalize.md) | A freeze that spanned finalizing got a conflict |
| [466](bugs/bug-466-silent-gateway-took-the-deadline.md) | A silent gateway took the whole of a short deadline |
| [469](bugs/bug-469-ignored-edit-was-kept.md) | An ignored edit was kept |
| [467](bugs/bug-467-new-payer-and-kind-of-key.md) | A row with a new payer and a new kind of key is paid again |
| [468](bugs/bug-468-payroll-paused-between-holds.md) | A paused payroll paid a moved row twice |
| [475](bugs/bug-475-exchange-gave-money-away.md) | The guide's exchange gave money away |
| [476](bugs/bug-476-generated-clients-failed.md) | Generated clients failed on payments that had succeeded |
| [477](bugs/bug-477-misleading-answers.md) | Answers that were true, and misled |
| [478](bugs/bug-478-unknown-shown-as-nothing.md) | What was unknown was shown as nothing |
| [479](bugs/bug-479-second-url-failed-a-call.md) | A second URL made a call fail |
| [470](bugs/bug-470-funded-chain-rejected.md) | A funded payment in a chain was rejected |
| [471](bugs/bug-471-malformed-payroll-paid.md) | A malformed payroll was paid |
| [473](bugs/bug-473-two-vacancies.md) | A replica vacated one seat, and was vacated itself (partly open) |
| [474](bugs/bug-474-refused-edit-stayed.md) | An edit that `up` had refused stayed in the folder |
| [480](bugs/bug-480-refused-closing-forgot-others.md) | A refused closing made the wrong changes start over |
| [481](bugs/bug-481-new-owner-after-a-reboot.md) | A new owner after a reboot stops every shard (open) |
| [490](bugs/bug-490-first-run-saw-no-repeats.md) | The first run to have had a row never saw a later one |
| [491](bugs/bug-491-old-folder-of-one-replica.md) | `up` opened an unfinalized folder of one replica without the flag |
| [492](bugs/bug-492-activation-only-in-the-log.md) | `lost_after_ms` did nothing after a power cut just after finalizing |
| [487](bugs/bug-487-decline-after-ended-transfer.md) | A decline waited for a transfer that had ended |
| [488](bugs/bug-488-resend-in-flight.md) | An instant resend took two round trips |
| [482 to 485](bugs/bug-482-485-fit-with-other-systems.md) | Webhooks, alerts, names, volumes and limits that did not fit other systems (485 is open) |
| [489](bugs/bug-489-offers-paced-by-leaders.md) | With one leader on a loop, onward spends waited |
| [484 and 486](bugs/bug-484-486-browsers.md) | An `EventSource` gave up, and the dashboard paid again after a reload |
| [493](bugs/bug-493-backup-during-a-recovery.md) | A backup from the middle of a recovery does not take the remaining events |
| [494](bugs/bug-494-new-token-after-a-power-cut.md) | A new token sees running replicas as down after a power cut |
| [495](bugs/bug-495-move-unheard-without-leaders.md) | After a power cut, a shard never heard that its seat had moved |
| [496](bugs/bug-496-fork-among-forgotten-events.md) | A doubling ended streams that had caught up |
| [497](bugs/bug-497-narrowed-cursor-repeats.md) | A cursor that was narrowed to a wallet repeated inherited events |
| [498](bugs/bug-498-pause-without-shard-zero.md) | A doubling's pause lasts while shard 0 has no majority (partly open) |
| [499](bugs/bug-499-doubling-refused-by-a-follower.md) | A doubling was refused straight after a recovery |
| [500](bugs/bug-500-capture-on-trial.md) | A capture in a batch was rejected before its hold came |
| [501, 502](bugs/bug-501-502-a-shard-that-lags-in-the-store.md) | A restore cut past a shard that lagged in the store |
| [501](bugs/bug-501-last-commits-without-a-majority.md) | The store lacks the last commits of a shard that lost its majority (no fix, and now named) |
| [504](bugs/bug-504-after-covered-one-member.md) | A group's `after` covered only the member that named it |
| [505](bugs/bug-505-cancelled-member-lacked-its-group.md) | A cancelled member lacked `group` in its event (the rest has no fix) |
| [506](bugs/bug-506-narrowed-cursor-skips.md) | Under a retention, a cursor that was narrowed after a doubling skipped events |
| [507, 508](bugs/bug-507-508-history-in-a-lost-or-moved-store.md) | One lost object ended the list of history, and a restore from a copy could not read it |
| [509](bugs/bug-509-payroll-waited-for-the-store.md) | A new payroll waited for the store |
| [511](bugs/bug-511-gap-in-the-store-at-a-doubling.md) | A doubling left a gap in a slow store's log |
| [514](bugs/bug-514-plain-copy-of-the-log-alone.md) | A plain copy of the log alone was not noticed |
| [515](bugs/bug-515-export-with-an-old-cluster-file.md) | An export failed with a cluster file from before a doubling |
| [516](bugs/bug-516-a-check-passed-a-damaged-footer.md) | `store fetch` passed a damaged Parquet file |
| [517](bugs/bug-517-rows-without-their-run.md) | A restore had a payroll's rows without their run |
| [518](bugs/bug-518-capture-behind-its-hold-in-a-batch.md) | A capture was rejected although its hold was earlier in its batch |
| [519](bugs/bug-519-a-stored-time-expired-after-a-clock-jump.md) | A time in the stored history was called expired after a clock had jumped |
| [520](bugs/bug-520-a-probe-closed-behind-its-stream.md) | The client panicked while a cluster grew |
| [521](bugs/bug-521-old-refund-took-a-stale-reply.md) | The refund of an old key took a stale reply |
| [522](bugs/bug-522-new-mode-before-a-doubling.md) | A new mode before a doubling stopped every upper half |
| [523](bugs/bug-523-taken-folder-on-xfs.md) | On XFS, a replica that had to drop a copy crashed for ever |
| [524](bugs/bug-524-cluster-file-from-before-a-doubling.md) | A cluster file from before a doubling broke incremental backups |
| [525](bugs/bug-525-a-copied-store-counted-twice.md) | The guide's trial balance counted rows twice in a copied store |
| [526](bugs/bug-526-holder-that-could-not-resign.md) | A holder that has rejoined while a peer was away could not resign |
| [527](bugs/bug-527-repeat-forgotten-with-the-horizon.md) | A payroll was paid again under a second name (the rest has no fix) |
| [528](bugs/bug-528-amendment-of-no-run.md) | An amendment of no run paid its file as new |
| [529](bugs/bug-529-debit-called-paid.md) | A payroll called a row paid that then came back |
| [530](bugs/bug-530-namesakes-shared-keys.md) | Two owners' runs of one name shared a payer's holds and keys (the rest has no fix) |
| [531](bugs/bug-531-declined-run-paid-later.md) | A run that had been given up was paid by a delayed request |
| [532](bugs/bug-532-later-row-took-a-waiting-rows-money.md) | A later row of a batch took a waiting row's money |
| [533](bugs/bug-533-sweep-and-old-refund-were-overtaken.md) | A later payment took a waiting sweep's money |
| [534](bugs/bug-534-ends-of-the-number-range.md) | Forced payments and sweeps went wrong at the ends of the number range |
| [535](bugs/bug-535-restored-files-passed-as-current.md) | Old files that were put back passed as current |
| [536](bugs/bug-536-recover-obeys-a-reference.md) | A hold's reference put rows into a stranger's payroll |
| [536](bugs/bug-536-reference-named-a-run.md) | A hold's reference put a row into another firm's payroll |
| [537](bugs/bug-537-rejections-revealed-a-balance.md) | Rejected groups revealed a capped wallet's balance |
| [538](bugs/bug-538-store-was-not-private.md) | A store was not private |
| [539](bugs/bug-539-the-dashboard-pays-twice.md) | The dashboard paid twice, revived refused payments, and showed old searches |
| [540](bugs/bug-540-answers-use-the-shards-from-before-a-doubling.md) | Three answers went by the shards from before a doubling |
| [541](bugs/bug-541-recover-loses-recorded-payments.md) | `recover` lost recorded payments for good |
| [542](bugs/bug-542-retention-forgot-what-no-store-had.md) | A retention forgot history that no store had |
| [543](bugs/bug-543-store-was-current-and-could-not-be-restored.md) | A store was called current, and could not be restored |
| [544](bugs/bug-544-unreadable-folder-was-left-out.md) | A restore left out a folder that it could not read |
| [545](bugs/bug-545-slow-link-never-finished.md) | Work on a slow link never ended |
| [546](bugs/bug-546-hung-store-blocked-others.md) | A store that hung blocked the others |
| [547](bugs/bug-547-webhook-after-a-restore.md) | After a restore, a webhook delivered all history under new IDs |
| [548](bugs/bug-548-reports-about-a-store-mislead.md) | Reports about a store misled |
| [549](bugs/bug-549-earlier-store-is-not-read.md) | History that a store had was not served |
| [550](bugs/bug-550-two-histories-after-an-outage.md) | `restore` sees two histories after an outage of the store |
| [551](bugs/bug-551-recover-under-a-newer-retention.md) | `recover` timed out if the retention was newer than the backup |
| [552](bugs/bug-552-recovery-holds-everything-in-memory.md) | `recover` and `init --restore` held everything in memory |
| [553](bugs/bug-553-moves-fill-healthy-machines.md) | Moves and repairs filled healthy machines' disks and memory |
| [554](bugs/bug-554-shared-history-copied-per-half.md) | Each half copies the history that it shares |
| [555](bugs/bug-555-damaged-history-fills-the-disk.md) | One flipped bit filled a disk that was 75% full |
| [556](bugs/bug-556-doubling-of-linked-or-mounted-folders.md) | A doubling stopped every server, or gave two halves one history |
| [557](bugs/bug-557-doubling-of-many-shards-deposes-leaders.md) | `reshard` of 256 shards deposed leaders, and refused itself |
| [558](bugs/bug-558-trust-disk-from-before-a-doubling.md) | `trust-disk` discarded a disk from before a doubling |
| [559](bugs/bug-559-void-beside-a-group.md) | A void that raced a group was never answered |
| [560](bugs/bug-560-fixed-times-fail-at-size.md) | Fixed times fail at size |
| [561](bugs/bug-561-busy-wallet-waited-for-ever.md) | A busy wallet could not be swept or charged back |
| [562](bugs/bug-562-gateway-keeps-a-stuck-connection.md) | A gateway kept a stuck connection |
| [563](bugs/bug-563-bytes-read-twice-under-gvisor.md) | Servers read bytes twice under gVisor |
| [564](bugs/bug-564-sound-payrolls-refused.md) | Sound payrolls were refused |
| [565](bugs/bug-565-no-alert-at-the-memory-budget.md) | No alert fires when the memory budget refuses wallets |
| [566](bugs/bug-566-wrong-advice.md) | Some advice is wrong, or too drastic |
| [567](bugs/bug-567-largest-window-drains-slowly.md) | Escrow took 17 s to resolve with the largest `window` |
| [568](bugs/bug-568-two-moves-empty-a-home.md) | Two `replace` commands emptied a home, and both said "Done." |
| [569](bugs/bug-569-warnings-about-spares.md) | A few lost packets caused a minute of warnings |
| [570](bugs/bug-570-flaws-of-the-dashboard.md) | Smaller flaws of the dashboard |
| [571](bugs/bug-571-the-combiner-runs-the-callers-generators.md) | A shared Python client ran its callers' generators on another thread |
| [572](bugs/bug-572-the-url-flag-loses-to-the-environment.md) | `--url` lost to `TOLLGATE_CLUSTER` |
| [573](bugs/bug-573-a-force-token-takes-held-money-in-a-group.md) | A token with only `force` captured and placed holds through a group |
| [574](bugs/bug-574-openings-and-closings-name-no-token.md) | `opened` and `closed` events named no token |
| [575](bugs/bug-575-empty-settings-fall-back-to-the-environment.md) | Python took an empty URL, token or CA from the environment |
| [576](bugs/bug-576-a-shed-resend-is-called-not-made.md) | The command line said "was not made" of a transfer that it had not looked for |
| [577](bugs/bug-577-later-request-passed-a-batchs-row.md) | A later request passed a batch's waiting row |
| [578](bugs/bug-578-declined-run-had-paid-rows.md) | A run answered `declined` after it had paid rows |
| [579](bugs/bug-579-named-group-was-not-awaited.md) | A spend that named a waiting group was rejected |
| [580](bugs/bug-580-closing-after-a-conflict.md) | A wallet was closed after a later closing had got `conflict` |
| [581](bugs/bug-581-terms-repeated-across-a-doubling.md) | A wallet's stream repeated `term` events across a doubling |
| [582](bugs/bug-582-recovery-rewrites-a-returned-row.md) | `recover` rewrote a payroll that had a returned row |
| [583](bugs/bug-583-recovery-without-a-backup-refused.md) | The runbook's recovery without a backup was refused |
| [584](bugs/bug-584-recovery-stopped-by-a-reused-key.md) | One forgotten payment stopped the whole recovery of a halted channel |
| [585](bugs/bug-585-second-restore-reverted-a-payment.md) | A second restore called the first one's completed payment `reverted` |
| [586](bugs/bug-586-scratch-folder-removed-a-backup.md) | A command removed a user's folder that had the name of its scratch folder |
| [587](bugs/bug-587-verify-read-the-originals-base.md) | `backup --verify` passed an incomplete copy in silence |
| [588](bugs/bug-588-recovery-resets-a-version.md) | A recovery forgets a freeze or a bound that changed nothing |
| [589](bugs/bug-589-old-bytes-in-the-active-segment.md) | `rsync --checksum --inplace` puts an old log back unnoticed |
| [590](bugs/bug-590-forgotten-owner-paid-again.md) | A forgotten `--owner` paid a payroll twice |
| [591](bugs/bug-591-another-firms-row-called-paid.md) | At version 19, another firm's row was called paid |
| [592](bugs/bug-592-repeat-from-another-payer-missed.md) | A repeat from another payer was missed |
| [593](bugs/bug-593-delayed-amendment-undid-a-later-one.md) | A delayed `--amend` paid a row that a later amendment had removed (the rest has no fix) |
| [594](bugs/bug-594-given-up-run-blocked-another.md) | A run that was given up blocked another owner's payroll |
| [595](bugs/bug-595-amended-run-overloaded.md) | A large run got only 429s after several amendments |
| [596](bugs/bug-596-row-in-escrow-held-up-a-later-one.md) | A row in escrow held up a later one that had its money |
| [597](bugs/bug-597-busy-wallet-at-a-long-round-trip.md) | With slow peers, a busy wallet still could not be swept |
| [598](bugs/bug-598-reverted-payments-revealed-a-balance.md) | Reverted payments revealed a capped wallet's balance |
| [599](bugs/bug-599-hung-store-delayed-forced-payments.md) | A hung store delayed a rich wallet's forced payments |
| [600](bugs/bug-600-rows-recovered-without-their-hold.md) | The last run made a payroll's rows without their run, and said nothing (the rest has no fix) |
| [601](bugs/bug-601-recovery-lends-an-ended-overdraft.md) | `recover` left a wallet in debt, and did not say so |
| [602](bugs/bug-602-last-run-drops-whole-outcomes.md) | The last run left out whole outcomes behind an endless debit |
| [603](bugs/bug-603-finalize-with-an-old-cluster-file.md) | `upgrade finalize` failed with a cluster file from before a doubling |
| [605](bugs/bug-605-expand-refused-on-full-machines.md) | `expand` was refused when the old machines were nearly full |
| [606](bugs/bug-606-mended-history-counted-twice.md) | The guide's trial balance counted mended history twice |
| [607](bugs/bug-607-current-but-an-old-log-stopped-a-restore.md) | A store was `current` although an old log object stopped a restore |
| [608](bugs/bug-608-far-store-unverified-after-doublings.md) | A slow store flapped to `unverified` after doublings |
| [610](bugs/bug-610-refused-row-broke-the-chain-of-places.md) | The rows behind a refused one had no places |
| [611](bugs/bug-611-row-that-stood-twice-lost-its-place.md) | A row that stood twice in its batch lost its place |
| [612](bugs/bug-612-batches-put-each-other-off.md) | Two batches put each other off at every resend |
| [613](bugs/bug-613-old-gateways-batch-blocked-its-payer.md) | An old gateway's batch blocked its payer throughout an outage |
| [614](bugs/bug-614-lost-holds-key-goes-to-another-owner.md) | After a last run, a lost hold's key goes to another owner's payroll |
| [615](bugs/bug-615-recovered-retry-counted-for-two-rows.md) | A recovered retry counted for two rows |
| [616](bugs/bug-616-mistyped-owner-and-other-keys.md) | A mistyped owner pays rows again that were paid under other keys |
| [617](bugs/bug-617-last-run-keeps-a-reused-keys-lost-payment.md) | The last run keeps a reused key's lost payment, and refuses the acknowledged one |
| [618](bugs/bug-618-row-filed-under-its-first-payer-only.md) | A row was filed under its run's first payer only |
| [619](bugs/bug-619-refused-question-taken-for-no-repeat.md) | A refused question was taken for "no repeat" |
| [620](bugs/bug-620-last-run-paid-a-retried-attempt.md) | The last run paid an attempt that had been retried |
| [621](bugs/bug-621-hidden-row-stood-in-the-way.md) | A row from a hidden payer stood in the way |
| [622](bugs/bug-622-namesake-without-a-hold.md) | A namesake was missed outside the payers of its holds |
| [623](bugs/bug-623-recorded-row-not-compared-again.md) | A recorded row is not compared again |
| [624](bugs/bug-624-expired-run-called-not-found.md) | An amendment of an expiring run was told "no such transfer" |
| [625](bugs/bug-625-sibling-taken-for-an-ancestor.md) | A webhook took a cluster that was given up for an ancestor |
| [626](bugs/bug-626-an-entry-in-doubt-was-restored.md) | A restore had an entry that never committed |
| [627, 628](bugs/bug-627-628-what-is-recent.md) | The last run guessed when the disaster had come |
| [629](bugs/bug-629-kept-ids-made-a-gap.md) | IDs that a retention wrote again made a gap in a complete export |
| [630](bugs/bug-630-gauge-with-whole-seconds.md) | The gauge told nothing where file times have whole seconds |
| [635](bugs/bug-635-late-first-byte-restarted-the-timer.md) | A late first byte gave a request's head a second minute |
| [636](bugs/bug-636-bench-passed-a-lost-debit.md) | `bench` and `check` passed a lost fast payment |
| [637](bugs/bug-637-last-run-paid-a-later-attempt.md) | The last run paid a later attempt that had been retried |
| [638](bugs/bug-638-namesake-in-a-dropped-payer.md) | An amendment missed a namesake in the payer that it dropped |
| [639](bugs/bug-639-unfunded-run-is-no-namesake.md) | A run that lacked funds is no namesake |
| [640](bugs/bug-640-recent-hold-left-out.md) | The last run left out a recent hold that had its money |
| [641](bugs/bug-641-recent-refund-left-out.md) | The last run left out a recent refund that only its payee had recorded |
| [642](bugs/bug-642-recent-forced-payment-made-a-debt.md) | A recent forced payment put a wallet into debt, unnamed |
| [643](bugs/bug-643-retry-from-another-payer.md) | The last run paid a row that another payer had retried |
| [644](bugs/bug-644-typescript-dropped-kept.md) | TypeScript's events dropped `kept` |
| [645](bugs/bug-645-own-key-of-another-rows-retry.md) | A row's own key could be that of another row's retry |
| [646](bugs/bug-646-refund-without-its-payment.md) | A recovered refund stood without its payment |
| [647](bugs/bug-647-payments-without-debits-unlisted.md) | A payment that was made from its credit alone was in no list |
| [648](bugs/bug-648-no-effect-with-a-hold.md) | A payroll that had left a hold claimed to have had no effect |
| [649](bugs/bug-649-currency-of-two-words.md) | `1,200 US dollars` was paid as 1 |
| [650](bugs/bug-650-store-test-on-a-crowded-machine.md) | A test of the store failed on a crowded machine (open) |
| [655](bugs/bug-655-dropped-copy-stayed-behind-its-link.md) | A dropped copy stayed behind its symbolic link |
| [656](bugs/bug-656-recycled-segment-looked-backdated.md) | A recycled segment could look backdated after a power cut |
| [660](bugs/bug-660-no-route-within-a-shard.md) | Two replicas with no route within their shard stopped every shard after a power cut (fixed in part) |
| [661](bugs/bug-661-receipt-in-an-asset-was-not-found.md) | An unapplied payment in an asset held up a rebooted shard |
| [662](bugs/bug-662-skip-undid-a-reconciliation.md) | A replica that skipped made its shard reconcile again |
| [670](bugs/bug-670-dev-lost-its-ports.md) | `dev` hung where its ports were ephemeral ones |
| [671](bugs/bug-671-trial-in-doubt-was-resent-for-ever.md) | A failover or a doubling left a funded row unpaid |
| [672](bugs/bug-672-called-off-doubling-reordered-rows.md) | A doubling that was called off reordered a payer's payments |
| [673](bugs/bug-673-later-row-passed-a-refused-row.md) | A later row spent what a refused row needed (partly open) |
| [674](bugs/bug-674-later-request-of-a-batch-passed-a-row.md) | A client's later request spent what an undecided row needed |
| [675](bugs/bug-675-hung-up-batch-kept-its-places.md) | A batch whose caller had hung up held up its wallets |
| [676](bugs/bug-676-trial-took-another-batchs-money.md) | A row was paid with the money of a later batch's row (partly open) |
| [677](bugs/bug-677-stale-withdrawal.md) | A withdrawal ended the places of its batch's resend (partly open) |
| [678](bugs/bug-678-typescript-batch-ended-at-a-403.md) | TypeScript's batch ended at a request whose rows were all forbidden |
| [679](bugs/bug-679-stop-abandoned-a-message.md) | A webhook that was stopped forgot a message that had arrived |
| [680](bugs/bug-680-clients-dropped-fields.md) | The clients dropped fields of events and answers |
| [681](bugs/bug-681-tied-webhook-after-a-restore.md) | A webhook with a tied token could not go on after a restore |
| [682](bugs/bug-682-gateway-refused-a-force-token.md) | A gateway refused a token that has only `force` |
| [683](bugs/bug-683-dashboard-missed-events.md) | The dashboard missed a rejected issue's step, and a reference that ends in a space |
| [684](bugs/bug-684-after-told-of-strangers.md) | `after` told a tied token whether a stranger's ID was decided |
| [no number](bugs/three-differences-between-clients.md) | Three faults in the Python and TypeScript clients |
| [690](bugs/bug-690-a-copy-of-many-holds-filled-the-disk.md) | A copy of many holds filled its machine's disk |
| [691](bugs/bug-691-a-copy-of-many-holds-overfilled-the-budget.md) | A copy of many holds overfilled the memory budget |
| [692](bugs/bug-692-storing-the-history-filled-the-disk.md) | Storing a day's history filled the leaders' disks |
| [693](bugs/bug-693-recover-filled-the-disks.md) | `recover` filled the cluster's disks |
| [694](bugs/bug-694-a-moved-replicas-folder-stayed.md) | A moved replica's folder stayed for good |
| [695](bugs/bug-695-halves-kept-their-parents-snapshot.md) | After a doubling, restarts stayed slow |
| [696](bugs/bug-696-a-copy-ran-ahead-of-its-disk.md) | A copy ran ahead of its disk, and so into the reserve |
| [715](bugs/bug-715-stale-follower-answered-for-its-shard.md) | A stale follower answered for its shard, and a rolled-back disk was believed |
| [716](bugs/bug-716-export-across-a-gap.md) | The manual promised an export that a detached store cannot give |
| [717](bugs/bug-717-ended-hold-read-rejected.md) | After `store detach`, a captured hold read as rejected |
| [700](bugs/bug-700-needed-replica-doubted-itself.md) | A sound replica doubted itself while its shard needed it |
| [701](bugs/bug-701-later-disk-was-called-diverged.md) | A disk from after a doubling was called diverged |
| [702](bugs/bug-702-steps-with-a-process-per-replica.md) | The steps back from a doubling failed with a process for each replica |
| [707](bugs/bug-707-ordinary-run-undid-the-last-runs-care.md) | An ordinary `recover` applied what the last run would leave out |
| [708](bugs/bug-708-same-run-paid-a-programs-row.md) | A run that had lacked funds paid a program's row again |
| [709](bugs/bug-709-unfunded-try-without-owner.md) | A try without its owner, which paid nobody, stopped the right one |
| [710](bugs/bug-710-currency-and-a-date.md) | `1,200 USD Jan 2027` was paid as 1 |
| [720](bugs/bug-720-skew-made-a-current-store-unrestorable.md) | With clocks that differed, a `current` store could not be restored |
| [721](bugs/bug-721-a-restarted-survivor-shipped-nothing.md) | A survivor that had restarted shipped nothing, and named nothing |
| [722](bugs/bug-722-a-snapshot-hides-a-survivors-last-commits.md) | A snapshot hides a restarted survivor's last commits from the store (open) |
| [724](bugs/bug-724-corrected-row-was-paid-again.md) | A program's row was paid again once its payer and its amount were corrected |
| [725](bugs/bug-725-fast-clock-orphans-a-refund.md) | With a fast clock, a recovery applies a refund without its payment (open) |
| [726](bugs/bug-726-program-paid-between-two-tries.md) | A row that a program paid between two tries of a payroll is paid again from a new payer (open) |
| [727](bugs/bug-727-alert-named-a-missing-series.md) | An alert named a series that servers of one replica lacked |
| [728](bugs/bug-728-test-met-an-earlier-combiner.md) | A test of the Python client met an earlier test's combiner |
