# Bug 17: idle connections without a token locked every client out

**How it showed.** A caller opened 2,048 connections to a leader and sent one `Serves` on each. The gateway lost its connection, and no payment or
command got in again, not even with the root token.

**Cause.** The server took any reply but a few as proof of a token. `Serves` needs none and is answered `Done`, so those connections counted as
known, and those with tokens gave way to them.

**Fix.** Where a cluster has tokens, a connection is known only once a replica has found its token valid. The host reports a token with the first of
every run of calls from a session, and not only when it is shown, because a replica may apply the grant later than that.

**Test.** `where_there_are_tokens_no_reply_makes_a_client_known`, `a_token_that_was_shown_before_its_grant_is_reported_with_its_next_call`, and
`callers_with_tokens_are_served_under_every_attack_at_once`.

**Cost.** A few hash lookups for each session in each turn of a replica, which we have not measured.

**Second reading.** The reproduction passes, with the new number of `Serves`, and all three tests fail without the fix. It also replayed 24,000 ClientHellos a second
from 2,000 sockets, to displace honest handshakes. `token revoke` still took 0.1 s, and the leader stayed.
