# Bug 54: two errors quoted a token

**How it showed.** `tollgate token revoke TOKEN`, with the leaked token in place of its name, printed the token. So did any command that was given a token's file as `--cluster`.

**Cause.** The first error repeated its argument. The second was the TOML parser's own report, which quotes the line.

**Fix.** The first no longer repeats the word, and the second gives the line's number and the parser's message.

**Test.** `a_token_that_is_given_in_the_wrong_place_appears_in_no_error`, which failed without the fix.

**Cost.** A syntax error in the cluster file is no longer underlined.

**A second reading** found no other error that quotes a token which was given as a token. One that is typed in place of a path or a URL is still repeated, as any such argument is.
