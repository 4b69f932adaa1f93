# What the fixes of the numbered bugs cost together

Each bug's own entry says what its fix cost. This one compares `22038bf` with `06a5e93`. A later comparison follows the table. Nothing was done to win any of it back.

## Speed

The two commits ran in turns, three times each, on one quiet machine with 32 cores. Each run was `tollgate dev --rtt 1ms` and 15 s of `tollgate bench`, without TLS. The cells give the range of the three runs.

| | `22038bf` | `06a5e93` |
|---|---|---|
| **16 shards on 5 servers, the `wallet` mix at 20,000 a second** | | |
| instant, p99 | 2.1 to 2.2 ms | 2.1 to 2.2 ms |
| fast, p99 | 5.6 to 5.7 ms | 5.8 to 5.9 ms |
| safe, p99 | 10.5 to 10.7 ms | **11.0 to 11.3 ms** |
| reads, p99 | 5.5 to 5.6 ms | 5.7 to 5.8 ms |
| declines, median | 8.2 to 8.3 ms | **11.8 to 12.0 ms** |
| declines, p99 | 11.1 ms | **15.0 to 15.2 ms** |
| the machine's CPU, with the load generator | 97 to 105 s | 103 to 108 s |
| **One shard of 3, the `brief` mix, offered 600,000 a second** | | |
| completed a second | 304,000 to 347,000 | **269,000 to 300,000** |

Declines are 3.6 ms slower, which fits the read index of [bug 58](bug-58-roll-call-trusted-the-lease.md). The p99 of fast and safe payments is 3 to 4% higher, and one overloaded shard does 11% less by the medians. We have not traced those two to any one fix.
An earlier comparison with `8b3e903`, which had most fixes up to bug 104, found the same p99s as `22038bf` and 5% less for the overloaded shard. Nothing was measured on real machines.

The same runs later compared `56f1807` with `f9f14b9`, which adds most fixes from bug 209 to bug 263. At 20,000 a second, the ranges of every p99 overlapped. The overloaded shard did 298,000 to 319,000 a second before, and 244,000 to 315,000 after.
Its medians differ by 3%, which three such runs cannot tell from noise.

## Availability

The column "before" tells what happened before the fixes that its row names. The rows include the fixes since `06a5e93`.

