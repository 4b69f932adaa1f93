# Fine print

These details were in the manual at `b86fd7a2`, and [were taken out](manual.md) because a user can work without them.
They are internal budgets, rare corners and the workings behind a rule. They keep their wording, and some describe bugs that have since been fixed. [Suspicions](suspicions.md) has the verdicts on those that looked like faults.

## The gateway and the API

The answers are in the order asked, with null for a wallet that was never opened. Each is read linearizably, but not all at the same moment,
and `depends_on` may name fewer transfers. If the shard of any of them is down, the whole request is a 503.

A `conflict` means that the key has been used, and may have paid. If the token has the `read` scope, the problem's `existing` is that earlier transfer with
its status. It is left out if the shard does not answer within 2 s, and a lookup of the ID then shows it. **Check that transfer first**, because a new key makes a second one.

| reverted for | because |
|---|---|
| `leader_lost` | the leader that accepted it lost the lead before committing it. If it had spent a tentative payment within the shard that was lost too, `caused_by` names that one, which may yet complete if it is sent again |
| `funds_withdrawn` | pending value that it spent was withdrawn. `caused_by` names the transfer behind that value. That one may itself still complete, if it only went unconfirmed for `pending_timeout_ms`, or is sent again |
| `superseded` | it was lost with its leader, and a later request decided its ID before the ticket was shown: one with another payee, amount or reference, or a resend that was rejected. The ticket gets this answer, and a `reverted` event follows the other request's events. A resend, or a lookup without the ticket, gives the other request's status |
| `payee_closed` | it was waiting for pending value to become final, and its payee, on the same shard, closed meanwhile |

A leg's `id` is the payment's, then `~` and its index from 0. Its events also have `leg`, which is that index, `leg_count`, and `part_of`, which is the payment's ID.
`depends_on` and `caused_by` always name a whole payment. You can look a leg up by its ID, or name it in `after`, and both then wait as they would for its payment.

No legs or more than 16, a leg to the payer, and a sum above 2^64-1 are a 422 `invalid_input`, and move nothing.

| when the payer's final funds are too little, and | the transfer |
|---|---|
| pending value would cover it | is never rejected. An instant one spends that value. Any other, a downgraded one too, waits `funds_wait_ms` for it to become final. Value that has been withdrawn only because it timed out still counts |
| it names a funding that may still arrive, or whose shard cannot be asked | is never rejected, however long that shard is away |
| it was sent after its funding was acknowledged, and does not name it | is never rejected for want of that money, however late the news is and however long the funding's shard is away |
| none of these holds | is rejected as `insufficient_funds`, once every other shard has said that it is sending the payer nothing. That takes two round trips and up to 5 ms longer than a fast payment |

`after` takes up to 8 IDs. It is needed only for a funding that has not been acknowledged yet. Until it has been, a resend should repeat `after`,
because nothing remembers what an earlier request named. It is no part of the transfer's identity, so a resend may also name others. It is no condition either:
a transfer that has its money goes at once, whatever became of those that it names. Only a transfer that has been accepted, is waiting or has been refused, and
that pays this wallet is waited for. Any other ID is ignored, and the answer does not say why: one that is unknown or expired,
or that pays another wallet. So in a chain of payments, send each when the one before
it has been acknowledged, or put them in one batch.

Put the funding first. A row that is short stays in the gateway until the earlier rows that pay its payer
are answered, and its payer's later rows stay behind it. If a funding is answered with a 429 or a 503, or its key is dated too far ahead, the row
is answered `funds_pending`. So is a row that is still waiting 4 s after the batch arrived, as at the end of a
very long chain. That answer says nothing of an earlier sending of the row. Send the undecided rows again, in the same order.
If the funding's token is refused, the row is not sent either, and gets the same 401 or 403. The payer's later rows are never sent ahead of one that is not, and get the same code.
A row that names a later row does not wait for it.

A payment that waits reserves its amount, if the money that the wallet has or expects
covers it. The reservation comes out of final funds, because pending value may be withdrawn. A later payment, at any tier, goes at once
only if final funds cover every reservation and what is left covers it. Otherwise it waits behind. A payment that could not be
covered anyway reserves nothing, and a reservation ends with its wait, which takes 1.5 s at most (six times `funds_wait_ms`).
A payment is never rejected for want of what later ones took while it waited. If no more money comes, it gets `funds_pending`.
A wallet cannot be closed while one of its payments waits.

A connection is closed if the requests that it cancels outnumber those that it waits for by more than 256, or if it cancels more than 20 at once before the gateway has read them. Cancelling a request does not undo its transfer.

A load balancer can do the same if your callers put the payer in a header of your choosing: map `payer % shards`
to the gateways in `/v1/status`, with all the others as backups. The balancer is itself a hop, unless it runs on the caller's
machine, and there `tollgate gateway` would serve as well.

The gateway goes on following tickets, however long the outage lasts. It looks for a leader ten times a
second, and uses the shard again as soon as it finds one.

