# Bug 95: on slow disks, faulty replicas that win elections can use up the 10 s (open)

**How it showed.** Two runs of the liveness tests in `crates/consensus` missed the 10 s, of those with seeds 1,000 to 9,999. Both went on to commit, and neither gave a wrong answer.

- In seed 8116, two of the good majority had syncs of a second. Two elections failed, and then a replica with syncs of 2.5 s won. A disk had been trusted, so that leader needed [one more commit](bug-07-two-histories.md) before it could answer. The wait was 13.3 s.
- In seed 9540, the majority had syncs of 700 ms, and one of it was log-only. The third replica won a term and was cut off, then began another and was cut off again. The wait was 10.2 s.

**Cause.** A replica outside the majority cannot be told from one inside until it has failed, and each term that it wastes costs the majority two or three syncs. [That was known](../lost-terms.md#what-remains) to have no bound of 10 s.
The fix of bug 7 has since added a sync to the first answer after a disk is trusted.

**Why it is open.** Refusing a vote to a slow or recently failed candidate can keep out the only replica that could win, and the extra commit protects against lost data.
The expected failure spends 2.1 s on the grace and 7.6 s on seven syncs in a row: a vote and an entry for each of three leaders, and the extra commit. None of them is idle. Three changes were tried, and none was kept:

| change | result |
|---|---|
| A replica whose sync takes over 1.25 s stands only after 12 election timeouts | No gain. Of 2,539 liveness runs, 29 took over 6 s, against 28 |
| Slow syncs start without their delay | Worse. The expected failure takes 11.3 s, since proposals then miss a sync |
| A leader that is stalled for 1.9 s is blamed by every follower whose syncs take under 1.25 s | Two winners whose disks then hang cost 10.9 s in all, against 13.1 s. But the expected failure is unchanged, and of 5,343 runs 37 took over 6 s, against 42 |

A winner cannot be given up before a good one would have committed, which is two syncs after it stood. So with a grace of 2 s and syncs of a second, two failed winners leave under a second for everything else.
A bound of 10 s would need fewer syncs in a change of leader, or an election during the grace.

**A fourth attempt** sent votes without waiting for their sync. The expected failure then took 7.0 s. It was not kept, because it can lose a commit: a voter that restarts and trusts its disk may help the leader that it has voted out.
A disk could promise a range of terms in advance, and skip that range when it is trusted.

**A fifth attempt** built that, with no new format. A voter answered at once for the eight terms after the one on its disk, a candidate still synced its own vote, and a trusted disk skipped eight terms.
The expected failure took 9.2 s. But a faulty replica that kept restarting was trusted again and again, and each skip ended the good majority's term. Of about 3,600 liveness runs, from seeds 1,000 to 2,999, eight then missed the 10 s, where none had.
The skip cannot be left out, since such a replica may have voted against that very leader. So the attempt made the bug more frequent, and was taken out.

**A sixth attempt** halved the delay before a slow sync, since leaving it out had been worse. The expected failure took 10.09 s. That is a gain of about 0.1 s, where the worst seed missed by 3.3 s. It was taken out.

**A seventh attempt** left out the delay only before a sync that begins with no entry, such as a vote's, so that proposals still share theirs. It was made in the tests' model of a disk. The expected failure then passed, in 9.97 s.
But of 3,620 liveness runs, from seeds 1,000 to 2,999, 48 took over 6 s, against 42. It would have hidden the bug from its test without making it rarer, and was taken out.

**An eighth attempt** ([the patch](../patches/no-courtesy-after-a-failed-winner.patch)) let a replica whose disk is busy stand at once after a winner had failed, where it gives quick disks one election timeout to go first.
The expected failure took 10.16 s, against 10.22. Of 1,809 liveness runs, from seeds 1,000 to 2,999, 16 took over 6 s, against 15. It was taken out.
A voter could also sync its candidate's first entry with its vote, which saves one sync in each term. That was not built, since it loses commits: the voter of a stale candidate that loses would have a log which outranks every sound one.

Of the liveness seeds 1,000 to 12,999, only 12716 showed this bug after the fourth attempt. A leader whose disk hung lasted 3.5 s, a faulty replica won the next term, and the third term was wasted too. That seed has since taken another course.
So have 8116 and 9540, which pass at `9e4e05c` although nothing was fixed for them.

**Test.** `a_slow_majority_answers_within_10_s_although_both_others_win_and_fail` in `crates/consensus`, which is expected to fail. It takes 10.2 s. The random tests make no exception for it.
