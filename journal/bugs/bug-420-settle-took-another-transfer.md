# Bug 420: `settle` called a lost payment completed

**Found by** an independent tester of the clients (a model). No release had it.

**How it showed.** An instant payment was lost with its leader, and its payer used the key for another payment. With a token that could only read, `settle` of the first returned `completed`, in Python and TypeScript.

**Cause.** Such a token may show no ticket, so `settle` looked the bare ID up. It did not compare what it found with what it was given.

**Fix.** It compares them. If another transfer is committed under the ID, a payment with a ticket is `reverted` as `superseded`, which is what the ticket would be told. Any other mismatch is a `conflict`.

**Tests.** `test_a_reader_does_not_settle_a_lost_payment_by_another_under_its_key`, and its like in `machines.test.ts`.