Every message's `id` is a cursor. Pass the last one as `Last-Event-ID` (browsers do)
or `?cursor=`, to any gateway, and no committed event is missed or repeated. `?cursor=start` begins
with the oldest event kept. With neither, the stream starts now; a shard that has no leader just then
starts from the furthest event that any of its replicas in the latest term has, or from its beginning if none answers. If none of the stream's shards answers, the request gets a 503.
So does one with `cursor=start` if a shard answers, but cannot say within 5 s where its events begin.
A cursor gets `cursor_expired` if what follows it has been forgotten, or if its shard has lost the event that it names. Read the wallets afresh then, and go on from now.

History and the stream both include what happened before the wallet was opened, such as a payment from it that was rejected.

`/v1/machines` has the same two lists for gateways and certificates. Its gateways may be three seconds old, and its certificates a minute.

`/v1/reverts` gives up to 1,000 of the latest `reverted` events, newest first. Replicas keep only in memory where their last 16 bursts of reverts are, so it lacks those from before all of a shard's replicas last restarted. To miss none, read the event stream.

A server queues a burst, such as a payroll, whole. If a queue stays over 200 ms long for 300 ms, the server keeps it to that length, and answers
further payments and reads at once with `overloaded` and `effect: none`. Send them again under the same key, after a pause.
What was queued before is served, unless the connection goes on offering half as much again as passes. Then the oldest of it is refused too.
Each connection has a queue for each shard, so a busy shard or client does not get a quiet one refused. Tickets are never refused in this way.
A server refuses at most eight of a connection's requests for each that it serves. Whatever a client sends beyond that waits in its socket.
While a connection has a long queue, its answers and refusals wait for up to 6 ms, so that they share packets.
A leader that cannot commit also answers `overloaded`, once 65,536 changes are waiting and the oldest has waited for 250 ms.

| of one gateway | |
|---|---|
| a batch; wallets opened at once; wallets read at once | 10,000; 100,000; 1,000 |
| a request's head | 100 headers, and 64 KiB with HTTP/1.1 or 32 KiB with HTTP/2. Beyond that, 431 |
| a body | 4 MiB, within 10 s |
| batches and bulk openings in flight, with their answers, and any body over 4 KiB | 64 MiB together, a payment in a batch counting 512 bytes. Beyond that they get 429, and single transfers go on. Only a token with the `transfer` scope can spend it |
| reads of many wallets in flight, and other answers over 128 KiB that have not been read yet | 16 MiB together, a wallet counting 256 bytes. Beyond that, 429. The cluster file does not count |
| event streams | 2,048 feeds, a stream taking one for each shard that it covers. Beyond that, 429. Beyond 64, each catches up in smaller pages, down to 64 events. Only a token with the `read` scope can take one |
| lookups that wait for more than a second | A fifth of the connections. Beyond that, or if no shard has a leader to check the token, a wait runs out after a second |
| connections | 10,000, or `--connections-max`. One that is idle for 60 s, or reads nothing for 30 s, is closed. With HTTP/2, 4 KiB of each answer that waits must be read in every 30 s |
| requests in flight on one connection | One with HTTP/1.1, and 256 with HTTP/2 |
| requests beyond each connection's first, until their answers have been read | As many as there may be connections, with separate places for callers whose token has not been checked yet. A stream that finds no place is reset with `REFUSED_STREAM` |

A gateway that is full still accepts new connections. To make room it closes those that have gone longest without a
successful request, giving each a second to finish. Connections that have shown no valid token go first, and streams last.

On a cluster with tokens, send your first request as soon as you have connected. During a flood, a new connection waits up to about a second for its turn, or 30 s if no shard has a leader, and is closed if it sends no valid token within 500 ms of its handshake.
Tokens are checked again every 10 s on streams and large answers, and every 60 s on a connection whose requests have stopped succeeding. A connection with a revoked token is closed.

A shard's leader has a budget for each class of request, and answers `overloaded` beyond it. One token may hold half of a budget, and one
gateway or other connection a third. New payments are no part of these.
The table is for a leader that has a process of its own. On a shared server all shrink to fit its memory budget:
by default to a third, and further while other leaders there are busy.

| waiting at one shard's leader | budget | what one token may have through one gateway |
|---|---|---|
| reads of one wallet | 32 MiB | about 34,000 |
| bulk reads of wallets | 32 MiB | 6 of the largest |
| pages of history | 16 MiB | 85 of the largest, or 216 of 100 events |
| feeds | 3 MiB | 4,096 |
| lookups without a ticket | 8 MiB | about 10,000 |
| lookups with a ticket, and resends | 64 MiB | about 43,000 |
| opening and closing wallets | 8 MiB | 5 batches of 10,000, or about 8,000 single ones |
| checkpoints and other lists; an operator's changes | 1 MiB each | about 1,300 |

