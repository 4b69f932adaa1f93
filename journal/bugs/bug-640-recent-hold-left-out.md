# Bug 640: the last run leaves out a recent hold that has its money

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** A store had the credit of a payment and not its debit. The payee had held that money and captured it. `recover --past-gaps` applied the payment, left out the hold and its capture, and exited with 0. A repeat applied them. `fc1cbfc0` recovers none of the three.

**Cause.** Payments whose debits are lost come after the lanes, and a hold gets [no second try](bug-627-628-what-is-recent.md), because later captures rest on its place.

**Still open.** Repeat the last run until it recovers nothing more.
