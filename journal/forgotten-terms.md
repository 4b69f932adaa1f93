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

### Telling histories apart without a clock

Two defects were left, and both were reproduced by stopping the clocks (`tests/shard/forks.rs` in `consensus`). If the term came again, the stale replica applied the new entries on top of its own.
If its snapshot was beyond the others' last commit, it could not check that commit, and was elected. 52 of 100 random forks ended wrongly.

| option | verdict |
|---|---|
| Random low bits in the term | Too few bits are free, since terms must stay exact in JSON |
| A running hash of the log | It costs a pass over every entry, and cannot check a commit from before a snapshot |
| Refuse a vote whenever the voter's commit is before the candidate's snapshot | A majority with one replica that is far behind could then elect nobody |
| **A random nonce of the leader in every position** | Chosen. It is the process's incarnation, so it needs no new randomness. It is part of every comparison, and of a snapshot's position |
| **A lineage: the first position of each leader, kept with the vote and passed on by leaders** | Chosen too, as the nonce says nothing about what a snapshot covers. It is cut back to what every seat has reached, so it usually has one element |
| Put the lineage in snapshots | It would close the last gap in [the argument](recovery-argument.md#two-histories). Not done: it changes how snapshots are lent and stored |

Only the two that were chosen were built. A follower also used to stop at the first append that contradicted it, so one late heartbeat of the stale leader could stop a healthy replica.
It now ignores the append and asks its peers, and only a majority stops it.

The cost, in encoded bytes on a shard of five, with entries of 8 bytes. An entry is a batch of payments, so a payment pays a share of this.

| what | before | after |
|---|---|---|
| An append with one entry | 64 | 94 |
| An entry on disk, or each further one in an append | 13 | 22 |
| A heartbeat | 52 | 72 |
| The append that passes on every seat's progress, five times a second | 92 | 175 |
| An acknowledgment | 44 | 44 |

**Why the jump to the clock stays.** We had hoped to delete it. Consensus no longer needs it to keep histories apart, but links, the books' fences and clients all take the highest term for the newest.
Without the jump, every rollback past two elections would leave the shard ignored by whoever had heard the second. Nothing but a clock can put the new term above the forgotten one:
the replicas choose it in the same state as they chose that one, so any other rule gives the higher term at most half the time.

Wrong guesses. To keep old tests' counts, an entry's weight was first left at its old size, and the simulator's bound on memory objected. And the first version of the copy below compared a peer's word with the log as it was at the start,
and so took a good disk for old after it had installed a snapshot. Seed 119 of `random_faults_break_no_promise_when_replicas_skip_ahead` found that.

## A commit that a peer had told of was forgotten

A floor by trust used only recent reports, so a peer that announced a commit and then died no longer counted. Every replica already keeps, on disk, the latest
commit that each seat is known to have. That now counts like the word of another shard, and only the override waives it.

### If the peer did not know that it was a commit

Then it announces only a longer log, and that was copied only after the grace. A holder that was heard for 1.9 s of the 2 s still lost the commit. A replica that is about to be trusted now
copies during the grace, and evidence against its disk is still held against the log that it started with. It waits one heartbeat first, and copies nothing while it hears a leader, so an ordinary start is as before.

Waiting for the log instead cannot work. Take two runs in which A reports a longer log and dies before it answers a request. In one, A's entry was also on E, which is away, and on C, which was rolled back. In the other it was on A alone,
and every disk is good. B, C and D have the same disks and get the same messages in both. They must commit in the second, so they do in the first. Only `strict` gives up the second for the first.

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