A gateway uses two cores on a machine of eight or more, and otherwise one. `--threads` or `TOLLGATE_GATEWAY_THREADS` changes that, and the limits above stay those of the whole gateway,
except that each further thread can have up to 640 more single payments and reads waiting at the leaders.
One thread serves each connection, so open at least as many connections as the gateway has threads, with HTTP/2 too.

## Founding and moving

An empty folder normally waits to be filled by its peers, so the folders of a new cluster must be *founded*. `--found-if-new` does that only if `init` ran less than a day ago,
no replica within reach has seen an election, and this machine has no mark of the cluster. Its log says what it decided.
The first start waits for every machine, so a cluster begins again, empty, only if it loses every disk and every mark on its first day. To rule that out too, leave the flag out after the first start.

A machine's folder may have `cluster.newcomer`, which names the last replica that a gateway has led `up` to. It may be deleted.

`up` reports each crash on its standard error, and restarts the process after 0.1 s, doubling up to 2 s. If `up` itself is killed, its processes die with it.

A log file above 16 MiB is copied to `NAME.log.old` and emptied, and a line that is written between those two steps is lost.
With `--log-to-stdout`, or `TOLLGATE_LOG_TO_STDOUT=true`, there are no log files. Keep reading that output, since a process waits while it is full.
`--json-logs` and `TOLLGATE_LOG=debug` reach every process. Add `h2=off` to that variable on a public gateway, or any caller can fill its log.

Leaders spread out again by themselves, since seat 0 takes the lead back once it has kept up for 5 s. If it had left because its machine was much slower than the others, it waits two minutes or more.

| if | then |
|---|---|
| The old replica is dead | Its seat moves at once, and the shard is one replica short for the whole copy. The other seats must be a serving majority |
| Another replica of the shard is down | The move waits for it. Bring it back, or move it first. `--at-once` treats the old replica as dead instead |
| You want to call a move off | `move` the seat to the machine that has it now, before the copy ends |
| Two people run these commands at once | That is safe. If they contradict each other, the command that loses says so, and can be run again |
| A machine is listed at the host `removed.invalid` | A seat was moved to it just as it was removed. Run `tollgate replace` for it again |
| A machine or a client was away during the moves | It asks the replicas that it knows. Give it the latest cluster file if all of those have moved |
| The shard has only one replica | It cannot move. Use a backup |

`up` deletes the folder that a seat has left behind, if the old replica was running and the new one has all that it had.
Other folders stay in `server/` or `replicas/`, and the command says when each can be deleted. `up` also leaves any folder with a `lost-events-*.txt`, an `aside/` or a file that no server wrote, and warns of each that stays.
After the override, such a folder may be the last copy of some commits, so reconcile before you delete it.

You may edit the settings, and a machine's host and ports. Only the commands above can change which machines belong, and which has each replica.
Leave `generation`, `seal`, `joining`, `joining_version`, `heard_of` and `[machine_versions]` alone. `id`, `first_version`, `root_token_hash` and `restored_from` can never change.
A machine's name and zone have at most 64 bytes and its host 253, no port is 0, and there are at most 2,048 machines, counting those that were removed.

`transfer` and `redeem` try again by themselves for 10 s while the answer is `funds_pending`.

## Settings

`election_timeout_ms`: How long a leader must be silent before it is replaced. It must be at least three heartbeats. Raise it if elections happen without a failure, but not for a slow disk. With 150, and `heartbeat_ms = 25`, a failover takes under 200 ms, but a busy machine sooner causes a needless one. From about 2000, a failover can take 50% longer, because servers first compare their cluster files.

`wallets_max`: The most wallets that one shard may have; at most 100,000,000. Beyond it, opening a new one is refused with `wallet_limit`, and everything else goes on. Closed wallets count, because they stay in memory so that their numbers are never used again. A wallet takes 43 to 70 bytes on every replica of its shard, and more while snapshots and backups are made: replicas that were filled to five million at full speed peaked at 470 to 830 MiB.

`assets_max`: The most assets that one shard may issue, beside the default; at most 1,000. An asset counts while its issues and redemptions on that shard differ. Beyond it, the issue of another is rejected with `asset_limit`

`snapshot_bytes`: The most log that is written between two snapshots. Less makes restarts quicker, and writes more. It must be at least 1,024. A snapshot can also come sooner, once there is one change to replay for every 256 of these bytes.

`lazy_round_us`: The least time between two log entries that no client is waiting for. A busy event loop with eight leaders or more makes it up to four times as long, but not beyond a quarter of the `caps.age_ms` with which a leader began its term.

`read_wait_us`: The least time between two pings that an event loop sends for its reads, while those overlap. A reader who is alone does not wait. At 500, a read on busy shared servers takes 0.4 to 0.7 ms less, for 15% to 30% more packets.

`offer_frames_per_s`: How many messages a second a leader sends to other shards before it delays news of instant payments, to send it in batches. The delay is at most four times `ride_along_ms`, and slows an onward spend a little. The limit is multiplied by the number of leaders on an event loop, unless that loop is saturated.

