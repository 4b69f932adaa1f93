# Bug 405: the Python client stayed on a proxy that failed

**Found by** an independent tester of the clients (a model).

**How it showed.** The first of two URLs was a proxy. If it answered 404 or 408, every call raised `unreachable` at once. A 500 failed one call. All three ended `events`.

**Cause.** The client took every 4xx for the fault of the request, even one that was not Tollgate's. Of a proxy's errors it tried only 429, 502, 503 and 504 again.

**Fix.** As in TypeScript, any answer that is not Tollgate's counts against its URL. A proxy's 408, 429 or 5xx is tried again until the deadline. After any other, the call tries each remaining URL once.

**Tests.** `test_every_call_leaves_a_proxy_that_fails` and the test after it, in `tests/test_python_gateways.py`.
