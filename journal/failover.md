# The tail of a failover

**The problem.** Three of 26 failovers on real machines stalled their shard for over 500 ms, and one for a second. Two of them
came when a zone was cut off, which leaves a bare majority. The timeout stays at 300 ms: [the tenure](tenure.md) rests on it.

## The election

In the simulated shard, 1,000 failovers each, from the failure to the successor's first commit. Each cell is the median, the p99
and the worst in ms, then how many took over 500. A message takes 1 to 3 ms, or 1 to 13 with jitter. A lost one is lost for good,
as it is while a connection is being made.

| | before | asking again | and closer turns | **and no trial during a count** |
|---|---|---|---|---|
| leader silent | 324, 333, 728; 1 | 324, 333, 375; 0 | 320, 328, 372; 0 | 323, 331, 336; 0 |
| with jitter | 369, 705, 917; 11 | 369, 751, 987; 10 | 365, 718, 943; 10 | 367, 399, 908; 1 |
| two of five gone | 328, 367, 374; 0 | 328, 367, 372; 0 | 324, 346, 354; 0 | 327, 349, 357; 0 |
| two gone, 1% lost | 330, 735, 1,510; 44 | 330, 388, 428; 0 | 325, 383, 403; 0 | 328, 386, 406; 0 |
| two gone, 5% lost | 359, 1,545, 5,259; 211 | 339, 441, 483; 0 | 332, 440, 510; 1 | 335, 443, 513; 1 |
| two gone, 1% lost, 30 ms round trip | 458, 858, 973; 117 | 457, 559, 612; 83 | 452, 544, 608; 39 | 455, 547, 611; 42 |

- **Asking again.** With a bare majority one lost canvass or vote cost a whole timeout, and the next cost two. A candidate now
  repeats its canvass every 15 ms, six times. Of two who split a ballot, the better claim tries again after about 50 ms.
- **Closer turns.** Seats stand 15 ms apart, not 30. In the last column the first also waits 3 ms more.
- **No trial during a count.** We took the tail under jitter for split votes, and were wrong. A follower with a longer log refused
  the winner, stood at once, and was backed by voters who had not yet heard the result. It deposed the winner, and then lost, for
  the voters had become loyal. A voter now backs no trial for 45 ms. That only withholds votes, so the tenure is as it was.

A term's first op now also leaves with its first append, which saves a round trip.

## Real processes

Eight shards on one machine with a 2 ms round trip, each failing 20 times under 500 transfers a second, all at about the same
moment. This was before the last column above, and the changes below. There was no needless election.

| leader | stall: median, p99, worst | then, until its backlog was answered: within the shard, across shards |
|---|---|---|
| killed | 41, 65, 70 ms | at most 8 and 42 ms |
| paused | 330, 345, 353 ms | at most 8 and 77 ms |
| cut from its followers | 402, 434, 469 ms | at most 8 and 321 ms |

A leader that is cut off can still be reached, and that made it the slowest case. It passed on other shards' reports, and
the client took each `completed` for a sign of its majority, and waited another 100 ms. It also answered the knock of another
shard's new leader, which then looked no further. The client now goes only by new commits, and a leader past its tenure lets a
first knock pass. The same 160 then stalled for 329, 344 and 436 ms, and the backlog across shards took at most 83.

## What remains

Across zones a failover takes 420 to 500 ms, of which 120 are round trips, so loss takes it over the limit. About one in a thousand
still needs a second timeout under heavy jitter. A new leader dials every other shard at once, and what those handshakes cost
on forty machines was not measured.

## At the peak

`compare/failures.py` ran the `wallet` mix at 50,000 a second on 64 shards of five. There were five servers with TLS, an imitated round trip of 2 ms and a million wallets, on 32 cores that ran nothing else.
Each run was scored for 4 to 8 s, with the fault after 2 s. A cell has three runs. `d3b4137` stalled for 390 to 470 ms, and was not run again.

| fault | longest stall, ms | the other shards on time, in their worst tier | seconds under 99% on time |
|---|---|---|---|
| none | 28, 47, 15 | 99.1, 98.9, 99.9% | 1, 1, 0 |
| killed | 308, 292, 290 | **94.5, 97.7, 95.2%** | 1, 1, 2 |
| paused | 338, 337, 333 | 99.3, 99.5, 99.9% | 1, 2, 1 |
| killed, with a timeout of 150 ms | 159, 163, 160 | 99.0, 99.1, **94.0%** | 1, 1, 2 |
| paused, with that timeout | 182, 184, 183 | 99.0, 99.2, 99.7% | 2, 2, 1 |
| syncs 50 ms slower | 90, 82, 88 | 99.4, 99.5, 99.8% | 2, 1, 1 |
| stopped for 10 ms of every 20 | 32, 50, 35 | 99.0, 99.4, **95.0%** | **6, 4, 7** |

No rule of the election changed. With the simulator's exact clock a failover already took 323 to 336 ms, and the real one now equals that, so the earlier excess was the servers' own queues at this load.
The rest is the timeout. 200 ms takes a timeout of 150, which stays a setting, because turns of over 100 ms are common on a busy machine. A loss of power was not staged apart from the pause.

