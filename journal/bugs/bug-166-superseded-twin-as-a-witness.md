# Bug 166: a superseded twin made a majority for a witness's deposed leader

**How it showed.** It was found in a second reading of [bug 128](bug-128-replaced-witnesses.md). A twin had claimed a seat of Bob's shard, and the first holder, which was cut off from its peers, did not know it.
The twin and the third replica then elected a new leader, and credited 80 from Alice. Every volume of her shard went back across a reboot. It reached only the deposed leader and the first holder, which passed for a leader and its majority, and it went on without the debit.

**Cause.** Answers had to agree on the generations of the seats. But a seat also changes hands by a claim, within one generation.

**Fix.** An answer names the holders, with their claims. A replica is neither the leader nor one of its majority if another answer names a later holder of its seat.
A new holder takes part only once a majority without its seat has it on disk, so every majority includes a replica that knows.
This replaces the comparison of generations. When all replicas answer, [bug 165](bug-165-witness-had-not-met-its-leader.md) covers that, since a replica that knows of a move has forgotten the former holder's process.

**Test.** The story `a_superseded_twin_makes_no_majority_for_a_deposed_leader`. Without the fix, a replica rejoins without a commit.

**Cost.** About 40 bytes in an answer, within protocol 14.

**Second reading.** It was read for two seats of five that change hands at once, and for a claim that only a dead process has told of. No deposed leader gets a majority.
In a story where the third replica was down, a leader and the twin were still heard, although the asker knew only of the first holder.
