# Bug 227: while a shard was down, `token revoke` could leave the token valid on all the others

**How it showed.** It was found in the second reading of [bug 220](bug-220-token-with-two-names.md), and then staged. A token was revoked, and its successor was given the same name, as in any rotation.
With one shard down, `token revoke` of that name failed as it should, but the successor still worked on the shards that were up. Running it again did not help until the shard was back.

**Cause.** The command took the tokens of that name one after another, in the order of their hashes, and stopped at the first that some shard had not taken. Half of the time that was the old one.

**Fix.** Each shard takes the whole list at its own pace. The requests are the same as before, and only their order across shards has changed.

**Test.** `a_revocation_during_an_outage_reaches_the_other_shards_although_the_name_was_used_before`, which failed without the fix.

**Cost.** None.

**A second reading** found no fault, and saw the test fail without the fix. It looked, by reading, for a refusal of one token that would still keep a later one from the same shard. A full list of tokens refuses no revocation, and an overloaded shard is waited out.
