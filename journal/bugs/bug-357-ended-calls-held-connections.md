# Bug 357: calls that had ended held on to connections

**Found by** an independent tester of the clients (a model).

**How it showed.** After a gateway was paused for 20 s under 1,000 payments a second, the TypeScript client never paid again, and its memory grew. Its `settle` calls for a dead shard delayed payments between healthy shards by 21 to 30 s. Behind a proxy, Python's `AsyncClient` stayed dead after an outage.

**Cause.** Both clients left their queueing to a library's pool.

- undici kept a request in its queue after its call had ended. When its turn came, the only way not to send it destroyed the connection, so each dead request cost a handshake. New calls timed out behind them.
- All TypeScript calls shared 128 connections, and a waiting lookup kept one for 8 s.
- httpcore never frees a connection that it has given to a request which is cancelled before using it.

**Fix.** The TypeScript client has its own queue, which an ended call leaves. A request that is slow makes room for another, up to 4,096, and waiting lookups have a queue to themselves. A call is not sent if it has less time left than it has waited, up to 3 s. Without that rule, every call behind a long queue would end in flight and cost a handshake again.

That was not enough for the pause. A try also ends after 15 s of silence, so the head of a long queue always gave up during its handshake, and no request was ever answered. The rule now counts that limit too.

Python gives each request a task of its own, and ends it only within a step of the exchange, which httpx's `trace` hook reports. A first attempt left the test's connection stuck, and was undone. The client's own pool has no limit. A caller's limited `transport` can still lose a place if the TLS handshake in a proxy's tunnel fails, by our reading of httpcore.

**Cost.** The TypeScript client can open more than 128 connections to a slow gateway.

**Tests.** The first three in `clients/typescript/test/recovery.test.ts`, which fail without the fix. So does `tests/test_python_recovery.py`.
