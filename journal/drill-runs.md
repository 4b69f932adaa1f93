# Runs of the drills

These are the runs of [the drills](../docs/drills.md) on earlier builds, as they were reported.

The figures below are of commit `22038bf` or an earlier one. Since [bug 59](bugs/bug-59-refusal-ended-the-lease.md), a killed leader's shard stalls for about 270 ms.

Each replica has a process of its own, unless you ask for [shared servers](#on-shared-servers).

The figures below are from one 32-core machine with one disk, in a release build, while other work
kept its load average between 30 and 110. **No run had a violation.** Trust the counts; the times
are upper bounds, and say little about latency. `election_timeout_ms` was then 250 by default. It is
now 300, so a paused leader stalls its shard for about 50 ms longer than is shown.

`cascade` and `hot-merchant` were run once more at `6c07904`, on a quieter machine, and met every aim: unwound in 136 ms
with 9,077 messages; a stall of 325 ms, and escrow resolved in 228 ms.

## cascade

On 64 shards of 5, one leader is cut from its followers and kept leading. It acknowledges 3,000
instant transfers to other shards, and these are spent onward three times over, with a little of
each wallet's own money mixed in. Then the leader is killed. To build this up the drill widens
`caps.age_ms` and `pending_timeout_ms` to two minutes and `election_timeout_ms` to a second; with
the defaults, the leader would stop acknowledging after 250 ms. All along, 5,000 unrelated transfers
a second, or as many as `--rate` says, run between the other shards.
On shared servers the kill takes other shards' leaders too. With `--no-kill` the leader is only replaced.

| | aim | three runs |
|---|---|---|
| reverted: roots, dependents, shards | 3,000, 20,000, 40 | 3,000, 24,000, 64 in each |
| unrelated transfers reverted | none | none |
| from the new leader's first commit until the last client knew | 1 s | 154, 354, 283 ms |
| messages with withdrawals, among 4,032 pairs of shards and 4 levels | one a pair and level | 9,277, 10,074, 9,609 |
| unrelated p99: before, and while unwinding | within twice | 66 and 56, **62 and 157**, 82 and 123 ms |

The last aim was missed in one run of three, and proves little in the others: 320 replicas that sync
to one disk are slow to begin with.

On 64 shards a pair has too few transfers to show how messages grow. On 16 (`--shards 16 --roots N`,
240 pairs, two runs each):

| transfers reverted | messages | unwound in | unrelated p99: before, and while unwinding |
|---|---|---|---|
| 6,750 | 763, 748 | 82, 86 ms | 17 and 31, 12 and 17 ms |
| 27,000 | 1,207, 1,315 | 341, 220 ms | 17 and 99, 7 and 54 ms |
| 108,000 | 1,951, 2,497 | 335, 381 ms | 9 and 127, 21 and 198 ms |

Sixteen times the transfers take three times the messages, not the same number: a shard sends a
batch every `ride_along_ms` for as long as it is unwinding, and withdrawals also ride with other
frames. And with thousands of reverts on each shard, unrelated traffic did feel it.

So reverts are now [paced](background.md#the-cascade). On 16 shards, in turns, with the p99 of unrelated
*instant* transfers during the unwinding itself, which is usually about 1 ms:

| transfers reverted | | unwound in, ms | messages | p99, ms | later than 5 ms |
|---|---|---|---|---|---|
| 27,000 | before | 53, 59, 49, 45 | 530-689 | 5.6, 19.4, 4.4, 4.3 | 4, 36, 1, 0 |
| | paced | 167, 202, 225 | 872-983 | 2.4, 1.9, 0.9 | 0, 0, 0 |
| 108,000 | before | 242, 99, 121 | 931-1,868 | 85.5, 6.3, 18.6 | 534, 14, 129 |
| | paced | 543, 780, 553 | 1,678-2,396 | 2.8, 12.4, 1.7 | 0, 537, 0 |

A fourth paced run of 27,000 met a busy machine, with a p99 of 90 ms before the fault and 33 during it. By the drill's own measure, all tiers over whole
seconds, the aim was met in 8 of 9 paced runs of 27,000 (9 of 12 before), and in 2 of 4 of 108,000 (1 of 5 before).

A real cluster takes no faults from a drill, but [a replay can make the same cascade there](../docs/drills.md#on-a-real-cluster).

## hot-merchant

On 16 shards of 5, one wallet takes 8,000 payments a second. Its shard's leader is killed, later
another is paused, and later the shard is without a majority for 30 s.

| | aim | two runs |
|---|---|---|
| the shard's stall, leader killed | 500 ms | 26, 23 ms |
| the same, leader paused | 500 ms | 289, 275 ms |
| the most receipts in one channel | the window, 4,096 | 4,096, reached after 8 s |
| senders told to back off (`window_full`) | | 164,620, 164,552 |
| largest source replica: before, with the window full, 22 s later | level | 39, 47, 43 MiB (second run) |
| from the majority's return until its escrow was resolved, under load | 2 s | 208, 433 ms |
| traffic between other shards | unaffected | all completed; p99 3.7 then 7.2, and 12.4 then 8.8 ms |

The drill fails if memory does not level off. From the moment that a window is full until the majority returns, it reads the memory of every replica of the paying
shards. A replica's lowest reading in the last quarter of that time may exceed its highest in the first by 4 MiB, plus 512 bytes for each event
between the two, since the other traffic goes on filling the log's tail and the archive's buffers. At full size that caught a planted leak of 1 KiB for each refused payment.
The small drill is too short to see any but a gross leak, and a longer `--duration` sees smaller ones.

## exposure

On 8 shards of 5 with the default caps, syncs are slowed by 100 ms on seven, while instant demand on
each of those rises to 10,000 a second, much of it towards the eighth. Amounts are near the cap, and
half of the requests forbid a downgrade. Then one leader is cut off at the peak, and killed.

| | cap | peak |
|---|---|---|
| value exposed on one shard | 1,000,000 | 1,000,000 |
| value incoming on the destination, by its own count and by listing its lots | 4,000,000 | 3,414,382 and 3,400,093 |
| value reverted with the leader | 1,000,000 | 999,770, in 1,338 transfers |

Of 174,941 requests in the rising load, 47,954 were downgraded with the cap named, 46,750 were
refused as `capped`, and none was made to wait for a commit without being told.

## blackout

On 8 shards of 5 under 10,000 transfers a second, one shard loses three replicas and gets one back,
whose disk no peer can vouch for. Meanwhile a fast transfer on it must go unacknowledged. Then every
process is killed at once, and all are started again.

| escrow resolved | promise | one run |
|---|---|---|
| after the one's return | 10 s | 2,248 ms, of which 2,000 are `rejoin_grace_ms` |
| after the restart of all | 10 s | 647 ms |

## random

On 6 shards of 5, each shard goes through faults of its own for `--duration`: its leader is killed,
paused, cut off, stranded in office, asked to stop, or killed twice running; its majority or all of
it is killed; its disks are slowed; a replica returns wiped, with a flipped bit, or on a copy of its
folder taken while it ran. Snapshots and checkpoints are frequent. Beside ordinary traffic, a few
poor wallets spend what they have only just been sent, overdraw, resend, reuse keys, pay wallets that
do not exist, and issue and redeem. Each minute is a history of its own, so it can run for as long as
asked; `--history` keeps the last, which is the failing one if any fails.

Seeds 101 and 102, for three minutes each: 741 faults, 1.63 million transfers of which 31,835 were
reverted, 98,130 balances, 2.8 million events and 267 audits.

## On shared servers

With `--machines N` a drill runs on N servers that each have many replicas, placed as `tollgate init` would place them. A kill or a pause then hits a whole
server. A slow, wiped or old disk is that of all its replicas. Only the cutting off of a leader still strikes one replica. N must be at least the replicas of one shard.

| drill | what differs |
|---|---|
| `cascade` | Other shards' leaders die with the one that was cut off. Their reverts are then allowed, and those that they had counted are missing from the figures. |
| `hot-merchant` | The merchant's neighbours lose their majority with it. So the drill needs two groups of machines, such as `--machines 10`, and watches the shards of the other group. Memory is judged for each server. |
| `exposure` | The destination's disks are slowed too, if it shares them. |
| `blackout` | Every shard in the victim's group loses its majority, and gets back the same one machine. |
| `random` | Shards that share a server take their faults in turn, and all are whole again before the next. So no shard ever has more than one bad disk. |

Each drill has been run once at full size on shared servers, on a 32-core machine that was busy with other work. None had a violation.

| drill | machines | result |
|---|---|---|
| `cascade` | 5 | 27,000 transfers on 64 shards were unwound in 408 ms, with 9,973 messages. **The aim for unrelated traffic was missed:** its p99 rose from 12 to 157 ms, while 12 other shards elected leaders. |
| `hot-merchant` | 10 | The shard stalled for 55 ms when its leader was killed, and for 355 ms when it was paused. Escrow was resolved 347 ms after the majority's return. |
| `exposure` | 10 | 999,982 was reverted, against a cap of 1,000,000. |
| `blackout` | 5 | Escrow was resolved 2,361 ms after the one's return, and 490 ms after the restart of all. |
| `random` | 5 | A minute of seed 101 had 22 faults and 265,000 transfers. |

`tollgate fault` works in the same way on `tollgate dev --machines N`, and says which machines it has struck. It refuses `wipe-follower` unless every
shard on that server has a majority that serves from other disks.

The drills run without TLS. [The journal](limits-and-honest-traffic.md) has runs of each with TLS, at 64 shards and in both layouts.
