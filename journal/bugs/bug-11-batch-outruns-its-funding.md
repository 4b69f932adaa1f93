# Bug 11: a Python batch sent a salary whose funding had not been decided

**How it showed.** A payroll of 1,001 rows takes two requests. The first held the funding, and failed as a whole with a proxy's 500 or with `body_incomplete`.
The client sent the second all the same, and the salary in it, which named the funding, was rejected for good (D77).

**The cause.** The client took every error that it does not retry for the row's decision. But the failure of a request says nothing of any row in it.

**The fix.** A row whose last result is its request's is undecided, and so is one that was answered with a 500. A row that names it is not sent, and gets `funds_pending`.

**The test** is `test_a_request_that_fails_whole_decides_no_funding` in `tests/test_python_client.py`. The fix costs nothing.

**A second reading** ran the case again, and followed chains of fundings, repeated rows and later passes through the client and the gateway. It found no row that is sent too early.
