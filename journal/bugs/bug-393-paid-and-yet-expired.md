# Bug 393: a payment was paid, and its request got a 410

**Found by** an independent tester of the core (a model).

**How it showed.** A payment's key was nearly as old as the retention. The money moved, but the answer was `expired`.

**Cause.** The horizon waited for an accepted transfer only until its debit committed. A gateway that then had to ask again, as when the payee's shard was slow, found the ID forgotten.

**Fix.** The horizon does not pass a key for a minute after it was accepted, or for seven eighths of a shorter retention. A new leader knows nothing of those keys, but makes its first step only after a minute. With a dev cluster's retention of under 32 minutes that step comes sooner, so there a failover can still cut the grace short.

**Cost.** While the horizon waits, an unused key that has just become too old gets a 503 and not yet a 410.

**Test.** `a_key_that_is_about_to_expire_is_remembered_while_its_sender_may_be_waiting`.
