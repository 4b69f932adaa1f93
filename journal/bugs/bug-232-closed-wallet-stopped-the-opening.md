# Bug 232: in the Python client, one closed wallet kept later ones from opening

**How it showed.** It was found by reading, and then staged. `open_wallets` was given over 100,000 wallets, of which an early one had been closed.
It raised `wallet_closed`, which in the API means that all the others are open. Those of the later requests were not, and no repetition opened them.

**Cause.** It sends 100,000 wallets at a time, and stopped at the first error.

**Fix.** It goes on after `wallet_closed`, and raises the first of those at the end, as `tollgate wallet open` does. Any other error still ends it at once.

**Test.** `test_a_closed_wallet_keeps_no_other_from_opening`, which failed without the fix.

**Cost.** None.

**A second reading** found no fault, and saw the test fail without the fix. By reading, the gateway says `wallet_closed` only once all of a request's other wallets are open, and a later error of another kind is raised in its place.
