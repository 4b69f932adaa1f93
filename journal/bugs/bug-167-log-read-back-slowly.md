# Bug 167: a leader that read its log back slowly was never replaced

**How it showed.** A second reading of [bug 130](bug-130-log-cannot-be-read-back.md) made each read of a new leader take 0.5 or 2 s. That leader needed dozens of reads to apply its evicted entries, and answered nobody meanwhile.
The other two replicas were a good majority, and did not replace it. Nothing was lost.

**Cause.** That fix deposed a leader only if one read took 2.5 s. Such a leader has committed its first entry and proposes no more, so no other stall showed either.

**Fix.** A leader reports a stall if it has been applying evicted entries for 2.5 s, and at its pace so far will need more than 7.5 s. Its followers then elect another if they can, as with any stall. If they cannot, it keeps its term.

**Tests.** `so_is_one_whose_disk_reads_it_back_slowly` and `and_even_if_its_only_possible_successor_is_far_behind` in `crates/consensus` fail without the fix. `but_one_whose_reads_are_slow_goes_on_if_no_other_can_lead` guards against deposing it in vain.

**Cost.** If every replica that can lead has that much to apply, they replace each other every few seconds until one is done. Each goes on applying as a follower.
That was staged 60 times with all three disks equally slow. No run that had met the 10 s now missed them, and three newly met them. Of the longer waits some fell by a fifth and some rose by as much. With reads of 2 s, one rose from 102 to 156 s.
The pace is counted in entries, so small entries ahead of large ones can put the stall off until 7.5 s. No format changes.

**A second reading** found nothing. The new stall only gives up the lease and invites an election, as the others do, and decides nothing about what is committed or applied.
