# Bug 479: a second URL made a call fail

**Found by** an independent tester (a model). It was the stated cost of the fix of [bug 466](bug-466-silent-gateway-took-the-deadline.md).

**Cause.** A gateway was given up after half of the deadline, and a hinted one after 0.5 s. A request that needed longer began again elsewhere with too little time.

**Options.** No timeout serves both bugs, because nothing tells a slow gateway from a silent one. Asking its `/healthz` was rejected unbuilt: that says nothing of a dead connection, or of a proxy whose upstream hangs.

**Fix.** The first try is never given up. After half of the time left, or 0.5 s for a hint, another gateway is asked beside it, and up to three in turn. A stand-in wins only with an answer or a lasting refusal, so one that is down or cut off costs nothing. A try that is still under way puts the call in doubt, as a lost answer does. A search for a better gateway takes at most a quarter of the time left. With a deadline of 0, Python follows no hint.

Python's blocking client races without threads: each try is a coroutine that is told how long it may block.

**Cost.** A slow call is sent twice. With several URLs every call also pays for being able to race, which in asyncio is a task. On a very busy machine, a read took 40 to 56 µs of CPU before and 52 to 96 µs after in asyncio, and 46 to 113 before and 45 to 131 after in a thread. That is too noisy to give a figure, but it is not free. One URL starts no race.

**A remainder, since fixed.** If the first gateway failed once and the second was silent, the first was asked again only after half of the time left. A gateway that takes over within a call now has a head start of 0.5 s, as a hinted one has. The tests are `test_a_gateway_that_failed_once_is_soon_asked_again_beside_a_silent_one` and its like in TypeScript.

**Tests.** `test_a_second_url_takes_no_time_from_a_slow_gateway` and `test_nor_does_a_hint`, and their like in `network.test.ts`. Those of bug 466 are unchanged.
