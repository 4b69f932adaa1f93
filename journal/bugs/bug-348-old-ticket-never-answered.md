# Bug 348: a ticket was never answered

**Found by** an independent tester of the core (a model).

**How it showed.** An instant payment was lost, and a hold took its key. Once the retention had passed, its ticket got only 503s, and each lookup counted hundreds of reverts.

**Cause.** An active hold outlasts the retention, so the ticket still looked superseded. The event that said so was forgotten. The leader proposed it again and again, and the books ignored an ID so old.

**Fix.** If only the hold remembers the ID, the ticket gets `expired`, as it does once the hold has ended.

**Test.** `a_ticket_expires_although_a_hold_keeps_its_id_beyond_the_retention`.
