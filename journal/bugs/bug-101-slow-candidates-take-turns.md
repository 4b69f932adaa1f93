# Bug 101: two slow candidates that cannot hear each other deposed each other in turn

**How it showed.** In seed 930052160 of the simulator, a shard of five went through nine terms in 8 s and committed nothing. Two replicas with syncs of a second could not hear each other, and both reached two replicas with quick disks.
The election timeout was 100 ms. A scenario with the same shape had committed nothing after 30 s.

**Cause.** The quick voters do not wait for a candidate that is still syncing its own vote, so they elect the other in the next term. The first still wins its old term, and appends an entry.
Its log then outranks the voters' logs, so they cannot win themselves, and it stands again before the second has finished. A candidate that has failed must wait six election timeouts, which here is less than one of its syncs.
With a timeout of 250 ms, that wait is 1.5 s, and such scenarios committed within 3.2 s in each of 240 runs. The default is 300 ms.

**Fix.** A candidate already says that it is about to win, and a quick disk ignored that, so that a quick majority need not wait for it. While that notice holds, a quick disk now refuses
the pre-vote of any seat that has had its vote since the last commit. So each slow candidate can end another's term only once. A pre-vote that is withheld bears on no promise but time.

**Tests.** `a_majority_commits_although_two_slow_candidates_cannot_hear_each_other` in `crates/consensus` was the expected failure. `so_it_does_whatever_the_timeout_and_their_syncs_are` draws timeouts from 50 to 300 ms, and passed with 3,000 seeds.
Seed 930052160 passes on `6511a39` with this fix alone.

**Cost.** A quick candidate that has failed once may wait for a slow one's vote to reach its disk. The notices end when that sync has taken 1.25 s.

**A second reading** asked whether a faulty candidate could bar the good ones for long with its notices. They end with its sync or after 1.25 s, and a new term needs pre-votes again. 12,000 liveness seeds showed no such stall.
