# Bug 428: calls for a dead shard stalled a client's other calls

**Found by** an independent tester of the clients (a model).

**How it showed.** Two of five machines were paused, and some shards with them. A client with all five URLs read a dead shard's wallet once a second. In 40 s it made 2 payments on a healthy shard in Python and 7 in TypeScript, against 370 without those reads.

**Cause.** Each 503 moved the whole client to the next URL. It passed the working gateways in milliseconds, and rested 15 s on each silent one.

**Fix.** After `unavailable`, the client moves only to a gateway that has just answered `/readyz`. Only the call that failed waits for those answers, for up to 3 s at each silent URL.

**Tests.** `test_a_dead_shards_503_sends_no_call_to_a_silent_gateway`, and its like in `recovery.test.ts`.

The first fix moved only TypeScript's single calls, so a batch or a stream that was refused whole stayed on a cut-off gateway. Another independent tester (a model) found that. All three now share the one rule, and `recovery.test.ts` shows it.

A third tester (a model) found two more ways in Python: any refused stream moved the client on, and so did a hinted gateway that took 0.5 s while it waited for a dead payee's shard. Both now follow the rule. The tests are the two `test_nor_does_…` in `tests/test_python_gateways.py`.

That tester also paused the first two of five gateways. Each got 15 s, which used up a call's 30 s in both clients. With more than two URLs, a client now asks `/readyz` after any failure of its gateway. The tests are `test_a_call_outlasts_two_silent_gateways` and its like.
