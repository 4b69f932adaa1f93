# Bug 526: a holder that had rejoined while a peer was away could not resign

**Found by** an independent tester (a model), who cut two replicas of five off just as a seat changed hands.

**How it showed.** In 10 of about 370 tries the shard had no leader until the cut healed, as in [bug 447](bug-447-death-during-a-move.md). Nothing was lost.

**Cause.** A replica that takes its floor while a peer is silent keeps a bound on the terms that it may have forgotten, until an election skips them. A [bequest](../bequests.md) had no place for that bound, so such a holder did not resign. An heir is one, and so is a replica that has restarted beside a dead peer.

**A first fix** added the bound to the bequest. It was left as a patch, since it had had no run on real processes. Version 19 was then released, and cannot read a bequest with another field.

**Fix.** The holder names the bound as its term. An heir already spends its vote in the bequest's term, so no message changes, and an heir of version 19 does the right thing.
That term would depose the leader. So an heir now takes it only once it has waited long enough to go by the bequest, and not with the floor of an ordinary move.

**Why it is safe.**

- The bound exists so that no candidate which this seat helps to elect stands at or below it. An heir that has spent its vote there grants only higher terms. That is stricter, and it is on disk.
- Any replica may raise its term at any time.
- An heir that has its floor sooner has it from a leader or from every peer. Those ask nothing of a bequest, and such an heir did without one whenever this holder did not resign.

**On real processes**, a machine restarted while it was cut off from the leaders of 8 to 12 shards of 24. Its seats in those then moved, and the third machine was killed as the first seat arrived.
With `fc1cbfc0`, all of those shards still had no leader 9 s later, in both of two runs. With the fix, all 24 had one in each of six runs, and in four more in which the old holder had the fix and some of the others ran `fc1cbfc0`. The audits balanced.

**Cost.** If the heir runs version 19, such a move ends with an election.

**Tests.** `an_heir_can_resign_in_its_turn`, which was an expected failure, `its_bequest_costs_no_election_if_nobody_dies`, and the planted bug `bequest-forgets-terms`.
