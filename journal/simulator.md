# The simulator: an oracle inside, a checker outside

**Problem.** The promises are about rare coincidences: a second failover in mid-cascade, a disk that is
old just when its peers are away. Real processes meet a few such a minute, and never the same one twice.
[docs/testing.md](../docs/testing.md) says what the simulator does; this is why, and what it found.

## Choices

| question | chosen | instead of |
|---|---|---|
| What runs? | The pure state machines, the host among them, under a stand-in for the server's sockets and threads | The whole server on a simulated runtime. It would cover the sockets too, but tie the server's threads to that runtime. Not built |
| Who judges? | Both an oracle that sees disks and leaders, and the black-box checker | Either alone. Of 22 planted bugs the checker missed 8, and needed up to 2,445 seeds where the oracle needed 361. But the oracle uses the real books, and the checker found a bug that it had no rule for (6 below) |
| What is committed? | Whatever any replica first applies, which must by then be synced on a majority | Asking the leader, which is the thing under test |
| Which faults? | A few kinds a seed, and more at delicate moments | All at once, under which a shard seldom has a leader to be wrong. Not measured |
| Where do planted bugs live? | In patches | Features or flags, which a release build could turn on. The price is that a patch goes stale when its lines change |

A seed is cheap (30 ms, 14,000 events) because the oracle compares a gist of the books, and not the books,
and because timers add to the agenda only when they move earlier.

## What broke

No seed found money lost or made, or a commit forgotten. The bugs were at the edges.

| | found by | what broke, and why | fix | regression test |
|---|---|---|---|---|
| 1 | 2 of the first 5,000 seeds | After a seat moved, clients waited over 10 s. A new cluster file spread to one peer every 2 s, and a replaced replica kept its clients until it got one | A new file goes to all at once; a replaced replica keeps asking | story `news_of_a_move_spreads_at_once` |
| 2 | reading the client, after the simulator's own audit made the same mistake | A checkpoint was numbered on a leader's word, without a barrier. A deposed one names a number that was cut long ago, so a backup could lack what was committed before it began | Read first | `no_checkpoint_is_taken_on_the_word_of_…` |
| 3 | fuzzing, 3 of 5,000 | A refund of a receipt that was never sent made the leader panic, where the channel should halt. A wrongly trusted disk could cause that too | Check refunds before proposing them | `the_refund_of_a_receipt_that_was_never_sent_…` |
| 4 | fuzzing, 12 in all | Panics on a receipt for less than its offer, on a checkpoint numbered 2^64 - 1, and on a fetched event that contradicts itself | Withdraw the lot; saturate; do not insist | `a_receipt_for_less_than_its_offer_…`, `there_is_no_checkpoint_after_…`, `an_event_that_puts_a_local_…` |
| 5 | 3 of 100,000 | A replica was cut off while its own seat *and all the peers that it knew* were replaced. Nobody was left to tell it, it answered pings for ever, and clients never looked for the seat's heir | A client drops its connection to a seat that has moved | `a_former_holder_of_the_leaders_seat_…` |
| 6 | the checker, 1 of 100,000 | Pending value showed 1.7 s after its revert was told, with a timeout of 71 ms. A deposed leader offered it anew to each new leader of the payee's shard, and each started the timeout again | A link's opening names all live offers, but makes again only those under 500 ms old | story `a_new_leader_is_shown_a_fresh_offer_…` |

The replica of 5 still runs until somebody stops it. It is fenced, and harms nothing.

## Shared servers

The simulator had its own copy of the server's rules for one replica: the order of a turn, the batching of writes, and when a process stops.
A server with many replicas has many more such rules, and a copy would have tested only itself. So they live in `Host`, which both drive.

| question | chosen | instead of |
|---|---|---|
| What is a fault aimed at? | One replica, and it hits that replica's whole server | A server drawn at random. The nemesis could then not aim at a leader, and the stories would need new words |
| How does one replica stop alone? | Its archive fails or panics, which the host must find by itself | A call that removes it, which no real server would make |
| How is a pause inside a poll shown? | The poll runs when the pause ends, and its first reading of the clock is from before it | Interleaving servers within a poll, which needs threads or coroutines |
| When does the oracle see a request? | When the host is handed it, just before the poll | When it arrives, which would let a read miss what was committed in between |
| Which replicas may fail in the liveness check? | Whole servers that no core needs, and single replicas on the others | Whole servers only. Where shards overlap, hardly any would be left |

