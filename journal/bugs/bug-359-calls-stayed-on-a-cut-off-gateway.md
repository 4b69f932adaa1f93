# Bug 359: batches and streams stayed on a gateway that was cut off

**Found by** an independent tester of the clients (a model).

**How it showed.** With three URLs, and the first machine cut off from a leader, every `batch` ended as `unavailable`, and `events` gave one `stalled` and then only heartbeats. Python and TypeScript both did this.

**Cause.** A client changed gateways only when a whole request failed. A row's 503 and a `stalled` both come inside an HTTP 200.

**Fix.** A row with a status of 500 or more counts against its gateway. A stream that has a choice leaves at its first message 3 s or more after a `stalled`. Leaving at once would starve the healthy shards when one is really down, since every gateway then begins with `stalled`. The cost is that such a stream reconnects every 3 to 13 s during a real outage, and each time reports what was pending as withdrawn.

**Tests.** `tests/test_python_gateways.py`, and the same two cases in `clients/typescript/test/recovery.test.ts`.

**That fix caused a regression**, which an independent tester (a model) found. A shard is usually down because machines are, so the stream gave up a working connection and waited 15 s at each silent URL. With two of five machines silent, a healthy shard's events came up to 31 s late. Now a stalled stream keeps its connection and asks the other gateways' `/readyz`. It moves only to one that reaches a stalled shard, so it no longer reconnects during a real outage, and it stops asking at that shard's next committed event. TypeScript asks them all in the background. Python's blocking client has no background, so it asks in turn, for 2 s each, begins no question after 2 s, and then reads for 8 s. That is the cost: in the same case, the worst delay is 1.9 s. A gateway that needs more than 2 s to answer (3 s in TypeScript) is never moved to. Each client has the test "a stream stays until another gateway reaches the shard".

**Batches had the same regression**, found by another such tester. One row's 503 sent the next request to a dead URL, which ended the round, so 999 of 2,999 healthy rows were paid. A batch now finishes its round, and then moves only to a gateway whose `/readyz` reaches a failed row's shard. Each client tests a batch beside silent gateways.

**A full gateway.** An independent tester of the clients (a model) found that a TypeScript stream stayed on a gateway that had no room for streams. It now moves to one that answers, as Python's does. The test is in `recovery.test.ts`.
