# Elections on slow disks

**The problem.** With syncs of a second, a shard whose five replicas were all up never elected a leader. An election
needed the candidate's sync and then the voters', and every timer counted that time. The wait was stretched after each
failure, but only to four timeouts. A leader that did win was soon deposed: its followers' answers waited for their disks,
and in the server a follower's whole thread did.

| option | verdict |
|---|---|
| Stretch the wait without limit | Each failed term costs syncs, and it moves the cliff without removing it. Not built |
| Scale the timers by our own sync time | A quick candidate still abandons its slow voters. Not built |
| Send "still syncing" messages | A stuck disk then holds everybody for ever, so it needs a limit after all. Not built |
| **Run no timer while a vote is being synced, and end a term only when a majority has finished voting in it** | Chosen. It needs no estimate, so it has no cliff |

The `raft` crate forgets a candidate's votes when it asks for pre-votes again, so we now count both ourselves. A candidate asks
while its own vote is being synced, and takes office only once that is on disk. Answers that promise nothing wait for no write.

Seconds until a proposal commits, in the consensus crate's simulated shard of five: the median and the worst of 20 seeds.
"Never" means not within 200 s.

| sync | cold start, before | after | failover under load, before | after | three of five after a power cut, before | after |
|---|---|---|---|---|---|---|
| 0.3 ms | 0.0, 0.0 | 0.0, 0.0 | 0.3, 0.3 | 0.3, 0.3 | 2.3, 2.3 | 2.3, 2.3 |
| 300 ms | 4.0, 5.3 | 1.2, 1.2 | 2.9, 4.8 | 1.4, 1.6 | 6.3, 6.6 | 3.2, 3.2 |
| 700 ms | 20, 54 | 2.9, 3.1 | 10, 25 | 3.1, 3.4 | 21, 29 | 4.4, 4.4 |
| 1 s | never | 4.1, 4.3 | never | 4.2, 4.9 | never | 5.3, 5.3 |
| 2 s | never | 8.1, 8.3 | never | 8.4, 9.9 | never | 8.3, 8.3 |
| 30 s | never | 120, 120 | never | 148, 150 | never | 120, 120 |

On quick disks, the median of 1,000 failovers from a silent leader was 256 ms before and after, and across zones 365 and 364 ms.
With real processes under load, 1 s syncs on a whole shard caused no election, and a payment was answered 5 to 6 s after the leader
was killed. With 3 s syncs their onset caused one election, and the same answer took 12.1 s.

## A leader that commits nothing

A leader that reaches one good follower and one stuck disk hears a majority, so it led for ever and kept that follower loyal. It
cannot step down on a timer, because all the disks may be that slow. So it says in its appends how long it has been stalled, and
each follower compares that with its own disk. The lease stays safe because the leader gives it up first: it counts no answer to
anything that it sent up to its last stalled append. A follower's loyalty is only ever left to run out, and is never cut short.

A follower of the server still syncs on its serving thread, which [saves a fifth of its CPU](threads.md), but not before its first
sync, nor for a minute after a slow one. To ride out the first, a leader waits six timeouts for a follower that has entries to sync.

## What the liveness check found next

The first version passed every scenario that we had thought of, and failed 12 of the first 6,000 seeds. Most were cycles with no end.

| what went round | the rule now |
|---|---|
| A slow leader was deposed with the help of a slower replica, and then elected again | A pre-vote says how quick its disk is, and counts only if that is quick enough |
| Two quick rivals both got the slow voter's pre-vote as its sync ended, in every term | A voter backs one at a time |
| A replica that is heard but hears nothing made the others give way for ever | Each rival is given way to once |
| A replica with a stuck disk, or one that crashed when elected, was always first to stand | The first does not stand, and the second waits for the others |
| A replica that kept crashing helped a candidate to abandon each term too soon | A candidate waits as long as its backers need, and longer after a late vote. [Since replaced](lost-terms.md) |
| Rivals whose waits ended at the same instant split every term, even on quick disks | Of two who grant each other's pre-votes, the worse claim withdraws, [once in each election](bugs/bug-456-hub-never-stands.md) |
| Leadership was handed back every 5 s to a seat that reached only the leader | An heir asks for pre-votes first, and failed returns are tried less often |

**Wrong guesses.** We first called a leader stalled when its own write had waited 1.2 s, which on a disk of one second is normal.
And we took office in the poll and not on the last vote, which cost every new term a second sync before its first payment.

**What remained**, until [lost-terms](lost-terms.md). With syncs of a second, each leader or candidate that is lost costs about 3 s. Two unruly replicas that win
and vanish in turn can therefore still take a shard past 10 s, though it then commits. Of the last 32,000 seeds of the
liveness check, about half of which make a run, one did so: an outsider with a slower disk ended a term just before it was won.

## What this taught

Our checks healed every fault before they asked for progress, so a shard that merely waited for its disks to recover passed them
all. Their slow disk also added a delay to each write, while a real one is busy, and a write that arrives during a sync waits for two.
Liveness has to be demanded while the faults go on. And a timeout on anything that includes a sync is a limit on how slow a disk may be.

## Starting on a slow disk

Every test above begins with a process that is already running, and the simulator opens a folder in no time. A check on five real machines cut the power to all of them,
with six replicas on each disk and the disks capped at 40 operations a second. The first commit came after 16 to 18 s, and 8 to 13 s of that went on opening intact folders.

Tracing a start showed six syncs in a row before a replica listened. Three were needless: the supervisor wrote its cluster file again unchanged, and the archive synced a name that had just been synced.
On one machine, with every sync of a shard of three delayed by 1 s, this is the time from starting the processes to the first commit:

| | all three return | two return |
|---|---|---|
| before | 10.4 s | 11.3 s |
| after (two runs) | 7.4, 7.4 s | 8.4, 8.4 s |

The other three syncs make durable what a killed process may have left in memory, so they stay. We have not repeated the run on real machines, and do not expect it to meet
the 10 s: there the disk is short of operations, and each replica reads about fifteen files of its own. That needs replicas to share their files.
