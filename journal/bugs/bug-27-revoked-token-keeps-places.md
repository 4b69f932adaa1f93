# Bug 27: a revoked token kept a gateway's streams and its budget for batches

**How it showed.** A caller opened event streams and sent batches over HTTP/2, and gave their answers no window. 75 s after its token was revoked, the root
token still got 429 for both.

**Cause.** The limit on unread answers timed the connection, so reading `/healthz` now and then kept all of them alive. Nothing looked at a token
again once its answer was made, and a connection counted as authenticated for good.

**Fix.** Each stream is timed by itself, and must read 4 KiB or its whole answer in every 30 s. A slow reader could still take hours, with
HTTP/1.1 too, so the token of a larger answer or an event stream is checked every 10 s, and its connection is closed once it is revoked.
A connection gets the places of authenticated callers only for 10 s after a success.

**Test.** `reading_other_answers_or_single_bytes_does_not_keep_an_unread_answer_alive`, `an_answer_that_is_still_being_read_ends_with_its_token`
and `a_connection_whose_token_no_longer_succeeds_counts_as_new_again`.

**Cost.** One question to a leader for each event stream in every 10 s, and a task for each answer over 4 KiB. One unread answer closes its whole
connection, since the HTTP library cannot reset a stream whose body it has taken.

**Second reading.** The reproduction passes, and each test fails without its fix. It looked for a large answer that is not watched, and for a way to stay
authenticated without a success, and found neither.

**A later reading** found that the connection itself could be kept, which is [bug 123](bug-123-revoked-token-keeps-connections.md).
