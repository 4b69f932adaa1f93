# What the fixes of the numbered bugs cost together

Each bug's own entry says what its fix cost. This one compares `22038bf` with `e47284e`, which lacks only the fix of bug 305 and the rest of 306. Neither of those touches a payment's path. Nothing was done to win any of it back.

## Speed

The two commits ran in turns, three times each, on one quiet machine with 32 cores. Each run was `tollgate dev --rtt 1ms` and 15 s of `tollgate bench`, without TLS. The cells give the range of the three runs.

| | `22038bf` | `e47284e` |
|---|---|---|
| **16 shards on 5 servers, the `wallet` mix at 20,000 a second** | | |
| instant, p99 | 2.1 to 2.2 ms | 2.2 ms |
| fast, p99 | 5.7 to 5.8 ms | **5.9 to 6.0 ms** |
| safe, p99 | 10.6 to 10.9 ms | **11.3 to 11.6 ms** |
| reads, p99 | 5.5 to 5.7 ms | 5.7 to 5.8 ms |
| declines, median | 8.3 to 8.4 ms | **11.8 ms** |
| declines, p99 | 11.1 to 11.3 ms | **15.2 to 15.3 ms** |
| **One shard of 3, the `brief` mix, offered 600,000 a second** | | |
| completed a second | 247,000 to 312,000 | 254,000 to 296,000 |

Declines are 3.5 ms slower, which fits the read index of [bug 58](bugs/bug-58-roll-call-trusted-the-lease.md). By the medians, the p99 is 4% higher for instant and fast payments and 7% for safe ones, and one overloaded shard does 12% less, although those ranges overlap.
We have not traced these to any one fix. Nothing was measured on real machines.

Earlier comparisons with `22038bf` found the same p99s and 5% less for the overloaded shard at `8b3e903`, which had most fixes up to bug 104. At `06a5e93` the p99s of fast and safe payments were 3 to 4% higher, and that shard did 11% less.
The same runs compared `56f1807` with `f9f14b9`, which adds most fixes from bug 209 to bug 263. At 20,000 a second, the ranges of every p99 overlapped. The overloaded shard did 298,000 to 319,000 a second before, and 244,000 to 315,000 after.
Its medians differ by 3%, which three such runs cannot tell from noise.

Of the fixes since `6306e1d`, two add work to ordinary payments. With that of [bug 281](bugs/bug-281-money-that-was-passed-on.md), 64 shards on three servers wrote and sent 40% more bytes when every transfer crossed shards. That cost grows with the number of shards.
With that of [bug 300](bugs/bug-300-given-up-key-in-the-same-batch.md), the search for a key among the newest events goes on to the next free slot even if the key is found. That was not measured.

## Availability

The column "before" tells what happened before the fixes that its row names. The rows include the fixes since `06a5e93`.

