# Three faults in the Python and TypeScript clients

**Found by** an independent tester of the clients (a model), who read the code. The tests below first showed them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| When a lasting error ended Python's `events`, a `pending` never got its end. | Only a reconnection withdrew what was pending. | The error is raised after the withdrawals, as in TypeScript. | `tests/test_python_gateways.py` |
| TypeScript's `wallets` failed behind a proxy. | 1,000 IDs make a URL of up to 21 kB. | It asks for 350 at a time, as Python does, which takes three times the requests. | `clients/typescript/test/recovery.test.ts` |
| `settle` gave `forbidden` to a token that can only read. | It sends a debited payment again, or shows a ticket, so that a payer needs no `read` scope. | After `forbidden`, it looks the payment up without a ticket. | `tests/test_refusals.py`, `clients/typescript/test/machines.test.ts` |
