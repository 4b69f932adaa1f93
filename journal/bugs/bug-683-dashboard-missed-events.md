# Bug 683: the dashboard missed a rejected issue's step, and a reference that ends in a space

**Found by** an independent tester of the clients (a model).

**How it showed.** A rejected issue said "Its wallets' histories have none of its steps". A search for `INV 9 ` said "Its history has none".

**Cause.** It looked for a rejection in the payer's history, and an issue has no payer. It also trimmed whatever was typed.

**Fix.** It reads an issue's steps from its payee's history. It trims a wallet's number and an ID, but not a reference.

**Tests.** `test_a_rejected_issue_shows_its_step` and `test_a_reference_may_end_in_a_space`.

**Cost.** A stray space after a reference now counts, as it does in the API.
