# Bug 359: batches and streams stayed on a gateway that was cut off

**Found by** an independent tester of the clients (a model).

**How it showed.** With three URLs, and the first machine cut off from a leader, every `batch` ended as `unavailable`, and `events` gave one `stalled` and then only heartbeats. Python and TypeScript both did this.

**Cause.** A client changed gateways only when a whole request failed. A row's 503 and a `stalled` both come inside an HTTP 200.

**Fix.** A row with a status of 500 or more counts against its gateway. A stream that has a choice leaves at its first message 3 s or more after a `stalled`. Leaving at once would starve the healthy shards when one is really down, since every gateway then begins with `stalled`. The cost is that such a stream reconnects every 3 to 13 s during a real outage, and each time reports what was pending as withdrawn.

**Tests.** `tests/test_python_gateways.py`, and the same two cases in `clients/typescript/test/recovery.test.ts`.
