# Bug 123: a revoked token kept its connections to a gateway for ever

**How it showed.** It was found by reading. A connection on which a token had once succeeded could stay open by asking for `/healthz`, and keep whatever it had made the gateway hold.
Such connections would also have escaped the limit of [bug 122](bug-122-gateway-memory-without-a-token.md).

**Cause.** A token was checked again only while a large answer or an event stream was being read.

**Fix.** Every 60 s, a connection that has had no success in the last 10 s has its last token checked. It is closed if a leader says that the token is not valid.

**Test.** `a_revoked_token_cannot_keep_its_connection_with_requests_that_need_none`, which was seen to fail without the fix.

**Cost.** One question to a leader each minute for each connection that is open and nearly idle. A revoked token still keeps its connections for up to about 75 s, and for as long as no leader can be asked.

**A second reading** found no way for a revoked token to stay, by reading. A false token could cut another caller's payment on a proxy's connection, which is part of [bug 146](bug-146-crowded-gateway-cuts-honest-requests.md).

**A third reading** looked for a token that no leader can ever judge, for a success without a noted token, and for a connection that counts as streaming after its stream has ended. It found none.
