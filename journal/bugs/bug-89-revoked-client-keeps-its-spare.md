# Bug 89: a client whose token was revoked kept its spare connection

**How it showed.** It was found by reading, and shown by a test of the network. No request was served with the revoked token.

**Cause.** A revocation made a client unknown again, but left its spare open. A spare counts as authenticated, so the client could still have its bytes read in large pieces
and without paying for them, which nobody without a token may.

**Fix.** A client that loses its last token loses its spare.

**Test.** `a_client_loses_its_spare_with_its_last_token`, which was seen to fail without the fix.

**Cost.** None.

**A second reading.** It read the change for a client that keeps another token, and for one that loses its last, and found no fault. It ran no new case.

A later run with real processes opened a spare, and revoked its token while the server was paused. The spare was closed when the server woke, and a new one was refused.
