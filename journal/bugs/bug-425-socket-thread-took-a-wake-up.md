# Bug 425: the socket thread could take its loop's wake-up

**Found by** a second reader (a model), from the code.

**How it showed.** Only in a unit test. An event at the end of a burst could wait for up to 100 ms.

**Cause.** During a loan the thread polls the sockets, and with them the loop's waker. The loop then slept with the event still queued.

**Fix.** A loop does not sleep after a turn in which a loan has ended. That costs one more turn after each burst.

**Test.** `a_wake_up_during_a_loan_is_not_lost`.