The first 6,500 seeds in each of five layouts gave no wrong answer. They and the stories found two defects.

**Slow disks took two syncs for each step.** Nine of the 26,000 seeds on shared servers missed a deadline of the liveness check, and none of those with separate processes did.
A slow disk's sync starts [a twelfth of a sync late](lost-terms.md), and each replica did that by holding back its own writes. On a shared log a neighbour's write
began the next sync meanwhile, so the held write just missed it. We expected that sharing a disk would cost up to two syncs a step whatever we did.
To compare the remedies, we gave every liveness check slow disks, in seeds 100,000 to 101,999. These are the longest waits in a seed at the 99th percentile, as shares of their limits:

| layout | who delays the sync | a commit | an answer | escrow | seeds that failed |
|---|---|--:|--:|--:|--:|
| separate | each replica | 54% | 45% | 50% | 0 |
| groups | each replica | 81% | 71% | 85% | 10 |
| groups | nobody | 64% | 59% | 67% | 0 |
| groups | the host, by a quarter of a sync | 60% | 50% | 57% | 0 |
| groups | **the host, by a twelfth** | 61% | 48% | 55% | 0 |
| separate | the host, by a twelfth | 54% | 45% | 51% | 0 |

So most of the cost was our own, and the delay has moved from consensus to the host's group commit.

**News of a move could take seconds.** Only the first replica of a host to hear of a new cluster file told its peers. Where shards overlap, the followers of its neighbours are on other machines,
and waited for their turn in the gossip. Now a leader that takes the file from its host tells its own followers. If every replica told all its peers, each pair of servers could exchange the whole file dozens of times.

Two of the new stories could not fail at first, which we learnt by removing what each was meant to guard. One was too short to fill the log. The other, about the time of a sync, is now a test of the host alone.

## What it missed

The check from outside found two breaches that tens of thousands of seeds had passed over, because the oracle had no
rule for either. A chain within one shard ignored the cap on depth: with that rule added, 87 of 1,000
seeds failed at once. And a deposed leader called a resend `tentative` that its successor had
completed, which the oracle now allows only in runs that mislead a leader about its tenure. A simulator finds
only what its author thought to forbid.

## Where the simulator was wrong

Each of these was a failed seed, and was mended in the simulator.

- It did not turn a replaced replica away with the new cluster file, as the server does, and it let clients
  know of a move before any replica did.
- A slow disk's delay was multiplied into a snapshot's time, so one could take 50 s after all was healed.
- It took any small issue to be within the supply limit, though the workload can use the whole supply up.
- Its audits took their number from replicas that had just restarted, and so read old cuts.
- Its first rule for depth counted a lost attempt, where what had been spent was a slower resend of it.

The checker was wrong once too: it did not know that a refund can be spent onward before it commits.

## Earlier long runs

Seeds 90,000,000 to 90,059,999 at commit `e17c94d`, in all five layouts: **5 failed, and each cause has since been fixed.** Two broke P12, and three were stalls or the simulator's fault.
None lost or created money, and every rare path was reached. That was 147 simulated hours and 10 million completed transfers, in 6 minutes on 16 threads. The run has not been repeated since the fixes, after which seeds 0 to 9,999 passed.

