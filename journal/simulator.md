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
