# Bug 164: a backup that joined two histories still passed, and was restored

**How it showed.** By reading, and then in a test. The last release can write such a backup ([bug 110](bug-110-backup-of-two-histories.md)), and its backups are [the way to upgrade](bug-155-tables-of-the-last-release.md).
`--verify` called it balanced, and a cluster that was restored from it would have paid the lost keys again.

**Cause.** The events were hashed and counted, and never compared with the books.

**Fix.** The last term that begins among the events must be the books' term, and no wallet's balance may change after the last event that the books know of it. If a shard has forgotten no event, each wallet's changes must also add up to its balance.
`backup`, `--verify`, `export` and `restore` check all three. Since it may be the only backup left, `restore --unbalanced` skips the check.

**Tests.** `events_of_another_history_are_found_although_the_hashes_are_right` in `backup`, and `backup::a_backup_of_two_histories_is_restored_only_on_an_operators_word`. Both fail without the fix.

**Cost.** A restore reads each shard's books and events once more.

**What it cannot find.** A backup of the last release can still pass if it had already fetched events that were then lost, which hides the start of the new term. The new events must also fit the books as above.
[No check can find them all](../no-fix.md#backups), and `even_if_they_differ_only_in_their_keys` is expected to fail.

**A second reading** found no sound backup that this refuses, by reading and with backups of the last release that had refunds, reverts, closed wallets and a retention. But the fix had caused [bug 171](bug-171-no-backup-after-a-joined-one.md).