| seeds | what went wrong | outcome |
|---|---|---|
| 90004724, 90022130 | The superseded disks of two seats made a majority with one replica that had missed a claim. One of them was trusted, and rejoined without entries that its seat had committed | Fixed: [a doubted peer does not count](rejoining.md#two-superseded-disks) |
| 90021686 | The leader of an idle shard took a follower that had everything to be behind, so a joiner did not get its seat | Fixed: [an answer ends a backlog](joiners.md#what-went-wrong) |
| 90055535 | With `funds_wait_ms` at 0, a payment that was short and named its funding was answered `funds_pending` for ever | Fixed: [that shard has 250 ms to answer](funds-pending.md#asking-about-a-named-funding) |
| 90040337 | The simulator took a repeated order for a move that might yet commit, and so held a sound disk in doubt | The simulator was fixed, as told below |

Most changes give a seed another schedule, so that it may pass for no reason. Each of the product's fixes therefore has a test, which fails without it:
`two_superseded_disks_do_not_make_a_majority_for_each_other`, `a_follower_that_has_everything_counts_as_caught_up_on_an_idle_shard`
and `its_shard_has_time_to_answer_even_with_no_wait_for_funds`.

| reached | times | reached | times |
|---|--:|---|--:|
| reverted on a ticket | 125,891 | a log's tail overwritten | 52,336 |
| reverted in a cascade | 34,711 | a replica skipped ahead in the log | 134,796 |
| acknowledged by a deposed leader | 1,174 | a disk found copied, or damaged | 163,484 |
| answered `funds_pending` | 775,589 | a joiner took its seat | 53,880 |
| a receipt settled through relays | 83,566 | a good majority with syncs of 1 s | 5,209 |
| a checkpoint with money in escrow | 430,078 | restored from such a checkpoint | 4,383 |

Seeds 20,000,000 to 20,099,999 at commit `047ecbe`, in all five layouts: **18 failed, and each cause has since been fixed.** None lost or created money, and every rare path was reached.
That was 239 simulated hours and 14 million completed transfers, in 7 minutes on a busy 32-core machine.

| seeds | what went wrong | outcome |
|---|---|---|
| 20089694 | A lot outlived a timeout that had just been shortened, by one turn | Fixed in `37477e2` |
| 20006254, 20022189, 20071277, 20071476 | A leader committed the move of its own seat and stopped before its peers knew. Under `strict` they then waited for good | Narrowed in `74e57ba`, and then fixed: [no replica applies its own move](joiners.md#a-leader-that-commits-its-own-move) |
| 20065911 | A piece of one joiner's snapshot went to the next joiner, which ignored it | Fixed in `a7d8b31` |
| 20025883 | A share of 200 bytes kept no log, so a follower never caught up | Fixed in `8a5a3b1` |
| 20015084 | A crash-looping replica kept challenging a leader whose syncs took 1.06 s, and an answer was late | Fixed: [a leader is judged by one sync](lost-terms.md#a-leader-that-was-deposed-just-before-it-answered) |
| 20008558, 20008781, 20012093, 20029990, 20033722, 20038686, 20042303, 20046610, 20063955 | The simulator gave all its operator's requests one number, and mixed up the answers | The simulator was fixed in `4d3b07f` |
| 20080617 | A move after healing took away the last replica of one shard that another knew, and escrow waited for an operator | Fixed: [a shard checks another's seals](seat-authority.md#a-shard-that-missed-every-move-of-another). `b014cce` had the simulator's operator step in, which loosened the check, and was reverted |

Most changes give a seed another schedule, so that it may pass for no reason. The last three fixes therefore each have a story, which fails without its fix:
`a_leader_that_commits_the_move_of_its_own_seat_stays_until_a_peer_knows`, `a_quick_replica_that_keeps_crashing_does_not_depose_a_leader_whose_majority_is_slow_too`
and `a_shard_believes_the_newcomers_of_another_when_nobody_is_left_to_tell_it_of_them`.

The two runs before it had one failure each, and both are fixed: a client that [never found the leader](seat-authority.md#a-client-that-knows-more-than-the-cluster)
in seed 2,017,861, and [one among the seeds from 1,000,000](told-of-reverts.md#one-more-from-the-long-run).

The run at `e17c94d` had one failure that was the simulator's own, seed 90,040,337. Its operator ordered one seat to the same machine twice.
The first move committed just as the second order arrived, so the leader rightly answered that it was done. The simulator took that for a new proposal, and waited for ever for it to commit.

## Which seeds first caught the planted bugs, while they were patches

These are the first seeds that caught each. The oracle's column is from `3701633`, where most runs began with the seed that had come first a few commits before: seeds caught 61 of the 64 bugs, and stories the other three.
Those runs stopped at the oracle's first catch, so most of the checker's column is from earlier commits. An `assertion` is a replica's own, which the simulator provoked.
A rare catch moves far with every change: `inherited-means-debited` was missed in 600 seeds at `fae4948`. The row of `trust-without-mark` was taken again with the fix of bug 301.

At `6511a39` the oracle caught 61 of the 62 within 6,000 seeds. The patch `one-clock-reading-a-poll` still applied, but had planted nothing since turns began to read the clock themselves.
It has been rewritten, and is caught again.

| bug | the oracle | the black-box checker |
|---|---|---|
| `acknowledge-before-sync` | seed 0: P4 | seed 171: P3, P6: every accepted transfer ends, and its client is told |
| `credit-before-cut` | seed 0: P1 | seed 3: P2: pending value never exceeds what backs it |
| `hand-over-without-draining` | seed 3: handover | missed in 5000 seeds |
| `inherited-means-debited` | seed 326: linearizable | seed 2445: an answer never says less than was known when it was asked for |
| `log-without-sync` | seed 0: P10 | seed 2: P3, P6: every accepted transfer ends, and its client is told |
| `no-cap-on-total` | seed 18: P9 | seed 979: P9: exposure stays within the caps, and a downgrade says so |
| `no-cascade` | seed 46: P10 | seed 18: P3, P6: every accepted transfer ends, and its client is told |
| `no-depth-within-a-shard` | seed 4: P9 | missed in 1000 seeds |
| `no-fence-by-link` | seed 60: P2 | missed in 5000 seeds |
| `no-fence-by-term` | a story: P2. Missed in 3000 seeds | missed in 5000 seeds |
| `no-reservation` | seed 0: assertion | missed in 5000 seeds |
| `no-sequence-numbers` | seed 2: P3 | seed 2: P1: final balances plus escrow equal what was issued |
| `no-tombstone` | seed 0: P3 | seed 4: a feed misses no event, repeats none, and is the same for all |
| `offers-before-receipts` | seed 5: needless revert | missed in 5000 seeds |
| `read-without-barrier` | seed 18: linearizable | seed 252: P3, P4: a final balance is what the outcomes add up to |
| `rejoin-before-catching-up` | seed 0: P12 | seed 8: P3, P6: every accepted transfer ends, and its client is told |
| `reservation-rejects` | seed 0: rejection | seed 22: a transfer that final or named funds cover is not rejected |
| `settle-before-refund` | seed 2: P4 | seed 6: a terminal status never changes |
| `trust-any-disk` | seed 30: P4 | seed 156: a terminal status never changes |
| `trust-without-mark` | seed 234: P12 | seed 234: P3, P4: a final balance is what the outcomes add up to |
| `mark-vouches-for-rollback` | seed 39: P12 | seed 142: P3, P6: every accepted transfer ends, and its client is told |
| `mark-vouches-before-joining` | seed 39: P12 | seed 39: P3, P6: every accepted transfer ends, and its client is told |
| `vote-before-catching-up` | seed 178: P4 | seed 187: P3, P6: every accepted transfer ends, and its client is told |
| `forget-by-event-time` | seed 472: P2 | missed in 5000 seeds |
| `horizon-passes-accepted` | seed 56: assertion | missed in 5000 seeds |
| `skip-beyond-complete-index` | seed 12: P4 | missed in 1000 seeds |
| `lead-without-history` | seed 63: P4 | seed 88: P3, P6: every accepted transfer ends, and its client is told |
| `log-only-without-limit` | seed 63: P11 | missed in 1000 seeds |
| `uncommitted-wallets-are-free` | seed 145: P11 | missed in 1000 seeds |
| `no-roll-call` | seed 3: rejection | missed in 1000 seeds |
| `poll-overlooks-receipts` | seed 13: rejection | missed in 1000 seeds |
| `hub-drops-exceptions` | seed 49: rejection | missed in 1000 seeds |
| `hub-vouches-for-silence` | seed 5: rejection | missed in 1000 seeds |
| `late-money-rejects` | seed 5: rejection | seed 0: a transfer that final or named funds cover is not rejected |
| `absent-funding-rejects` | seed 22: rejection | seed 11: a transfer that final or named funds cover is not rejected |
| `absent-shard-rejects` | seed 5: rejection | missed in 150 seeds |
| `refusal-ends-lease` | seed 151: lease | missed in 1000 seeds |
| `no-claims` | seed 13: rejection | missed in 3000 seeds |
| `stale-lots-go-instant` | seed 0: P9 | missed in 3000 seeds |
| `ticket-takes-rejection` | seed 31: P6 | seed 109: P3, P6: every accepted transfer ends, and its client is told |
| `revert-skips-payee` | seed 19: feed | missed in 3000 seeds |
| `silent-withdrawal` | seed 56: P6 | missed in 3000 seeds |
| `backing-is-only-escrow` | seed 3: false alarm | missed in 3000 seeds |
| `ghost-pending` | seed 12: P2 | seed 12: P2: pending value never exceeds what backs it |
| `highest-revision-wins` | seed 5: F20 | seed 11: P3, P6: every accepted transfer ends, and its client is told |
| `move-without-spare` | seed 188: seats | missed in 1000 seeds |
| `joiner-leaves-two-short` | seed 180: seats | missed in 2000 seeds |
| `joiner-takes-seat-early` | seed 5: seats | missed in 2000 seeds |
| `leader-keeps-leaving-seat` | seed 7: P10 | missed in 2000 seeds |
| `address-without-version` | seed 4: P10 | seed 130: P3, P6: every accepted transfer ends, and its client is told |
| `newcomer-turned-away` | seed 1229: P10 | missed in 1000 seeds |
| `no-claim` | seed 20: P4 | seed 20: P3, P6: every accepted transfer ends, and its client is told |
| `no-relays` | seed 4: liveness | missed in 500 seeds |
| `election-outruns-disks` | seed 307: liveness | missed in 500 seeds |
| `wait-for-longest-log` | seed 47: liveness | seed 47: P3, P6: every accepted transfer ends, and its client is told |
| `set-waits-for-next-leader` | seed 47: P9 | missed in 2000 seeds |
| `unrecorded-downgrade` | seed 0: P9 | seed 3: P9: exposure stays within the caps, and a downgrade says so |
| `leader-stays-on-slow-machine` | seed 13: balancing | missed in 1000 seeds |
| `hand-over-while-speculating` | seed 3: handover | missed in 1000 seeds |
| `start-before-sync-ends` | seed 38: assertion | missed in 1000 seeds |
| `one-clock-reading-a-poll` | seed 17: lease | missed in 1000 seeds |
| `sync-vouches-for-waiting-writes` | seed 0: P4 | seed 189: P3, P6: every accepted transfer ends, and its client is told |
| `any-majority-is-witness` | a story: P12 | not tried |
| `no-witness-after-reboot` | a story: P12 | not tried |
| `ticket-despite-doubt` | a story: F5 | seed 960028216: P6: a revert takes all that was built on it |

## Later long runs

Seeds 930,000,000 to 930,099,999 at commit `6511a39`, in all five layouts: **12 failed. Eleven showed bugs that have since been fixed, one of them only up to a limit, and one showed a mistake of the simulator.**
All twelve missed a deadline of the liveness check. None lost or created money, or gave a wrong answer. That was 254 simulated hours.
The run has not been repeated since the fixes of bugs 86 to 88, 91 and 93, with which 5,000 other fresh seeds passed.

| seeds | what went wrong | outcome |
|---|---|---|
| 930005105, 930017582, 930020346, 930020822, 930027215, 930062652, 930077901, 930081249, 930081634 | On slow disks, a leader whose archive was stuck handed over late or never | Fixed: [bug 91](bugs/bug-91-handover-behind-a-slow-commit.md), together with bug 87 |
| 930052160 | Two candidates with slow disks could not hear each other, and deposed each other in turn | Fixed: [bug 101](bugs/bug-101-slow-candidates-take-turns.md) |
| 930002580 | The majority needed a log-only replica, which was full for 5 s until it had saved a snapshot | Fixed, up to a far higher limit: [bug 42](bugs/bug-42-majority-waits-for-a-copy.md) |
| 930053853 | Under `strict`, a leader lost power just as a move reached a majority's disks, so no replica learned of the commit. It then waited for the seat's old holder, which it could not hear | The [trace](review.md#seed-930053853) shows [the wait after a reboot](../docs/disks.md#after-a-reboot). The simulator was wrong to count the joiner in place of that holder. Its core now includes both, and with that alone the seed passes on `6511a39` |

Most changes give a seed another schedule, so that it may pass for no reason. The nine seeds were therefore run on `6511a39` with those two fixes alone. Each kept its course until its leader's archive had been stuck for at least 2.5 s, and then passed.

Seeds 950,000,000 to 950,032,999 ran on several commits from `fae4948` to `8749344`: 18,000 plain, and 5,000 each with `--fuzz`, `--cancels` and `--streams`. One failed, and is the first below.
Seeds 950,040,000 to 950,040,999 pass at `19eb609`.
Seeds 951,000,000 to 951,020,999 ran on several commits from `a5f17c6` to `69aaebc`: 7,200 plain, and 6,900 each with `--cancels` and `--streams`. One failed, and is the second below.

These seeds outside CI's range also failed, in shorter runs:

| seeds | what went wrong | outcome |
|---|---|---|
| 1400000216, one of the two that failed among 20,000 from 1400000000 at `b3614fc5` | After two of five seats were lost for good, a new hold got `funds_pending` for the whole 10 s | It waited for a sure time, as [the manual says](../docs/retention.md#clocks). The seed's clocks drift by up to a fifth, and those of the three survivors were 2 to 6 s apart. The oracle does not excuse that here, and is unchanged |
| 1400005977, the other | Shard 1 had no leader and awaited three other shards, while its longest log was down and nearly every replica had lasting cuts from other shards | Fixed: [bug 662](bugs/bug-662-skip-undid-a-reconciliation.md). It did have a leader, which was reconciling again. Nothing was lost |
| 1300010399 and 1300017126, two of the three that failed among 20,000 from 1300000000 at `2a2afc24` | The oracle says that a later payment took a waiting one's money. In both, the payment that took it was sent first, was refused as `FundsReserved` or `WindowFull`, and was resent within 35 ms | The oracle was wrong. The manual lets a payment keep its place after each of these refusals, and the oracle knew that only for `FundsPending`. With that mended, both seeds keep their course past that moment, and pass |
| 1300006960, the third | After a power cut that lost one of three machines, with two of shard 0's five seats, that shard had no leader for 10 s | The simulated operator was wrong. It declared the loss once, 67 ms after a survivor had started, and was told that it was too soon. `tollgate lost` then asks again, and so does the simulator now, within the same 10 s. The seed keeps its course until the second asking, and passes |
| 1200002632, the only one of 4,000 from 1200000000 at `8933699f` | With a retention, a leader answered one payment with `Undecided` for 13 s, although it served. Its key was half a second old | Fixed, as bug 503. The retention had just been lowered to 177 ms. Graces left their queue in order, so an empty one of 60 s kept the later, shorter ones, and the horizon could not follow the floor. It needs a retention under 69 s. No answer was wrong |
| 69 with `--cancels --groups --bounds --assets --statements`, at `f21bd8ff` | Shard 3 had a leader, but awaited shard 1 for over 10 s, under lasting cuts between shards. Shard 1 had no leader and a doubted disk, and its answers did arrive | Fixed: [bug 661](bugs/bug-661-receipt-in-an-asset-was-not-found.md). Nothing was lost, and it ended with the faults |
| 950012728 of the simulator, just after `a6b88ae` | Under heavy faults leaders refused moves, since in their short terms they never heard from both other shards. The simulated operator tried again every few milliseconds, each time with a new machine, until the oracle blamed the refusal of machine 2,049 | The simulator was wrong. Its operator now reuses such a machine, and no rule of the oracle has changed. A [second reading](review.md#seed-950012728) agrees |
| 951002049 of the simulator, from `a5f17c6` to `69aaebc` | Three shards each needed a full log-only replica on one server, and their donor's disk was slow | Open: [bug 42](bugs/bug-42-majority-waits-for-a-copy.md), under a plan that lets a replica evict nothing and a server copy one snapshot at a time |
| 8210 and 8396 of the simulator, at `3c17482` | A leader whose archive was stuck never handed over | Fixed: [bug 91](bugs/bug-91-handover-behind-a-slow-commit.md) |
| 1200, 1270, 1600, 2419, 2476, 2498, 2502, 2800, 2815 and 2816 of the liveness tests in `crates/consensus` | Faults kept the shard's first start from ending, and that needs every replica | Open: [bug 131](bugs/bug-131-first-start-waits-for-all.md). The test heals the other replicas if each of the majority still waits for one of them, and then demands a commit |
| 2516 and 6919 of the same | The shard had begun, but its majority needed a replica that had never taken part | Fixed: [bug 94](bugs/bug-94-never-took-part.md) |
| 6001 of the same, since the fix of bug 94 | A first start had a replica that flapped, with syncs of 2.5 s. The first leader was elected within the 10 s, and too late to commit | Open: [bug 131](bugs/bug-131-first-start-waits-for-all.md). The test has not been loosened |
| 8116 and 9540 of the same, and on later schedules 12716 | Faulty replicas won elections on slow disks. The first two waits were 13.3 and 10.2 s | Open: [bug 95](bugs/bug-95-failed-leaders-on-slow-disks.md) |

With `--fuzz`, seeds 90,000,000 to 90,001,999 pass at `e17c94d`.

Seeds 1,050,000,000 to 1,050,099,999 at commit `35f56a4a`, with no flags: **4 failed. One showed a known open bug, and three showed new outages, which are open too.**
All four missed a deadline of the liveness check. None lost or created money, or gave a wrong answer. That was about 291 simulated hours.
None is a regression since `b86fd7a2`. The first and third seeds fail there too, and so do the stories of all three new bugs.

| seeds | what went wrong | outcome |
|---|---|---|
| 1050013530 | A follower skipped the entry that ended a reconciliation, and its leader was lost. The successor reconciled again, and could not hear one shard | Open: [bug 336](bugs/bug-336-skipped-the-end-of-a-reconciliation.md) |
| 1050030096 | The only follower that could ask another shard was cut from its own leader, and so never asked | Open: [bug 335](bugs/bug-335-helper-cut-from-its-leader.md) |
| 1050046670 | A superseded disk had the longest log, with credits at its end. The wait outlasted the healing, so the checker also found a transfer that was left hanging | Open: [bug 277](bugs/bug-277-restored-copy-has-the-longest-log.md) |
| 1050073208 | A leader with a stuck archive kept handing over to the slowest disk, and winning the lead back | Open: [bug 337](bugs/bug-337-stuck-leader-wins-the-lead-back.md) |

On the same code, `ORACLE_ONLY=1 crates/sim/bugs/hunt` **caught all 113 planted bugs**. Stories caught 15, and the oracle caught 98. It needed seed 1,780 for `escrow-is-refundable`, and no seed beyond 280 for any other.

At `b3614fc5` the hunt caught all 148, of which stories caught 21. `copy-is-above-suspicion` now needs seed 4,674, where it once needed 110, and we did not find out why. Two tests of the storage catch it at once, and the hunt now names one of those. No other needed a seed beyond 222.
500 fresh seeds each passed there with `--shelf`, `--reshard`, `--lost`, and `--groups --bounds --assets --cancels`.

## The faults and the checks in full

**Each seed draws** 1 to 6 shards of 1, 3 or 5 replicas; a [layout](#layouts); settings, often extreme (a window of one, a
snapshot every kilobyte, lots that last 20 ms); a few hundred requests of every kind on a few poor
wallets; and some of these faults:

| | |
|---|---|
| network | loss, repeats, reordering and delay; full, one-way and partial partitions; stalls; a leader cut from its followers that carries on, their connections reset; a dial falsely refused |
| processes | pauses, also just after a reading of the clock; kills, power cuts in the middle of a write, blackouts of a shard or of all; clients that restart |
| one replica alone | its archive fails, also while its write or snapshot is in flight; it panics in the middle of a turn; its own folder is damaged, wiped or put back from an old copy |
| clocks | drift of up to a fifth; leaps |
| disks | slow, full, failing, wiped, a flipped bit anywhere or in the log, an old copy, a traceless rollback with or without a reboot, and perhaps a second restart after it; the trap in which a bare majority holds an entry, one of them forgets it and the rest go away; a minority that falls far behind and copies slowly while others fail |
| operators | handovers, SIGTERM, seats that move while the old holder runs on, to a new machine or to a running server; seats and whole shards that move after a copy, which may be slow or called off |
| their mistakes | two moves at once; a replica that is away for several; the first cluster file with a raised revision, with wrong addresses, or on an empty folder; an old copy of a machine that comes back; one seat given to two machines at one address |

Faults also pounce within milliseconds of an election, snapshot, skip, checkpoint, revert, handover, restart
or move. They stay within [what is promised of disks](../docs/disks.md): fewer than half of a shard's are bad
at once, and without `strict` a traceless rollback happens only while all else is well.

**Most seeds then check [liveness](#liveness)**, while faults go on.

**Then it heals**, sometimes to a bare majority first. Within 10 simulated seconds every receipt must be
settled, every acknowledged transfer told its end, and no lot or dependent debit left. Some seeds then live
again: restored from a checkpoint that caught money in escrow, or under a retention.

**3% of seeds go on to a busy cluster** of four shards, in which offers may gather and one leader's machine is slow. That leader must leave within 8 s if its followers
have machines of their own. In half of these runs a fault strikes during the handover, and in the others nothing may be reverted.

### Layouts

Each seed draws one of these, and `--layout` forces it.

| layout | share of seeds | how replicas are put on machines |
|---|--:|---|
| `separate` | 40% | each has a process and a machine of its own, which is a host with a set of one |
| `groups` | 25% | up to three shards share a fixed group of machines, and each machine runs one server |
| `overlapping` | 15% | each shard has some of its machines in common with the next |
| `crowded` | 10% | five seats on three machines, or three on two |
| `mixed` | 10% | as `groups`, but the replicas of every other machine have processes of their own |

A shared server has one to four event loops, and another number after each restart. They take their turns one at a time, so a loop can be behind with the news of the others.
In the simulator two servers have one ordered connection, so a cut, a stall or a reset hits all their replicas. So does whatever happens to a process, a
clock or a disk, and a disk is damaged only if every shard on it can bear that. A server opens its replicas one by one. When one stops
alone, its port and its sessions are closed, and the server opens it again later.

### Liveness

A cluster that merely waits for its faults to end would pass a check that heals them first. So in seven seeds of ten,
only a *core* of each shard is healed at first. The core is usually a bare majority. Its replicas run, reach each other,
and have sound disks whose syncs take up to a second. They may all just have lost power. Under `strict` they may only have
been killed, and must have their marks, or else the core is the whole shard, since [that is when a shard may wait](../docs/disks.md#what-a-starting-replica-waits-for).
A shard in which no majority has marks is excused if it has no path both ways to some other shard ([bug 136](bugs/bug-136-one-way-paths-to-a-witness.md)).

Everything else gets faults that last until the check is over:

| | |
|---|---|
| replicas outside the core | down; connected to only some of the others, in one direction or both; a copied, old or empty disk; a full one, or one whose syncs take up to a minute; a network that comes and goes; pauses; a crash loop; a crash at every election that it wins. One of them is often the old leader, with the longest log |
| paths between shards | dead between the likely leaders, or up to nine in ten of all paths, in one direction or both |

A shared server that some core needs is spared as a whole, and so are the paths within a core. Its other replicas may still be down, crash or
lose their folders alone.

Meanwhile a client, which can reach every replica, keeps asking each shard to commit, and pays from each to the others.

1. While the client waits, its shard must never go 10 s without a commit, however slow the core's disks are.
2. The client must hear of its own commit within 10 s.
3. Every receipt must be settled within 10 s, if a path leads each way among the replicas of its two shards. A replica
   counts as part of a path if it stays up, and if the other shard has heard of its last move.

The last two take several commits, and start again whenever a leader outside the core fails. So on slow disks they also get the
time of seven syncs, which is one failover and one commit. A failure lists each replica's faults and state.

### What is checked

The oracle watches every write, sync and answer, and checks in the very turn in which they happen.

| | |
|---|---|
| P1 | after every entry, and at every checkpoint, balances and receipts add up to what was issued |
| P2 | every lot has an acknowledged debit behind it, is not final there already, and goes by its timeout |
| P3 | an ID is decided once, credited or refunded once, and settled only after its credit |
| P4, P5 | an entry is synced on a majority before anyone applies it; every answer but `tentative` is committed before it is given |
| P6 | a debit commits only after all that it depends on; every ticket is honoured |
| P7, P8 | the books' balances are those of the oracle's own accounts, which no revert touches, and never below zero |
| P9 | amount, total, count, age, depth and incoming value stay within their caps; a downgrade was allowed, and says so |
| P10 | [liveness](#liveness), and the 10 seconds after healing; a sound disk is never taken for a bad one |
| P11 | no channel has more in flight than its window; a log-only replica holds no more than its limit; no replica spins |
| P12 | a replica rejoins only with every committed entry that its seat had ever synced; it skips only what a majority has in full, and does not lead until it has that too |
| agreement | all replicas have the same log, books and events; one leader a term; no channel halts; no replica panics |
| seats | each generation is given once, by its shard's log; no cluster file holds any other, or goes back; no move leaves a shard short of a majority; a joiner is silent in consensus, is not seeded from the replica that it replaces, and gets its seat only after every earlier newcomer has caught up |
| reads | balances, lookups and history are linearizable; a feed misses nothing; a cut is the true one |
| handover | only a leader agrees to one, and only to a seat that exists; it then calls nothing `tentative` until all that it had called so is committed |
| lease | no leader with a successor says `tentative`, unless a clock has misled it or an injected fault has held elections |
| no needless harm | a rejection is deserved at its place in the log, and misses no payment that was acknowledged before and commits, even one that was only tentative; nothing built on a debit that commits is reverted, unless its lot timed out; planned handovers and restarts lose nothing |

The clients' history then goes to the black-box checker, which shares nothing with the oracle.

With `--paths` a batch counts the rare paths that it reached, and fails if it missed one. Random faults rarely let a resend be rejected before its ticket is shown,
so 3% of the seeds go on to a cluster that stages that. The batch of `.ci/run` reaches each path about ten times or more.

Two seeded unit tests copy history in shards that lose commits: `random_backfills` in `crates/consensus`, and `random_copies` in `crates/replica`.
