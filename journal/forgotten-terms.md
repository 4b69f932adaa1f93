# What a rolled-back disk forgets besides entries

A review of [rejoining](rejoining.md) found three wrong answers, each after a rollback that leaves no trace. No random seed had
found them. The simulator's oracle objects to any lost commit, so its seeds never go where the default is allowed to lose one.

## A term was given twice

**Problem.** A and C elect a leader and commit. C is rolled back to before that election, and B and C go on. That loss is documented. But B and C
gave the same term again, so their entries had the positions of A's, and A passed for a sound replica. On real processes it led with
different books, a completed safe payment vanished, and the audit said `balanced`. If two terms were forgotten, A won the next election, and B and C stopped.

The new term must differ from the forgotten ones, so that the logs differ. It should also be higher, so that the right side stops.

| option | verdict |
|---|---|
| Add a large constant after a disk is trusted | The forgotten election may have added it too |
| Add a random number | The terms differ, but the wrong side stops half the time |
| Put a hash of the log in every append | It finds the difference, at a cost for every entry, and does not say which side should stop |
| Jump to the candidate's clock | One slow clock gives a low term. Once a fast clock has been used, every later jump does nothing, and the defect is back |
| Raise the term as soon as the disk is trusted | It needs no new field, but a replica that is trusted late would depose a leader that had just been elected |
| **Each trusted replica takes a bound from its clock and sends it with its pre-votes. If its clock is behind the term, it takes a random step** | Chosen |

These were judged by argument, and only the last was built. The bound is in the lower half of the term, so the count of restores is untouched, and terms
stay exact in JSON. A clock beyond 2097 is ignored, so that it cannot use up that half. A handover never jumps, because its leader recalls it by its term.

### When the clocks are wrong

The first version let the higher term decide. With clocks that are wrong by an hour or more in most runs, the returning replica was elected and the healthy two stopped
in 36 of 50 seeds. (This entry first said 10.) Its test accepted that, although no promise had assumed that clocks are right.

| option | result |
|---|---|
| A pre-vote carries the voter's last commit, and counts only if the candidate holds that | It was enough for those seeds. But when all three started together, the healthy two took the stale log for their floor, and nobody went on |
| **Reports carry it too. A peer whose commits contradict ours gives no floor and no evidence, and a majority of such peers stops us** | Chosen. The returning replica stopped in all of 5,000 seeds |

Often only one side can see the contradiction, so it tells the other. Otherwise the healthy replicas would store the stale one's commit, and wait for it at their next start.
The two defects that remain are in [docs/disks.md](../docs/disks.md#what-the-default-cannot-detect). Both need something that names a history better than a term and an index do, such as a hash of the log.

## A commit that a peer had told of was forgotten

A floor by trust used only recent reports, so a peer that announced a commit and then died no longer counted. Every replica already keeps, on disk, the latest
commit that each seat is known to have. That now counts like the word of another shard, and only the override waives it.

## A twin reported in place of the leader

Reports from all peers make a floor because the leader, by reporting, has met the new process and dropped the old one's acknowledgments. An
empty twin of the leader could report instead, while the leader went on to commit with a forgotten acknowledgment.

| option | result |
|---|---|
| The honest replica claims its own seat whenever a peer is doubted | 17 of the 1,100 everyday seeds ended without a leader. In the one that we looked at, a good disk had come under suspicion |
| **It waits until every report shows the doubted peer's claim** | Chosen. A good disk still claims nothing. It applies without `strict` too, where the twin cut the grace short |

## A claim from a dead process

The new timing made seed 53 of `random_faults_break_no_promise` fail, through a defect that was there before. A wiped replica claimed its seat with the index of a leader's floor, 175,
and was wiped again before anybody had heard. Its successor had its floor from all peers, and claimed only one more than the last known claim, 15. Late messages of
the dead process then reached a third replica, and fenced the living one out. Claims now grow with the log in both cases.
