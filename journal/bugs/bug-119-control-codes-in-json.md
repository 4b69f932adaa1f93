# Bug 119: a token's name could still erase lines of `token list --json`

**How it showed.** In a second reading of bug 85, a name with the 8-bit form of a terminal's control codes reached the output as it was.

**Cause.** JSON requires only the first 32 control characters to be escaped.

**Fix.** The commands escape the others too. A program reads the same name as before.

**Test.** `nor_can_one_in_json`, which was seen to fail without the fix. The fix costs nothing.

**A second reading** looked for other JSON that a command prints, and found that all of it passes this one place. It ran no new case.
