# Bug 85: a token's name could erase lines of `token list`

**How it showed.** The thief of an admin token can make further tokens, and [the list](bug-55-token-hides-behind-decoy.md) is how an operator finds them. A name with a terminal's control codes erased its own line and others.

**The cause.** The command printed names as they were.

**The fix.** It prints a replacement character for each control character. Such a token is revoked by its ID.

**The test** is `no_name_can_erase_a_line_of_the_list`, which failed without the fix. The fix costs nothing.

**A second reading.** It read which characters are replaced. Those include the 8-bit control codes, but not the marks that reverse the direction of text, which cannot erase a line. It ran no new case.
A later run with real processes found that `--json` let the 8-bit codes through, which is [bug 119](bug-119-control-codes-in-json.md).
