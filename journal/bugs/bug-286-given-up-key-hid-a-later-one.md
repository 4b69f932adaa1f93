# Bug 286: an event that a copy had given up hid a later decision of the same key

**How it showed.** By reading, and then in a unit test. It needs a shard that has lost commits, a retention, and an archive whose disk is slow. A copy gave up the replica's events, of which the newest were not yet written.
The shard had decided one of their keys again, and that event was waiting for the disk too. The archive then did not find the key. By reading, a replica that had meanwhile caught up by the log and been elected would have paid a resend again. That has not been staged.

**Cause.** The batches that wait for the disk were searched from the oldest, and the search ended at the first event with the key, also if that one had been given up.

**Fix.** They are searched from the newest. The index on disk already prefers the latest write.

**Why it is safe.** Within one history no two events share a mark and an ID, so the order changes no other answer.

**Test.** `a_key_that_was_given_up_in_an_unwritten_batch_does_not_hide_its_later_decision` in `storage`, which fails without the fix.

**Cost.** None.

**Second reading.** The order of the batches holds, and a write that has both decisions keeps the later. Since the fix of bug 291 one batch can have both, which was [bug 300](bug-300-given-up-key-in-the-same-batch.md).
The comparison with a plain map that is described there fails without either fix, and finds nothing with both.