`lazy_frames_per_s`: The same for news of committed payments that no client is waiting for. The delay is at most four times `ride_along_ms`, or eight times if delayed news of an instant payment joins it. A busy event loop with eight leaders or more divides this rate by up to four.

`strain_limit_percent`: When a leader leaves a slow machine. Its *strain* is the gap between the 10th and 90th percentiles of its commit times. It hands over if that is this share of the median leader's, and 1 ms more, which needs three other busy shards to compare with. All leaders also leave a machine whose syncs take three times as long as their followers', and 5 ms more. It must be at least 110. With 0, leaders never leave a slow machine.

`copy_mib_per_s`: How many MiB a second a replica sends to a replacement that is copying its shard before it takes a seat, beyond 128 bytes for each new event. A replica that its shard is waiting for is not held to this.

`turn_gap_us`: The least time between two turns of a shared server. What its replicas send and write within that time shares packets and syncs. At 400 that saves 6% to 27% of the CPU, and a fast payment takes 1 to 1.5 ms longer, so use it where the budgets have room. A server of one replica has no gap.

`ride_along_ms`: The longest that a background message between shards is normally delayed, so that it can share a packet. It is also the least time between two batches of withdrawals in a cascade of reverts.

On Linux with eight cores or more, a server with several loops divides the cores that it may use. Archives, snapshots and other background work run on the first quarter.
Each loop gets an equal part of the rest, and the log's thread may use any of those. The server divides nothing if that would leave less than a core for each loop and one for the log.
To keep it off cores that another program needs, start it with `taskset` or systemd's `CPUAffinity`.

With `MIMALLOC_ALLOW_THP=1` in its environment, a server that starts with eight replicas or more, and at least `2GiB`, uses transparent huge pages. It then carries more, and takes more memory: with 64 replicas, about 150 MiB at 2 million wallets and 350 at 40 million.
Leave that off on a virtual machine whose memory is backed only once it is touched, since each new page then holds payments up for several milliseconds.

| part | share | of 4 GiB | when it is used up |
|---|---|---|---|
| the books, at about 64 bytes a wallet | 21/32 | 2,688 MiB | The server logs a warning each minute, and goes beyond its budget |
| archives: caches, key filters and unwritten events | 1/8 | 512 MiB | More lookups read the disk, and applying waits for it |
| log entries in memory | 3/32 | 384 MiB | A replica that is behind needs a snapshot sooner, and a shard that depends on such a replica moves its log out of memory sooner. That takes up to 24 MiB for a replica outside the budget |
| requests and transfers that wait at leaders | 1/16 | 256 MiB | Clients are answered `overloaded` |
| connections, copies of books, and the rest | 1/16 | 256 MiB | |

Half of the part for logs, and half of that for requests, is divided evenly among the server's replicas, so no shard can be starved by another.
A replica that needs more borrows from the other half. Give a server 100 bytes for each wallet of the shards that it holds.

## Limits

- **A server takes about half a second to tell overload from a burst**, and what it has queued by then can wait for a second or more. Each connection may always queue 55 to 450 transfers,
  so thousands of connections that all flood can make each other wait for seconds.

- **A payment that is declined for lack of funds takes three round trips**, or four with more than 20 event loops, or five with a process for each replica.
  It waits for every other shard's word that no money is on its way, so it is as slow as the slowest leader. It also waits for the next poll of those leaders, which takes at most 5 ms on shared servers.

- A broken path between two shards stops no declines if a third shard's leader reaches both, and the payment names no transfer of the other shard.
  That detour serves about 300 to 1,000 wallets a second. The others get `funds_pending`, and can try again.

- **A new leader answers its first fast payments to another shard only once it has reached that shard.** That takes a few round trips, or up to 750 ms if that shard is down.

- **Not every revert names its cause.** A ticket remembers one payment that its transfer spent, and only from the same shard. Otherwise the reason is just `leader_lost`.

- **A read of old events must fit in its caller's deadline**, 10 s by default. A page of history takes one read of the disk for every 16 events, so ask for smaller pages on a very slow disk.

- A replica catches up only if its network and disk take the history faster than the shard makes it, and take the books before the log that is kept for it runs out. In a move that is at most 128 MiB. If it never catches up, the old replica stays.

- **Damage to old history can go unnoticed for days.** A start verifies only part of it. The rest is checked when it is read, and in the background at 4 MiB a second for each replica and 16 for a server.

- **Faulty memory can take 16 checkpoints to show on a large shard.** A checkpoint reads every wallet that has changed, and of the others a million or a sixteenth, whichever is more. A backup adds up all of them.

- **A start replays the log since the last snapshot**, and the replica neither votes nor answers meanwhile. By default that is up to about half a second of CPU, but it can be all of `snapshot_bytes` if the shard stopped during a burst.

