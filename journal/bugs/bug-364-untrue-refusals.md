# Bug 364: five refusals and exit codes were untrue

**Found by** an independent tester of the clients (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A funded row of a batch got `forbidden`, because it named a foreign row in `after`. | Every refusal of the token was passed on to the rows behind it. | Only `unauthenticated` is passed on. |
| A 403 had opened 75 wallets. | Each shard checks only its own wallets, and the gateway dropped the client's doubt. | The answer has `effect: unknown`, and says that some may be open. |
| Up to 57% of 10,000 conflicts lacked `existing`. | Their lookups overflowed a leader's budget, and the refusals were swallowed. | They wait for room, within the same 2 s. |
| A refused `HEAD` had a body over HTTP/2. | Only the router removed bodies. | The middleware does. |
| `hold authorize` exited with 0 for a voided hold. | It looked only at the authorisation's own status. | It exits with 3 once the hold has ended. |

Opening wallets is still not atomic across shards. Checking the token's ranges first would cost every bulk opening a round trip, and other refusals would still leave it partial.

**Tests.** Those marked "Bug 364" under `crates/cli/tests/cluster/http/`.

**The fix missed the clients**, as an independent tester of the clients (a model) found. They held back a row that named a `forbidden` row of an earlier request, and all its payer's later rows. They now follow the gateway's rule. The cost is that a row which needed the forbidden row's money is rejected, where bug 179's fix had held it back. Each tests that a forbidden row holds up no row of a later request.
