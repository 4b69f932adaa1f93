# One echo for a host's reads and declines

This entry has the protocol and its argument, as they first landed. [The next](echo-everywhere.md) took it to many hosts and to every read, and has the figures from a quiet machine.

## The problem

Declines and reads are the latest classes on 64 shards and five servers. At `d3b4137` and 25,000/s, 39-49% of declines and 94-96% of reads were on time, and at 50,000/s no decline was.

A decline takes five round trips: the client's, one to the [hub](roll-call-hub.md), the hub's poll, each polled leader's read index, and the commit of the rejection.
It also waits for the hub's gap of 3.2 ms, and for the slowest of 63 read indexes, each of which may wait 2 ms for its tick. Each poll gives every leader at least two turns, and two followers of each shard one.
A read index costs a heartbeat and an acknowledgment for each eager follower of each shard, though a server's shards all ask the same four servers the same thing.

## The design

A *host* is one event loop with its replicas. A process that runs one replica is a host too.

### Messages

```
Ping { round: (host, number), known: the version of your views that I have, poll: [(shard, call)] and the short wallets }
Echo { round, version, views: [(node, view)] unless version == known, paying: [(leader, caller's shard)] }
View { term, leader's seat, the holder of each seat, the process met in each seat }
Flushed(call, leader's term and process)     an item on a link, from a leader that is listed in `paying`
```

Pings and echoes travel as messages between replicas, so the server's network, its checks of seats, the file check and the simulator's faults apply to them unchanged. The host takes them out in `pass_on`.

1. After each turn, a host takes from a leader its latest read index and its latest roll call, if they are new.
2. At the end of a poll it begins a *round* for all that it has taken, at most once in `read_wait_us`. Rounds overlap.
3. It answers the ping itself. For reads it then pings the hosts that have seats of those shards. If the round has a call, it pings every host, its server's other loops included.
4. A host answers at the start of its next poll, between turns. Each view is as of that replica's last turn. It searches each of its leaders' live offers and unreported receipts towards each caller for the named wallets, with the hub's own `may_be_paying`.
   No replica has a turn, and nothing is written. Only a leader that finds something gets a turn, in which it puts `Flushed` on that link, and so sends all that was gathering there.
5. The pinger judges the echoes, and tells its leaders.

The cluster file does not say how many loops a machine has, so a host learns who runs which seat from the echoes. It pings one unclaimed seat of each machine in each round.
The answering host keeps nothing about its pingers. A steady echo is about 25 bytes. After an election or a restart each host sends all its views once, at about 80 bytes each.

### The conditions

A replica has a view only if it has a floor and took the last append of that leader's process in this term, or if it leads and serves. View W of seat s *supports* the leader's view V if:

- they have the same term and the same leader,
- they have the same holder for **every** seat, and
- they name the same process in the leader's seat, and the same in s.

A round *proves* a leader if its own view and supporting views of a majority of distinct seats are all in echoes that name this round.

**A read index passes** when a round that began after it was asked for has proven this leader in this term, and the leader has applied all that was committed when it was asked for. Acknowledged appends still pass it too.

**A shard has given its word on a call** when a round that carried the call has proven a leader L of it, the caller knows of no later term of it, and either L is not paying the caller,
or `Flushed` from that same L, for this call or a later one, has been taken from the link. The conditions in `admission/waiter.rs` are unchanged.

### Why reads stay linearizable without clocks

Let the read arrive at T. The round's name did not exist before T: its number is new, and its host's part is random for each start. So every echo that names it was made after T, however it was delayed, repeated or overtaken.
A view is taken at the end of each turn, before that turn's messages leave, so no vote has left a replica that its view does not reflect.

A supporting view means that its replica would have acknowledged L's heartbeat at that moment, and that L would have counted it and learnt nothing from it. So the echo proves what a heartbeat would have proved.
In full: had another leader been elected before T, a majority had voted in a later term before T, and shares a seat s with ours. If s has the same holder in both, its term is too high, or it has restarted and has a floor that says so.
If ours is an earlier holder, a majority without s had the later one on disk before that voted (`roster.rs`, step 3). One of them is in our majority, and its holders differ. If ours is a later holder, it took its floor after that vote.
Timers choose only when a round begins and when the old way is tried too.

### Why a funded spend is never declined

