# Bug 332: a tied token kept new checkpoints from the status of everybody

**How it showed.** By reading. A gateway makes a survey with one caller's token, and shows it to all others for 400 ms. A token that is tied to wallets may not read a checkpoint's cuts, because they list lots.
So while such a token polled `/v1/status` or `/metrics` quickly, the operator kept seeing the old checkpoint, or none. An unbalanced one would have gone unnoticed.

**Cause.** Sharing a survey assumed that all tokens with the `read` scope may read the same.

**Fix.** A survey remembers a checkpoint that its token was refused, and the next caller that may read it adds it up. The gateway shares nothing else that it reads with a caller's token.
`test_a_tied_token_that_polls_the_status_keeps_no_checkpoint_from_others` failed before the fix. No release had tied tokens.
