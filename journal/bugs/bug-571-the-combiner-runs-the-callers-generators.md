# Bug 571: a shared Python client ran its callers' generators on another thread

**Found by** an independent tester of the clients (a model).

**How it showed.** Under load, a shop that computed its legs in a generator lost its decimal context, and paid 100 in place of 98 in 31,078 of 31,165 orders. A generator that read a wallet through the client hung all 17 threads for good.

**Cause.** A busy client handed each call to the combiner's thread before the call had started, so that thread read the arguments.

**Fix.** A call now runs on its caller's thread until its first request is encoded. Two more ways for the caller's code to reach the combiner are closed: a custom transport got the combiner's context variables, and a finalizer that made a call during a garbage collection could make the combiner wait for itself.

**Tests.** In `tests/test_python_concurrency.py`: `test_a_combined_call_reads_its_arguments_on_its_callers_thread` and the two after it. An older test noticed the combiner by who ran a generator, which was the bug itself. It now looks at who reads the answers.

**Cost.** One more switch of a coroutine in each call. On a crowded machine, eight alternating runs of 32 threads could not tell the versions apart: their medians were 10,300 reads a second both before and after.