Let the spend reach its leader at T, and let shard S have acknowledged its funding before T. The call is made after T, and names the wallet. The round proves a leader L of S, so no successor had acknowledged anything before T.
L serves, so it has applied all that its predecessors committed. What it acknowledged itself became a live offer or a receipt in that same turn. So when L is searched, after T, the funding is in one of three states:

- It is reported. Then the caller's shard has committed the credit. A caller that lacks it is deposed, and cannot commit a rejection.
- It is reverted, and is no funding.
- It is a live offer or an unreported receipt. Then L is listed as paying, and the caller waits for `Flushed`. A link takes frames only by their sequence numbers, and a new link opens with all such money, so the funding is taken first.

Nothing rests on the order of an echo and a frame. If the link is closed or halted, `Flushed` never comes, and the spend ends as `funds_pending`, as it does today.

### What else the old mechanisms prove or do

| today | with the echo |
|---|---|
| An acknowledgment from a replaced or superseded holder does not count, and any acknowledgment can strike one out, the leader included | All holders must be equal |
| Both processes have met. So a leader has seen each restart's report, and `may_have_been_replaced` has had its say | The processes must be equal, and the view is taken after the poll |
| A replica without a floor, halted, on another history, or replacing a stalled leader does not acknowledge | It has no view |
| The read waits for the commit index to be applied | Still so: the echo confirms a `PendingRead` inside consensus |
| A heartbeat renews the lease, and tells a deposed leader of the new term | **The echo does neither.** A leader without a lease sends its heartbeats as before, and one that no round proves falls back to them |
| Read indexes also confirm tokens, resends, a funding's "no" and a suspected channel | They are the same read indexes |
| A poll releases gathered offers for a short wallet | `Flushed` does |
| Direct calls find out who is silent or absent, and start the search for a route. Other hubs get round a dead path | **The echo does none of that.** A call that it has not ended in time goes to the hub |
| `Fault::Isolate` and `CutOff` of dev clusters cut one replica off | Such a replica has no view |

A leader leaves a question to the echo for the gap and three usual rounds, which are taken as 4 to 100 ms. Until a round of that kind has succeeded, and while the latest is overdue, it uses the old way at once as well.

### Who pings whom

A round of reads is 8 messages with five seats, if the servers divide shards alike among their loops. They use the connections that carry the appends.
A round with a call is 2 × (remote hosts) messages. With d declines a second on H hosts and a gap g, the cluster makes about d / (1 + g·d/H) such rounds a second.
This is arithmetic for 2,500 declines a second and g = 2 ms, and no measurement. A spend that is ahead of its offer makes a call too. A message is at most one packet.

| layout | hosts | rounds with calls, a second | their messages | rounds of reads at most, in messages |
|---|---|---|---|---|
| 5 servers of 1 loop | 5 | 1,250 | 10,000, all shared with the reads | 20,000 |
| 5 of 2 | 10 | 1,670 | 27,000, half shared | 40,000 |
| 5 of 4 | 20 | 2,000 | 64,000, a quarter shared | 80,000 |
| 40 of 1 | 40 | 2,220 | 173,000 | 160,000 |
| 40 of 2 | 80 | 2,350 | 367,000 | 256,000, from the 64 that lead |
| 320 processes | 320, of which 64 lead | 2,320 | 1,480,000 | 256,000 |
| today's hub, at 200-310 polls a second | | | 30,000-45,000 frames, and up to 51,000-80,000 messages for its read indexes | 128,000 |

So **calls use the echo only up to 20 hosts**, and a process with one replica begins no round at all. It only answers. With 320 processes nothing is sent that is not sent today.
The last column also shows that reads by the echo save messages only if a host leads more than two shards.

### What it deletes

**Nothing yet, and the hub cannot go.** It is the only affordable way with many hosts, and the way round a dead path. In a healthy cluster of few hosts the echo makes these idle: the hub's four items, the polled leaders' read indexes, and the heartbeats for reads.
`share_tick` and `set_tick_origin` exist only so that a server's heartbeats for reads share packets, and can go once reads use the echo. `Hub::set_machines` can become a constant of 5 ms, since few machines no longer need a quick hub.

## The flaws of the first plan

The plan was that an echo gives each replica's term, and for each link how many items have been queued. A leader would decline once it had received that many from everyone.