- A shared server copies four shards at a time. A copy that has not gained on its shard's history for 30 s goes to the back of the queue.

- After a shard has lost commits, a replica that knew better normally stops as diverged. It does not if the lost event is only in its history, and neither its snapshot nor its recorded commit index covers it.

- A stream that resumes from before a change of leader first waits for up to about 20 reads of the history, and says `stalled` if a page takes over 5 s.

- A stream with `cursor=start` gets a 503 if any of its leaders cannot read its history within 5 s. You can still read the other shards with `?shard=`.

- With a retention, a stream that you open while a whole shard is down ends with `cursor_expired` if the outage outlasts half the retention, or if clocks are wrong by that much. The same holds for the `cursor` of a status.

- A hint names a host as the cluster file does, so a caller that knows the gateways by other names must map them. Batches have no hints.

- **The consensus code is our own, and has no formal proof.**
  Timers, sending, the read index and recovery rest on written arguments and on seeded tests. Four of their rules could be removed without a random seed failing, and have only scripted tests.

- **The simulator does not run the gateway, the sockets or the history on disk.** Its oracle stops at a commit that a wrong `trust-disk` has lost, and its black-box checker does not judge a run with a retention.

- The index of keys other than UUIDv7 meets a power cut only in tests on a real ext4.

## Floods and revocation

- There can be 10,000 valid tokens, and a revocation never lacks room. Once the list is that long, revoked tokens other than root drop out of it, and are refused as unknown. An `admin` that knows the hash of one could grant it again.

- **Connections.** Each event loop keeps 2,048. When it is full, it first closes those that have shown no valid token, then clients' second connections, and then those of the token that has most.
  A malformed or oversized message closes its connection.

- **Wallets.** A shard has at most `wallets_max`. Wallets and keys are hashed with a secret or random seed, so a caller cannot choose ones that collide.

| | at a server | at a gateway |
|---|---|---|
| handshake | Intermediate certificates are ignored. The greeting has at most 1 KiB and 5 s | A TLS handshake has at most 16 KiB |
| time | All such callers together take turns as one token does | A connection yields after 16 KiB. A false token costs one small question to a leader |
| connections | At most 256 to 1,024 are greeting at once, and an old one gives way to the next | They are closed first when it is full, and get no place for an event stream or a long lookup |
| one request | 256 KiB | 100 headers and 4 KiB of body |
| memory in all | 64 MiB of buffers for each event loop, beside TLS's own | The worst that we could reach with 9,000 connections was about 580 MB. Unread answers can add about 150 MB |
| the log | 60 short lines a minute | Nothing. If you set `TOLLGATE_LOG`, add `h2=off`, since that library warns of each mistake that a caller makes |

A revoked token loses what it holds at a gateway. An answer or a stream that it has not finished reading ends within about 15 s, and its other connections are closed within about 75 s.

- **Until you rotate, a removed machine can deceive whoever has not heard of its removal.** A gateway hears up to two seconds after its machine does.
  A client whose cluster file is older, or comes from a lying gateway, can be made to give up its token. A deceived machine can do much more harm.
  A server that has heard no other machine for 2 s therefore first asks some for their cluster files, but that check has gaps.

- **A leader's lease rests on clocks.** With bad clocks, a replaced leader may for a moment still look at a revoked token's payments. It then tells the outcome of a resend or a ticket,
  shows whether a balance covers an amount, and may acknowledge an instant transfer, which is then reverted.

## Certificates

A certificate is valid from a day before it was made, so a machine's clock may be that far behind yours.

Each rotation has a number, its *series*. A machine's certificate bears its series, and `ca.pem` bears the oldest that still counts. The authority's name and key stay the same, which is why clients can keep an older `ca.pem`.
The commands and the Rust client refuse an old key only if they have the latest `ca.pem`. Other HTTP clients know nothing of series. They would accept a removed machine's gateway under its own host name, until its certificate expires or you replace the authority.

## The retention's horizon

Each shard has a *horizon*: the time before which IDs are expired. Its leader raises it once a minute,
and it never goes back. No clock can make a transfer pay twice.

A leader goes by the median of its replicas' clocks, for the horizon and for the dates of events and
checkpoints. So wrong clocks on a minority of a shard's machines do no harm, and a replica that is
outvoted by more than a second logs a warning. A replica that has been down since before the
leader started has no say. If most of the clocks that count are wrong, or a shard's only one:

- Events and checkpoints are misdated until the clocks are put right, and then the dates go back.

- Clocks that are ahead move the horizon no faster than time passes, unless the clients' keys are
  ahead too. Such keys are accepted, and keep all later history until their date.

- Clocks that are behind delay forgetting, and after an hour new keys are refused as too far ahead.
  They are refused at once by a leader that has yet to raise the horizon, as in its first minute.

- The horizon is first set when the shard's time and a key agree to within the retention. If both
  are far ahead just then, the horizon is too, and right keys are refused. Check the clocks first.

