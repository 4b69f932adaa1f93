# Bug 403: a replaced leader refused a new token

**Found by** an independent tester (a model).

**How it showed.** A leader was cut off, and its successor granted a token. A payment with it at the old leader got 401, which clients do not retry.

**Cause.** A leader's yes waited for a lease or a read index, but its no did not.

**Fix.** Without its lease, a leader answers `Undecided` for a token that its books do not list.

**Test.** `a_replaced_leader_does_not_call_a_new_token_invalid`.