| what happens | before | now | bug |
|---|---|---|---|
| A leader's process is killed | Its shard stalls for about 40 ms | About 270 ms | [59](bugs/bug-59-refusal-ended-the-lease.md) |
| Some shard is away | Overdrafts on the others are declined | They get `funds_pending` | [4](bugs/bug-04-rejected-without-every-word.md) |
| A bare majority needs a rebooted machine | It serves after the grace | It waits for `tollgate vouch` | [1](bugs/bug-01-silent-rollback.md) |
| A whole shard returns from a power cut | It serves at once | It takes up to three more syncs and at least a lease, which is about 250 ms. Its first leader then asks the other shards once more, and waits for one more sync and one more entry | [1](bugs/bug-01-silent-rollback.md), [60](bugs/bug-60-clone-made-no-claim.md), [182](bugs/bug-182-returning-disk-brings-a-credit-back.md), [214](bugs/bug-214-twin-ended-the-lease.md), [240](bugs/bug-240-rolled-back-shard-holds-up-its-witness.md) |
| A whole cluster returns from a power cut | It serves at once | Each hears from every other, and mostly has to ask twice. The pause before it asks again is 0.74 s at 64 shards. With 64 shards on four busy cores, the last served after 1.3 to 4.1 s. Comparing the books added about 0.1 s for the first | [102](bugs/bug-102-long-election-timeout-eats-the-grace.md), [182](bugs/bug-182-returning-disk-brings-a-credit-back.md) |
| A cluster starts for the first time, or is restored | A majority of each shard is enough | It needs every replica of every shard | [63](bugs/bug-63-founded-witnesses.md) |
| Most of a shard's folders are copies | It serves | It waits for `trust-disk` | [3](bugs/bug-03-old-copies.md) |
| Most of a shard's machines have rebooted, and another shard is away or has mostly doubted disks | It serves | It waits for that shard, or for `tollgate vouch` | [102](bugs/bug-102-long-election-timeout-eats-the-grace.md), [181](bugs/bug-181-witness-without-its-disks.md) |
| After a power cut of the whole cluster, two replicas of a shard cannot reach each other | It serves | Before version 18, every shard waits for the path, or for `tollgate vouch` | [165](bugs/bug-165-witness-had-not-met-its-leader.md), [182](bugs/bug-182-returning-disk-brings-a-credit-back.md), [184](bugs/bug-184-one-broken-path-held-up-all-shards.md) |
| Most of a shard's machines have rebooted, and another shard has no leader | It serves | It waits for that one's election if most of that one's disks have marks, or if its logs cannot be compared | [182](bugs/bug-182-returning-disk-brings-a-credit-back.md), [255](bugs/bug-255-logs-that-cannot-be-compared.md) |
| Most of a shard's machines have rebooted, and its books disagree with another's, or one of its channels has halted | It serves, with that channel halted | It waits for the right disks, a restore or `tollgate vouch` | [182](bugs/bug-182-returning-disk-brings-a-credit-back.md) |
| A founder is killed before its shard's first commit | It restarts as any other | It starts as after a reboot | [247](bugs/bug-247-founders-were-not-reconciled.md) |
| One shard must reconcile at a first start | The others serve without asking | Those that it asks before their first commit must reconcile too | [265](bugs/bug-265-founder-broke-its-peers-promise.md) |
| A leader returns within its lease, on an empty disk or without its mark | It rejoins at once | It waits until the lease is over. Beside a follower that has restarted, an election timeout may follow | [214](bugs/bug-214-twin-ended-the-lease.md), [263](bugs/bug-263-moved-seat-confirmed-a-twin.md) |
| A server has heard no other machine for over 2 s | It goes on at once | It goes on a round trip later, or a second later if a machine that it asks is down. With an election timeout of 3 s, that made a failover take 4.55 s in place of 3.05 s | [31](bugs/bug-31-cluster-file-believed-and-unbounded.md) |
| A removed machine and a member accuse each other in a server's file check | The server believes whichever speaks next | It hears neither until a third machine or an operator settles it | [31](bugs/bug-31-cluster-file-believed-and-unbounded.md#two-machines-that-accuse-each-other) |
| A replica restarts while it copies the history, or a joiner's copy breaks off across a change of leader | It goes on from the events on its disk | It fetches those events again, and compares them. One that keeps crashing never finishes | [237](bugs/bug-237-equal-seam-in-two-histories.md), [261](bugs/bug-261-donor-changed-its-history-between-streams.md), [283](bugs/bug-283-crashing-replica-never-finishes-a-copy.md) |
| A copying replica's disk takes over 5 s for a read, or its donor dies on a slow path | It keeps its stream, or leaves the donor after a second | It opens a new stream after each window, or leaves the donor once the earlier pieces have arrived | [268](bugs/bug-268-hung-read-kept-a-loan.md), [270](bugs/bug-270-new-streams-starved-behind-old-ones.md) |
| A seat's holder stalls just as its joiner is named | The seat moves at once | It moves up to four election timeouts later | [241](bugs/bug-241-short-stall-left-a-moved-folder.md), [260](bugs/bug-260-holder-held-up-its-move.md) |
| A moved seat's folder holds entries that its new holder has not applied, or an operator's files | `up` deletes it | It takes its room until an operator deletes it | [205](bugs/bug-205-move-deleted-lost-commits.md), [242](bugs/bug-242-move-deleted-other-files.md), [259](bugs/bug-259-move-deleted-files-in-the-archive.md) |
| A batch's row is not sent, since its funding is undecided | The payer's later rows are sent | They must be sent again too | [211](bugs/bug-211-later-row-overtakes-one-not-sent.md) |
| A shard is slow | A lookup outlasts its `timeout_ms` by up to 1 s | By up to 5 s, and a new stream can wait 6.5 s for its 503 | [224](bugs/bug-224-slow-shard-got-a-503.md) |
| Most of a shard's clocks go back by over an hour, with a retention | New keys are refused an hour later | A leader that has yet to raise the horizon refuses them at once | [212](bugs/bug-212-raised-retention-takes-future-keys.md) |
| A shard has lost the event that a cursor names | The stream goes on, and skips events | It ends with `cursor_expired` | [239](bugs/bug-239-cursor-from-a-lost-history.md) |
| Large bodies on one HTTP/2 connection wait for the check of a token | Its other streams go on | They wait too, and the connection is closed if over 20 are cancelled meanwhile | [194](bugs/bug-194-token-keeps-header-buffers.md) |
| Every volume of a shard has gone back past eight elections, and a shard that it has paid reboots | The second one serves | It waits for the true volumes | [278](bugs/bug-278-rollback-past-the-lineage.md) |
| A shard has lost a commit that another has recorded, and one of the two reboots | It serves if their channel is sound | It needs `vouch`, unless a later commit has been recorded since, or a later term if the lost one was given again | [290](bugs/bug-290-money-that-was-passed-on-late.md) |
| The override has left a shard in a term below such a commit, and one of the two reboots | It serves if their channel is sound | It needs `vouch` | [299](bugs/bug-299-shard-that-went-on-in-a-lower-term.md), [307](bugs/bug-307-asker-in-a-lower-term.md) |
| Every volume of a shard goes back past the start of a term that a rebooted shard knows only through a third | The second one serves | It waits for the true volumes | [281](bugs/bug-281-money-that-was-passed-on.md), [303](bugs/bug-303-lineage-through-a-third-shard.md) |
| A cluster of three or more shards returns from a reboot | Each shard reconciles in one round | It takes two or more, and every other shard must answer each | [290](bugs/bug-290-money-that-was-passed-on-late.md) |
| A shard has missed some 4,000 elections of another, and one of the two reboots | It serves | It needs `vouch` | [290](bugs/bug-290-money-that-was-passed-on-late.md) |
| A shard reboots, and no lineage joins its record of a third shard to another's | It serves | It asks in one more round, and waits if that shard neither serves nor shows both commits | [305](bugs/bug-305-two-histories-pay-two-shards.md) |
| A shard needs `vouch` after a reboot, because another records a commit that it has lost or a term that it has forgotten | A rebooted third shard can serve | That can wait for the `vouch` too | [305](bugs/bug-305-two-histories-pay-two-shards.md) |
| After a power cut, the longest log is on a disk that was put back, and its end rests on another shard | It serves | It waits for an operator to take that disk out | [182](bugs/bug-182-returning-disk-brings-a-credit-back.md), [277](bugs/bug-277-restored-copy-has-the-longest-log.md) |
| Most of a shard's machines have rebooted, and its paths to another are very few or all one-way | It serves | It searches for a way, which has taken up to 74 s at 64 shards, and finds none that needs two relays. After a long wait, each replica sends one more question at each repeat | [102](bugs/bug-102-long-election-timeout-eats-the-grace.md), [136](bugs/bug-136-one-way-paths-to-a-witness.md) |
| Most of a shard's machines reboot so quickly that its leader is still in place | That leader serves on | It steps down, and the shard holds an election and a reconciliation | [288](bugs/bug-288-replaced-leader-reconciled-its-followers.md) |
| A shard reconciles with one whose leader has yet to commit in its term, or does not fit | The answers of all that one's replicas are enough | It waits until that leader has committed or stepped down, and then asks again | [287](bugs/bug-287-leader-outlived-its-followers-promise.md) |
| A shard reconciles with one that has lost its leader just as its own reconciliation ended | The answers of all that one's replicas are enough | It waits for that one's next leader | [279](bugs/bug-279-reconciled-but-not-told.md) |
| A rebooted replica that had missed a term, or an empty one, rejoins without a leader, and its shard loses a marked replica just then | The next leader serves at once | It may have to reconcile, and then waits for any shard that is away | [301](bugs/bug-301-forgotten-term-won-without-a-reconciliation.md) |
| A shard that has lost commits elects a replica which is saving books of the lost history | That replica serves until the save ends | The shard waits for the save, and then for another election | [293](bugs/bug-293-served-while-saving-lost-books.md) |
| With a retention, a copy breaks off after its donor had forgotten events that the replica had yet to compare | The replica keeps those events | It shows `missing_history` until its books have reached the donor's horizon, or its shard's if that one was lost | [291](bugs/bug-291-joined-behind-forgotten-events.md) |
| A leader's majority restarts and cannot rejoin | It steps down at once | It steps down up to two election timeouts later, and holds no lease meanwhile | [272](bugs/bug-272-restarted-followers-deposed-a-leader.md) |
| An instant payment is under way when its connection breaks or its leader changes | Its resend is answered `tentative` | It waits for its commit, and at least 50 ms more in the Python client. Its first answer may be `reverted`, or an error that leaves nobody with its ticket | [274](bugs/bug-274-held-up-sending-completes.md) |
| `tollgate set`, or a move with a copy | One request is enough | It takes one more round trip and 10 ms. If a request goes unanswered, the client also makes a new connection | [289](bugs/bug-289-held-up-set.md), [294](bugs/bug-294-held-up-order-about-a-joiner.md), [295](bugs/bug-295-two-held-up-sendings-of-a-change.md) |
| `shrink` or `replace` takes out a machine to which a seat is being moved | The machine is removed | The move is called off first, which needs a leader in its shard. Each replica gets one more request | [298](bugs/bug-298-done-with-a-seat-on-the-removed-machine.md) |
| A server dials a seat that moves meanwhile, and is turned away with a later cluster file | It takes that file | It gets the file with its next dial | [292](bugs/bug-292-refusal-credited-to-the-new-holder.md) |
| A client hears of a machine's removal while that machine owes it an answer | It may take the answer | It sends the request again | [282](bugs/bug-282-follower-led-to-a-removed-machine.md) |
| A stream resumes from an earlier term | Its cursor is checked in memory | Each page first takes up to one read of the history for each doubling of the number of terms, which is 13 after 5,000 leaders. It stalls while those reads and the page take over 5 s | [258](bugs/bug-258-lost-cursors-that-pass.md) |
| A stream asks for `cursor=start`, and one shard's leader answers but cannot read its oldest event or its term in 5 s | The stream opens, and expires if that shard has forgotten events | The request gets a 503, even if its other shards are well | [297](bugs/bug-297-start-expires-on-a-slow-disk.md) |
| A seat is moved while another shard is away | It moves | Each shard keeps a majority of the seats that the absent one knows, or one if the others are down | [43](bugs/bug-43-shards-lose-each-other.md) |
| A machine is taken out while some shard cannot commit | The command says "Done" | It does the same work, but exits with 1 and must be run again | [304](bugs/bug-304-done-before-an-uncommitted-move.md) |
| More than 1,024 connections to a gateway have shown no token | All are read | Some wait, or are closed | [122](bugs/bug-122-gateway-memory-without-a-token.md), [163](bugs/bug-163-header-table-keeps-buffers.md) |

