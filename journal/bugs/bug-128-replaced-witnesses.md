# Bug 128: replaced replicas answered for their seats as witnesses

**How it showed.** It was found in a second reading of [bug 102](bug-102-long-election-timeout-eats-the-grace.md). A volume that goes back takes its cluster file along, so its shard may ask the former holders of another shard's seats.
Two of those, which had not heard that they were replaced, and a third replica that had, passed for the whole shard. The two new holders were a majority, and could have committed a credit that none of the three knew of.

**Cause.** Answers were counted by seat, whoever gave them.

**Fix.** An answer names the generation of the witness and those that it knows of its peers. Only answers that agree on them count together.

**Test.** `replicas_that_have_been_replaced_do_not_answer_for_their_seats`, which was seen to fail without the fix. It shows that the answers were taken. The loss itself was not staged.

**Cost.** Five more bytes in an answer, within protocol 14. A shard whose replicas cannot hear each other, and disagree on a move, is not heard until they do agree.

**Second reading.** Answers that agreed on the generations could still disagree on the processes, which is [bug 160](bug-160-dead-leaders-entry-outruns-the-answers.md). They could also differ in their claims, which is [bug 166](bug-166-superseded-twin-as-a-witness.md), and its fix has replaced the comparison of generations. Each repeat replaces the earlier answers, so a move in mid-inquiry only delays it.
