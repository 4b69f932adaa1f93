# Bug 43, in part: `up` never learnt the cluster file from its own replicas

**How it showed.** A machine was away while all its peers were replaced. Its replica rejoined, but `up` stayed at the first revision, and so never started a seat that was later given to it (F8).

**The cause.** `up` asked only replicas on other machines, and all that it knew of were gone.

**The fix.** Each second it also asks one of its own machine's replicas.

**The test** is `machines::growth::a_machine_whose_peers_have_all_moved_learns_the_cluster_file_from_its_own_replica`. The cost is one more request a second on each machine.

**A second reading** ran the case again. It found no way for an old copy on the machine to undo anything, since each answer is merged.
