# Bug 640: the last run leaves out a recent hold that has its money

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** A store had the credit of a payment and not its debit. The payee had held that money and captured it. `recover --past-gaps` applied the payment, left out the hold and its capture, and exited with 0. A repeat applied them. `fc1cbfc0` recovers none of the three.

**Cause.** Payments whose debits are lost come after the lanes, and a hold gets [no second try](bug-627-628-what-is-recent.md), because later captures rest on its place.

**Fix.** Such a hold is put off like a payment. Its captures and its end do not fit without it, so they follow it. A repeat of the run did just that.

**Test.** `the_last_run_leaves_no_hold_for_its_repeat`.

**Cost.** One more try in each pass, for each hold that lacks its money.
