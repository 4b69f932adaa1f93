# Bug 29: a restore revived a revoked token

**How it showed.** A token was revoked after a backup. In the cluster that was restored from that backup, it issued money.

**Cause.** Tokens' rights are part of the books, and were restored as they were. A backup cannot know of later revocations.

**Fix.** A restore revokes every token in the backup. `init --restore --keep-tokens` keeps them, with a warning. The choice is recorded in the
cluster file's `restored_from`, so that every machine begins with the same books.

**Test.** `a_restore_revives_no_token_unless_the_operator_keeps_them`.

**Cost.** After a restore each application needs a new token, unless the operator asks to keep them. No format changes.

**A second reading.** It looked for a way to restore two machines with different grants, and for a way back for the old root token. It found neither: the choice is a part of `restored_from`, which a restart cannot change, and the new cluster has a root token of its own.
