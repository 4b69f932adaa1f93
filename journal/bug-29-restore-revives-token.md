# Bug 29: a restore revived a revoked token

**How it showed.** A token was revoked after a backup. In the cluster that was restored from that backup, it issued money.

**Cause.** Tokens' rights are part of the books, and were restored as they were. A backup cannot know of later revocations.

**Fix.** A restore revokes every token in the backup. `init --restore --keep-tokens` keeps them, with a warning. The choice is recorded in the
cluster file's `restored_from`, so that every machine begins with the same books.

**Test.** `a_restore_revives_no_token_unless_the_operator_keeps_them`.

**Cost.** After a restore each application needs a new token, unless the operator asks to keep them. No format changes.
