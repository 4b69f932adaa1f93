# Bug 498: a doubling's pause lasts while shard 0 has no majority (fixed in part)

**Found by** an independent tester of resharding (a model).

**How it shows.** Two of shard 0's three machines died during the pause. Shards on other machines answered 503 until it was back, against P10. Nothing was lost. The status showed them as led, and said nothing of the pause.

**Cause.** [Shard 0 decides for all](../doubling.md#the-pause), as the coordinator of a two-phase commit. A shard that has reported itself drained cannot tell whether shard 0 has committed the doubling, so it may neither resume nor halve.

**Fix.** A shard's report that it has drained is its vote, and binds it. Nothing else does.

- A leader votes only in answer to a request from shard 0 that finds it drained. So it no longer votes when nobody is listening.
- One that has not voted, and hears no request for 1.5 s, *withdraws* by logging `Resume`.
- One that has voted asks the other shards in turn, and resumes if any has. A shard that never heard of the pause logs it and withdraws, so that it can answer.

**Why it is safe.** Shard 0 doubles only with a vote from every shard. So it is enough that a shard which withdraws has never voted, and never will.

- A leader withdraws only if it has seen its books undrained in this pause, and has not voted itself. Those books had every commit of earlier leaders, and drained books stay so. Hence no earlier leader has voted.
- It sends no report once it has proposed `Resume`. A successor serves only after a commit of its own, so it either has the `Resume` or has replaced it for good.
- A shard that resumes on another's word does so only after some shard has committed a withdrawal, or shard 0 its `Resume`.
- No message or op is new. A leader of version 19 votes unasked, never withdraws and ignores the others' questions, which only makes them wait. As shard 0, it repeats its request every 50 ms.

**What remains.** The shards still wait if shard 0 loses its majority after its last request for a vote, and before anybody has heard its decision. That is one round trip and one commit, where it was the whole pause, which a slow shard can stretch to 1.5 s.
They also wait if every shard that has not voted is itself away, or has elected a leader that found it drained. The status then has the advice `paused`, which names the shards and the remedy.

**On real processes**, shard 1's followers were frozen for 0.1 s as the pause began, under 400 transfers a second, and two of shard 0's three machines were killed. Shard 1 withdrew and paid in all five runs, of which two had shard 0 on `fc1cbfc0`.
In two more runs the machines were killed just after the decision was proposed. Shard 1 then waited, and the doubling ended once they were back. The history checker and the audit passed in all seven.

**Cost.** The pause has one more round trip. An election in shard 0 that takes over 1.5 s now calls the doubling off.

These were weighed, and not built:

| design | why not |
|---|---|
| A shard resumes after a timeout | Shard 0 may have doubled, and the halves would then disagree about what followed |
| Each shard votes once, and a majority of the votes decides | See below |
| Each shard splits by itself, with no common moment | Only this removes the wait. Every channel, echo and reconciliation would then have to work between shards of two sizes |

**Why the rest can only be moved.** All shards double, or none. Take any run that doubles, and drop its messages between one shard and the rest, from the last one backward. The outcome must change at some message, and its sender cannot tell whether that arrived.
If it is then cut off, it may neither resume nor halve. So with a common moment, some shard that has its own majority can always be made to wait for others.

Votes would make a shard wait only if half the shards are away. But shards do not fail one at a time. On five machines all lose their majority together, and on ten the planner makes two groups, so shard 0 takes half the shards with it.
Votes would thus first help on fifteen machines, in a pause of about 0.1 s up to the decision. They would need two more steps in every log, and shard 0 could then be made to wait too. We judged that not worth a second commit protocol.

**A lead that was no bug.** A tester (a model) saw `set families` accepted during a pause. A paused leader answers that with "ask again", so the command waits, and is then judged by the new number of shards. A shard that takes it just before its pause reports itself unfit, if the halves would not divide the families.
`test_a_change_of_families_waits_for_the_end_of_a_pause` shows the first of these.

**Tests.** `test_the_other_shards_go_on_if_shard_0_loses_its_majority_in_a_pause`, which was an expected failure, the stories in `doublings.rs`, and the planted bugs `withdraw-after-voting` and `successor-withdraws`.
`test_even_if_they_have_all_voted_for_the_doubling` is expected to fail. The test of the advice now uses its staging, since the shard no longer waits in the other.
The simulator's oracle forbade any `Resume` before shard 0's. It now forbids one after a `Double`, and still fails a `Double` that finds a shard not paused.
