# Bug 55: a stolen admin token hid behind a decoy

**How it showed.** A token with `admin` renamed itself, and gave its name to a decoy. `token revoke NAME` said "revoked", and the token went on working.

**Cause.** A grant replaced the name along with the scopes. [Bug 28](bug-28-full-token-list.md) had closed this for the root token alone.

**Fix.** A leader keeps the name that a token already has. The command revokes every token of that name.

**Test.** `no_token_can_hide_behind_another_that_takes_its_name`, which failed without the fix.

**Cost.** A token cannot be renamed, which no command did. The thief of an admin token can still make new tokens, so read `token list` after revoking one.

**A second reading** tried a decoy with the same ID, and the root token's name, in vain. It found that a name could hide a token in the list, which was [bug 85](bug-85-name-erases-the-list.md).
