# Bug 526: a holder that has rejoined while a peer was away cannot resign (open)

**Found by** an independent tester (a model), who cut two replicas of five off just as a seat changed hands.

**How it showed.** In 10 of about 370 tries the shard had no leader until the cut healed, as in [bug 447](bug-447-death-during-a-move.md). Nothing was lost.

**Cause.** A replica that takes its floor while a peer is silent keeps a bound on the terms that it may have forgotten, until an election skips them. A [bequest](../bequests.md) has no place for that bound, so such a holder does not resign. An heir is one, and so is a replica that has restarted beside a dead peer.

**A fix** is [in this patch](../patches/heirs-resign.patch): the bequest carries the bound, and an heir that has no leader's floor takes it over. With it the test, 52 stories of moves and 500 seeds pass. It widens a rule of consensus, and has had neither an independent tester nor a run on real processes, so it is not merged.

**Test.** `an_heir_can_resign_in_its_turn` is expected to fail.