A kill costs the other shards more than a pause does. In the 400 ms after one, about 1,250 dials were made, against a dozen after a pause. The dead process is also torn down on the same host. Neither was shown to be the cause.

**A slow disk** used to keep its leaders for good. Strain is the spread of a leader's rounds, and a disk that is always 50 ms slow adds none. In one run at 5,000 a second, the p99 stayed at 100 ms until the end.
A leader now compares its sync with its followers' answers, and leaves within a second. The first version went by their smoothed times alone, which lag when all disks slow down together, and a story caught the needless handover.

**A starved server** could lose only about five of its thirteen leaders, since no refuge may take more than one beyond its share. If most leaders of a machine are under gross strain, all now leave at once, in turn to each other machine.
That is still a miss. Strain is the middle of three seconds, so they leave after about 3 s at the soonest, and the late seconds above are no fewer than the 5 s of before.

**The cascade** of 3,000 debits and 24,000 dependents unwound in 917, 896 and 929 ms beside that load. Unrelated traffic was 90, 83 and 90% on time meanwhile, which is a miss.
But that drill kills the leader's whole server under an election timeout of a second, so both figures include the elections of twelve other shards. The script now passes `--no-kill`.

With that flag it unwound in 146, 162 and 114 ms. Those runs were on a crowded host, whose cores waited for 41 to 84 s in each, so they say little about punctuality.
Unrelated traffic was 68, 37 and 98% on time before the cascade, and 27, 53 and 61% during it. The 99% is not shown. A kill stalled its shards for 308 to 318 ms there.

## Why a kill cost the other shards more

The shares above already leave out every payment from or to a stalled shard. We recorded each request of such runs, and sorted the others by the tenth of a second in which they were sent.
They were not late throughout the outage. Most of the late ones came in one gap of 30 to 50 ms, just after the kill.

| guess | test | result |
|---|---|---|
| The outage itself, or the election | Pause the server, and kill it a second later | The gap came with the kill, long after the election |
| The host tears the dead process down | Kill an unrelated process of the same size | No gap at that moment, in two runs |
| **The table of descriptors grows** | Read `FDSize` before and after | Servers sat just under 256, and their probes of the dead one's ports took them over it |

Linux doubles that table with an RCU grace period, during which every thread that opens a descriptor sleeps. A new client or a new file of the archive could do the same with no fault.
Servers and gateways now grow the table at their start (`wire/src/descriptors.rs`), for 128 KiB and 256 KiB of the kernel's memory. Programs that use the Rust client do not.

These runs of 4 s took turns, with one build. The first row also lacks the [surges of strain](slow-machines.md#a-sudden-strain), which moved no leader in the second.

| | stall, ms | the other shards' worst tier, % on time | turns over 25 ms | CPU seconds that the host took |
|---|---|---|---|---|
| the table grows when full | 304, 291, 313 | 90.9, 98.3, 96.4 | 2, 0, 5 | 0.5, 0.2, 0.2 |
| it is grown at the start | 298, 283, 293 | **98.5**, 99.4, **95.4** | 0, 0, 0 | 0.1, 0.1, 5.8 |

The long turns are gone, but **the 99% held in only one run of three**. We did not trace what remains. One earlier run in which no table grew had a gap of 25 to 40 ms at about the time of the elections, so the start of three or four terms on each server is the next suspect.
Two runs in which only an unrelated process was killed had 98.4 and 99.8%. The stall is the lease, so 200 ms still takes a shorter timeout.

## The cascade on a quiet host

Nothing was changed for it, since reverts already go in small steps. In four runs at 50,000 a second with `--no-kill`, it unwound in 86, 226, 141 and 95 ms.
Unrelated traffic was 99.8, 99.6, 99.4 and 99.7% on time in the whole seconds that the unwinding touched. That traffic is funded payments without TLS, and its tiers are counted together.
The first run was also sorted by 50 ms. Under 1% of instant payments were late in each slice with reverts, and 2 to 3% in the two slices before, in which the drill reads 6,000 balances and every status.

## What remained after a kill was not the kill

We had suspected the start of the new terms. Two more recorded runs at `b86fd7a2` had 99.5% and 99.6% on time, and no gap at the elections.
Most of the late payments, 74 of 135 and 230 of about 300, were led by one surviving server, and as many were late before the kill as after it. That server had a loop [on the disk's core](waiting-for-a-core.md).

These runs came after that was mended, on 32 idle cores at 50,000 a second. Each was scored for 4 s with the fault after 2, and the host took under 0.2 s of CPU time.

| fault | longest stall, ms | the other shards' worst tier, % on time | seconds under 99% |
|---|---|---|---|
| killed | 288, 277, 285 | 99.9, 99.8, 99.6 | 1, 1, 1 |
| paused | 339, 331, 333 | 100, 100, 99.5 | 1, 1, 2 |
| syncs 50 ms slower | 100, 94, 89 | 99.9, 100, 99.8 | 1, 1, 1 |

The full cascade unwound in 82, 77 and 121 ms, and unrelated traffic was 100.0% on time meanwhile. A loss of power was again not staged apart from the pause.
