# A reading by someone who wrote none of it

The question was what the simulator cannot see. Its oracle objects to any lost commit, so no seed
goes on to what happens *after* one, when an operator has vouched for a disk and a replica that knew
better comes back. [disks.md](../docs/disks.md) says that it stops as diverged. In three ways it did not.

## Bugs

- **A snapshot joined two histories.** If the leader's log had moved on, the replica fetched the books,
  and only the events after its own last. Its books were right, so digests agreed, but its archive
  had lost transfers in the places of real ones. On real processes it took the lead back and paid a
  resend of 100 again, which both followers skipped. Each piece now comes with the last event that
  both sides should have, and a replica that differs from its leader there stops. A mute replica
  lends nothing, or a diverged one would spread its history.
- **It acknowledged entries that it had never seen.** `raft` answers an append from before the commit
  index with that index. A leader with a shorter log ignored the answer until its log was as long,
  and would then have counted it. An answer now goes no further than what the leader sent or has committed.
- **Its own snapshot vouched for any earlier index,** even in a later term, which no log can hold.

Not closed: a replica whose archive has a lost event that neither its snapshot nor its recorded
commit index covers. A batch must have reached the disk within the last round before it stopped.

Apart from that, **one wrong clock silenced the alert on old escrow.** Receipts were dated by the books'
clock, which never goes back, so their age was 0 until real time caught up. They now bear their own
leader's time. Events still keep the later date.

## Checks that could not fail

Each test that had been rewritten was run against a system broken on purpose.

| test | broken by | failed |
|---|---|---|
| rolling restart | exiting without a drain; handing over without waiting | 3 of 3; 2 of 2 |
| scopes over HTTP | admin may do all; anyone may read; admin may not read | each |
| a shard is away | `effect: none` after a deadline; for a request never sent | each |
| bodies that never end | twice the budget; charging what is announced; never giving back | each |
| a leader moves | no handover | **0 of 3**, now 3 of 3 |
| a replaced replica and a majority | no fencing of generations at all | only on the replica's state: **nothing committed** |

A leader that is fenced out also logs the end of its term before it logs the revision, so the order
showed nothing; the line now says if it was mute. In the last test the only seat that could win no
longer had the old address. A second test gives it that, and commits if the fencing is removed.

The checker had learnt that a refund may fund a transfer, and with it took a refund for a revert's
cause, and an undecided payment within one shard for a refund. Neither can be, and both are breaches again.

## A second reading: tests that were changed after they failed

Was the test wrong, and is its replacement as strict? Most of the first versions were never committed,
so each verdict comes from holding the present one against the system's code.

| change | verdict |
|---|---|
| Simulated clients hear of a move from replicas that know, and leave a former holder | **Hid a bug.** They hear from any running replica. The real client asked only when a connection opened or broke, and then always the lowest seat, so a former holder that was cut off from its peers kept it from the heir. It now asks each seat in turn after 500 ms without a leader: `a_move_is_learnt_of_though_no_connection_opens_or_breaks`. The simulator still does not run that code |
| A replaced replica is turned away with the cluster file | Sound: the server does so |
| A slow disk's delay is added to a snapshot's time | Sound: the 10 s count from when the disk is well |
| The supply limit goes by `issuable()` | Sound. Its slack of 2^40 is about all that a run can redeem. It trusts `issuable()` itself |
| Audits are numbered from the latest cut | Sound: the client's barrier gives it that number too |
| Depth ignores lost attempts | Sound, since a lost attempt's value dies with its leader. It also starts counting afresh at any ID with several attempts, so it can miss a chain there |
| Exposure drops barred IDs; a second restore takes a new epoch | Sound: the books refuse to decide a barred ID, and a real restore does the same |
| `missing_files_are_damage` | Left out the loss of the last two files. That is back in, and is found |
| `a_read_that_meets_damage_…` | Sound: the same assertions, on a block that is not cached |
| `gateway_follows_tickets` | Sound, and stricter: a slow answer no longer excuses a gateway |
| The three repairs above | Sound: each only adds a condition or a case |
| P2's half second | True, but the timeout runs from an offer's arrival, however late. It now says so |

A held payment whose payee on the same shard closes is rightly `reverted`: nothing had committed, so the payer is whole.
The outside check now allows that only if a close was asked for in time and not refused, and had not
succeeded before the payment was sent. Its usual load never gets there. One that was made to had 129 such reverts and no breach,
and all 129 were breaches once the closes were doctored to be late, early or refused.

