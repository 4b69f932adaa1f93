# Bug 466: a silent gateway took the whole of a short deadline

**Found by** an independent tester of the clients (a model).

**How it showed.** With a deadline of 10 s and a paused gateway as the first URL, Python calls and batches and new TypeScript streams failed without trying another.

**Cause.** They waited 15 s for a gateway, whatever the deadline.

**Fix.** If there is another gateway, a silent one gets at most half of the deadline, as with TypeScript's calls. Python's streams have no deadline, and the Rust client takes one URL.

**Cost.** With several URLs, a Python request that no gateway answers within half of the deadline now fails.

**Tests.** `test_a_silent_gateway_leaves_the_next_half_of_the_deadline` in `tests/test_python_gateways.py`, and "a new stream leaves a silent gateway after half of its deadline" in `clients/typescript/test/network.test.ts`.
