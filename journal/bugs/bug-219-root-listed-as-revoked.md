# Bug 219: `token list` showed the root token as revoked while a shard still took it

**How it showed.** It was found by reading, and then staged. The root token was revoked on one shard of two, as happens if the other is down during `token revoke root`.
`token list` then called it revoked, and it went on issuing money on the other shard. The failed command does say that it must be run again, but whoever checked the list saw no need.
A thief who held the root token could stage the same.

**Cause.** The list gives all the scopes that any shard allows, and took a token that a shard does not list to have none there. The root token is the exception: it has every scope until it is listed.

**Fix.** If any shard does not list the root token, the list gives it every scope. Only what is shown changes, and it can only show more rights than before.

**Test.** `the_root_token_is_listed_as_revoked_only_once_every_shard_has_revoked_it`, which failed without the fix.

**Cost.** None.

**Second reading.** The test fails without the fix. With real processes, the list failed while a shard was down or could not commit, and showed a token as valid until the last shard had revoked it.
It was also read for a root token with fewer scopes on one shard, for one that was renamed, and for a list that has been trimmed. Nothing was found.