| what happens | before | now | bug |
|---|---|---|---|
| A leader's process is killed | Its shard stalls for about 40 ms | About 270 ms | [59](bug-59-refusal-ended-the-lease.md) |
| Some shard is away | Overdrafts on the others are declined | They get `funds_pending` | [4](bug-04-rejected-without-every-word.md) |
| A bare majority needs a rebooted machine | It serves after the grace | It waits for `tollgate vouch` | [1](bug-01-silent-rollback.md) |
| A whole shard returns from a power cut | It serves at once | It takes up to three more syncs and at least a lease, which is about 250 ms. Its first leader then asks the other shards once more, and waits for one more sync and one more entry | [1](bug-01-silent-rollback.md), [60](bug-60-clone-made-no-claim.md), [182](bug-182-returning-disk-brings-a-credit-back.md), [214](bug-214-twin-ended-the-lease.md), [240](bug-240-rolled-back-shard-holds-up-its-witness.md) |
| A whole cluster returns from a power cut | It serves at once | Each hears from every other, and mostly has to ask twice. The pause before it asks again is 0.74 s at 64 shards. With 64 shards on four busy cores, the last served after 1.3 to 4.1 s. Comparing the books added about 0.1 s for the first | [102](bug-102-long-election-timeout-eats-the-grace.md), [182](bug-182-returning-disk-brings-a-credit-back.md) |
| A cluster starts for the first time, or is restored | A majority of each shard is enough | It needs every replica of every shard | [63](bug-63-founded-witnesses.md) |
| Most of a shard's folders are copies | It serves | It waits for `trust-disk` | [3](bug-03-old-copies.md) |
| Most of a shard's machines have rebooted, and another shard is away or has mostly doubted disks | It serves | It waits for that shard, or for `tollgate vouch` | [102](bug-102-long-election-timeout-eats-the-grace.md), [181](bug-181-witness-without-its-disks.md) |
| After a power cut of the whole cluster, two replicas of a shard cannot reach each other | It serves | Every shard waits for the path, or for `tollgate vouch` | [165](bug-165-witness-had-not-met-its-leader.md), [182](bug-182-returning-disk-brings-a-credit-back.md), [184](bug-184-one-broken-path-held-up-all-shards.md) |
| Most of a shard's machines have rebooted, and another shard has no leader | It serves | It waits for that one's election if most of that one's disks have marks, or if its logs cannot be compared | [182](bug-182-returning-disk-brings-a-credit-back.md), [255](bug-255-logs-that-cannot-be-compared.md) |
| Most of a shard's machines have rebooted, and its books disagree with another's, or one of its channels has halted | It serves, with that channel halted | It waits for the right disks, a restore or `tollgate vouch` | [182](bug-182-returning-disk-brings-a-credit-back.md) |
| A founder is killed before its shard's first commit | It restarts as any other | It starts as after a reboot | [247](bug-247-founders-were-not-reconciled.md) |
| One shard must reconcile at a first start | The others serve without asking | Those that it asks before their first commit must reconcile too | [265](bug-265-founder-broke-its-peers-promise.md) |
| A leader returns within its lease, on an empty disk or without its mark | It rejoins at once | It waits until the lease is over. Beside a follower that has restarted, an election timeout may follow | [214](bug-214-twin-ended-the-lease.md), [263](bug-263-moved-seat-confirmed-a-twin.md) |
| A server has heard no other machine for over 2 s | It goes on at once | It goes on a round trip later, or a second later if a machine that it asks is down. With an election timeout of 3 s, that made a failover take 4.55 s in place of 3.05 s | [31](bug-31-cluster-file-believed-and-unbounded.md) |
<<<<<<< HEAD
| A removed machine and a member accuse each other in a server's file check | The server believes whichever speaks next | It hears neither until a third machine or an operator settles it | [31](bug-31-cluster-file-believed-and-unbounded.md#two-machines-that-accuse-each-other) |
| A replica restarts while it copies the history, or a joiner's copy breaks off across a change of leader | It goes on from the events on its disk | It fetches those events again, and compares them | [237](bug-237-equal-seam-in-two-histories.md), [261](bug-261-donor-changed-its-history-between-streams.md) |
=======
| A replica restarts while it copies the history, or a joiner's copy breaks off across a change of leader | It goes on from the events on its disk | It fetches those events again, and compares them. One that keeps crashing [never finishes](bug-283-crashing-replica-never-finishes-a-copy.md) | [237](bug-237-equal-seam-in-two-histories.md), [261](bug-261-donor-changed-its-history-between-streams.md) |
>>>>>>> 2a90def (Show bug 283: a replica that keeps crashing never finishes its copy)
| A copying replica's disk takes over 5 s for a read, or its donor dies on a slow path | It keeps its stream, or leaves the donor after a second | It opens a new stream after each window, or leaves the donor once the earlier pieces have arrived | [268](bug-268-hung-read-kept-a-loan.md), [270](bug-270-new-streams-starved-behind-old-ones.md) |
| A seat's holder stalls just as its joiner is named | The seat moves at once | It moves up to four election timeouts later | [241](bug-241-short-stall-left-a-moved-folder.md), [260](bug-260-holder-held-up-its-move.md) |
| A moved seat's folder holds entries that its new holder has not applied, or an operator's files | `up` deletes it | It takes its room until an operator deletes it | [205](bug-205-move-deleted-lost-commits.md), [242](bug-242-move-deleted-other-files.md), [259](bug-259-move-deleted-files-in-the-archive.md) |
| A batch's row is not sent, since its funding is undecided | The payer's later rows are sent | They must be sent again too | [211](bug-211-later-row-overtakes-one-not-sent.md) |
| A shard is slow | A lookup outlasts its `timeout_ms` by up to 1 s | By up to 5 s, and a new stream can wait 6.5 s for its 503 | [224](bug-224-slow-shard-got-a-503.md) |
| Most of a shard's clocks go back by over an hour, with a retention | New keys are refused an hour later | A leader that has yet to raise the horizon refuses them at once | [212](bug-212-raised-retention-takes-future-keys.md) |
| A shard has lost the event that a cursor names | The stream goes on, and skips events | It ends with `cursor_expired` | [239](bug-239-cursor-from-a-lost-history.md) |
| Large bodies on one HTTP/2 connection wait for the check of a token | Its other streams go on | They wait too, and the connection is closed if over 20 are cancelled meanwhile | [194](bug-194-token-keeps-header-buffers.md) |
| Every volume of a shard has gone back past eight elections, and a shard that it has paid reboots | The second one serves | It waits for the true volumes | [278](bug-278-rollback-past-the-lineage.md) |
| A shard has lost a commit that another has recorded, and one of the two reboots | It serves if their channel is sound | It needs `vouch`, unless a later commit has been recorded since | [290](bug-290-money-that-was-passed-on-late.md) |
| A leader's majority restarts and cannot rejoin | It steps down at once | It steps down up to two election timeouts later, and holds no lease meanwhile | [272](bug-272-restarted-followers-deposed-a-leader.md) |
| A seat is moved while another shard is away | It moves | Each shard keeps a majority of the seats that the absent one knows, or one if the others are down | [43](bug-43-shards-lose-each-other.md) |
| More than 1,024 connections to a gateway have shown no token | All are read | Some wait, or are closed | [122](bug-122-gateway-memory-without-a-token.md), [163](bug-163-header-table-keeps-buffers.md) |

