# Bug 228: `token revoke` succeeded although a shard had not listed its tokens

**How it showed.** It was found in the second reading of [bug 220](bug-220-token-with-two-names.md), and then staged. Two shards had different tokens under one name, as the thief of an `admin` token can arrange.
One shard was down while the command looked the name up, and came back while it revoked. The command exited with 0, and that shard's token still worked.
If only that shard had the name, the command said that no token has it.

**Cause.** The command goes on with the lists that it gets, so that an outage cannot prevent a revocation. It then forgot that one was missing.

**Fix.** It still revokes all that it has found, and then exits with 4 and says to run it again. Only the exit code and the message change.

**Test.** `a_revocation_fails_if_a_shard_returns_only_after_it_was_asked_for_its_tokens`, which failed without the fix.

**Cost.** A revocation that outlasts a shard's outage must be run once more.

**A second reading** found no fault, and saw the test fail without the fix. By reading, every path on which a list is missing ends in an error, whether or not a token of that name was found.