1. **"A majority has no higher term" is unsafe here.** A seat can have two living holders, and a term can be forgotten or given twice. The fault point `view-is-only-a-term` is that rule, and 8 of consensus's random suites find a stale leader with such a majority.
   That judge hears every process, so it is harsher than a real network.
2. **Counts undo the gathering of frames.** A receipt may gather for 100 ms. Either each decline waits for that, or each ping flushes all 63 links towards its caller. At 39 declines a second for each shard, every link with anything on it would be flushed each 26 ms.
   The prototype hid this with `offer_frames_per_s=1000000`. Naming the wallets flushes only the links that matter.
3. **Counts tie each decline to 63 links.** One lost or stalled frame for another wallet would hold it up. The story `late_money_for_one_wallet_does_not_slow_the_rejection_of_another` forbids that.
4. **Counts need the search by wallet anyway,** for closed and halted links. With the search alone there is one rule, and no counts, fences or deltas for 4,032 links.
5. **A ping's number is not enough.** A restarted host counts from 1 again, and a late echo would pass for a fresh one. The same holds for the version of the views. Both carry a random name of the start.
6. **Deltas need memory for each pinger.** Without counts the state changes only in elections, so "unchanged" or everything is enough.
7. **The hub does not merely stay for 320 processes.** Forty machines, which is the target's layout, are already too many. And one barrier is for a loop, not for a server.
8. **A leader that has been elected and does not serve yet** has nothing queued, and would pass for one that owes nothing. It must have no view.

Counts were argued against, and not built. Their one advantage is that their cost does not grow with the number of short wallets. A leader with more than 64 of those leaves the echo out.

## Measurements

**Declines take about half as long. Reads gain little. CPU falls by up to 8%, and packets do not fall.**

```sh
compare/climb.py --runs 1 --accounts 200000 --seconds 8 --rates RATE --dir /dev/shm \
  --dev "--shards 64 --machines 5 --rtt 2ms" -- --merchant-rate 1000
```

That is the `wallet` mix with TLS, one loop for each server, and data in memory. The builds were `4fcda761` with and without the patch, run in turns. `dev` still set `offer_frames_per_s` to 2,500 there.
Servers and load shared six cores of a busy virtual machine. **Neither build held any rate there,** not even 2,500/s, where the instant tier alone was 92-99% on time. So compare the rows, and judge no target by them.
A cell has its three runs in order. CPU is the servers', and it and the packets are for each transfer.

| rate | build | declines' median, ms | on time, % | reads' median, ms | instant's median, ms | CPU, µs | packets |
|---|---|---|---|---|---|---|---|
| 2,500 | before | 21.0, 21.1, 18.8 | 43, 40, 63 | 6.8, 6.8, 6.0 | 3.0, 3.1, 2.8 | 1,430, 1,423, 1,482 | 15.9, 15.7, 17.6 |
| | echo | 10.9, 10.3, 9.9 | 99.5, 98.2, 100 | 6.7, 6.4, 6.1 | 2.9, 2.8, 2.7 | 1,353, 1,402, 1,427 | **16.8, 17.7, 18.8** |
| 10,000 | before | 30.3, 30.7, 31.1 | 4, 5, 4 | 9.2, 9.3, 9.4 | 3.7, 3.8, 3.8 | 418, 406, 407 | 4.92, 4.82, 4.81 |
| | only declines by echo | 16.1, 17.0, 17.0 | 75, 67, 68 | 8.5, 8.9, 8.8 | 3.6, 3.7, 3.6 | 396, 390, 390 | 5.01, 4.78, 4.78 |
| | only reads by echo | 26.5, 30.5, 32.4 | 11, 5, 4 | 8.1, 9.2, 9.7 | 3.4, 3.8, 4.0 | 388, 378, 379 | 4.98, 4.35, 4.10 |
| | echo | 16.2, 16.3, 16.1 | 78, 76, 75 | 8.4, 8.5, 8.3 | 3.4, 3.5, 3.4 | 383, 381, 382 | 4.65, 4.57, 4.67 |
| | before, `read_wait_us=500` | 34.6, 34.6, 34.8 | 3, 3, 2 | 9.8, 9.8, 9.7 | 4.2, 4.2, 4.2 | 399, 406, 408 | 4.41, 4.36, 4.38 |
| | echo, `read_wait_us=500` | 14.9, 14.4, 15.3 | 82, 84, 81 | 7.3, 7.2, 7.4 | 3.4, 3.3, 3.4 | 394, 391, 395 | 5.32, 5.42, 5.25 |
| 5,000, two loops | before | 36.6, 24.2, 19.7 | 0, 16, 54 | 10.0, 7.1, 6.3 | 3.7, 2.9, 2.7 | 905, 892, 890 | 10.9, 14.8, 17.2 |
| | echo | 11.4, 12.2, 14.0 | 94, 98, 94 | 6.5, 6.7, 7.4 | 2.7, 2.8, 3.1 | 861, 872, 892 | 15.4, 14.9, 13.4 |
| 60,000, one run | before | 72.7 | 0 | 21.4 | 7.7 | 80 | 0.45 |
| | echo | 37.6 | 0 | 18.7 | 7.5 | 80 | 0.48 |
| 150,000, one run | before, which carried 112,000 | 406 | 0 | 303 | 172 | 32 | 0.13 |
| | echo, which carried 109,000 | 299 | 0 | 281 | 201 | 32 | 0.15 |

