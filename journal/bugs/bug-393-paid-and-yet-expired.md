# Bug 393: a payment was paid, and its request got a 410

**Found by** an independent tester of the core (a model).

**How it showed.** A payment's key was nearly as old as the retention. The money moved, but the answer was `expired`.

**Cause.** The horizon waited for an accepted transfer only until its debit committed. A gateway that then had to ask again, as when the payee's shard was slow, found the ID forgotten.

**Fix.** The horizon does not pass a key for a minute after it was accepted, or for seven eighths of a shorter retention. A new leader knows nothing of those keys, but makes its first step only after a minute. At first it did not wait if the horizon had no date yet, as a later test showed.

With a dev cluster's retention of under 32 minutes that step comes sooner, so there a failover can still cut the grace short. To wait longer would stop such a shard from forgetting while its leaders keep changing. The 410 then has `effect: unknown`, and the key never pays again, which is all that is promised.

A second tester (a model) found that a cancel, a void of an unknown hold and a ticket's revert got no such minute, and that a change of the retention ended it. They get it now.

**Cost.** While the horizon waits, an unused key that has just become too old gets a 503 and not yet a 410.

**Tests.** `so_is_one_that_was_cancelled`, `and_one_that_its_ticket_has_reverted`, `nor_does_a_change_of_the_retention`, `a_new_leader_passes_no_accepted_key_for_a_minute` and `a_key_that_is_about_to_expire_is_remembered_while_its_sender_may_be_waiting`.
