# Bug 220: `token revoke` missed a token that had another name on another shard

**How it showed.** It was found by reading, and then staged. The thief of an `admin` token made a token with one name on the first shard and another on the last, and a decoy with the first name.
`token list` showed both under the first name. `token revoke` of that name exited with 0, and had revoked only the decoy.

**Cause.** The list went by the first shard's name for a token, and the revocation by the last shard's. The fix of [bug 55](bug-55-token-hides-behind-decoy.md) keeps a name from changing, but only within each shard.

**Fix.** The command revokes every token that has the name on any shard. That includes all that it revoked before. The root token still goes by its own name alone, and a token still cannot revoke itself.

**Test.** `nor_behind_another_name_on_another_shard`, which failed without the fix.

**Cost.** None.

**Second reading.** The test fails without the fix. Names that equal `root`, another token's ID or the operator's own were read, and the ID still reaches each token.
With a shard away, the command had two older faults: [bug 227](bug-227-revocation-stopped-at-a-namesake.md) and [bug 228](bug-228-revocation-without-every-list.md).
