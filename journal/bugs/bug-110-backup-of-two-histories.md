# Bug 110: a backup joined the books of one history to the events of another

**How it showed.** By reading, and then with real processes. A shard went on from an old copy by the override, while a backup of it waited for its next page.
The backup succeeded, and `--verify` would have passed. It had the balances from before the loss, and the events from after it. A cluster restored from it would have paid the lost keys again, and called others completed that had moved nothing.
If the shard did not get as far as the cut again, the backup waited for ever.

**Cause.** The books are checked against the digest of their cut, but the events were only counted. Since [a page is given five minutes](bug-45-slow-backup-page.md), a backup outlasts the outage in which an operator gives the override.

**Fix.** A backup first fetches the last event of each cut. The books come next, and their digest shows that the shard still had that history. The events must then end with the same event.
If they do not, or if the shard's feed ends before the cut, the backup begins again with a new checkpoint.

**Test.** `a_backup_does_not_join_two_histories`, which fails without the fix.

**Cost.** One more request for each shard. No format changes.

**A second reading** looked for a sound backup that is now refused, with a cut that has no events, and with a retention, which never forgets the last event. It found none, by reading alone.
It did find that a backup which the last release had joined was still restored: [bug 164](bug-164-joined-backup-was-restored.md).
A checkpoint of the same number that is cut again after the loss fails the digest, so that backup ends with an error and has no manifest.
The last event alone was not enough, which is [bug 285](bug-285-backup-pages-of-two-histories.md).
