# Bug 360: forked children hung, and dropped loops were kept

**Found by** an independent tester of the clients (a model).

**How it showed.** With a `transport` and eight paying threads, 73 of 90 forked children never returned from their first call. An `AsyncClient` whose caller dropped its loops unclosed ran out of files at call 255.

**Cause.** The child closed the transport that it had inherited, which takes a lock that a thread of the parent held at the fork. The client kept each loop's connections in a table of its own, until the loop was closed.

**Fix.** A loop now keeps its own connections, so they are collected with it. A weak table in the client would not do, since connections refer to their loop.

A transport, and any that it wraps, gets a pool for each process or loop. Copying the whole transport would split the state of a caller's subclass. The cost is the use of four private fields of httpx and httpcore, so the client now names the versions of httpcore that it needs.

**Tests.** `tests/test_python_owners.py` forks while it holds the lock, and drops loops on each route.

**With TLS, about one child in a thousand still hung**, as another such tester found. Each request on that route had a thread of its own, and the children stood in their first call into OpenSSL. We infer that a thread of the parent held the global lock that OpenSSL takes as a thread begins or ends. Threads are now used again. Before, 2 of 4,323 children hung in our run, and afterwards none of 16,326. The test is `test_calls_do_not_keep_starting_and_ending_threads`.

A fork in the middle of another thread's TLS handshake can still copy a held lock of OpenSSL's. Plain httpx did that without Tollgate, once in about 3,000 forks beside six threads that only shook hands. Python gives no way to reach those locks.
