# Bug 585: a second restore called the first one's completed payment `reverted`

**Found by** an independent tester of the operator's tools (a model). [Bug 344](bug-344-recovery-uses-up-ids.md) had left it.

**How it showed.** A restored cluster served, was lost, and its backup was restored again. Once that recovery had ended, the ticket of a payment that had completed on the first cluster got `reverted`. That used up its key, so a resend paid nothing.

**Cause.** A leader took a ticket for its own cluster's if the term was of its epoch. Both clusters began at the same term, with the same secret.

**Fix.** The first candidate of a restored shard skips a random number of terms, below 2^30. A leader of a restored cluster takes a ticket for its own only if the books list its term, or the term is older than their list of 4,096, or it is less than 1,024 ahead of the leader's own. Any other ticket decides nothing.

| Option not taken | Why |
|---|---|
| Derive the first term or the seal from the cluster's ID | An operator may restore twice with one cluster file |
| Mark the seal with the leader's nonce | It needs a new version, and a backup is restored at its own |
| A random epoch | Terms must stay exact in JSON, and an epoch counts restores |

**Cost.** No format changes. In a restored cluster, a ticket from a term that the shard has lost with its disks gets `invalid_input` instead of `reverted`. Two clusters still overlap by chance, about once in a million, and always if `fc1cbfc0` ran both first elections. Two that have both skipped to the clock's time after losing disks can overlap too, if they did so within 1,024 seconds of each other.

**Test.** `a_second_restore_of_one_backup_leaves_the_first_ones_payments_undecided`.
