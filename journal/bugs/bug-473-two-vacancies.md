# Bug 473: a replica vacated one seat, and was vacated itself

**Found by** seed 1102517 of the simulator, on `57df3625`.

**How it showed.** With `lost_after_ms`, a replica's time for a silent seat ran out just as it was cut off. Its last reports were still recent, so it vacated that seat, and nobody heard. The other four then vacated *its* seat. When the cut ended, the shard had two vacancies, and beside those one rollback can lose a commit.

**Cause.** One replica decided alone, and a vacancy cannot be taken back.

**Fix.** A replica first gets a synced promise from each of the three other survivors. Nobody promises two seats at once, or one while any is vacant. The argument is in `recovery/promises.rs`.

| option | why it lost, or won |
|---|---|
| Demand fresher reports | It only narrows the race, since the cut can follow the last report at once |
| Ignore the vacancies that a vacant seat tells of | Two survivors can hear the two vacancies in different orders |
| Promises in memory | The case that matters is a power cut |
| Every survivor claims its seat above the lost one's first, so that only the lowest can be vacated | It needs no new message or record, and no rollback can undo it. But a survivor that never stopped would have to claim, which could outrank a twin that has its floor, or else give up its own floor |
| Promises from three of five | Two such groups may share one disk, and that may be the one which is rolled back |
| **Promises from all four survivors** | Chosen. The setting needs all four anyway, and two such groups share three disks |

**When a promise ends.** Never by time, since its vacancy may lie on a disk that is away. It ends when the seat's holder reaches the vacancy or passes it.

**An operator** needs no promise, and none stands in their way. A word that crosses an automatic vacancy gives what it would have given just after that one, which is two vacancies, of which the operator has asked for one.

**Upgrades.** `f6c168bc` can neither read nor keep a promise, so `lost_after_ms` does nothing until version 19 is active. Its own replicas still decide alone.

**The price.** One more round trip and sync.

## The second vacancy

At first a promise also ended once all five held a commit beyond the asker's log. Otherwise it would have stayed for ever if the seat returned with its mark, and so made no claim. That rule was suspected of a hole, and a test has now staged it:

1. A vacates B, and is cut off. B returns with its mark, and the other four commit.
2. A tells only C, which is cut off from then on. A's disk is rolled back, and A rejoins. All five now hold a later commit, so the promises end.
3. After a power cut the four vacate C. Then C returns, with B's vacancy.

The test ends at two vacancies. It does not go on to lose a commit, which takes one more rollback.

**Cause.** A commit shows what a seat has said so far. It cannot show that no disk holds the vacancy, and a holder that has been given is never taken back.

**Fix.** That rule is gone. In its place, whoever holds a promise tells the seat that it is about, and that seat makes a claim. The claim outranks the vacancy on whatever disk that lies.

| the seat | what it does | why that is safe |
|---|---|---|
| has rejoined | Once all five have committed again, and [a leader can do without it](bug-700-needed-replica-doubted-itself.md), it gives up its floor and marks its disk as doubted, as a holder that resigns does. It then claims and rejoins through the leader | That is a restart on a copy of its own disk, which may happen at any time. With its old floor, its claim could outrank a twin that has helped with later commits |
| waits after a reboot | It claims at once, if three of its four peers report and none has its vacancy | A claim is no vote, and it still needs a floor from peers that have heard the claim. A vacancy has an effect only once all four survivors have it, so this one has had none. `tollgate lost` for the fourth peer led to the same state |

Waiting for a second round of commits was the other option. It misses a disk that is put back later, and a message that is held up.

## The promise that was stuck

If the asker died for good after it had got a promise, and the silent seat returned, the shard waited for `tollgate lost`. The second row above ends that: the seat claims, the promises end, and the four can vacate the asker.

**What remains.** If the silent seat returns with its mark, the shard still waits for the command. That seat could claim only as a doubted disk, and no seat is vacated beside one of those without an operator. Letting it claim and keep its mark is unsafe, since a mark lets it take a floor from peers that have not heard the claim.

**Upgrades.** The reminder is the message that already answered the asker, which version 19 ignores if it is about its own seat. A promise about such a replica lasts until it reboots or is upgraded. A replica of version 19 still ends its own promise by the old rule.

**Cost.** After a promise that came to nothing, its seat is away for a few round trips, and there is an election if it led. The holder of a promise sends one small message with each heartbeat.

**Tests.** `crates/consensus/tests/shard/vacancies.rs`, where `even_if_that_seat_has_kept_its_mark` is expected to fail, `random_faults_leave_one_vacancy_at_most_without_an_operator`, the story `a_promise_about_a_machine_that_was_only_cut_off_ends_while_it_runs`, and the planted bug `two-promises-at-once`.
Three older tests let B return without a mark, and demanded that the four wait for A. B now ends that wait, so it returns with its mark in those, and `a_vacancy_that_its_seat_has_outranked_never_counts` has the other case. None of this was staged on real processes.
