# The runs of the check from outside

This has every run of [the check](../outside/README.md), failed ones too. [The promises](../docs/promises.md) give only the current result.

## The check of `b3614fc5`

A model that had written none of the product ran it beside CI, with release builds and the data in memory, at load averages of 48 to 137. Seeds are from 142001.
**No run failed, and none was repeated.** *Both* means with a process for each replica and on shared servers.

| runs | layouts | result |
|---|---|---|
| The usual faults for 80 s, at 196 and 260 payments a second | both | no breach. All 84 forgeries that could be made on one of them were caught |
| Rollbacks, witnesses, fundings, tokens, cancels, moves and expansions | both | no breach |
| An upgrade from `f6c168bc`, and `restore_backup` | both | no breach |
| Floods, a retention of 20 s, and `wipe_majority` | shared | no breach |
| Hardware, overloads, `wipe_and_found_majority` and `damage_every_log` | processes | no breach |
| `outside/power-cuts`, 32 cuts in all | both | no violation |
| The second checker, at 1,000 payments a second | both | 3, no breach. All 35 forgeries that could be made on one were caught |
| The same through a rolling upgrade from `f6c168bc`, with crashes and one step back | both | no breach |
| The third checker, at about 1,100 requests a second | both | no breach. All 32 forgeries that could be made on one were caught |
| The same through such an upgrade | both | no breach |
| The same through a doubling from 5 shards, and from 10 on ten machines, with a fault during the command | shared | no breach |
| The 110 usual probes | both | all held |
| 5 shards on five machines that grow to 20 on ten, and a store that fails without a retention | both | held |
| Each fault of a store before, between and after two doublings, and then the loss of every disk | shared | held |
| The other slow probes | processes | 51 held, and that of bug 213 failed as expected |
| Two doublings with a kill in each pause, 30 times, to look for bug 520 | shared | held |

What limits these runs:

- The probes of growth and of the store send at most a few hundred requests a second. Their store is a stand-in, and its faults last seconds.
- Each group of faults had one round, and no cluster had more than 20 shards.
- They were not aimed at the moment in which a seat changes hands, and did not meet [bug 526](bugs/bug-526-holder-that-could-not-resign.md).
- **Not run** were the drills, their replays, and the probe that takes a release from before `d3b4137`.

**After it,** `11f7ad5e` mended only a doubling on XFS, which no run here used. With seeds from 143001, it passed the usual faults and both further checkers again in both layouts, through upgrades and doublings too: 14 runs in all. Eleven runs of probes held, among them growth, the store, and the folders of `f6c168bc` opened in place after a kill.

**Before it,** the same list without the probes, the power cuts and the second checker's forgeries passed on `c7ade73d`, with seeds from 141001. On `295bb69d` the usual probes held in both layouts, and the slow ones on shared servers but for one.
`power_cuts_do_not_stop_operations` demanded full health after an interrupted `replace`, which now leaves a rotation due. It now allows just that, and demands full health once the command has run again. A second reader agreed.

## The store, growth and groups

