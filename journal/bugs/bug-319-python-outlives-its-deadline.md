# Bug 319: a Python call outlived its deadline, and a redirect raised `JSONDecodeError`

**How it showed.** With `deadline_s=1`, a call to a silent port took 15 s. A 301 raised `JSONDecodeError`, and an untrusted certificate was tried again until the deadline.

**Cause.** The deadline only stopped new tries. The timeouts of httpx bound each silence, so a trickle or a slow name lookup had no bound at all.

**Fix.** Every wait takes the call's deadline: the name, the connection, TLS, writing and reading. What cannot be cut off runs in a thread that is left behind.
`tls_failed` and `not_a_gateway` are raised as soon as every URL has given one, so that one expired certificate fails no call. A name that does not resolve is still tried again, since names vanish while a container restarts.

Cutting a request off creates doubt, so three things guard what the old behaviour gave:

- After a sure refusal, a try starts only if it has half as long again as the last one took. An overdraft during an outage thus still ends with `may_have_happened` false.
- A try that is cut off keeps the code of the one before it, and adds the doubt.
- A lookup asks the gateway to end its wait before the deadline. A deadline of 0 still means a single try.

The same change races a name's addresses (bug 318), and reads a token or `ca.pem` with a BOM, or names the file's fault (bug 314).

**Tests.** `tests/test_python_failures.py`. Of its 40 cases for the blocking client, 28 failed without the fix, and the others guard what worked before.

**Changed tests.** Two tests of batches gave a deadline of 1 s and expected a 503 that comes only after 2 s, so they relied on this bug and failed with the fix. They still make that call, which must decide none of the rows.
A second call, with 8 s, must give exactly what the first had to.

**Cost.** A deadline under 5 s may now end as `unreachable` where it used to overrun and say `unavailable`.
