# Syncs and terms that slow disks wasted

**The problem.** After [slow-elections](slow-elections.md), a majority with syncs of a second still missed its 10 s now and then. A miss is
too rare to learn from, and any change deals every seed a new schedule, so a failing seed soon passes for no reason. We therefore read
the traces of the slowest runs of the consensus crate's liveness check, failed or not, and judged each change by the whole tail.

| what the traces showed | the rule now |
|---|---|
| A write missed a sync by a few milliseconds, and waited for two. It happened to the first proposal of nearly every term | A slow disk's sync starts a twelfth of a sync late (`sync_delay.rs`) |
| A term was ended just before it was won, because the candidate had guessed wrongly how long its voters needed, or they had given up on it | Voters say that they are syncing, and the candidate says that it is about to win. The guesses are gone |
| A lost vote was asked for again only when the others were ready to move on | The candidate asks again with each such notice |
| A follower granted a pre-vote, took one more entry from the stalled leader, and refused the vote | It ignores that leader for a moment after the pre-vote |
| A failed candidate won again while the others were still syncing their copies of its log | Its wait grows with the voter's sync time |

The notices are no votes, and a delayed write is only a slower disk, so neither bears on safety or on the leader lease. We had rejected
such notices because a stuck disk could hold everybody. Now a replica stops sending them once its sync has taken 1.25 s, and a quick
disk ignores them, so a quick majority never waits for a slow candidate.

The longest time without a commit, in the runs whose majority may have syncs of a second:

| | seeds | runs | median | p99 | over 7 s | over 8 s | over 9 s | over 10 s | longest |
|---|---|---|---|---|---|---|---|---|---|
| before | 20,000 to 119,999 | 12,823 | 4.0 s | 7.0 s | 153 | 27 | 6 | 2 | 10.3 s |
| after | 700,000 to 999,999 | 38,642 | 3.2 s | 5.7 s | 49 | 4 | 2 | 0 | 9.7 s |

Seed 524 took 11.3 s before. No rule was chosen by looking at the seeds of the second row. On quick disks, the medians and worst
times of the crate's five kinds of failover, 1,000 of each, are the same to the millisecond.

## A stalled leader that could not be replaced

The scenario for the fourth rule found something worse. A leader with a stuck disk took a proposal every 10 ms, and messages took 15 ms.
Every request for a pre-vote was then an entry behind when it arrived, and was refused. The liveness check never proposes that steadily.
So a stalled leader now sends new entries once in each election timeout, and all logs stand still in between. Pausing the followers
instead would need their pauses to coincide. The price is up to a timeout more for each commit of a stalled leader that nobody can replace.

**A wrong first version** also slowed followers that were catching up, because the end of a probe makes one look as if it were in step.
Seed 107 of the random faults caught it. The pause now goes by what a follower has been sent.

## A leader that was deposed just before it answered

In seed 20,015,084 the leader's syncs took 1.06 s, and those of two followers 0.6 s. A third follower had a quick disk and kept crashing. We first blamed that one, because it stood
at every chance. But it could win only with the other two, and they backed it twice, about 200 and 130 ms before the leader's entry reached its disk. Each time the shard lost a slow election, and then its new leader.

A follower blames a leader whose stall is three times its own sync. The leader told of its entry's whole wait, which on a busy disk is two syncs, so followers that were
only one and a half times as quick deposed it. When it is only its own disk that holds it up, it now tells of one sync at most. A stuck disk's sync keeps growing, so that leader is replaced as before,
and so is one that commits nothing for 2.5 s.

With that change alone the seed passes. In 5,471 runs of the consensus crate's liveness check, from seeds 3,000,000 to 3,011,999, the longest time without a commit hardly moved:
the median is 1.47 s and the worst 8.7 s both before and after, and the p99 went from 4.77 to 4.85 s.

## What remains

Nothing bounds the time by 10 s. A replica outside the majority cannot be told from one inside until it has failed, so each of two can
win a term and waste it. The slowest run, seed 977403, spent 3.2 s under a leader with a stuck disk, and 3.9 s on a successor that lost its links.

## What this taught

A limit that is missed once in thousands of runs is a tail, and the runs that come near it have the same causes as those that cross it.
And a scenario written by hand can load a shard in a way that a random workload never does.