The slower failover is probably why a cascade on shared servers, where other leaders die too, now takes unrelated traffic's p99 to 627 ms. It was 157 ms in an earlier run on another day. We have not measured the two side by side.

## Formats

The protocol is now version 16, the data folder format 13 and the backup format 8. The first two do not work with what `22038bf`, `3f15d7c`, `56f1807` or `6306e1d` speaks or wrote, and each is refused with an error that says so.
Their backups have format 6 or 7 and do restore, which is the way to upgrade. They cannot read a backup of format 8, so the only way back is a backup from before the upgrade.
A restore revokes the backup's tokens unless it is told to keep them.

These are the changes from `56f1807`, which had protocol 14, folder format 11 and backup format 6, to `6306e1d`, which had 15, 12 and 7.

| what has changed | where | bug |
|---|---|---|
| A returning server asks other machines for their cluster files | Protocol | [31](bugs/bug-31-cluster-file-believed-and-unbounded.md) |
| Shards compare their books after a reboot, and a status can say `books_disagree` | Protocol, HTTP API | [182](bugs/bug-182-returning-disk-brings-a-credit-back.md), [240](bugs/bug-240-rolled-back-shard-holds-up-its-witness.md) |
| A seat's new holder says how far it has applied the log | Protocol | [205](bugs/bug-205-move-deleted-lost-commits.md) |
| A replica says for how long it has had no leader | Protocol | [208](bugs/bug-208-new-gateway-waits-for-a-dead-shard.md) |
| The books keep where each of the latest 4,096 terms began, in up to 64 KiB | Folder, backup | [239](bugs/bug-239-cursor-from-a-lost-history.md) |
| A cursor names its event's term, and is 1 to 7 characters longer for each shard | Protocol, HTTP API | [239](bugs/bug-239-cursor-from-a-lost-history.md), [257](bugs/bug-257-cursor-after-forgotten-events.md) |
| A cursor and the books also keep 28 bits of the leader's nonce, which adds about 5 characters for each shard | Protocol, folder, backup, HTTP API | [258](bugs/bug-258-lost-cursors-that-pass.md) |
| The books keep the last eight leaders of each shard, which a new link tells them | Protocol, folder, backup | [264](bugs/bug-264-log-that-went-on-passes-for-an-old-one.md) |
| A status's cursor is about 10 characters longer for each shard without a leader | HTTP API | [230](bugs/bug-230-status-cursor-expired.md) |
| An audit that others keep overtaking gets a 429 in place of a 503 | HTTP API | [233](bugs/bug-233-overtaken-audit-got-a-503.md) |