A horizon that has fallen behind the keys catches up a quarter faster than time passes, so a shard
that was down for a day keeps more for four.

Keys dated far ahead are accepted while there is no retention. A shard remembers 1,024 of them by
name. Any more keep all later history on that shard until their date has passed.

Allow for the retention's worth of history and 5% more, and for about 200 MB a replica that is waiting
to be deleted. Files go only behind a snapshot, so a shard without traffic frees nothing. While a
backup or a stream is reading the oldest events the horizon waits, by a quarter of the retention at most.

## Statements

A period goes by the order of a shard's events. It begins when the shard's clock first reached its start, and ends when that clock first reached its end.
So complete periods that follow each other neither miss nor repeat an event, even if most of a shard's clocks were wrong and have stepped back.

After such a step, a period can have events that are dated before it. If the clocks were far ahead, all periods up to that wrong time are complete and empty, and their events are in the period that has the wrong time.
Steps back under `d3b4137` were not recorded. Periods around one still fit together, but may divide at the second time that the clock passed their end.

A page reads its own events, and a few hundred more to find its place, however long the history is. For that, each replica notes the balance at about every 128th event of a wallet, in the folder `markers` of its archive.
Markers add about 1% to an archive. One that is lost or damaged costs only time.

## Payrolls

So is a row of totals, if its first cell says `Total`, or if both its numbers are the sums of three or more rows above.
Cells may be separated by commas, semicolons or tabs. Line ends, quoting, empty rows, a byte-order mark and the order of the rows make no difference.

A key that a spreadsheet may rewrite, such as `007` or `2027-01`, is refused. A payer's hold is named after the least of its keys, so if a correction changes that one, an interrupted run's hold is left to expire.

## Tokens

With `read`, it can still see the status and the metrics, which have the cluster's totals and no wallet. Their checkpoint is the last that the gateway has added up for a token that is not tied, so give your monitoring such a token.
A payment's event shows its payee the whole payment. That includes the payer's key and hold, the payer's token if both are on one shard, and in `caused_by` the ID of a third wallet's transfer whose revert undid it.
An `admin` token cannot be tied, since it can make any other token.

| events | have `by` |
|---|---|
| the one that takes or issues the money: `debited`, or `completed` within a shard | yes |
| `rejected`, `counted`, `held`, `frozen`, `unfrozen`, and `released` after a capture or a void | yes |
| what the shards do by themselves: the later steps of a payment across shards, a leg that comes back, a revert and an expiry | no. Look at the payer's event |

## The load generator

A refusal, a downgrade, a timeout and a failed read are all misses. So is the rejection of a payment that had its money, and any other answer to one that should be declined.
Key conflicts, declines and dependent spends are left out of their tier's share, except that the `brief` mix scores no spend apart.

| field | meaning |
|---|---|
| `offered`, `rate` | the transfers due after the warm-up, and how many that is a second |
| `goodput` | those that completed, a second, up to the last acknowledgment |
| `held` | every tier 99% on time, escrow not growing, and no violation |
| `held_in_full` | the same, with reads, declines, holds and dependent spends each 99% on time too |
| `outcomes` | how the offered transfers ended, each counted once: `completed`; `unpaid`, which is rejected, refunded or reverted; `refused` by the cluster with `effect: none`; `shed` by the client without being sent; and `timed_out`, which is any failure whose effect was unknown |
| `refused_after` | the percentiles of the time from due to refused |
| `burst` | with `--burst`: its `from_s` and `to_s`, the `goodput` meanwhile, the `outcomes` of what was due meanwhile, and `recovered_after_ms` |
| `mix` | `wallet`, `national`, `market`, `brief` or `replay` |
| `tiers`, `cross_shard`, `unaffected` | by the tier asked for: `count`, `left_out`, `on_time`, `p50_ms`, `p99_ms`, `p999_ms`, `max_ms`. Percentiles include timeouts and no refusals, and are rounded up by under 1% |
| `reads`, `declines`, `holds`, `dependent.fast`, `dependent.safe` | the same fields for the classes above. `failed_reads` counts the reads that failed, by reason |
| `onward` | the same for all onward spends, each by its own budget. Also how many really spent pending value, how many were `rejected` though their funding had been acknowledged, and their chains end to end |
| `downgrades`, `refusals`, `rejections`, `refunds`, `reverts` | by cap or reason; for reverts also their value, and how long after the acknowledgment the client knew |
| `round_trip` | pings to the leaders during the run: the floor under every tier |
| `generator_lateness` | from due to sent, for transfers. It is part of every latency, so if it is large, add `--threads` or machines |
| `threads`, `generator_cpu_ns` | how many threads sent, and their CPU time for one transfer with its reads |
| `escrow` | receipts in the first and last quarter of the run, and whether that is growth |
| `shards` | by the payer's shard: on-time share, p99, and the longest that it committed nothing while a transfer waited for it alone. That is only as fine as the gaps between one thread's transfers to it |
| `timeline` | for each second: on-time share, p99 (within 6%), escrow, `outcomes` and `goodput` |

