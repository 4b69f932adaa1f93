# Bug 149: a witness credited a frame from a lost history, after it had answered

**How it showed.** It was found in a second reading of [bug 127](bug-127-witness-forgets-what-it-heard.md). Alice's shard committed a debit of 80, and the frame with its receipt was held up on the way to Bob's leader.
Every volume of her shard went back across a reboot. Bob's shard was asked by another path, and truly knew of no later commit, so hers went on. Then the frame arrived. Alice kept her 80, and Bob got 80 too.

**Cause.** An answer bound the witness to nothing. Terms fence only once the next leader has been heard from, and the lost history may have had later terms than that one.

**Fix.** A leader that answers an inquiry raises a fence for that shard, and its frames name it. It takes only frames that name the fence too, since those were sent after the answer.
A leader that hears of a higher fence opens a new link, so nothing that it had sent is missed. A later leader of the witness needs no fence, because the old frames are not addressed to its term.

**Test.** The story `a_witness_that_has_answered_takes_no_late_frame_from_the_lost_history`. Without the fix, 80 are created. With it, the debit is lost as any commit is that nobody else has recorded, and the channel goes on working.

**Cost.** Two bytes in a frame, within protocol 14. After an inquiry, a link may have to be opened twice. A question during a grace raises no fence, since nobody waits for its answer.

**Second reading.** It was read for a witness that begins to lead after it has answered, for a question that reaches the leader through a follower, for two inquiries whose questions interleave, and for both shards raising fences at once. None lets an old frame in or leaves a link shut.

A further reading found one assumption: the witness does not give one term to two leaders. It could if all its volumes went back too, and a late frame would then still have to survive both reboots at a relay. That is [bug 180](bug-180-witness-gave-a-term-again.md).
