# Bug 28: after 10,000 tokens, root could not be revoked and no token could be made

**How it showed.** Whoever held the root token filled the list with revoked tokens in a few seconds. `token revoke root` and `token create`
then failed for good.

**Cause.** Revoked tokens kept their places, and the root token needs a new place in order to be revoked.

**Fix.** The limit now counts valid tokens, and never refuses a revocation. When the list is full, the leader first proposes `TrimGrants`, which
forgets revoked tokens. An unknown token is refused like a revoked one. The root token is the exception, so it is never forgotten.
Its holder could also rename it and give its name to a decoy, so that `token revoke root` revoked only the decoy. The command now goes by the hash.

**Tests.** `a_full_list_of_tokens_neither_shields_the_root_token_nor_stays_full`, and `the_root_token_cannot_hide_behind_another_that_takes_its_name`.

**Cost.** The log has a new op, which an older build cannot read. A forgotten token is no longer shown by `token list`, and an admin who knows its hash
could give it rights again.

**A second reading.** It found that any admin token could hide behind a decoy as root had ([bug 55](bug-55-token-hides-behind-decoy.md)). Trimming never drops root or a valid token. Granting a forgotten token again takes a valid admin, who could as well make a new one, so that stays.