With every mix but `brief`, answers are also checked as they come. It is a violation if a read shows a balance that the wallet cannot have had, if a funded payment is declined, or if an empty wallet's payment is accepted.
So is an onward spend that is declined after its funding was acknowledged, unless something was reverted.

By default `bench` uses the native protocol. With `--via http`, each transfer or read is one request to the gateway beside its leader, and `--http2` lets up to 128 share a connection.
A transfer is sent to another gateway if the first fails or is silent for 200 ms. At most 4,096 requests are under way to one gateway, and as many more may wait. The rest are dropped, and count as `backlog`.

Later outcomes are still looked up from the leaders, so the replicas must be reachable too. Those lookups leave every 100 ms, which can add as much to the reported stalls and to the time that news of a revert took.

`bench` chooses its number of threads from the rate. Raise `--threads` only if `generator_lateness` is large, because each thread has its own connections and so costs the servers packets.
The number of threads also changes what a seed draws. Under overload, a thread sends and reads only every 0.5 to 5 ms, which counts towards every wait.

A row goes to a part by its payer, except that rows which are joined by `after` stay together. Part 0 makes the faults.

`compare/bursts.py` writes a replay that is more uneven than any mix. Its busiest 10 ms run at about five times the mean rate, the hot merchant changes every two seconds, and nearly all payments cross shards.

## Drills

On 64 shards of 5 replicas, one leader is cut from its followers and kept leading. It acknowledges 3,000 instant transfers to other shards, which are spent onward three times over. Then it is killed.
Meanwhile 5,000 unrelated transfers a second run between the other shards.
With the default settings the leader would stop acknowledging after 250 ms, so the drill raises `caps.age_ms` and `pending_timeout_ms` to two minutes, and `election_timeout_ms` to a second.

Senders must get `window_full` once their shard's window is full, and the drill fails if the paying shards' memory does not then level off.
At full size it catches a leak of 1 KiB for each refused payment. A longer `--duration` catches smaller ones.

| drill | what differs |
|---|---|
| `cascade` | Other shards' leaders die with the one that was cut off, so their reverts are allowed too. With `--no-kill` the leader is only replaced |
| `hot-merchant` | The merchant's neighbours lose their majority with it. So the drill needs two groups of machines, such as `--machines 10`, and watches the other group |
| `exposure` | The destination's disks are slowed too, if it shares them |
| `blackout` | Every shard in the victim's group loses its majority, and gets back the same one machine |
| `random` | Shards that share a server take their faults in turn, so that no shard has more than one bad disk |

| script | what the cut leads to |
|---|---|
| `compare/cascade.py` | About 3,500 roots and 28,000 dependents are reverted. The replay sends 126,000 instant transfers a second. |
| `compare/exposure.py` | The shard reaches `caps.total` and its allowance at one destination, and that much is reverted. |

## Upgrades

It works in two steps, because shards send each other receipts. First every shard commits that it *accepts* the new version, and each machine gives its folder the new format.
Only when every replica has done so does each shard commit that the version is *active*, and begin to use it.

| the program meets | what happens |
|---|---|
| a folder whose format is too new or too old for it | `tollgate up` exits with 1, and changes nothing |
| an empty folder, and a cluster that has left its versions behind | `tollgate up` exits with 1. If it reaches no majority of shard 0 at its start, the other machines turn it away later |
| books of a version that it does not speak | Its replica stops, with the trouble `wrong_version` |
| replicas that have left its versions behind, as a client | Its requests fail with an error that names both versions |

| | how |
|---|---|
| going forward, going back, and finalizing | The two binaries run three machines of three shards on one computer, in both layouts and with TLS. Native clients of both and an HTTP client pay throughout, with no failed request and no revert. The native clients' histories are checked |
| interruptions | Under load, with histories checked: every process is killed and loses its mark halfway through the restarts, a server dies during `finalize`, and then every process is killed again |
| the old binary after finalizing | It is refused as a server on its folder, on an empty folder, as a gateway and as a command |
| new and restored clusters | With each binary |
| the two steps among random faults | In the simulator, where the releases differ only in the versions that they speak |
| a program that is too new | Only in unit tests, since no binary has dropped a version |
| on Kubernetes | Not with two releases |

## Disks

| the rest of the shard | its own disk | what happens |
|---|---|---|
| has a leader and a majority without it | any | It catches up from them |
| is all up, with or without a leader | any, unless most are bad or the longest log is on one that was put back | It catches up with the longest log. If most have rebooted, every other shard must answer first |
| makes a majority only with it | not doubted, and with a mark, as after a crash or an upgrade | Its disk is trusted after the *grace*, which is `rejoin_grace_ms` (2 s) |
| makes a majority only with it | not doubted, and without a mark, as after a reboot | It waits until the absent replicas return or are declared lost |
| makes a majority only with it | doubted | It waits |
| makes no majority even with it | any | It waits |