## Three guards that no test noticed

Each of these could be removed without any test failing. Each now has a test that was seen to fail without it.

| guard | test |
|---|---|
| A replica compares its last event with the leader's before it allows a skip | `a_replica_with_an_event_that_its_shard_has_lost_stops_instead_of_skipping` |
| Consensus skips only once that is allowed | `a_replica_skips_only_once_the_caller_has_compared_its_state_with_the_leaders` |
| Messages from an earlier claim to a seat are dropped | `a_vote_from_an_earlier_holder_elects_nobody_who_has_heard_of_a_later_claim` |

The first two were masked by the same comparison in each piece of a snapshot. That also stops the replica, but may come after it has given up its log.
The third looked redundant, because a replica that has met a twin no longer listens to the first process, and the first process stops
once it hears of the twin. But a candidate can learn of the twin from a third replica while the first holder's vote is on its way.
Only the fence keeps that vote from counting, so it stays.

## A second check from outside, on `047ecbe`

This check was written apart from the code and from [our own](../outside/README.md), and is not in this repository. It records what clients send and get back over HTTP
while machines fail, and holds that record to the promises. It runs three clusters of six shards: shared servers, a process for each replica, and a mix of both.
Its 37 kinds of fault include kills, pauses, partitions, slow disks, wiped, old and damaged disks, moves and growth.

Earlier runs had failed on an unnamed downgrade, on moves that did not finish or that reverted transfers while one disk was slow, and on a cancelled compaction in the log.
On `047ecbe` it was run once, with seed 1, and **all 46 rules held in each cluster**, as the table below counts. Each also noticed all 39 forgeries of its record.
The long run of the simulator then led to four more fixes, so it was run again on `b014cce`. It passed there too, over 1,974,210 transfers and 134 faults.

| layout | transfers | faults | reverts |
|---|---|---|---|
| shared servers | 672,675 | 44 | 153 |
| a process for each replica | 666,955 | 43 | 41 |
| mixed | 654,082 | 46 | 23 |

