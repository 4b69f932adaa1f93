# Bug 423: an incremental backup added to a damaged base

**Found by** a model that read the documents for broken promises.

**How it showed.** With one flipped bit in the events of a chain's first backup, each later backup reported success, and none could be restored.

**Cause.** To save time, a backup only checked that the earlier files of events were there.

**Fix.** It first checks the hash of each one that its base needs.

**Cost.** Each incremental backup reads those files once. It still fetches only the new events.

**Test.** `no_backup_is_added_to_a_chain_with_damaged_events`, on real processes.