A volume that has been rolled back looks exactly like one that has not. So a server keeps a *mark* outside it: a small file in `/dev/shm` that names the log's last synced write.
The mark outlives the process, but not a reboot. At a start, it proves either that the disk is current or that it is old.
It counts for a replica only once that replica has fully recovered, so that a second restart cannot hide an earlier rollback.

| cause | what to do |
|---|---|
| A container gets a new `/dev/shm` at each start | Give it the machine's, or one that lasts as long as the machine's boot |
| `systemd-logind` deletes an ordinary user's files there at logout | Use a system user, as the unit does, or set `RemoveIPC=no` |
| There is no place for the mark, or another user has taken its name. The log and `tollgate status` warn of it | Make room, or remove that user's file, and restart the server. Another user's file is never believed |
| One user has more than 4,096 marks | Nothing. Only the oldest that are not in use are deleted |

A server that cannot update its mark removes it, and stops if it cannot do that either.

So a whole cluster returns from a power cut without help, provided that the replicas of each shard all reach each other, and that each two shards have a pair of replicas that reach each other both ways.

A cluster's first start, and the first after a restore, need every replica of every shard. Of a shard that has already begun, its leader and a majority are enough.

After a reboot of most of a shard's machines, its new leader compares its books with those of every other shard. They must agree on the payments between them, and neither may have gone on without a commit that the other has recorded.
Until then the leader serves no client, and the status lists it as a candidate. A cluster of one shard, or one with `strict = false`, skips this step.

Run `trust-disk` and `vouch` on the machine while its server runs, as root or as the owner of the data folder. No token can give these orders, because a waiting replica may not know which tokens have been revoked.
They exit with 1 if the server has not taken the order within a minute. If one of its replicas cannot be loaded, name the others.

A damaged log is moved to `aside/` in the server's folder, and a replica's damaged files to `aside/` in its own, where they replace any earlier ones.
One replica's records in the shared log are not kept there, so for a post-mortem copy the server's whole folder before you restart it.

## The conditions of the known issues

**One benchmark run under heavy overload reported a wrong answer, and its details were not kept.**
The only cause that we have found is bug 328, which declined a funded payment, and is fixed.
That bug does affect such traffic when the paths between shards stall. But 87 more overloaded runs, half of them without the fix, were all right, so it is not shown to be the cause.

A shard that is running but has no leader also counts as away in these cases:

- Most of its disks are doubted, because they are empty, damaged, copied or old.
- One of its disks is doubted or has no mark, and cannot claim its seat.
- Most of its disks have marks, which means that their machines have not rebooted.
- Its logs cannot be compared before they are applied, as below.

**After a power cut, a shard that cannot reach a second can hold up a third.** That happens if its logs cannot be compared until it has a leader, as when a refund lies only in the part of them that has not been applied.

**After a reboot of most of its replicas, a shard is slow to find another if very few paths lead there.** At 64 shards it takes 15 s if each shard has only one replica that reaches the others,
and over a minute if all paths between two shards work in only one direction. It finds no path at all if the replica that it can ask reaches the one that can answer only through a third, although payments could be relayed that way.

A server reads all its books before it serves. At the target size, which is 40 million wallets on 64 shards, that is 930 to 1,050 MiB, and elections take up to a second more.
To serve within 10 s of a reboot, give it a disk that reads about 120 MiB a second.
These figures were measured with snapshots of about twice their present size, so they err on the safe side. Performance has current ones for eight large shards.

| disk | time |
|---|---|
| 125 MiB and 3,000 operations a second | 9.0 s until escrow was resolved, with shards of five replicas |
| 100 MiB and 500 operations a second | 11.4 s, measured in the same way |
| below 58 MiB a second | The snapshots and the elections alone take 10 s |
| 40 operations a second | Even six small replicas have missed the 10 s |
| syncs that take a second | The 10 s were missed by up to 4 s |

- **The shard stops committing after about a million log entries**, if the copy is still not done. That is 28 minutes at 625 entries a second. On a shared server, only four shards that have stopped in this way copy at a time.
- **If the shard also loses its leader, the successor must first copy and apply all that was committed meanwhile.** Beyond about 1 GiB that takes more than 10 s, and a restart must read that log too.
  A successor whose log begins at a fetched snapshot copies at most 256 MiB of what came before. If a follower that it needs lacks more, the shard waits until that one has a snapshot too.

This happens only if the disk lacks a later claim to its seat, as a copy from before the last start does. It must also have the shard's longest log, with a credit or a report from another shard in the part that no other disk has.

One election is enough if the rebooted shard knows of the later leader only through a third shard. It also waits if it cannot show that its own record of the rolled-back shard and another shard's record are from the same history.

Another shard's record does not help if only one disk has it, and an empty or old disk answers in its place. If the true disk is put back later, its shard does not serve the credit.