The unnamed downgrade did not occur in this run, but it was still a miss of P9, and was [fixed later](idempotency-key.md#what-a-resend-says-of-a-downgrade). Only 25 checks were of a cascade.
The check keeps its data in memory, so it never loses an unsynced write. It has no rule for these:

- P2: how long pending value is shown.
- P6: that a revert names its cause, and that a connection sends the end of each `pending`.
- P8: the order of waiting payments, and that a fast or safe payment spends no pending value, beyond the rule that no balance goes below zero.
- P9: every cap but `amount`.
- P10: that the other shards go on while one has no majority.
- P11: queues, and memory below 2 GiB for a process.
- F4 to F6, F10 to F13, and F15 to F24. Of F3 it checks only `effect: none`.

**The log filter of `a4ee5e7` was wider than it needed to be.** It turned off the whole compaction worker of `lsm-tree` 3.1.10. All six errors that the worker logs are also returned,
and the archive logs them and fails, unless it has already stopped. But the worker also has six warnings for a compaction that it declines, such as one whose tables are
hidden or missing. Those return success, so nothing reported them. They would be the first sign of a mistake in our own merging of tiers.
The check searches the logs for "has stopped", so that rule now passes because the line is gone. The cancelled compaction itself was harmless.
The logs now drop that one error by its text, and show the rest. A filter by level could not, since the engine logs real failures from the same line.

## Readings of changed tests

A test that is changed after it has failed may have been bent to fit a defect. So such a change goes in a commit of its own, and somebody who
did not write it checks that the old test was wrong and that the new one is as strict. **Add each such reading here**, with the commit, what it
changed, the verdict, and what the verdict rests on. Put the newest first.

### False alarms and first starts

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `e9ab0df` | A false alarm about a leader comes with a cut only half the time, where it always had since `85ff4ea` | Justified: it brings back a case that was lost, and no check or deadline changed. The case with the cut, which the planted bug `refusal-ends-lease` needs, comes half as often | Reading alone. The choice draws no new random number. The hunt for that planted bug was not rerun in this reading |
| `cc712d9` | If a liveness run stalls for 10 s while one of its majority is founding, the others are healed and the 10 s begin again | **Looser, and it excuses more than [bug 94](bugs/bug-94-never-took-part.md).** It also excuses a shard that has never begun, whose first start needs every peer. It does not ask why the run stalled, and it takes the word of the code under test for who is founding. It should go by the test's own record of who has taken part, and has not been tightened yet | It excuses none of the usual seeds. In seeds 300 to 2,699 of the first test it excused eight runs, and seven of those had never had a leader. If `is_founding` is broken so that every undoubted restart counts as a first start, the first test passes with this commit and fails without it. Tests in `disks.rs` still catch that break |

### The stories of shards that were away

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| "Let the last seat that an absent shard knows die" | Two stories stop a shard's last founding seat, where they moved it | Justified, since that move is now refused. As strict: the shard that returns still knows no living replica of the other, and no deadline changed | The story in `moves.rs` fails if other shards' seals are not believed. The one in `joiners.rs` does not, because other shards are up in it, as they were before |

### The fixes after the last long run, at `e79cc64`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `7f9a53d` | The simulator does not take an order as a new move if the seat changed hands while it was given | Justified, and as strict. The order names the old generation, so it can only be a repeat. A disk that is wrongly held in doubt also excuses what the oracle would otherwise judge | Reading alone |
| `db9272a` | The simulator's archive has only 16 events in memory, and reads the rest after a delay | Stricter: no check or deadline changed, and reads now meet slow disks | Reading alone |
| `34edf30` | The floods' archive can have events on a stalled disk, and the pool has 13 threads where it had 9 | As strict: the count is still exact, and the older floods keep every event in memory, where their reads are counted as before. It adds four tests | Reading alone |
| `63535e9` | The archive's tests follow its files of fingerprints | As strict: the shares are still exact, and the models keep their memory, workload and seed. The two assertions that went named a choice of compaction that is gone. The filter's test gains two cases | Reading alone |
| `16c0168` | A remembered miss says how far the disk was searched | Stricter: both old conditions stay, and a third is added | Reading alone |
| `d25e901` | A leader's last turn excused a premature rejection, whatever its source | **Too loose, and now narrowed** to the shards that the leader had given up on when that turn began. The oracle still takes the leader's word for that, and does not time the silence itself | Seeds 0 to 2,999 and 91,000,000 to 91,008,999 pass. The roll call's four planted bugs are caught at seeds 0, 5, 23 and 115. No planted bug tells the two rules apart |
| `8909e7d` | A doubted peer without a floor does not help to get a disk trusted. It adds a test | Sound, and the defect was old. The limit that came with it [was too wide](rejoining.md#two-superseded-disks): it takes a rollback without a trace | Its test fails at `6415790`. Two superseded disks that were left intact never rejoined, under seven patterns of cuts with 20 seeds each. With one of them also rolled back, all 20 seeds lost a commit |
| `7543452`, `4f6beba` | An answer can end a follower's backlog, and a named funding's shard has at least 250 ms to answer. Each adds a test | Safe: the first acts only when nothing is left to send. The second only delays the answer `funds_pending`, and a rejection still needs that shard's word | Reading alone |

### A second reading of the last changes, at `e17c94d`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `b35b0a8` | Two stories of leader balancing demand that the term stays the same, the leader's return has its 125 s again, and an idle leader has a story | Stricter than just before it, and as strict as before `b398453` but for which follower leads. **It does not undo `2759ee9`**: an idle leader gets 605 s where it had 125 s, because the product promises no more | Reading alone |
| `d25e901` | A premature rejection is excused only by the view of the leader that made it, or by that leader's last turn | Stricter in the first part, and **looser than `c272f36` in the second**. The excuse covers every source, and every rejection that commits after its leader was deposed, however long before it was proposed. Gentle runs with the usual wait allow no excuse, so it is still stricter than at `6415790` | The roll call's four planted bugs are caught at seeds 0, 5, 13 and 23 |
| `cb6ab52` | The two unit tests of a payroll's pacing were removed | Justified: they tested only the code that went with them | It removes the lines that `afbdc19` and `dd7acd3` added, and restores those that they removed. No other test changed |
| `e4778aa`, `41e2062` | The bound on messages for reads between appends rose from 610 to 1,010 | **Weaker, and the old bound cannot be restored.** The tests set their own wait, so the default of 2 ms does not touch them. The cost comes from the shared tick, which remains | The old workload sends 1,000 messages with its wait of 5 ms, 1,170 with 3.5 ms, 1,600 with 2 ms and 8,100 with none |

### Reads, waves and the cures of outages, from `6415790`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `c272f36`, `d25e901` | The oracle judges a premature rejection in every run, and excuses it only if its own leader had given up on the source | Stricter than before them. The second also excuses a leader's last turn, but only in runs that were not judged at all | Reading alone |
| `5388338`, `cb6ab52` | The tests of the roll call's tick and of a payroll's pacing went with those mechanisms. The test of a flood counts the wallets that a call names | Justified: the bound is still a thousand a second, with room for one more call | Reading alone |
| `e4778aa` | The test that reads ride on appends now sends them only just before an append | **A weaker claim, because the product changed.** Since `a276344` a read between an append and the tick costs a heartbeat, however often appends leave. `41e2062` brought the old workload back, with the bound that now holds | The old test counts 1,000 messages where it allowed 610. The new one fails if reads never wait |
| `a84051f` | The test of reads beside slow disks makes one read, in place of a stream | Stricter | It fails without the early answer |
| `2759ee9` | The story of a leader's return got some load after the healing | **A loosening after a failure**, though the journal disclosed it. The idle leader lost its story, and the deadline moved by 3 s. `b35b0a8` restored the deadline, and demands that an idle leader is back after ten minutes | The old story still fails, for an idle leader is not back in two minutes. `limits.md` allows that. The new one fails if the wait is 105 s or 130 s |
| `b398453` | Two stories accept any leader but seat 0, where they named seat 1 | Justified, but **too loose**: a second handover would have passed. `b35b0a8` demands that the term stays the same | The old stories fail only because seat 2 leads |
| `2c71211`, `cb49191` | A story replaces the test of a leader's last cluster file | Stricter: it loses those messages, and demands that the shard recover | It fails if a replica applies its own move |
| `9368625` | Four stories strike their joiner as it starts | Justified, and as strict | The old ones fail on the present code. All four new ones fail if the seat moves before the copy is done, and the one about seeding fails if the old holder may lend |
| `40cc022`, `4c2e1fb` | A replica is held in its replay by slow polls. The tests of deferred and queued replays went with those mechanisms | As strict | It fails if a replaying replica counts as caught up. The check that it lost is in `a_replica_that_is_seldom_polled_does_not_fall_ever_further_behind`, which fails if a replay does not outpace what arrives |
| `012c406`, `77c3b4f`, `f2aeb7d` | Three planted bugs were refreshed, and a seal's test derives its key | As strict | The oracle catches the bugs at seeds 37, 25 and 1. The new story fails if other shards' seals are ignored |
| `63535e9`, `555e68b` | The archive's tests follow its files of fingerprints | As strict: the models keep their workload and seed | Five tests fail if a miss is remembered too long, six if a fingerprint is not confirmed, and two if a new filter misses a sealed batch |
| `c710190`, `8d2cf59` | The oracle's rules on downgrades and on orders about joiners were rewritten | Stricter: each old condition follows from the new ones | Reading alone |
| `3ce286e`, `448994f`, `8274ffa`, `632cf28`, `dd7acd3` | Tests follow new calls, fields and one constant | As strict: no other assertion changed | Reading alone |
| `d687526` | A few seeds go on to a busy cluster | It only adds. What each seed did before keeps its limit of 1,000 transfers | Reading alone |
| `d6b37d3` | `tollgate bench` funds each wallet under a key of its own | Neither mix changed. But setting up is cheaper, so its time and CPU cannot be compared with earlier runs | Reading alone |
| `20ac015` | `tollgate bench` got `--http2` | Neither mix changed, and without the option it connects as before | Reading alone |

The same reading of the product's code found one defect and one guard that no test noticed:

- **A long `lazy_feed_ms` could stop a shard.** Followers had begun to apply only that often, and a leader that has committed its own move serves nobody until one of them has.
  They now apply at least once in each heartbeat: `a_leader_that_commits_its_own_move_is_soon_told_however_lazily_followers_are_fed`.
- **A barrier could have counted answers to earlier messages**, and so given a stale read. The code was right, but with its round one too low, all the tests of consensus, all stories and 1,500 seeds passed.
  `no_barrier_passes_on_the_answers_to_messages_that_left_before_it` now fails on that.

Of 2,500 fresh seeds on `827a2a1`, seed 77,000,177 stalled a shard, because a donor's read took as long as its asker's timeout. `5a31a92` [cured that](archive-cost.md), and 5,000 seeds from 77,000,000 then passed.

### The failures of the long run, after `b492e67`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `b014cce` | If a seat has moved since healing and the cluster has not settled after 5 s, the simulated operator restarts any shard that knows no present replica of another, with the latest file | The old check demanded a recovery that [limits.md](../docs/limits.md#size-and-growth) already ruled out. But this is **a loosening, and not as strict**: the deadline is the same, yet the run gains an operator's help, and the system is no better. The operator does not check that the former holders are gone, and restarts whole servers, so it could hide another defect in such a run. P10 does not name this exception. **The change was reverted**, and the seed is listed as failing | Seed 20,080,617 still fails without the restart. In it, a former holder stops just after healing, and the two shards no longer hear each other. Of the 3,000 seeds from 20,080,000, only that one reaches the new step |
| `4d3b07f` | Each of the simulated operator's requests has its own number, where all had 0 | Justified, and stricter. The oracle finds a request by its session and number, so a later request overwrote an earlier one, and one answer was misjudged while the other went unchecked. No rule, limit, timing, workload or seed changed | All nine seeds fail on its parent and pass on it. Apart from the numbers, each pair of traces is identical up to the time of the false alarm, so they do not pass by taking another course |
| `659f537` | The random consensus tests set `replay_bytes` to 64 times `apply_bytes` | Stricter: it restores what `2689483` lost, and draws no random number | They pass, and meet a replaying replica in 161,292 polls, exactly as before |
| `37477e2` | Overdue lots are dropped in the turn that shortens their timeout. It adds a seed and refreshes a planted bug | Safe: it takes the step that every poll takes, with the same bound on its work. The planted bug removes the same line | Reading, and every planted bug still applies |
| `a7d8b31` | A host drops the snapshot pieces of a poll in which their shard's joiner changed. It adds a seed | Safe: the effect is that of a lost message. No existing test changed | Its seed fails on its parent and passes after it |
| `74e57ba` | A leader that has moved its own seat sends its peers the whole cluster file. It adds a test | Safe: peers could already ask for that file, and it holds only committed moves. It is sent once, so it narrows the gap and does not close it, as `limits.md` says. No existing test changed | Reading alone |
| `8a5a3b1` | A replica's share of the log allows at least one entry. It adds a test | Safe: the limit in bytes is unchanged. No existing test changed | Reading alone |

With `b014cce` reverted, 16 of the run's 18 failing seeds pass. Seeds 20,015,084 and 20,080,617 still failed then, and were [fixed later](simulator.md#earlier-long-runs).

### Replays, resends and random keys, up to `047ecbe`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `cb9be2d`, `d56100c` | They add stories and tests | No existing test changed | Reading alone |
| `4573957` | It undoes `4f902e6`, after `6d1d9f7` removed the answer `resend` and its test | Justified. The outside rules are stricter again. The simulator loses its rule that a downgrade is always named, which the system no longer keeps. `limits.md` lists that miss, and P9 in `promises.md` does not | The outside rules and `caps.rs` are exactly as they were before `4f902e6` and `37dae1d`. The oracle differs only by `efe88d3` |
| `2689483` | The lag at which a replica is replaying became a limit of its own, where it had been 64 times `apply_bytes` | It hid no failure, but **the random consensus tests lost coverage**: they shrink `apply_bytes` and not `replay_bytes`, so no replica in them is ever replaying. The simulator shrinks it in a quarter of its seeds. `659f537` has since restored that coverage | Those tests met that state in no poll, and in 161,292 with the old lag put back. With the old lag they still pass, and so do 5,000 seeds of the simulator |
| `efe88d3` | A refused order excuses no entry, and idle leaders must wake | Stricter: both only add a condition | Reading alone |
| `3740429` | The test of old files waits until a machine's file has the last change, and then compares the seats | Justified: a supervisor asks for the file once a second. It is stricter about the contents and **looser about time**, since it allows the usual 90 s | Reading alone |
| `33caf3e`, `682489f` | The archive's tests expect a ninth thread and a larger share for filters, and the model runs with both kinds of compaction | Justified, and as strict: the figures are still exact, the sum must still fit the budget, and the model keeps its seed and its first case | Reading alone |
| `0579f2a` | A payment beyond a cap is told so at once | It changed no test. The system was fixed when `caps::depth` failed | It touches only `admit.rs` |

### Joiners, the memory budget and the wallet mix, up to `3c466aa`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `1f2de65`, `8a49680` | Two tests and a story cut the holder off after the greetings, so that its log cannot be copied | Justified: each is about waiting for a log that cannot be had. The assertions and their times are the same | The schedule that they gave up is now `a_commit_survives_if_a_holder_that_does_not_know_of_it_is_heard_for_part_of_the_grace`, which demands more |
| `c6446ed` | A full log is sized from the size of an entry | As strict: the log is still seven eighths full, and the deadline is the same | Reading alone |
| `15e4e79` | The interrupted `replace` passes `--at-once` | Justified, and as strict: nothing else moves a seat to a replica that is down | The test of growth interrupts a move that copies first |
| `542edbb` | The oracle accepts an entry that moves no seat for each order about a joiner, and skips the log-only rule for joiners | Justified, but **too loose**: a refused order also excused an entry. It no longer does. Each such entry must now match an order for its own shard that has not been answered. Joiners got a rule of their own | 1,500 seeds pass with the tighter rule |
| `15d6157` | The outside check excuses a damaged server's exit by code 1 and its last words | Justified: it is as narrow as code 74 was, and has a forgery | Reading alone |
| `3eb24d9` | A test of idle leaders' wake-ups replaces that of the tick | Justified, but **too loose**: leaders that never woke would have passed. It now has a lower bound too | It passes with that bound |
| `177e35a` | The test of a lost cluster file loses the files themselves | Stricter: the digests now get through, and two files must have been lost | Reading alone |
| `72eaed8` | Simulated servers with short logs get tight pools | It changes those seeds' runs, toward more waiting. No check or deadline changed | Reading alone |
| `69c958f`, `3c466aa`, `b4d11b5` | Tests follow new fields. That of a replay's parts also checks which payers are shared | As strict, and stricter | Reading alone |
| `393bdcd`, `6802378` | Tests name the `brief` mix, which had been the default | As strict. None of these fault tests runs the new default | Reading alone |

### `1d4a08e`, and a closer reading of six commits before it

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `1d4a08e` | The test of wrong clocks demands that the returning replica stops, with the oracle on. Three tests were added | Stricter. But no test of that commit lets a term come again or drops the stale replica's log, so both [remaining defects](forgotten-terms.md#telling-histories-apart-without-a-clock) passed | With `a4d237b` undone all four fail, the first in 36 of 50 seeds |
| `e357d49` | The harm to the log is synced, and a sync of the names replaces the power cut after it | Justified: the harm now lasts, and the later power cut and all assertions are unchanged | Reading alone |
| `d5fb6e2` | A read that meets damage unwinds, where it ended the process | Justified, and as strict for storage: the same byte is flipped, and the mark is still demanded. That the process ends is now checked only for a vanished archive | Reading alone |
| `ee6bc2b` | The test waits for the word `leading` | Justified: the harness could not see that process. The fault and the assertions are unchanged | Reading alone |
| `738b96a` | Exit code 1 in place of 74 | Justified, and slightly weaker, since any error gives 1. The mark of damage and the recovery are still demanded, and no document names 74 | Reading alone |
| `012e1e4` | Storage's tests follow the shared log | As strict: seeds, counts and assertions are the same. They now read records through the opened log, and no longer from the files afresh | Reading alone |
| `e66c6a6` | Tests follow the new frames. The log writer's test of order was replaced | As strict for the frames: mangling skips exactly the two new bytes of the header. The log writer no longer orders writes, and the host's `the_writes_that_arrive_during_a_sync_share_the_next` covers that. A failure is now tested on both threads | Reading alone |

### The shared server, up to `a2a3ed4`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `d1cbff9` | The test of restores uses both layouts, and looks for each one's log | Stricter | Reading alone |
| `c37d53f` | It brings back what `8a227fc`, `0d7763e`, `3bd890f` and `be94e72` had undone | Complete | File by file, it has every line that `d9569d3` to `7faac17` added, and none that they removed. Outside the simulator's crate, all that differs from `7faac17` is in the files of the work that was meant |
| `3bd890f` | The test shard delays its syncs as a host does | Justified, and no limit changed. **It also deleted three tests of wrong clocks and weakened a fourth**, by that mistake | `c37d53f` has the file exactly as it was |
| `8a227fc`, the oracle | It is handed a running replica, where it had a simulated process | As strict: names and types changed, and no condition did. The liveness check now prefers majorities on the same servers, and its limits are the same | Reading alone |
| `67084fd`, `959846e` | Six tests of `up` and the five small drills run in both layouts | They only add, and make up for most of `7e94f6e`. Four tests of `up` were left on a process for each replica: founding late, moving a leader and back, hints, and an interrupted `replace` | Reading alone |
| `c688573` | The outside check can run on shared servers | As strict with a process for each replica. On shared servers it judges an outage only for the shard that the fault was aimed at, and not for its neighbours. `.ci/run` does not forge that record | Reading alone |
| `977021f` | The drills look for "its books differ" in the logs | Stricter: the old word was not in that line. They still do not look for a replica that stops because its archive has failed | Reading alone |
| `2fe32af`, the drills | Shards that share servers take their faults in turn, and the hot merchant watches only shards on other machines | Justified, or a shard could have two bad disks. With a process for each replica, the faults and the limits are the same. A shared server's memory is judged as a whole | Reading alone |
| `7e94f6e`, `d6d1b6e` | As in the table from `3821a66` | A second reader agrees | Reading alone |
| `e66c6a6`, `abuse.rs` | The boastful frame and the first byte that may be mangled move by two bytes | As strict: a call now begins with two more bytes, the kind of frame and the stream. No test mangles those two | Reading the encodings |

### From `3821a66` to `d1eb01e`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `738b96a`, `d5fb6e2`, `ee6bc2b` | A failed archive unwinds and gives exit code 1, not 74. The test waits for the replica's own word that it leads | Justified by the shared server. Code 1 says less, but both tests still demand the mark of damage | Reading alone |
| `e357d49` | A test syncs the harm that it does to the log | Stricter: its own power cut had undone the harm | Reading alone |
| `7e94f6e` | The tests of `up` ask for a process for each replica | As strict, but they no longer run the default layout | Reading alone |
| `e66c6a6`, `012e1e4`, `d6d1b6e` | Tests follow the new frames, the shared log and the default of 64 shards. One network test starts a new server where it reconfigured one | As strict | Reading alone |
| `c6d52b3` | Slow disks get seven more syncs, not twenty | Stricter | Only the constant changed |
| `87a2034` | The simulated client follows `Action::Redirect` | Justified: it does what the real client does, and only when the real router says so | The new story fails if the router never asks |
| `c4f3972` | Two tests expect exit code 5 where they expected 3 | Justified, and as strict: the code and the words are still exact | Reading alone |
| `57a8d21` | The test of wrong clocks turned off the check that a leader holds every commit, and let either side stop | **A loosening, which hid [a real defect](forgotten-terms.md#when-the-clocks-are-wrong).** It is now `it_stops_too_however_wrong_the_clocks_are`, with the check on | Made strict, it failed in 36 of 50 seeds until the fix |
| `57a8d21` | The twin's test without `strict` partitions for 1.8 s, not 5 s | Justified: after the grace of 2 s, this is the documented loss. The test under `strict` keeps 5 s | It fails without the fix, and also if the fix applies only under `strict` |
| `57a8d21` | The story of an announced commit makes a second payment | Justified: with one payment, the peer restarts without knowing of the commit, and so announces none. Waiting for ever for such an entry would contradict `a_floor_that_died_with_its_only_holder_is_worked_out_again`. That case is now in [limits.md](../docs/limits.md) | It fails without the fix. With one payment it fails with the fix too |
| `e7c32e1` | The test shard has wall clocks, and the simulator counts one more rare path | It only adds | Reading alone |
| `83926f8` | Two stories expect a later payment to wait | Justified, and as strict: the old answer was the defect, and both now check the end too | Both fail under the old rule. The added story fails if every later payment waits |
| `db4d0cd`, `c67a2f4`, `28afc98`, `ccaab40` | A helper moved, a field was added, and three planted bugs were refreshed | As strict | Reading alone |

### Up to `3821a66`

| commit | what it changed | verdict | evidence |
|---|---|---|---|
| `6a81d51` | Answers and receipts on slow disks got twenty syncs beyond their 10 s | **A loosening after failures**, though the journal disclosed it. The allowance is [now seven](liveness.md#wrong-guesses) | With the plain 10 s put back, 2 of 7,000 seeds failed, at 11.5 and 12.0 s |
| `b5cd51b` | A flapping replica stayed reachable for clients | **It hid a real defect**, which [has been fixed](lossy-leaders.md) | `8a66e75` restored the check |
| `32df8f7` | The consensus liveness test no longer runs with tiny limits, and writes that share a sync end together | Justified | Without it, about 15 of 600 seeds fail from a backlog, and all of them pass under a light load |
| `099a4e3`, `68f5420` | The simulated operator reintroduces shards that have missed each other's moves, and then only where nothing else can help | They narrow the check, and their messages say why | With these and the next two reverted, none of 7,000 seeds failed |
| `0c026a1` | The liveness check does not begin while a move is uncommitted | The same | The same run |
| `6747629` | The history checker is told how long the network held an offer up | The same | The same run |
| `756f5b3` | A good disk's syncs took at most a quarter of a second | A loosening that was undone at once | The history |
| `bc0bf0c` | No path counts that needs a replica whose move the other shard has not heard of | Disclosed | The history |
| `b98a004` | The README's example of a revert allows more time to spend pending value | Disclosed | The history |
| `c2d6cc0` | The test disk keeps a write whole or not at all, as storage does | Justified | Reading alone |
| `40824b0`, `5eb7ed1` | The majority in the consensus liveness test neither crashes nor gets a twin | Justified | Reading alone |
| `cf6cf1c` | The checker does not judge a failed run that was left in the middle of a move | Justified | Reading alone |
| `102842e` | A flood of feeds starts from the last event | Justified | Reading alone |
| `83c5046`, `cd2dc4b` | Two tests of the archive damage only a file that is in use, and copy a folder only while the archive is at rest | Justified | Reading alone |
| `e24110e` | The outside check orders a superseded revert by event numbers | Justified | Reading alone |
| `ccc11f7` | Two tests expect `funds_pending` where they expected a rejection | Justified | Reading alone |

The [reading before it](#a-second-reading-tests-that-were-changed-after-they-failed) is above.

### Seed 930053853

This seed of the simulator failed at `6511a39`, and was traced on that commit. Shard 1 has three seats, under `strict`.

| time | what happens |
|---|---|
| 19,004.881 ms | The leader in seat 0 takes seat 1's acknowledgment of entry 109, which moves seat 1. The simulator counts the seat as moved from here |
| 19,004.884 ms | The leader loses power before it has applied that, or told anybody. All three logs end at 109, and all three know only 108 to be committed |
| 19,078 ms | It starts without a mark, and hears both peers. It claims its seat, and needs a second report from each |
| 19,079 ms | The lasting faults begin. Seat 1's old holder is outside the core, so it is rebooted too, and seat 0 hears nothing from it for 10 s. The new holder is a joiner, and is silent in consensus |
| 29,380 ms | All is healed. Seat 0 rejoins 9 ms later, the move commits after 18 ms, and the new holder has rejoined after 25 ms |

So the majority within reach was seat 2 and a rebooted seat 0, with the status `strict`. That is the wait after a reboot. The joiner could not have stood in for the old holder:
had seat 0's volume gone back, a commit might have been on the old holder's disk alone. The simulator's premise is what errs, since it takes a joiner that no replica has seated for the third replica.
Where a shard needs every replica, its core now also has the old holder of a seat whose move no replica knows of. The deadline is unchanged.
A second reader counted how often that happens. It added no member to any core in seeds 200 to 1,199, of which 187 cores needed every replica.

## Seed 950012728

The simulator's operator was changed after this seed failed, so a second reader traced it to the end. It fails on `a6b88ae` with a first, discarded fix of bug 161. On the commit just before the change it already has another schedule, and passes.

**Why the moves were refused.** A leader allows a move only if every other shard knows enough of its seats. It goes by what each has told it in the present term, or by what all had told one leader when that made an earlier move.
Faults struck every 114 ms on average. At each refusal that was traced, from 9.4 s to 22.3 s, the shard that it named had told that leader nothing in its term, or nothing since the last move. So the refusals were right.

**Why the seed failed.** Each try added a new machine, and at 22.9 s a replica refused a file with more than 2,048 of them, as it must. The oracle blames any such refusal.
A real operator's tries cannot do that, since `expand`, `move` and `replace` add a machine only if its name is new.

**The change is as strict.** It touches no rule of the oracle and draws no random number, and a run that uses at most 100 addresses is the same as before.
With 1,000 in place of 100 the failing build keeps its course for most of the faults. It then recovers, moves seats again, and passes.