The slower failover is probably why a cascade on shared servers, where other leaders die too, now takes unrelated traffic's p99 to 627 ms. It was 157 ms in an earlier run on another day. We have not measured the two side by side.

## Formats

The protocol is now version 16, the data folder format 12 and the backup format 7. The first two do not work with what `22038bf`, `3f15d7c` or `56f1807` speaks or wrote, and each is refused with an error that says so.
Their backups have format 6 and do restore, which is the way to upgrade. They cannot read a backup of format 7, so the only way back is a backup from before the upgrade.
A restore revokes the backup's tokens unless it is told to keep them.

These are the changes since `56f1807`, which had protocol 14, folder format 11 and backup format 6.

| what has changed | where | bug |
|---|---|---|
| A returning server asks other machines for their cluster files | Protocol | [31](bug-31-cluster-file-believed-and-unbounded.md) |
| Shards compare their books after a reboot, and a status can say `books_disagree` | Protocol, HTTP API | [182](bug-182-returning-disk-brings-a-credit-back.md), [240](bug-240-rolled-back-shard-holds-up-its-witness.md) |
| A seat's new holder says how far it has applied the log | Protocol | [205](bug-205-move-deleted-lost-commits.md) |
| A replica says for how long it has had no leader | Protocol | [208](bug-208-new-gateway-waits-for-a-dead-shard.md) |
| The books keep where each of the latest 4,096 terms began, in up to 64 KiB | Folder, backup | [239](bug-239-cursor-from-a-lost-history.md) |
| A cursor names its event's term, and is 1 to 7 characters longer for each shard | Protocol, HTTP API | [239](bug-239-cursor-from-a-lost-history.md), [257](bug-257-cursor-after-forgotten-events.md) |
| A cursor and the books also keep 28 bits of the leader's nonce, which adds about 5 characters for each shard | Protocol, folder, backup, HTTP API | [258](bug-258-lost-cursors-that-pass.md) |
| The books keep the last eight leaders of each shard, which a new link tells them | Protocol, folder, backup | [264](bug-264-log-that-went-on-passes-for-an-old-one.md) |
| Receipts name the commits of third shards that they may rest on. That makes protocol 16, which does not work with the 15 of `6306e1d` | Protocol | [281](bug-281-money-that-was-passed-on.md) |
| A status's cursor is about 10 characters longer for each shard without a leader | HTTP API | [230](bug-230-status-cursor-expired.md) |
| An audit that others keep overtaking gets a 429 in place of a 503 | HTTP API | [233](bug-233-overtaken-audit-got-a-503.md) |
