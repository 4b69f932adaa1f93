# Bug 289: a `tollgate set` that was held up could undo a later one

**How it showed.** By reading the client's resends, after [bug 274](bug-274-held-up-sending-completes.md).

**Cause.** The client sends any request again if its leader is silent, and the first sending may still be on its way. Other requests can bear that: a transfer has its key, a move has its generation, and closing and revoking are for good.
A change of settings had nothing of the kind. So `set caps.amount=500` could succeed by its resend, `set caps.amount=0` could succeed after it, and the first sending could then bring back 500 on its shard. Nobody was told.

**Fix.** A leader takes a change only when it is asked for it a second time on the same connection, with no other change in between. It answers the first with `Undecided`, on which the client already asks again.

**Why it is safe.** A client does not answer a refusal of a sending that it has given up. So a first sending that was held up changes nothing.
If the second is held up, any later change makes it a first again: the same leader has forgotten the request, and a leader of a later term has never seen it. A replaced leader commits nothing.
Concurrent commands all end, since one starts over only when another has been taken, or when more than 64 are waiting.

**Test.** `a_change_of_settings_that_was_held_up_does_not_undo_a_later_one`. The simulator's operator and the tests of revocation, which use no client, now send a change twice.

**Cost.** `tollgate set` takes one more round trip and 10 ms. A program that speaks the protocol by itself must repeat the request, as `Undecided` has always demanded. No format or message changes.

**Second reading.** Somebody who did not write the fix found two more ways to the same end, each shown by a test.
An order to copy a seat, or to call that off, is not guarded by its generation: [bug 294](bug-294-held-up-order-about-a-joiner.md). And two held-up sendings on one connection passed for asking twice: [bug 295](bug-295-two-held-up-sendings-of-a-change.md).
Ten operators at once all succeed, in `operators_who_change_settings_at_once_all_succeed`.

The rest was by reading. Sessions are not reused, and a gateway sends no change of settings. A bad value or token is refused before the first `Undecided`, so its exit code stays.
No command changes a token's scopes except to revoke it, and a closed wallet is never opened again. A late handover or a late fault on a dev cluster is one more failure of a kind that a shard must bear.

The changes to existing tests are as strict. The revoked token sends its change twice, so that it is not refused merely for asking once. The simulator's operator no longer takes an earlier request's refusal for that of its move.
The probe lost only its mark as an expected failure.
