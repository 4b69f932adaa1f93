# Bug 475: the guide's exchange gave money away

**Found by** an independent tester (a model).

**Cause.** The guide said to hold both amounts and then capture both, in no order. A hold is no promise: a freeze rejects its capture, and so does its expiry. If the house's capture came first, the customer had the money and never paid.

**Options.** Capturing the customer's hold first mends that half, but then the customer's hold does nothing that a payment does not. Letting a capture through a freeze would weaken freezes. An atomic group is the real answer, and does not exist yet.

**Fix.** Hold only the house's stock, take the customer's payment at the safe tier, capture, and refund if that fails. Every key comes from the order, so a second run ends as the first did. If the till is frozen too, the function says `owed`: the house then has both amounts, and can return one.

**Later.** The exchange became a [group](../groups.md), which has no steps, and so needs neither the hold nor the refund. The test now has each mishap first.

**Test.** `test_the_guides_exchange_gives_nothing_away` runs the guide's own code, with each of six mishaps after each step, and again as after a crash.
