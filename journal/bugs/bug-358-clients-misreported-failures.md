# Bug 358: two clients took one kind of failure for another

**Found by** an independent tester of the clients (a model).

**How it showed.** Python's `authorize` resent a refused request until its deadline, and then raised `unreachable`. With one URL, TypeScript's `events` threw `bad_gateway` as soon as its gateway was killed.

**Cause.** Python checks that an answer belongs to its request, and demanded a hold's `remaining` of a problem too. undici reports a cut stream as a parser's error, which the TypeScript client took for a server that speaks no HTTP.

**Fix.** A problem needs only the right ID. A failure after a response has begun is never a lasting fault, for streams and other calls alike.

**Tests.** `tests/test_refusals.py` runs one table of calls and refusals through the Rust, Python and TypeScript clients on a real cluster. The last test in `clients/typescript/test/recovery.test.ts` cuts a stream. Both fail without their fixes. The table also runs behind a first URL that fails in seven ways, and after the crash of a machine, with one URL and with three.

**A proxy's own `application/problem+json` still ended a stream**, as an independent tester of the clients (a model) found. A problem that is not Tollgate's now counts as any other answer of a proxy, and both clients try again after every status from 500 up. Each tests a proxy's own problem.