These are the changes since `6306e1d`.

| what has changed | where | bug |
|---|---|---|
| The event that begins a term names its leader and some earlier terms, in about 15 more bytes. The books keep up to 64 more starts of terms | Protocol, folder, backup | [258](bugs/bug-258-lost-cursors-that-pass.md) |
| Receipts name the commits of third shards that they may rest on, in about 10 to 25 bytes each, and the log gets an op for each that is news | Protocol | [281](bugs/bug-281-money-that-was-passed-on.md) |
| A request for a copy names the last event of the asker's books and its leader, in about 15 more bytes. The donor reads a few events to check it, and has a new message to refuse it | Protocol | [284](bugs/bug-284-own-books-of-another-history.md) |
| A change of settings, or an order about a joiner, is first answered `Undecided` and must be sent again on the same connection | Protocol | [289](bugs/bug-289-held-up-set.md), [294](bugs/bug-294-held-up-order-about-a-joiner.md) |
| A reconciliation's questions and answers each carry one more position and leader, and so does each commit that receipts name | Protocol | [290](bugs/bug-290-money-that-was-passed-on-late.md) |
| A reconciliation's questions name the shards that had no leader, and each link opens with the term before which records are renewed | Protocol | [290](bugs/bug-290-money-that-was-passed-on-late.md) |
| A leader's answer to a reconciliation names its records of third shards, and a question those that are in doubt | Protocol | [305](bugs/bug-305-two-histories-pay-two-shards.md) |
| The books keep where each of the latest 4,096 terms ended in the log, in up to 64 KiB more | Folder, backup | [290](bugs/bug-290-money-that-was-passed-on-late.md) |
| The load generator records its resend to a second gateway as a call of its own | Histories of `tollgate bench` | [296](bugs/bug-296-unrecorded-resend-to-a-second-gateway.md) |

