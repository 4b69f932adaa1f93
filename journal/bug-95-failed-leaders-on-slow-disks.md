# Bug 95: on slow disks, faulty replicas that win elections can use up the 10 s (open)

**How it showed.** Two runs of the liveness tests in `crates/consensus` missed the 10 s, of those with seeds 1,000 to 9,999. Both went on to commit, and neither gave a wrong answer.

- In seed 8116, two of the good majority had syncs of a second. Two elections failed, and then a replica with syncs of 2.5 s won. A disk had been trusted, so that leader needed [one more commit](bug-07-two-histories.md) before it could answer. The wait was 13.3 s.
- In seed 9540, the majority had syncs of 700 ms, and one of it was log-only. The third replica won a term and was cut off, then began another and was cut off again. The wait was 10.2 s.

**Cause.** A replica outside the majority cannot be told from one inside until it has failed, and each term that it wastes costs the majority two or three syncs. [That was known](lost-terms.md#what-remains) to have no bound of 10 s.
The fix of bug 7 has since added a sync to the first answer after a disk is trusted.

**Why it is open.** Refusing a vote to a slow or recently failed candidate can keep out the only replica that could win, and the extra commit protects against lost data. No fix has been tried.

**Test.** `a_slow_majority_answers_within_10_s_although_both_others_win_and_fail` in `crates/consensus`, which is expected to fail. It takes 10.4 s. The random tests make no exception for it.