Until now the check knew little of these. No read went beyond a retention, no store failed for long, and no cluster had more than eight shards. A second model that had written none of the code added [the probes](../outside/README.md#direct-probes) `stores`, `growth` and `regions`, and three rules for `banking`.

**Why a stand-in for S3.** A real server cannot be made to fill up, flip a bit or hide an object for a few seconds, and takes long to start. [A hundred lines](../outside/testbed/store.py) can. The project's own tests use a real one.

Each rule of `stores` and `banking` catches its forgeries in every run. Thirteen probes have no record, so each was run once with a forged answer, or without its store, and each then failed.

| found | how |
|---|---|
| [Bug 515](bugs/bug-515-export-with-an-old-cluster-file.md): `export` with a cluster file from before a doubling always failed, once history came from the store | The first run with a doubling |
| [Bug 516](bugs/bug-516-a-check-passed-a-damaged-footer.md): `store fetch` passed a Parquet file whose footer was damaged, and named a missing inherited object in the wrong folder | The first rule let any damage pass that left the fetched rows alone. It was then made to demand an error for old history |
| [Bug 520](bugs/bug-520-a-probe-closed-behind-its-stream.md) also struck gateways, which then lived on and reached no leader | Two of about 25 growths. It had just been found on real machines |
| A 503 for a hung store names no object | The guide now promises a name only for a missing or damaged one, and the rule excuses a timeout |

These failures were the probes' own:

- A sweep left a credit of the same millisecond, which nobody had been told of. The rule now goes by what had been acknowledged, and also demands that such money is awaited.
- At a load average of 115, a killed machine's server held its port for longer than the second that `up` waits. The probes now wait for those processes. Mending that showed that their pause of a machine had paused nothing, since the kernel lists no children.
- A short retention takes a dev cluster, which picked ports that were in use on other addresses, so its second doubling was refused.
- Three rules expected too much: the whole name of a missing link in a chain, the rows of forgotten events in a backup, and a funding as a stream's first event.

### A second reading of the further checkers

Their [changes](#what-failed-on-the-way) were read again. Those for refused fundings, openings and upgrades allow only what the documents do. That for doublings was too lenient in three ways, which are mended:

- A stream could lose an upper half altogether, or its first events. A stream that heard a shard before the doubling must now go on with both halves.
- A half's birth was taken from the record, so events that every stream had missed only made it later. Both halves must now begin with a term.
- Time could go back across a birth.

It still counts the escrow window for each half, which no load here reaches.

The third checker had missed three of its 33 forgeries because they picked a request from the middle of the record, whose forged answer was sometimes a legal one. They now pick one that no other request or fault excuses. On two records, each caught all that could be staged, and together all 33, and two new ones for doublings. That also shows a weakness: a closing's false conflict goes unnoticed within 2 s of any fault.

## The check of `2a2afc24`

A model that had written none of the code ran it on three cores, with release builds and the data in memory, at load averages of 20 to 106. Seeds are from 130001.
**No run showed a breach by Tollgate.** Five [failed](#what-failed-on-the-way) by faults of the checks. *Both* means with a process for each replica and on shared servers.

| runs | layouts | on `6d5b9298` | on `2a2afc24` |
|---|---|---|---|
| The usual faults, at about 530 payments a second | both | | 2, no breach |
| `restore_backup` | shared | | 1, no breach |
| The second checker, at 1,000 payments a second, with about 40 to 75 faults | both | 3, of which one did not end | 2, no breach |
| The same through an upgrade from `f6c168bc`, with crashes and one step back | one each | 1, no breach | 1, no breach |
| The third checker, at about 1,100 requests a second | both | 2, of which one needed adapting | 2, no breach |
| The same through such an upgrade | shared, and then both | 1, which needed adapting | 2, no breach |
| The same through a doubling from 2 or 4 shards, three times with a fault during the command | shared | 3, of which one needed adapting | 3, no breach |
| The four probes of [`banking`](../outside/probes/banking.py) | both | 12 held | 8 held |
| Six more probes, which joined CI later | both | 11 held, and one failed | 12 held |

While the probes of `banking` were being written, 38 runs of them on `83a34853` held too.

**Why those are probes.** The main judge takes a balance never to be negative and the shards never to change, so bounds and doublings would have touched most of its rules. A small record of its own took eight rules, which catch ten forgeries in every run. Its first versions reverted nothing. Probably all their callers were waiting for a commit by the time that a leader was stranded, or that leader came back too soon. With one caller that pays only at the instant tier, a run that strands leaders now has about five reverts.

What limits these runs:

- No cluster had more than eight shards, and no run had more than 80 s of load.
- The storage fix `fa7f4501` came after them.
- **Not run** were the further groups of faults, the other disasters, the older probes, `outside/power-cuts`, the drills, and the forgeries of the main judge and the second checker. Nothing here had home regions, S3 or history beyond a retention.

In one run, a gateway's status listed the old number of shards just after `reshard` had exited with 0, going by what the harness did next. That was not traced.

### What failed on the way

The second and third checkers were written for `f6c168bc`. They were changed as follows, which had [a second reading](#a-second-reading-of-the-further-checkers) later.

| run | what happened | change |
|---|---|---|
| Second checker, 130002 | It never ended. 34 payments named a funding that had been refused, or each other, and were resent for ever. The changelog announces that | Its client leaves a refused funding out of `after`. No rule changed, and the seed then passed |
| Third checker, 130001 | It crashed on an `opened` event | It knows `opened` and `closed`, and demands that a wallet opens once, before its money moves, and closes once, empty. The same record passed |
| Third checker, 130005 | During the upgrade, only new gateways gave a hold's events `expires_in_ms`, so one event had two forms | In an upgrade, that field is compared only among those that have it. The same record passed |
| Third checker, 130009 | The adaptation to doublings was wrong: a rule about tokens took an event from before the doubling for one of another shard | That rule goes by the event's own shard. The same record passed |
| The probe of a store that goes away | It stopped the cluster just after a payment, and demanded that payment back. The promise leaves out the last 5 s | It waits 5 s |

For a doubling, the third checker gives each upper half its parent's events from before its birth, and finds a wallet's shard by the count at that event. It also demands that each event is on its wallet's shard.

**Its forgeries were not all caught.** Of 33, it caught 30 on the record of 130011, where one could not be made, and 30 on that of 130027, which has a doubling. In 130027 the three others had changed an answer into one that the rules allow. One read overlapped a void, one payment had an earlier sending with an unknown outcome, and one closing came within 2 s of a fault. Each was caught on other requests of that record. The two of 130011 were of those kinds, but its record was not kept. The forgeries of 130001 and 130009 ran before their adaptations, and say nothing.

## The check of `eb539cf2`

A model that had written none of the code ran it on six cores, with release builds and the data in memory. Other work kept the machine at load averages of up to 115. They were 30 to 60 during the runs on `e0d6855c`, and under 30 on `eb539cf2`.
Fixes were still landing, so each run took the newest build. Seeds are from 120001. Of 64 runs, 58 passed, five [failed](#the-runs-that-failed) and one was stopped. *Both* means with a process for each replica and on shared servers.

| runs | layouts | commits | result |
|---|---|---|---|
| The usual faults | both | `1e007a5c`, and again `e0d6855c` | no breach |
| The same with forgeries | processes | `e4f3d556` | no breach. All 86 forgeries that could be made were caught |
| All four disasters | both | `1e007a5c` | one failed, and its seed passed on `49a0de6d`, after the fix |
| `restore_backup` again | both | `e0d6855c` | no breach |
| A retention of 20 s | both | `1976f6f2` and `2adb9028`, one each | no breach |
| Fundings, tokens, cancels and rollbacks | both | `2adb9028` | no breach |
| Witnesses, moves, expansions, hardware, floods and overloads | both | `e4f3d556` | no breach |
| Upgrades | both | `e4f3d556`, and again `e0d6855c` | the first two had the wrong successor. With the right one, their seeds had no breach |
| All probes, the slow ones too, and the folders of `d3b4137` opened in place | both | `e4f3d556` | 143 held in each layout. That of bug 213 failed once as expected, and once in its setup |
| `outside/power-cuts`, 21 cuts in all | both | `e4f3d556` | no violation |
| The second checker on its own races, at 1,500 payments a second on 4 shards | both | `1e007a5c` and `1976f6f2`, one each, and again `e0d6855c` and `eb539cf2` | no breach |
| A *third checker*, of about 140 rules for every kind of request, at about 2,000 requests a second. It is not part of this repository | both | `1e007a5c`, and again `e0d6855c` and `eb539cf2` | no breach |
| The same with a retention of 15 s | shared | `1976f6f2`, and again `e0d6855c` | the first failed on outdated rules |
| The same with moves, changes of settings and backups | shared | `2adb9028` | failed on the same rules |
| Five drills with `--small`: `cascade`, `hot-merchant`, `exposure`, `blackout` and `random` | their default | `e0d6855c` | no violation |

What limits these runs:

- No cluster had more than six shards. Most runs of `outside/run` sent 200 to 700 payments a second, and each group of faults had one round.
- The overload got payments refused only on shared servers.
- The rollbacks, witnesses and probes ran with the second fix of [bug 303](bugs/bug-303-lineage-through-a-third-shard.md), which `eb539cf2` undid.
- **Not run** were the drills at their full size, their replays, the forgeries of the second and third checkers, and the probe that takes a release from before `d3b4137`. No run upgraded from `288e0d4b`.

The second checker noted, without a breach, seven spends that were rejected although their tentative funding later completed. Five were traced. Each time the funding's term had ended before the rejection, and another sending paid it in a later term.

### The runs that failed

**`wipe_majority`, seed 120017: a hint named the wrong leader.** One of 6,142 tentative answers named the successor of the leader that had given it. That is [bug 437](bugs/bug-437-hint-named-the-successor.md). The race is rare and a seed does not fix timing, so the later pass says little about the fix.

**The third checker, seeds 120005 and 120006: holds that nobody had asked for.** Since the fix of [bug 412](bugs/bug-412-void-overtakes-its-hold.md), a void of an unknown hold leaves a rejected hold of 0, which three rules did not know.
They now accept that record only after a void of its ID that got a 404 or an unknown outcome. A new rule demands that each such 404 has used up its key. The same two records then passed, with 81 such holds. No second reader has checked that change.

**`upgrades`, seed 120040: a shard lost its links for good.** To save a build, the run paired `e4f3d556` with a made-up successor of `1976f6f2`. Version 18's frames between shards had changed in between, and the logs say that a frame cannot be read. Seed 120041 had the same pair, and was stopped.

**The probe of bug 213 on shared servers: seat 0 did not lead every shard.** A leader took its machine for slow 0.75 s after its election, handed over, and did not lead again within 60 s. The cores were saturated, but why it handed over was not traced. The probe never reached its question, and was not repeated.

## The check of `35f56a4a`

It had 16 cores of a machine on which CI ran too, at load averages of 80 to 320, and kept its data in memory. The binary was a release build, and its made-up successor a debug build. Seeds are from 110001.
Of 58 runs, 56 passed. *Both* means with a process for each replica and on shared servers, and figures are in that order.

| runs | layouts | load | result |
|---|---|---|---|
| Kills, pauses, cuts, reboots, spoiled disks, rollbacks, an overload and an upgrade in one record, on 64 shards | both | 915 and 1,942 payments a second | no breach |
| The same on 3 shards | processes | 2,426 | no breach |
| `expand` on 64 shards | both | 710 and 1,803 | no breach |
| `expand`, `move` and `shrink` on 3 shards | processes | 2,198 | no breach |
| The usual faults, rollbacks, witnesses, fundings, tokens, cancels, floods, hardware, a retention, and all four disasters | both | a few hundred | [two failed](#the-two-that-failed). All 84 forgeries that could be made were caught |
| `moves`, and three overloads | shared | the same, with bursts | no breach |
| All probes, the slow ones too | both | | 141 held in each layout, and that of bug 213 failed as expected |
| The folders of `d3b4137`, opened in place after a kill | shared | | held |
| `outside/power-cuts`, 18 cuts in all | both | | no violation |
| The second checker with reboots and power cuts, on the uneven traffic of `compare/bursts.py` and 64 shards | both | 2,000 and 3,000 | no breach |
| The same on its own races, on 8 and on 64 shards | both | 2,000 to 2,500 | no breach |
| The second checker on the replays of `cascade`, `hot-merchant` and `exposure`, on 64 shards | both | 20,112 and 23,594 reverts; 8,000 a second; 10,000 a second | no breach |
| The drills `cascade`, `hot-merchant`, `exposure` and `blackout`, on 64 shards. With processes, the last two had their own 8 | both | their own | no violation |

What limits these runs:

- With 320 processes, `outside/run` had a heartbeat of 200 ms, an election timeout of 1.2 s and a checkpoint every 10 s. It was asked for 1,500 payments a second in batches, and sent fewer.
- The second checker's first run on 320 processes was starved, and sent its payments 15 s late at the median. Another seed on 13 cores was 3 ms late. Both passed.
- The overload got payments refused in only one of the three mixed records. In the run of three overloads, 6,522 were refused.
- The replay of `exposure` loads its seven shards in turn, where the drill loads them at once.
- The drills missed aims. `cascade` was unwound after 1,154 and 1,067 ms, and on shared servers the p99 of other traffic more than doubled. With 320 processes, `hot-merchant` stalled for up to 613 ms, and its escrow took over 2 s.
- **Not run** were the drill `random`, the second checker's forgeries, and the probe that takes a release from before `d3b4137`.

### The two that failed

**`witnesses`, seed 110104: a replica stopped by itself.** Its log says that it drained at 19:51:42.98, which only a signal causes. The script around the second checker signalled its cluster's supervisor once more on exit, long after that had ended.
One such script exited in that very second, and this machine has only 32,768 process numbers. The sender was not recorded, so the cause is inferred. The script was mended, and the same seed then passed.

**A retention of 20 s on shared servers, seed 110062: the recorder gave up**, so the rules that need a whole record did not judge it. Its reader of one wallet heard event 1,165 at 85 s, and the wallet's next event came at 156 s.
That reader hangs up within 4 s, and an idle stream gets a newer cursor only every 10 s. So its cursor was older than the retention by then. The record does not keep a stream's refusal.
But a reader that behaved in the same way got `cursor_expired` after 30 s without any fault, on `d3b4137`, `b86fd7a2` and `35f56a4a` alike. The run was not repeated and the reader was not changed, so this can recur.

### Before it

| commit | runs | what failed |
|---|---|---|
| `b86fd7a2` | Trials of the new faults, probes and replays, three drills on shared servers, and the usual faults on 320 processes | Two upgrades ended by a slip in the test bed. A first run on 320 processes had the default timers on six cores, of which the hypervisor took a third. One restart of all took 85 s, and the run was stopped |
| `2832a674` | The usual faults at 1,558 payments a second, and the slow probes | Both probes of wrong clocks had been broken since certificates began to expire. A server whose clock is a year ahead refuses its own. They now have longer certificates |
| `8715b954` | The commands of `.ci/faults` but for the upgrade, three at a time | Six runs breached the new `late_streams_skip_nothing`, whose wallet was paid once more after its reader had stopped. One probe expected an empty `after`, which the Python client no longer sends. `other_releases_are_turned_away` was given `d3b4137`, which stops at the cluster file and so never names a format |
| `dfa1d9cb` | 14, to try out the last check | None. But one overload had no flood, since the test bed misread a server of two versions |

A second reader found both changes to existing probes as strict as before.
Reading that day's changes found no wrong answer. It missed one that another reader found: the answer to a superseded ticket had no asset. `answers_name_their_asset` had not met that case.

## What was run earlier

Up to `d3b4137`, a whole check was 61 runs of a release build with real processes, each with a fresh seed. They ran side by side on one machine with 32 cores and one disk, which other work mostly kept busy.
Earlier ones had about 40, and until `3f15d7c` they had 38, without the faults `witnesses` and the probes in [`probes/`](../outside/probes).

| runs | load |
|---|---|
| `outside/run` in both layouts: every group of faults, every disaster, and a retention with wrong clocks. Also the usual faults on 64 shards of shared servers | Some hundreds of transfers a second, with TLS and tokens |
| `outside/probe` and `outside/power-cuts`, in both layouts | |
| A *second checker*, which was also written from the documents alone and is not part of this repository. It kills, pauses, cuts off, wipes and restores several replicas at once, on 8 shards in both layouts and on 64 of shared servers | 2,000 to 3,000 transfers a second, of races and resends |
| The drills `cascade`, `hot-merchant`, `exposure`, `blackout` and `random` on 64 shards of 5 in both layouts. Their checker is the project's own | [Their own](drill-runs.md) |

Both checkers were also given forged records. Neither excuses a rejection because its funding's shard was out of reach.
One rule of the second checker, `rejections_are_true`, kept that excuse until it was removed before the check of `96ca80c`.
That checker also excused a rejection whenever its tentative funding had been sent twice. Since the later runs on `1ffb9bc`, it does so only if a new term began before the funding's debit.

| commit | seeds from | runs | failed |
|---|---|---|---|
| `c0f8459` | 61000 | 36 | 4 |
| `719bc8b` | 62000 | 14, of which 6 mixed faults in further ways | none |
| `54bd57e` | 63000 | 38 | 13 |
| `f3be629` | 64000 | 38 | 1 |
| `75a591c` | 65000 | 38 | none |
| `96ca80c` | 70000 | 38 | 2 |
| `8e7207b` | 71000 | 38 | none |
| `3f15d7c` | 80000 | 44, of which 6 mixed faults in further ways | none |
| `3f15d7c` | 80100 | 7 of the faults `witnesses`, which were new | all |
| `34f7410` | 80200 | 6, with extreme settings | none |
| `06f4610` | 81000 | 48, of which 8 mixed faults in further ways | 3, and one more made no fault |
| `06f4610` | 81100 | 7, after three faults of the test bed were corrected | none |
| `90b3e6e` | 81200 | 2, the probes | none |
| `fae4948` | 82000 | 29 | 7, all by mistakes in the check |
| `c9055a5` | 82100 | 34 | 1, which did not start |
| `1ffb9bc` | 83000 | 43 | none |
| `546f9dd` | 84000 | 44 | none |
| `515e01f` | 84300 | 19 | 1 |
| `515e01f` | 85000 | 17, of which 3 had 64 shards | none |
| `56f1807` | 86000 | 28 | 1 |
| `17e4f0f` | 86100 | 8: the slow probes, and 6 with 64 shards | 2, by mistakes in new probes |
| `6cf6ed7` | 86300 | 14, of which 1 had 64 shards | none |
| `87b5dd1` | 86500 | 3, and the two that had met bug 208, with their old seeds | 1 |
| `ca8fe2b` | 86600 | 3, of witnesses and rollbacks | 1 |
| `1f98076` | 87000 | 35, of which 4 had 64 shards | none |
| `811fed8` | 87300 | 13, of which 2 had 64 shards | none |
| `4f1795e` | 87400 | 32, of which 4 had 64 shards, and the one that had met bug 240, with its old seed | none |
| `6306e1d` | 90000 | 12, of which 6 had 64 shards: the retention, the forgeries, the three failures and the slow probes | 1, by mistakes in the check |
| `a341b60` | 90200 | 27, of which 3 had 64 shards | 2 |
| `a4e8b78` | 90300 | 8: the quick probes, the staged histories and held-up sendings, witnesses and rollbacks | none |
| `f6bd9fe` | 90400 | 12: the same, and one each of a restore, a wiped majority, moves and power cuts | none |
| `f588271` | 91000 | 25, of which 12 had 64 shards: the drills, random faults, lost leaders, floods, hardware, damaged logs, power cuts and forgeries | 3, for lack of CPU |
| `094623a` | 92000 | 61, the whole check, of which 19 had 64 shards | 1, by a mistake in the check |
| `094623a` | 91050 | the three drills that had failed on `f588271`, with their old seeds, on 32 cores | none |
| `624fa7c` | 92200 | 10: the quick probes, the staged histories and held-up sendings, witnesses, rollbacks and moves | none |
| `5f28c3e` | 92300 | 8: the same without the moves, after the fix of bug 303 had been undone | none |
| `9eda01a` | 92400 | 4: the moves, and four probes of moves and removals in both layouts, after the fix of bug 304 | none |
| `6b963f7` | 92500 | 4: the same and one more probe, after the fix of bug 306 | none |
| `c01793e` | 94000 | 46 of the 61, of which 9 had 64 shards | none |
| `dbcb708d` | 95000 | 17: the usual faults, the commands of `.ci/faults`, and five of the second checker, of which 1 had 64 shards | none |
| `3118a8a4` | 95010 | 7: all probes on shared servers, five disasters and power cuts | 1, by a mistake in how it was run |
| `17adac3b` | 30 | 3 of the second checker, of which 1 had 64 shards | none |
| `7cf1face` | 95100 | 16: the usual faults, the commands of `.ci/faults`, and four of the second checker, of which 1 had 64 shards | 3: one by bug 208, and two by a mistake in a probe |
| `3e323560` | 101 | 1 of the second checker | none |
| `e78db556` | 102, 401 | 8: the usual faults, rollbacks, moves, the new probes, and two of the second checker, of which 1 had 64 shards | 2, by bugs 208 and 326 |
| `6b6e611a` | 408 | 5: the quick probes, overload, a restore, and on 64 shards the usual faults and the drill `random` | 1, by a mistake in a probe |
| `af15268f` | 96001 | 20, of which 3 had 64 shards, and then the probe that was written for bug 329 | only that probe |
| `029f4f08` | 1, 2, and from 90002 | 13, and the quick probes on shared servers | 2 and a probe, all by [mistakes in the check](outside-market.md#wrong-guesses) |
| `e2c3ac97` | 90011 | 4, of which 1 had 64 shards | none |
| `68d5c1fd` | 91002 | 9, of which 2 had 64 shards | 1, by a rule about time |
| `0348515f` | 96030 | 6, after the fix of bug 329: its probe, the usual faults on 10 shards, rollbacks on 12, and on 64 the second checker and `blackout` in both layouts | none |

The runs on `fae4948` and `c9055a5` had four cores, and kept their data in memory. `outside/run` began 100 stories a second there, and the second checker sent 2,000 to 3,000 transfers.
That checker also judged the brief's three failures on 64 shards of 5, in both layouts, with 3,000 payments a second to the merchant. Under its random faults, 320 processes overloaded those cores, and some answers took 43 s.

The runs on `1ffb9bc` had 16 cores and those on `546f9dd` had 20, and both kept their data in memory. `outside/run` began 200 stories a second, and the second checker sent 3,000 transfers.
On both commits it judged the brief's three failures on 64 shards of 5, in both layouts, with 8,000 payments a second to the merchant. Forged records were given to the checkers on `1ffb9bc`.
The four drills ran on `546f9dd` on shared servers. With a process for each replica they last ran on `06f4610`.
`515e01f` narrowed bug 182 further. The usual faults, witnesses, rollbacks, moves, power cuts, quick probes and three disasters ran again on it in both layouts, and the second checker once. The rows name it only for a breach.
The runs from `56f1807` on had four cores, at the lower rates above, and kept their data in memory. Those with 64 shards had shared servers. Forged records were not given again. The rows do not name `6cf6ed7` or `87b5dd1`, on which only some of the runs were repeated.
The runs from `1f98076` on had 20 cores and the higher rates, at load averages of up to 254, and kept their data in memory. On that commit the faults, disasters, retention, power cuts, all probes and the second checker ran in both layouts.
Both checkers were given forged records, and the second judged the brief's three failures on 64 shards of shared servers. The probe of bug 213 failed, as it is expected to. The drills were not repeated.
On `811fed8` the second checker also made its random faults on 64 shards with a process for each replica.
`4f1795e` has the fix of bugs 264 and 266. The faults, disasters, power cuts, quick probes and second checker ran again on it in both layouts, and the three failures on shared servers.
The slow probes, the retention and the forgeries were not repeated there, so the rows name `1f98076`.
The runs from `6306e1d` on had four cores again, at the lower rates. On that commit the second checker judged the three failures on 64 shards of 5 in both layouts. The drills were not repeated.
The probes `histories` were also given binaries from just before the fixes of bugs 182 and 264. The first let Bob redeem money that nobody had issued in all four probes of bugs 182, 264 and 266, and the second in the last two.
On `f588271` the drills ran [with TLS](limits-and-honest-traffic.md), on four cores. On 64 shards of shared servers all five had no violation, and `hot-merchant` met every aim.
With a process for each replica, `cascade` had none either and was unwound in 1.35 s, but three others failed, as the table below says. Those three had no violation with 16 shards.
The second checker's random faults found no breach on 64 shards in either layout.
The whole check of `094623a` had twelve cores, at the lower rates, and kept its data in memory. Its drills ran with TLS. Four of those with 320 processes had all 32 cores, at load averages of up to 75.
No drill had a violation. The probe of bug 213 failed, as it is expected to. The commits from there to `6b963f7` had only the shorter runs that the table lists.
`c01793e` has every fix, up to those of bugs 290, 305, 306 and 307. Its check had twelve cores, at the lower rates and at load averages of up to 134, and kept its data in memory.
Every group of faults, every disaster, the retention, the power cuts and all probes ran in both layouts, and `outside/run` was given forged records. The probe of bug 213 failed, as it is expected to.
The second checker made its random faults on 8 shards in both layouts and on 64 of shared servers, where it also judged the brief's three failures. All five drills ran on 64 shards of shared servers, without TLS.
None had a violation, and `cascade` and `exposure` missed their [usual aims](#the-aims-that-the-drills-missed).
**Fifteen runs were not repeated on `c01793e`, for lack of time.** They are the nine with 320 processes, the three drills on 16 shards, the usual faults on 64 shards, the second checker's forgeries, and one of its three runs of lost leaders.
So the rows that name a drill or the second checker still name `094623a`. No check here stages the later cases of bug 290, or bugs 305, 306 and 307.
A run with a retention reaches only the first gateway, since the others then show that one's certificate.
The recorder still picks its gateways at random, so with seed 94028 its load began only after 63 s. That start was repeated with the same seed. It took as long again, and the first status that got through, at 7 s, was healthy.

The runs from `dbcb708d` on had five to eight cores of a busy machine, so the commands of `.ci/faults` ran three at a time, with that script's own seed. Shared servers were given two or three event loops, and on `7cf1face` gateways had two threads.
The second checker sent 2,000 to 3,000 transfers a second, with seeds from 11 to 44. Its faults on shared servers included reboots and power cuts, and three of its runs had `lost_after_ms`.
On `7cf1face`, the slow probes of overload and of the upgrade in place ran too, on shared servers.
**Not repeated since `c01793e`** are the drills, the faults under a retention, the second checker's forgeries, and most slow probes with a process for each replica. No run had 320 processes.
A row names `7cf1face` only if all its checks met their hard case there. Its remarks on other cases may be from earlier runs.

The check of `af15268f` had ten cores of a busy machine, and kept its data in memory. Shared servers had two event loops in most runs. The recorder now also sends legs and references.
The usual faults, rollbacks, moves, all quick probes and the second checker ran in both layouts. That checker sent 1,500 to 2,500 transfers a second, through reboots and power cuts too.
Witnesses, fundings, tokens, cancels, overload, a wiped majority and the drill `random` ran on shared servers. Hardware and a restore ran with a process for each replica.
**Not run there** were the floods, `outside/power-cuts`, the faults under a retention, two of the disasters, the other slow probes, the drills `cascade`, `hot-merchant` and `exposure`, and the forgeries of all but five rules.
The rows before D96 have not been rewritten for this check.

The check of `68d5c1fd` had eight cores of a busy machine, for up to three runs at once. The recorder now also sends holds, refunds and two further assets, with four tokens, and reads statements. Only probes check freezes.

| run on `68d5c1fd` | transfers sent a second | result |
|---|---|---|
| Every usual fault and [an overload](outside-market.md#overload), with a process for each replica | 1,500 | no breach |
| The same on 6 shards of shared servers | 900 | no breach |
| Ten of the usual faults on 64 shards of shared servers | 480 | no breach |
| Rollbacks, and a restore with forged records, on shared servers | 300 | no breach, and all 72 forgeries that could be made were caught |
| The second checker with reboots and power cuts, on 8 shards with a process for each replica, and on 64 of shared servers | 2,000 | no breach |
| The same on 8 shards of shared servers | 2,000 | [one rule failed](#every-run-that-failed) |
| The probes of statements, backup chains, the payroll and overload, on shared servers | | held |

**Not run there** were the other groups of faults, the other disasters, a retention, `outside/power-cuts`, the drills, the other probes, and 64 shards with a process for each replica. The rows before D108 have not been rewritten for this check.

The simulator ran 3,400 fresh seeds of six kinds on `af15268f`, and none failed. Of 2,300 on `0348515f`, seed 1741000239 missed the 10 s of P10, as it does on `af15268f`.
Its trace shows open [bug 255](bugs/bug-255-logs-that-cannot-be-compared.md): a refund lay only in the unapplied end of a leaderless shard's logs.
The hunt on `af15268f` caught 96 of the 98 planted bugs. It missed `no-claims` in 1,500 seeds, and its search for `newcomer-turned-away` was stopped after 47 minutes of CPU. Stories catch both, and the hunt now names those.
The oracle notices an overtaken payment only if that is rejected, so the fix of bug 328 most likely hides `no-claims` from it.

Each row below names the last commits on which all its checks ran, and a breach from `06f4610` on counts. The reproduction of bug 77 last ran on `96ca80c`, and passed.
Some drills missed an aim without a violation, as B14 and B16 say.

The same checks fail on `22038bf`, from before the fixes. All six that were tried there did: rollbacks, fundings and tokens, floods and hardware, `wipe_majority`, `restore_backup`, and the second checker.

A second reader went through those changes to the second checker. Each only adds a demand or removes an excuse. On one record, 7,317 more acknowledgments were binding, and no ticket of theirs said `reverted`.
Of 3,000 forged rejections the new `rejections_are_true` caught 2,997, and the old one 21 of the same.
Another went through the changes that followed its missed forgeries on `6306e1d`. The two rules read all that they read before, and more. `escrow_resolves` is unchanged, and its forgery now picks a delay that the rule must not excuse.
All three forgeries were then caught in a fresh record.
That reader found one part of the change to `the_client_follows_a_lost_payment` weaker. Its timer began before the funding was sent, so a funding that waited for its commit would have passed. That part was undone, and the probe then held eleven times of eleven.

## Every run that failed

| commit | run | cause |
|---|---|---|
| `68d5c1fd` | The second checker's `dead_shards_are_not_waited_for`, with seed 91011: payments of shard 2 took 2.5 s at the median | The logs show that the shard had a leader from 0.7 s into those 3.8 s, and it answered. All eight shards took 1.7 to 3.1 s, just after several servers and the gateway had restarted, and the recorder itself was up to 3.1 s late. The load average was 62 two minutes later. A lack of CPU is the likely cause. It is not explained why one status still showed no leader 4 s after the election. No answer about money was wrong, and the run was not repeated |
| `af15268f` | `a_restart_just_after_vouch_still_asks_every_shard` read a balance that had been paid away | **[Bug 329](bugs/bug-329-vouched-disk-asked-only-its-share.md)**, which is fixed |
| `6b6e611a` | `a_backup_restores_to_another_shape` ended with an exception | It expected three tables in an export, which now has five. It reads the same three by name |
| `e78db556` | `a_dead_first_address_does_not_hide_a_receiver` got no delivery | **[Bug 326](bugs/bug-326-webhook-waited-on-the-first-address.md)**, which is fixed |
| `e78db556` | The second checker breached D11 for one of 64 shards, with seed 102. The median wait was 1.2 s | The gateway was killed at 4.8 s, during an outage, and the requests that the rule counted were sent from 5.1 to 6.7 s. That is the open part of [bug 208](bugs/bug-208-new-gateway-waits-for-a-dead-shard.md) |
| `7cf1face` | The second checker breached its rule that dead shards are not waited for (D11) on 64 shards, with seed 43 | After a power cut and a wipe, the gateway and a server were killed, and the new gateway started at 37.7 s. Every slow request was sent to that one, and was refused at most 2.4 s after its start. The one shard that was traced had just elected a leader, which was still reconciling. That is the open part of [bug 208](bugs/bug-208-new-gateway-waits-for-a-dead-shard.md). No other rule was breached, and the run was not repeated |
| `7cf1face` | `the_client_follows_a_lost_payment` got a 503 at its deadline, in both layouts | As on `a341b60`, but each thread of a gateway now finds the leaders by itself, and the probe had waited for only one. It held twice with one thread, and did not end within 50 s in two runs with two. It now waits for every thread, demands the same, and held six times of six |
| `3118a8a4` | `outside/power-cuts` did not recover from a cut, since every server got an I/O error at its start | It ran beside probes that copy the mounts into namespaces of their own. Such a copy keeps a file system that was shut down from being mounted afresh, which was confirmed without Tollgate. In a namespace of its own, the same seed passed nine cuts |
| `dbcb708d` | Six trials of new probes failed | Two had slips. In the other four the peers exposed a rollback that was meant to leave no trace, or the order was rightly refused. One showed that the status said "Nothing is lost" while the survivors knew of a commit that they lacked. That wording is corrected |
| `094623a` | The second checker missed 1 of its 36 forgeries, though its record had no breach | The forgery said `rejected` in the first of an ID's two last answers, and `tickets_are_not_rejected` reads only the second. `status_moves_forward` caught that very forgery. Made in an ID's final answer in the same record, it was caught by the rule that it was meant for. The checker was not changed, so this can recur |
| `f588271` | With 320 processes on four cores, `hot-merchant` (seed 91050) resolved escrow after 33 s and `blackout` (seed 91052) after 19 s, where P10 allows 10 s. No other rule was violated | The lack of CPU. On `094623a` with 32 cores, the same seeds took 0.5 and 1.9 s, and fresh seeds 0.6 and at most 2.1 s. That is a later commit, and `f588271` itself was not run again. On four cores, both used over 3.5 of the four cores throughout. In `blackout` 355 leaders took office in 14 s before its first fault. In `hot-merchant` single turns of the merchant's replicas took up to 4 s, against an election timeout of 300 ms, so its shard had 24 leaders before one lasted. On 64 shards of shared servers the same steps took 1.1 and 0.8 s, and with 80 processes 0.5 and 0.8 s. `22038bf` [missed the same limit](limits-and-honest-traffic.md) in `blackout` on a busy machine |
| `f588271` | `exposure` with 320 processes on four cores (seed 91051) gave up waiting for its load to be sent | It asks for 630,000 transfers a second, and the cores were full. It gave no verdict. On `094623a` with 32 cores, that seed and a fresh one finished with no violation |
| `f6bd9fe` | A trial of the new probe `a_cursor_expires_though_its_term_is_given_again` missed its hard case, twice | The test bed's first founding ends in term 2, so the probe now founds both histories itself. It holds there, and fails on `56f1807` |
| `a341b60` | `the_client_follows_a_lost_payment` got a 503 at its deadline, in both layouts | It paused a shard's followers before one gateway had learnt that seat 0 led again. Since the fix of [bug 274](bugs/bug-274-held-up-sending-completes.md), a gateway whose sending waits at a paused seat rightly calls nothing tentative. The probe now lets its gateways find the leader first, and demands the same |
| `6306e1d` | Four new probes failed | They show bugs that had been found by reading: [bug 274](bugs/bug-274-held-up-sending-completes.md), [bug 281](bugs/bug-281-money-that-was-passed-on.md), [bug 289](bugs/bug-289-held-up-set.md) and, once 281 was fixed, [bug 290](bugs/bug-290-money-that-was-passed-on-late.md). Seven more trials failed by slips in new probes, and those of 289 and 290 at first missed their bugs in some runs |
| `6306e1d` | The second checker missed 3 of its forgeries, though its record had no breach | Two rules read only one of an ID's last answers, and now read all. The third forgery hid its delay in an outage, and now avoids one. All three were then caught in the same record, which still had no breach |
| `ca8fe2b` | The faults `witnesses` breached `other_shards_go_on` (P10) on shared servers, with seed 86620 | **[Bug 240](bugs/bug-240-rolled-back-shard-holds-up-its-witness.md)**, which is fixed. The same seed passed on `4f1795e` |
| `87b5dd1` | The second checker breached its rule that dead shards are not waited for (D11) again with seed 86004 | Shard 0 had no leader from 27.3 to 37.4 s. Every process was last killed at 34.5 s, the gateway started at 35.4 s, and its first 503 came 2.0 s later. The replicas had just started too, so none could say how long the outage had lasted. That is the part of [bug 208](bugs/bug-208-new-gateway-waits-for-a-dead-shard.md) that has no fix, and it can recur |
| `17e4f0f` | Two new slow probes failed, one in both layouts and one on shared servers | One expected a 429 for a body that never ended, but a refusal is sent only at a body's end. The other paused the leader that it meant to ask. Both were corrected, and then held. Six more trials of new probes had failed by slips of their own |
| `56f1807` | Three new probes failed | **Bugs [211](bugs/bug-211-later-row-overtakes-one-not-sent.md), [212](bugs/bug-212-raised-retention-takes-future-keys.md) and [213](bugs/bug-213-most-clocks-wrong.md)** |
| `56f1807` | The second checker breached its rule that dead shards are not waited for (D11) on 8 shards of shared servers, with seed 86004 | Every process was killed four times, and the rule took that for one outage of 7 s, since no status fell into the moments when the shard served. The last outage lasted from 36.1 to 38.7 s, and a new gateway started at 37.0 s. Requests waited for up to 1.8 s, and were then paid. For the last 0.6 s they were due a 503, which is bug 208 again. The rule was not changed |
| `515e01f` | The second checker breached its rule that dead shards are not waited for (D11) on 8 shards, with seed 84403 | **A gateway that has just started waits 2 s for a shard that has long been down.** Shard 0 was paused from 24.3 to 34.3 s, and its requests got 503 at once from 26.5 s. The gateway was killed at 27.6 and 29.5 s, and requests that were sent from 30 s on got their 503 only at about 32.2 s. The cause was read from that record, and not from the code. No answer was wrong. It is [bug 208](bugs/bug-208-new-gateway-waits-for-a-dead-shard.md), and the rule was not changed, so this can recur |
| `c9055a5` | The second checker's cascade on 320 processes did not start | It was given an election timeout that is too short for the heartbeat that `dev` chooses on four cores |
| `fae4948` | `a_retention_cannot_be_undone` failed before its first request, in both layouts | A new wait for every gateway met the certificate that a dev cluster's gateways share. It now waits only for the first there |
| `fae4948` | `damage_every_log` breached `other_shards_go_on`, and stopped the test bed on shared servers | Its single shard was given faults that need a second. It passed on `c9055a5` with kills alone |
| `fae4948` | Three runs of the second checker ended with an error after finding no breach | The script that ran them tried to stop a cluster that had already stopped |
| `06f4610` | `readers_do_not_crowd_out_payments` saw a leader replaced, on shared servers | **The cause is not proven.** A million reads a second were offered at a load average over 140, and one turn of the leader's server took 1.8 s, with an election timeout of 1.5 s. The other servers had turns of 0.4 to 1.2 s. In two runs that were made to measure this, the longest turns took 108 and 45 ms, so the host was probably starved. No payment failed. The probe was not changed, and held in both layouts on `c9055a5`. [Reading and eight kinds of flood](election-during-a-flood.md) have since found no way for a flood to make a turn that long |
| `06f4610` | The faults `witnesses` breached `escrow_resolves`, in both layouts | The test bed recorded the outage as over, and then took 9 and 20 s to put the true volumes back, since syncs took up to 5.6 s. That delay also left a trace in the files, so the shard needed the override. Both are corrected, and the shard must now return without the override |
| `06f4610` | Floods and hardware passed on shared servers without making a fault | The cluster was first healthy after the run's time was up. A run now makes every fault that it was asked for |
| `06f4610` | `a_dead_shard_is_answered_for` got a 503 for a lookup, in a trial of `.ci/faults` | **The cause is not proven, since the logs were not kept.** The payer's shard did not answer within a second. Sixteen clusters shared four cores, beside a whole check, at a load average over 140. A change of leader on the payer's shard must also bring such a 503, so the probe now pays again if the term has changed. It has held in all four runs since, and that script now keeps its logs. A shard that is slow for a second brought that 503 by itself, which is [bug 224](bugs/bug-224-slow-shard-got-a-503.md) and is fixed. The probe now pays again only if the 503 names the payee's shard |
| `3f15d7c` | Each of the five ways to keep a witness away lost acknowledged payments between shards, and halted a channel | **[Bug 102](bugs/bug-102-long-election-timeout-eats-the-grace.md)**, at the default settings. None has lost one since its fix, also with a long election timeout or a short grace |
| `3f15d7c` | Nine of the new probes failed while they were being written | They had a slip in their code, expected the wrong answer or the wrong sign of a stop, forged a file or a certificate badly, or took a leader's own handover for an election. One of them, `pending_value_stays_within_the_payees_cap`, also once got an error that was not kept. It had paused the followers of a leader that may just have taken over, and now first waits until every leader has paid every other |
| `96ca80c` | The retention on shared servers breached `tickets_are_not_rejected` (P6) once, with seed 70013 | **[Bug 103](bugs/bug-103-ticket-outlives-the-retention.md).** An instant payment was lost when every process was killed, its gateway too. Its resend was rejected, and the client next showed its ticket 95 s later, with a retention of 20 s. The answer was `expired`, so the payment never ended `reverted` as `superseded`. No money moved, and D29 and F6 foresee each step, but P6 and the rule make no such exception. The rule was not changed, so this can recur |
| `96ca80c` | The probe `escrow_outlasts_its_key` got a 503, with a process for each replica | It made a safe payment 24 ms after the payee's shard had elected a leader. A gateway [looks for one ten times a second](../docs/api.md#when-a-shard-is-down), and until then rightly answers 503 with `effect: unknown`. The probe did not wait for that. The probes now give the gateway 2 s to find every leader, and still send each payment once |
| `54bd57e` | `wipe_majority` on shared servers never recovered | **[Bug 77](bugs/bug-77-override-during-start.md).** Later runs passed only because their servers started sooner, until it was fixed |
| `54bd57e` | 11 runs breached `cluster_recovers`, and no other rule | In the same minute, syncs on the machine's disk took up to 4.9 s. The clusters went on committing, but the rule wants no escrow older than 0.5 s. Each recovered when the disk did. The rule was not changed |
| `54bd57e`, `f3be629` | The second checker missed 1 and 3 of its forgeries, though its records had no breach | One forgery hid its delay in an outage, and three changed an answer that those rules do not read. They were corrected, and were then caught in the same records |
| `c0f8459` | `exposure` on 320 processes gave no verdict | Its 630,000 transfers a second could not be sent in time, at a load average over 200 |
| `c0f8459` | The retention on shared servers did not start | The test bed looked for the servers' folders in the wrong place, which is fixed |
| `c0f8459` | `outside/power-cuts` stopped at its first cut, in both layouts | It read logs from the disk that it had just shut down, which is fixed |

## The aims that the drills missed

Two aims are missed at 64 shards. Neither miss breaks a promise. The runs below were without TLS, and missed them as those with TLS had.

**Unrelated payments in `cascade`.** On five shared servers their p99 rose from under 2 ms to 758 ms while 27,000 transfers were unwound. It rose to the same 758 ms with only 90 transfers (`--roots 10`).
The kill takes twelve other leaders along, and the drill sets an election timeout of a second, so those payments waited for their own shards' elections. With a process for each replica no other leader dies, and the p99 was 6.9 ms.
That is more than twice the usual, but it is no stall, and the list leaves aims for latency out.

**The caps in `exposure`.** The aim is met if downgrades name both `allowance` and `total`. On ten shared servers 427,064 named `allowance`, so the destination's cap did bind. What is incoming stays below that cap, here at 3,411,924 of 4,000,000, because each source has a share of its own.
No downgrade named `total`. Yet the leader that was cut off reached 999,785 of 1,000,000, which leaves no room for another payment. A downgraded payment is answered only once it has committed, so that leader died without answering any. No cap was exceeded, and no downgrade was silent.

On `094623a` both aims were missed again in both layouts. The p99 in `cascade` rose to 659 ms on shared servers, and from 1.9 to 29 ms with a process for each replica.
`hot-merchant` also missed its aim for other traffic in two of four runs, on a busy machine. That p99 rose from 2.8 to 17 ms with seed 91050, and from 2.4 to 5.7 ms with 16 shards.

## What else was seen

Twice on `1ffb9bc`, a spend was rejected for lack of funds although its instant funding had been acknowledged before it, and later completed. The spend had not named that funding.
In one case the funding was lost with its leader, the spend was then rejected, and a resend paid the funding 3 ms later. The first acknowledgment had been reverted, so P8 is not counted as broken.
In the other case the funding had also been sent more than once, but the record was not kept, so its loss is not proven. It met the older form of the rule. No later run has breached the stricter one.

A bit was flipped in the memory of one leader, so that a balance grew. Until the next checkpoint stopped it, that leader showed the false balance, and answered `completed` to an overdraft that its followers skipped.
The payee's shard kept the credit, the audit failed, and the channel halted. The promises assume that no replica lies, so no row is counted as broken by this. A flipped bit that was not spent did no lasting harm.

## The first runs

A row speaks only for its own commit, and only for the faults that its check makes. **Wrong answers have been found by other means:**

- Before `46e6970`, [funded payments were rejected](funds-pending.md#one-dead-path-to-a-healthy-shard) on real machines whenever
  the path between two leaders was cut. That broke P8.
- Later reviews found more, which the runs below on `83c5046` and `28c8ead` had missed: [lost commits after a rollback](forgotten-terms.md), a waiting
  payment whose [final funds were taken](funds-pending.md#order-within-a-wallet), and a batch's row that
  [outran its funding](funds-pending.md#a-funding-in-the-same-batch). Each is fixed, and has a test.
- A long run of the simulator then found that [two superseded disks](simulator.md#earlier-long-runs) could make a majority and lose a commit, which broke P12. The defect was older than that run, and `8909e7d` fixed it.

P10 was missed on real machines with [a starved disk](../outside/promises/details.md#p10-no-majority). The checker that made the runs on five real machines is not in this repository, so they are not listed.

| check | what it went through | result |
|---|---|---|
| Outside, on `83c5046` | seed 73 | Nothing breached; `lost_causes_are_true` was not exercised |
| [Power cuts of a real ext4](../outside/README.md#power-cuts) under all replicas, on `6801d04` | `outside/power-cuts --binary target/release/tollgate --seconds 90 --seed 1`: 43 cuts, 921,160 transfers with random keys, 977 reverts | Nothing breached. With syncs turned off, the same check fails |
| `.ci/run`, on `b18dc15` | every test, and the check from outside in both layouts | Nothing breached |
| Simulator, on `e17c94d` | 60,000 fresh seeds | **[Five failed](simulator.md#earlier-long-runs)**, four of them through the product's fault, and two of those broke P12. Each cause has since been fixed. [A later run](simulator.md#later-long-runs) took other seeds |

### Earlier results

These are from before the present elections, catching up, seat moves and waits for funds.

| check | what it went through | exercised |
|---|---|---|
| Outside, one machine, on `3479d61` | seeds 33 and 34 for 180 s, and 35 on 4 shards of 3: 135 faults of 24 kinds, 215 reverts | all 49 rules; with seed 34, all but `escrow_is_bounded`, which needs an odd seed |
| The same on `26b64f9`, seed 34 with `offer_frames_per_s=20` | 144 faults, 292 reverts | the same. **Seed 33 found a wrong status**; see below |
| Outside with `--forge`, on `91294c2` | seeds 33, 35 and 38: 135 faults, 356 reverts. Seeds 33 to 36 before the five newest rules: 160 faults, 514 reverts | every rule, and every forgery caught |
| The five drills, on `91294c2` and `26b64f9` | seed 1; each history through `tollgate check` | |
| Replays on 8 shards of 5, checked | 9 faults in 30 s: at 58,000/s with gathered offers on both commits; on `91294c2` also at 39,000/s, and at 29,000/s over HTTP. 2,900 to 5,500 reverts each | |
| Overload, on `91294c2`, checked | one shard offered 890,000/s, and its leader killed: 1.7 million shed, 403 reverts | |
| A slow machine, on `91294c2`, checked | 10 shards at 20,000/s; SIGHUP to every process, `up` too; one machine of five stopped and continued every few milliseconds. Both its leaders left, and nothing was reverted | |
| Outside, five machines with 1% loss, on `26b64f9` | 240 s; 4 power cuts of one machine, one of them wiped, and 2 of all five; 6 partitions, 2 pauses; 62 reverts | 38 of the 44 rules that it then had. The other six need a full window, or to know what was done |
| Simulator, on `26b64f9` and `3479d61` | seeds 0 to 99,999 | every rare path |
| `.ci/run`, on `3479d61` | every test named above | |
| Forty machines at the peak, on `91294c2` | [seven kinds of failure](earlier-figures.md#failures-at-the-peak), each history checked | |

```sh
outside/run --binary target/release/tollgate --seed 33 --seconds 180
cargo run --release -p tollgate-sim -- 0 --count 100000 --paths
```

The outside check's load is a few hundred transfers a second. Its first runs, on earlier commits, found two breaches, which
[the journal](tenure.md) tells of. One early run was repeated with no fix: the shell that had started it ended, and
a paused replica got SIGHUP, which `cluster_recovers` reported. That happened once more, and replicas now
[outlive it](supervision.md#hangups).

The newest rules and faults fail on `6724aa2`, from before their promises were made: it rejected 108 spends that had been funded,
said `tentative` after resets, served from a shard of old copies, left a cause unnamed, and died of SIGHUP. It had no hints.

Simulator seed 52,866 failed on `91294c2`: a replaced leader said `tentative` after its seat had been given to a successor that died. `26b64f9` [fixed that](tenure.md).

Seed 33 on `26b64f9` failed `hints_name_the_leader`. The hints were right, but a leader that woke from a pause showed itself, for one turn, as the leader of its
successor's term. The rule was at first blamed, and loosened in `0174e20`. A second reader found the bug, and `3479d61` fixed it and made the rule stricter than it had been.

## Earlier remarks on the rows

These stood in [the results](../outside/promises/results.md) until the check of `35f56a4a`. Many say which fixed bugs no check from outside makes.

| ID | commit | result |
|---|---|---|
| B1 | `094623a` | **Broken**. By open [bug 31](bugs/bug-31-cluster-file-believed-and-unbounded.md), money can be created if a removed machine forges log entries. The checks do not make that case. They do make the faults of bugs 182, 264, 266 and 281 and the first cases of 290. Each created money before its fix, and none does now. They do not make those of bugs [287](bugs/bug-287-leader-outlived-its-followers-promise.md), [288](bugs/bug-288-replaced-leader-reconciled-its-followers.md), [299](bugs/bug-299-shard-that-went-on-in-a-lower-term.md), [301](bugs/bug-301-forgotten-term-won-without-a-reconciliation.md) and [302](bugs/bug-302-lost-term-before-the-first.md), which are fixed too. Nor do they make the later cases of [bug 290](bugs/bug-290-money-that-was-passed-on-late.md), [bug 305](bugs/bug-305-two-histories-pay-two-shards.md) or [bug 307](bugs/bug-307-asker-in-a-lower-term.md), which were fixed after that commit. |
| B5 | `094623a` | **Broken**. A commit can be lost if every volume that holds it goes back across a reboot, and no other shard has recorded it. That has no fix. Nor have clones of most of a shard's volumes that commit beside their originals, or a machine that is resumed from a snapshot of its memory. A commit that another shard has recorded was lost on `3f15d7c`, which is [bug 102](bugs/bug-102-long-election-timeout-eats-the-grace.md), and has been kept since its fix. Reading has since found more ways to lose such a commit, which need timing that these checks do not make: bugs [121](bugs/bug-121-witness-omits-queued-credits.md), [125](bugs/bug-125-floor-lowered-without-witnesses.md), [126](bugs/bug-126-credit-ahead-of-its-evidence.md), [127](bugs/bug-127-witness-forgets-what-it-heard.md), [128](bugs/bug-128-replaced-witnesses.md), [149](bugs/bug-149-late-frame-from-a-lost-history.md), [150](bugs/bug-150-floor-lowered-unasked-without-strict.md), [160](bugs/bug-160-dead-leaders-entry-outruns-the-answers.md), [165](bugs/bug-165-witness-had-not-met-its-leader.md) and [166](bugs/bug-166-superseded-twin-as-a-witness.md). Those are fixed, and so is [bug 182](bugs/bug-182-returning-disk-brings-a-credit-back.md). |
| B12 | `094623a` | **Broken**. Open bugs miss the 10 s: [bug 41](bugs/bug-41-start-on-a-slow-disk.md) and [bug 95](bugs/bug-95-failed-leaders-on-slow-disks.md) on slow disks, [bug 42](bugs/bug-42-majority-waits-for-a-copy.md) behind a long copy, [bug 136](bugs/bug-136-one-way-paths-to-a-witness.md) on one-way paths after a reboot, and [bug 184](bugs/bug-184-one-broken-path-held-up-all-shards.md) and [bug 255](bugs/bug-255-logs-that-cannot-be-compared.md) on broken paths after a power cut. By open [bug 277](bugs/bug-277-restored-copy-has-the-longest-log.md), one disk that is put back after a power cut can stop its shard. By open [bug 279](bugs/bug-279-reconciled-but-not-told.md) and [the wait that the fix of bug 301 added](bugs/bug-301-forgotten-term-won-without-a-reconciliation.md#the-wait-that-it-added), a shard that has lost only a minority of its replicas can wait for another that is away. After a reboot, a shard also waits for an operator if one of its replicas or another shard stays away, and that has no fix. It held after kills, restarts and reboots of a whole shard. |
| B13 | `c01793e` | Held. Also with the faults that B1 names as fixed. The open cases there lose a committed debit, and revert none. |
| B14 | `094623a` | Held in part. On 64 shards of 5, all was unwound within a second in both layouts, with no storm of messages. On shared servers unrelated traffic stalled for about 760 ms, but [the failover causes that, and not the cascade](#the-aims-that-the-drills-missed). |
| B15 | `094623a` | Held. On 64 shards of 5, in both layouts. With 320 processes escrow took 0.6 s on 32 cores, but [33 s on four](#every-run-that-failed), which they overload. |
| B16 | `094623a` | Held. On 64 shards of 5, in both layouts. The drill [reached both caps](#the-aims-that-the-drills-missed), though it says that it missed that aim. |
| P6 | `094623a` | **Broken**. (b) is not true under a retention, where a ticket that is shown too late is told `expired`. That is [bug 103](bugs/bug-103-ticket-outlives-the-retention.md), which has no fix. [One run](#every-run-that-failed) of `96ca80c` met it, and breached `tickets_are_not_rejected`. The latest check did not meet it, and saw no breach. |
| P8 | `094623a` | Held. (c) was held to its form without the exception for a shard out of reach. |
| P10 | `094623a` | **Broken**. (b) is broken by open [bug 184](bugs/bug-184-one-broken-path-held-up-all-shards.md): after a power cut, one shard with a broken path holds up all the others. By open [bug 255](bugs/bug-255-logs-that-cannot-be-compared.md), one that cannot reach a second can hold up a third. [Bug 240](bugs/bug-240-rolled-back-shard-holds-up-its-witness.md) broke (b) too, and is fixed, but for a rollback past eight elections, which is open [bug 278](bugs/bug-278-rollback-past-the-lineage.md), or past one that is known only through a third shard, which is open [bug 303](bugs/bug-303-lineage-through-a-third-shard.md). Open [bug 279](bugs/bug-279-reconciled-but-not-told.md) and the wait that the fix of [bug 301](bugs/bug-301-forgotten-term-won-without-a-reconciliation.md) added break (b) as well. (c) is broken by all that breaks B12. The checks saw no such breach, but did not time escrow on slow disks. For (d), see D11. The simulator has also shown open [bug 308](bugs/bug-308-restart-after-two-moves.md), which no check here makes. |
| P11 | `094623a` | **Broken**. (c) is broken by open [bug 45](bugs/bug-45-lineage-grows.md): the record of elections grows while a seat is away. In [one run](#every-run-that-failed) of `06f4610` on a starved host, a leader was replaced during a flood of reads. That did not recur, and [no bug was found behind it](election-during-a-flood.md). The checks saw no breach of (a) or (b). (e) was not checked. |
| P12 | `c01793e` | Held in part. The checks saw no breach, but they missed the bugs that B5 lists, some of which broke (c) until they were fixed. Old copies of all a shard's volumes, which the row excepts, are now made too. No machine was resumed from a snapshot of its memory, which would not be noticed. |
| F5 | `c01793e` | Held, since the fix of [bug 274](bugs/bug-274-held-up-sending-completes.md). On `6306e1d` a payment that was sent once, alone or in a batch, completed after a new term had written it off. |
| F8 | `c01793e` | **Broken**. An operator is needed after some missed moves, which the row admits. One is also needed for a halted channel, which [has no fix](bugs/bug-45-halted-channel.md). So is one after a failure during a first start ([bug 131](bugs/bug-131-first-start-waits-for-all.md)), and after a reboot while a replica or another shard stays away. So is one if [two shards missed each other's moves](bugs/bug-43-shards-lose-each-other.md) and every machine that could lead one to the other is dead, which has no fix. While one such machine runs, they now meet. Open [bug 277](bugs/bug-277-restored-copy-has-the-longest-log.md) needs an operator too. Every cluster here recovered. |
| F9 | `c01793e` | Held in part. The checks saw no breach, but they had missed [bug 239](bugs/bug-239-cursor-from-a-lost-history.md), [bug 257](bugs/bug-257-cursor-after-forgotten-events.md) and [bug 258](bugs/bug-258-lost-cursors-that-pass.md), which are fixed. Two probes now use cursors from a lost history, and held, but none does so thousands of leaders later. |
| F13 | `c01793e` | Held in part. Backups of `22038bf` and `56f1807` were restored too, but they were taken of a quiet cluster. No check here makes the case of [bug 285](bugs/bug-285-backup-pages-of-two-histories.md), which is fixed. A backup of the last release may join two histories, which has no fix: see [bug 164](bugs/bug-164-joined-backup-was-restored.md). |
| F19 | `c01793e` | Held in part. The limits on batches, openings, headers, feeds, streams of HTTP/2, bodies, their budget and idle connections were reached. So were the budget for answers and a leader's budget for reads, each at its documented size. A leader's other budgets were not. Nor were the floods of bugs [170](bugs/bug-170-crowded-gateway-cuts-cluster-file.md) and [194](bugs/bug-194-token-keeps-header-buffers.md), which are fixed. |
| D7 | `c01793e` | Held, since the fix of [bug 211](bugs/bug-211-later-row-overtakes-one-not-sent.md). On `17e4f0f` a payer's later row overtook one that was not sent. |
| D14 | `7cf1face` | Held. The checks had missed [bug 229](bugs/bug-229-cursor-from-a-lost-history.md) and [bug 230](bugs/bug-230-status-cursor-expired.md), which are fixed. |
| D30 | `c01793e` | Held, since the fix of [bug 212](bugs/bug-212-raised-retention-takes-future-keys.md). On `17e4f0f` keys that were dated weeks ahead were paid after the retention had been raised. |
| D39 | `c01793e` | Held. Also with the real commands, replicas and folders of `22038bf` and `56f1807`. Their backups are restored on purpose, since that is the way to upgrade. |
| D40 | `c01793e` | Held, since the fix of [bug 289](bugs/bug-289-held-up-set.md). On `6306e1d` a change that was held up undid a later one. The probe holds up one sending at a time, so it does not make the case of [bug 295](bugs/bug-295-two-held-up-sendings-of-a-change.md), which is fixed. |
| D46 | `c01793e` | Held. `expand` was given no new machine. No check here makes the case of [bug 304](bugs/bug-304-done-before-an-uncommitted-move.md), which is fixed. |
| D48 | `c01793e` | Held. Also with a history of 200,000 transfers. No check here makes the cases of [bug 298](bugs/bug-298-done-with-a-seat-on-the-removed-machine.md), [bug 304](bugs/bug-304-done-before-an-uncommitted-move.md) and [bug 306](bugs/bug-306-moved-but-not-marked.md), which are fixed. |
| D50 | `c01793e` | Held. No check here makes the case of [bug 205](bugs/bug-205-move-deleted-lost-commits.md), which is fixed. |
| D56 | `7cf1face` | Held in part. Six sums were checked, and that every metric of the rules exists. Prometheus ran the rules once by hand on `17e4f0f`. None fired on a healthy cluster, four fired for their conditions, and three more became pending. The other seven were not provoked. |
| D61 | `06f4610` | **Broken**. By open [bug 42](bugs/bug-42-majority-waits-for-a-copy.md), a shard waits once a log-only replica that it needs has logged about a million entries, which the row admits. By open [bug 283](bugs/bug-283-crashing-replica-never-finishes-a-copy.md), a replica that keeps crashing never finishes its copy, and so can bring that about. It held with a replica that had to copy the history, whose log did not fill. |
| D62 | `c01793e` | Held. [Bug 77](bugs/bug-77-override-during-start.md) is fixed: given while two servers were starting, the command reached all 64 replicas of each. |
| D83 | `7cf1face` | Held. The second checker also met it under load. |
| D89 | `7cf1face` | Held in part. For payments. No probe sends a payroll, or times the refusals. |
| D96 | `af15268f` | Held. The simulator found [bug 324](bugs/bug-324-leg-to-a-wallet-opened-meanwhile.md), whose case this load does not make. |
| D103 | `af15268f` | Held. Bug 326 broke it before. |
| D105 | `af15268f` | Held in part. The metrics showed the echo in use. No run on shared servers had wrong clocks, or the clone of [bug 327](bugs/bug-327-carried-echo-of-a-clone.md). No check met [bug 328](bugs/bug-328-overtaken-during-a-roll-call.md). |
| D115 | `68d5c1fd` | Held in part. Wrong and unfunded files were tried only once each, on `029f4f08`. |
| D117 | `68d5c1fd` | Held in part. Reads and the native protocol were tried only by following the guide, on `029f4f08`. |
| D118 | `029f4f08` | Held in part. Once, and without faults. |
| D120 | `029f4f08` | Held in part. Only for grants and a revocation. |
| D121 | `029f4f08` | Held in part. Without load or interruptions. |
