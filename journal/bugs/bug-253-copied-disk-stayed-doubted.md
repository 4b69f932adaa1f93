# Bug 253: a copied disk that had caught up stayed doubted

**How it showed.** Seed 1861 found it, with the timing of the fix of [bug 247](bug-247-founders-were-not-reconciled.md). One replica's folder was put back from a copy on a server that kept its mark.
The replica caught up while its shard was waiting to be reconciled. Then a second disk was lost, and the first server rebooted. The shard took two of three disks for bad, and waited for the override. Nothing was lost.

**Cause.** The fix of [bug 182](bug-182-returning-disk-brings-a-credit-back.md) keeps a doubt on the disk of an unreconciled replica that has a mark, so that a restart does not let the mark speak for it. That doubt counts as a bad disk.

**Fix.** A server takes a replica off its mark when it opens it with evidence against its files. Such a replica then needs no lasting doubt, and gets its mark back as any other does.

**Why it is safe.** A mark never helped a doubted disk. The mark's file is rewritten with the next sync, before that is acted on, and the doubt can end only in a later write than the replica's claim.

**Test.** The story `a_copied_disk_that_has_caught_up_is_sound_although_its_shard_is_not_reconciled` gets no answer without the fix.

**Cost.** None. The lasting doubt is now kept only if a mark or an operator has vouched for a disk that is known to be bad, which is a second fault.

**Second reading.** Nothing was found. The fix only takes marks away, and a mark that survives a crash before the next frame still leads to the lasting doubt.
In 117 random stories the payer had spent the money again when the payee's disks returned, among copied and emptied folders, crashes and restarts. None served the credit. With the comparison of logs taken out, 24 of 24 did.
