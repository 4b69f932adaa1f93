# Bug 439: `bench` resent a transfer to the gateway that hung

**Found by** `every_gateway_names_the_one_beside_the_leader_and_bench_outlives_one_that_hangs`, once, on a busy machine.

**How it showed.** With one gateway of three paused, 47 transfers never ended, and `bench` reported a violation.

**Cause**, by reading. A gateway that is silent for 200 ms is shunned, which on a busy machine can be all of them. The one resend then went to the next in turn, even if that was the gateway which had just failed.

**Fix.** It never goes to that one.

**Test.** `a_resend_goes_to_another_gateway_although_all_are_shunned`. The hang itself was not staged again.