- The measured build had a temporary switch for each half, which blanked that half of `Patience` and `Ask`, and a tally of calls. Neither is in the patch.
- At up to 10,000/s, under 1% of calls went on to the hub, or 1.4% with the shorter gap. The tally counted in tens for each server.
- At 2,500/s the echo sent 6-13% more packets. The likely cause is that a round pings four hosts, where a lone read had two heartbeats. That was not checked.
- The guess that reads would gain 1.3 ms, as in the prototype, was wrong at this gap. A read still waits for it. A gap of 0.5 ms gains 1.1 ms for 15% more packets, and without the echo it only does harm.
- The load generator checks every answer, and has a rule for a funded spend that is declined. It found none, also under the overload that broke the prototype.

## Tests

| what | on | result |
|---|---|---|
| 5,500 seeds: 2,000 plain, 1,000 in groups, 700 overlapping, 500 crowded, 500 mixed with cancels and streams, 500 fuzzed, 300 with lost machines | `4fcda761` | pass |
| 800 more, and 300 in groups with `--rollbacks` | `7cf1face` | pass |
| Clippy, and the tests of `consensus`, `shard`, `replica`, `host` and `sim`, with 366 stories | `bc5f8b0f` | one failed, since it pinned bug 308 to a seed whose course had changed. That bug has been fixed since |
| `outside/run --shared --shards 6`: 90 s of the usual faults with two loops, and 60 s of `rollbacks fundings tokens` | `4fcda761` | no breach. The second made about 950 calls by the echo |

| fault point | caught by |
|---|---|
| `echo-trusts-frame-order`, which is the prototype's bug | seed 38 |
| `echo-of-any-round` | seed 38 |
| `any-flush-counts` | seed 5 |
| `echo-reads-alone` | seed 63, and by the black-box checker too |
| `echo-believes-any-leader`, `any-view-supports` | the new story `an_echo_takes_no_word_from_a_replaced_leader`. 500 seeds in groups missed both |
| `view-is-only-a-term` | only `check_views` in consensus's own tests. 1,500 seeds in groups missed it |

Six older points of the roll call and the read index were tried, and are still caught within 19 seeds.
The story's first two versions caught nothing. They let the new leader reach the caller before the payment, and a caller that knows the later term ignores the old leader's word anyway.

`check_views` runs after every step of every test of a consensus shard. Its first version failed four tests with no bug planted. In three it took a stale replica's replay of an abandoned history for commits, so it now counts only what a leader has committed.
The fourth clones a majority, which no design survives, and `clone_a_majority` now turns the check off. A second reader found both sound: reads see only what a leader has committed, and two cloned majorities would pass heartbeats too.

## What the second reading found

**An echo was heard from a process that had not been dialled back.** A server dials back only callers with which it shares a shard, and a roll call hears echoes from all. So an old copy of a server could have supported a replaced leader.
`an_echo_from_another_shard_is_heard_only_once_its_sender_has_been_dialled_back` showed that on real sockets. The network now drops such an echo, and dials. The simulator does not model that check.

We found no flaw in the two arguments. `hunt` can now run consensus's own tests, and so catches `view-is-only-a-term`.