## From `288e0d4b` to `fd76c400`

The two commits ran in turns, three times each, on one quiet machine with 32 cores. Each run offered a fresh cluster with TLS 25,000, 50,000, 100,000 and 200,000 transfers a second, with `--merchant-rate 8000`.

| | `288e0d4b` | `fd76c400` |
|---|---|---|
| the highest rate held in each run | 50,000, 100,000, 50,000 | 50,000, 100,000, 50,000 |
| instant p99 at 50,000 | 3 to 4 ms | 3 to 4 ms |
| fast p99 | 7 to 8 ms | 7 to 9 ms |
| safe p99 | 14 to 15 ms | 15 to 17 ms |
| the servers' CPU for one transfer | 285 to 293 µs | 286 to 300 µs |

## From `288e0d4b` to `72e29562`

The method was the same.

| | `288e0d4b` | `72e29562` |
|---|---|---|
| the highest rate held in each run | 100,000, 100,000, 100,000 | 100,000, 50,000, 100,000 |
| instant p99 at 50,000 | 3 to 4 ms | 3 to 4 ms |
| fast p99 | 7 to 8 ms | 7 to 8 ms |
| safe p99 | 14 to 15 ms | 14 to 18 ms |
| the servers' CPU for one transfer | 276 to 284 µs | 281 to 287 µs |
| safe payments on time at 200,000 | 39 to 84% | 34 to 49% |

The run that held only 50,000 waited 11 s for its host's cores, and the others 1 to 5 s. Three runs cannot tell whether that explains it.
